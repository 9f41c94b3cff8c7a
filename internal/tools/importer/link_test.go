package importer

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
)

// dialFake links to a broker that has one partition and every group. The test fills in its other answers.
func dialFake(t *testing.T, answer func(kmsg.Response)) *link {
	l, err := dial("the broker", []kgo.Opt{kgo.DisableClientMetrics(), kgo.Dialer(func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go serveFake(theirs, answer)
		return ours, nil
	})}, &originals{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l
}

func serveFake(conn net.Conn, answer func(kmsg.Response)) {
	defer conn.Close()
	for size := uint32(0); binary.Read(conn, binary.BigEndian, &size) == nil; {
		frame := make([]byte, size)
		if _, err := io.ReadFull(conn, frame); err != nil {
			return
		}
		resp := kmsg.ResponseForKey(int16(binary.BigEndian.Uint16(frame)))
		resp.SetVersion(int16(binary.BigEndian.Uint16(frame[2:])))
		switch resp := resp.(type) {
		case *kmsg.ApiVersionsResponse:
			for key, version := range map[kmsg.Key]int16{kmsg.Fetch: 11, kmsg.Metadata: 8, kmsg.FindCoordinator: 2, kmsg.OffsetCommit: 7} {
				resp.ApiKeys = append(resp.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: key.Int16(), MaxVersion: version})
			}
		case *kmsg.FindCoordinatorResponse:
			resp.Host, resp.Port = "kafka", 9092
		case *kmsg.MetadataResponse:
			resp.Brokers = []kmsg.MetadataResponseBroker{{Host: "kafka", Port: 9092}}
			resp.Topics = []kmsg.MetadataResponseTopic{{Topic: new("orders"), Partitions: make([]kmsg.MetadataResponseTopicPartition, 1)}}
		default:
			answer(resp)
		}
		reply := resp.AppendTo(frame[:8:8]) // which ends with the correlation id
		binary.BigEndian.PutUint32(reply, uint32(len(reply)-4))
		if _, err := conn.Write(reply); err != nil {
			return
		}
	}
}

func TestAFetchWaitsOutTheSourcesQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		until, fetches := time.Now().Add(2*patience), 0
		l := dialFake(t, func(answer kmsg.Response) {
			resp := answer.(*kmsg.FetchResponse)
			if fetches++; time.Now().Before(until) {
				resp.ThrottleMillis = 10_000
			} else {
				resp.Topics = []kmsg.FetchResponseTopic{{Topic: "orders", Partitions: []fetched{{RecordBatches: batch.OfOne(nil, []byte("paid"), 1)}}}}
			}
		})
		at, got := position{place: place{"orders", 0}}, 0
		if err := l.locate(t.Context(), []place{at.place}); err != nil {
			t.Fatal(err)
		}
		err := l.fetch(t.Context(), []position{at}, func(_ place, answer *fetched) error {
			got = len(answer.RecordBatches)
			return nil
		})
		if err != nil || got == 0 || fetches > 25 {
			t.Errorf("%d fetches get %d bytes, and %v", fetches, got, err)
		}
	})
}

func TestAGroupWhoseNameTheTargetRefusesIsNotedAndFailsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		carrier := commitCarrier{target: dialFake(t, func(answer kmsg.Response) {
			refused := []kmsg.OffsetCommitResponseTopicPartition{{ErrorCode: kerr.InvalidGroupID.Code}}
			answer.(*kmsg.OffsetCommitResponse).Topics = []kmsg.OffsetCommitResponseTopic{{Topic: "orders", Partitions: refused}}
		})}
		at, g := place{"orders", 0}, Group{Name: strings.Repeat("g", 3000), Commits: 1}
		err := carrier.carryGroup(t.Context(), &g, map[place]kadm.Offset{at: {Topic: at.topic, At: 5}}, nil, map[place]int64{at: 9}, nil)
		if err != nil || g.Commits != 0 || !slices.Equal(g.Notes, []string{noteName}) {
			t.Errorf("it has %d commits and the notes %q, and %v", g.Commits, g.Notes, err)
		}
	})
}
