//go:build synctests

package virtual_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/compat"
	"driftlog/test/virtual"
	"driftlog/test/virtual/network"
)

// askOnce sends one request on a new connection, as franz-go would, and says how long the answer took.
func askOnce(t *testing.T, host *network.Host, n *virtual.Node, clientID string, req kmsg.Request) (kmsg.Response, time.Duration) {
	t.Helper()
	began := time.Now()
	conn, err := host.Dial(t.Context(), "tcp", n.Address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var header struct{ Size, CorrelationID int32 }
	conn.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID)).AppendRequest(nil, req, 0))
	if err := binary.Read(conn, binary.BigEndian, &header); err != nil {
		t.Fatal(err)
	}
	body, resp := make([]byte, header.Size-4), req.ResponseKind()
	if _, err := io.ReadFull(conn, body); err != nil || resp.ReadFrom(body) != nil {
		t.Fatalf("cannot read the answer: %v", err)
	}
	return resp, time.Since(began)
}

func greetingOfFranzGo(release string) kmsg.Request {
	return &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "kgo", ClientSoftwareVersion: release}
}

// The second of two clients must wait for the put after the first's.
func TestANodeThatDiesAsItAnswersTheOldestFranzGoLeavesWordOfIt(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		n, host, clients := c.Start(1)[0], c.ClientHost(), []string{"checkout", "refunds"}
		for _, id := range clients {
			askOnce(t, host, n, id, greetingOfFranzGo("v1.18.1"))
		}
		n.Kill()
		n = n.Restart().AwaitReady()
		for _, id := range clients {
			resp, _ := askOnce(t, host, n, id, kmsg.NewPtrInitProducerIDRequest())
			if got := resp.(*kmsg.InitProducerIDResponse); got.ErrorCode != 0 || got.ProducerEpoch != compat.MarkedEpoch {
				t.Errorf("%s gets %+v", id, got)
			}
		}
	})
}

func TestOnlyAFirstGreetingOfTheOldestFranzGoWaitsForTheStoreAndNotThroughoutAnOutage(t *testing.T) {
	const atOnce, soon = 20 * time.Millisecond, 1600 * time.Millisecond
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		n, host := c.Start(1)[0], c.ClientHost()
		greet := func(clientID, release string, limit time.Duration) {
			t.Helper()
			if _, took := askOnce(t, host, n, clientID, greetingOfFranzGo(release)); took > limit {
				t.Errorf("%s of %s waited %v", clientID, release, took)
			}
		}
		greet("checkout", "v1.18.1", soon)
		time.Sleep(5 * time.Second)
		defer c.Store.Fault(virtual.Outage)()
		greet("checkout", "v1.18.1", atOnce)
		greet("refunds", "v1.22.4", atOnce)
		greet("kgo", "v1.18.1", atOnce)
		greet("refunds", "v1.18.1", soon)
		for i := range 30 {
			greet(fmt.Sprint("till-", i), "v1.18.1", atOnce)
			time.Sleep(time.Second)
		}
	})
}
