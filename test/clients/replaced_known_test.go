//go:build clients

package clients

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/known"
)

// No node takes part: the client sends nothing to a living one, so nothing that it could answer matters. Java returns to its seed only if all
// its brokers are in backoff at once, or after 300 s. The fault run with features allows for this, by giving such consumers a shorter trigger.
func TestAJavaConsumerInNoGroupSoonReturnsToItsSeedWhenAllBrokersAreReplaced(t *testing.T) {
	t.Parallel()
	const soon = 20 * time.Second
	script, err := Java.StartScript(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer script.Kill()
	if !readsAfterReplacement(t, script, Settings{"consumer.metadata.recovery.rebootstrap.trigger.ms": "10000"}, patience) {
		t.Error("it did not find the new brokers even with a short trigger")
	}
	if !readsAfterReplacement(t, script, Settings{}, soon) {
		known.Shows(t, "stays-at-old-addresses", "it had not found the new brokers after %v", soon)
	}
}

func readsAfterReplacement(t *testing.T, script *Script, settings Settings, limit time.Duration) bool {
	seed := listen(t)
	old, replace := context.WithCancel(t.Context())
	defer replace()
	var serve atomic.Value
	serve.Store(startMortalBrokers(old, t, 0))
	go func() {
		for conn, err := seed.Accept(); err == nil; conn, err = seed.Accept() {
			go serve.Load().(func(net.Conn))(conn)
		}
	}()
	settings["bootstrap.servers"], settings["consumer.group.id"] = seed.Addr().String(), "ledger"
	h := script.Open(settings, func(ScriptReport) {})
	defer h.Crash()
	read := func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		_, err := h.Call(ctx, "read", "payments", 0, 0)
		if err != nil && ctx.Err() == nil {
			t.Fatal(err)
		}
		return err
	}
	if err := read(patience); err != nil {
		t.Fatal(err)
	}
	serve.Store(startMortalBrokers(t.Context(), t, mortalBrokers))
	replace()
	return read(limit) == nil
}

// The brokers have an address of their own, so that no other test's listener gets a port that they have closed.
const mortalBrokers, mortalHost = 5, "127.0.62.1"

// startMortalBrokers starts brokers with one empty partition, whose ports and connections close when life ends. It returns how they serve a connection.
func startMortalBrokers(life context.Context, t *testing.T, firstID int32) (serve func(net.Conn)) {
	var listeners []net.Listener
	var brokers []kmsg.MetadataResponseBroker
	for i := range int32(mortalBrokers) {
		listener, err := net.Listen("tcp", mortalHost+":0")
		if err != nil {
			t.Fatal(err)
		}
		context.AfterFunc(life, func() { listener.Close() })
		listeners = append(listeners, listener)
		brokers = append(brokers, kmsg.MetadataResponseBroker{NodeID: firstID + i, Host: mortalHost, Port: int32(listener.Addr().(*net.TCPAddr).Port)})
	}
	answer := func(request kmsg.Request) kmsg.Response {
		if life.Err() != nil {
			return nil
		}
		return answerAsMortal(request, brokers)
	}
	serve = func(conn net.Conn) {
		context.AfterFunc(life, func() { conn.Close() })
		serveRequests(conn, conn, answer)
	}
	for _, listener := range listeners {
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go serve(conn)
			}
		}()
	}
	return serve
}

// answerAsMortal has the first broker lead and coordinate.
func answerAsMortal(request kmsg.Request, brokers []kmsg.MetadataResponseBroker) kmsg.Response {
	firstID := brokers[0].NodeID
	switch request.(type) {
	case *kmsg.ApiVersionsRequest:
		versions := &kmsg.ApiVersionsResponse{}
		for key, newest := range map[kmsg.Key]int16{kmsg.Produce: 7, kmsg.Fetch: 10, kmsg.ListOffsets: 3, kmsg.Metadata: 6, kmsg.FindCoordinator: 2} {
			versions.ApiKeys = append(versions.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: key.Int16(), MaxVersion: newest})
		}
		return versions
	case *kmsg.MetadataRequest:
		partitions := []kmsg.MetadataResponseTopicPartition{{Leader: firstID, Replicas: []int32{firstID}, ISR: []int32{firstID}}}
		return &kmsg.MetadataResponse{Brokers: brokers, Topics: []kmsg.MetadataResponseTopic{{Topic: new("payments"), Partitions: partitions}}}
	case *kmsg.FindCoordinatorRequest:
		return &kmsg.FindCoordinatorResponse{NodeID: firstID, Host: brokers[0].Host, Port: brokers[0].Port}
	case *kmsg.ListOffsetsRequest:
		return &kmsg.ListOffsetsResponse{Topics: []kmsg.ListOffsetsResponseTopic{{Topic: "payments", Partitions: make([]kmsg.ListOffsetsResponseTopicPartition, 1)}}}
	}
	time.Sleep(pollInterval)
	return request.ResponseKind()
}
