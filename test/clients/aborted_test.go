//go:build clients

package clients

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A batch is stored, and its ack is turned into an error. The abort drops the batch from the client's queue, and frees its sequence.
func TestLibrdkafkaCommitsAfterAbortingABatchThatWasInDoubt(t *testing.T) {
	r := newRig(t, 1, func(r *rig) { r.firstNodes = 1 })
	var aborted atomic.Bool
	doubted := make(chan struct{})
	noteDoubt := sync.OnceFunc(func() { close(doubted) })
	seed := startRelay(t, r.brokers[0], func(outcome *kmsg.ProduceResponseTopicPartition) {
		if outcome.BaseOffset >= 0 && !aborted.Load() {
			outcome.ErrorCode, outcome.BaseOffset = kerr.RequestTimedOut.Code, -1
			noteDoubt()
		}
	})
	script, err := Librdkafka.StartScript(r.ctx, nil)
	r.must(err)
	defer script.Kill()
	h := script.Open(Settings{"bootstrap.servers": seed, "producer.transactional.id": r.name, "producer.retry.backoff.ms": "1000"}, func(ScriptReport) {})
	call := func(name string) {
		if _, err := h.Call(r.ctx, name); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
	}

	call("init")
	call("begin")
	h.Tell("send", r.name, 0, "doubtful", 1, "doubtful", "value")
	select {
	case <-doubted:
	case <-r.ctx.Done():
		t.Fatal("the first batch was never stored")
	}
	call("abort")
	aborted.Store(true)
	call("begin")
	h.Tell("send", r.name, 0, "next", 2, "next", "value")
	call("commit")
	if read := r.readToTheEnd(); !maps.Equal(read, map[string]int{"next": 1}) {
		t.Errorf("these are committed: %v", read)
	}
}

// One request may be in flight, and its ack is held. So the next is built and not sent. The abort drops that, and leaves its sequence unused.
func TestLibrdkafkaCommitsAfterAbortingARequestThatItHadNotSent(t *testing.T) {
	r := newRig(t, 1, func(r *rig) { r.firstNodes = 1 })
	var stored atomic.Bool
	holding, release := context.WithCancel(r.ctx)
	defer release()
	seed := startRelay(t, r.brokers[0], func(outcome *kmsg.ProduceResponseTopicPartition) {
		if outcome.BaseOffset >= 0 {
			stored.Store(true)
			<-holding.Done()
		}
	})
	var log sharedLog
	script, err := Librdkafka.StartScript(r.ctx, &log)
	r.must(err)
	defer script.Kill()
	h := script.Open(Settings{"bootstrap.servers": seed, "producer.transactional.id": r.name, "max.in.flight": "1", "producer.batch.num.messages": "1", "debug": "msg,topic"}, func(ScriptReport) {})
	call := func(name string) error {
		_, err := h.Call(r.ctx, name)
		return err
	}

	r.must(errors.Join(call("init"), call("begin")))
	h.Tell("send", r.name, 0, "sent", 1, "sent", "value")
	h.Tell("send", r.name, 0, "unsent", 2, "unsent", "value")
	r.waitFor("the second request to be built", func() bool { return stored.Load() && strings.Contains(log.String(), "BaseSeq 1,") })
	aborted := make(chan error, 1)
	go func() { aborted <- call("abort") }()
	r.waitFor("the abort to drop it", func() bool { return strings.Contains(log.String(), "[0]: purging queues") })
	release()
	r.must(<-aborted)

	r.must(call("begin"))
	h.Tell("send", r.name, 0, "next", 3, "next", "value")
	r.must(call("commit"))
	if read := r.readToTheEnd(); !maps.Equal(read, map[string]int{"next": 1}) {
		t.Errorf("these are committed: %v", read)
	}
}

// startRelay stands in for a cluster's only node, and may change the outcome of each batch.
func startRelay(t *testing.T, node string, change func(*kmsg.ProduceResponseTopicPartition)) (address string) {
	listener := listen(t)
	host, port := "127.0.0.1", int32(listener.Addr().(*net.TCPAddr).Port)
	relay := func(client net.Conn) {
		upstream, err := net.Dial("tcp", node)
		if err != nil {
			client.Close()
			return
		}
		defer upstream.Close()
		serveRequests(client, client, func(request kmsg.Request) kmsg.Response {
			response := passOn(upstream, request)
			switch response := response.(type) {
			case *kmsg.MetadataResponse:
				for i := range response.Brokers {
					response.Brokers[i].Host, response.Brokers[i].Port = host, port
				}
			case *kmsg.FindCoordinatorResponse:
				response.Host, response.Port = host, port
			case *kmsg.ProduceResponse:
				response.Brokers = nil
				change(&response.Topics[0].Partitions[0])
			}
			return response
		})
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	return listener.Addr().String()
}

// passOn returns nil if the connection fails.
func passOn(conn net.Conn, request kmsg.Request) kmsg.Response {
	var size uint32
	if _, err := conn.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("relayed")).AppendRequest(nil, request, 1)); err != nil || binary.Read(conn, binary.BigEndian, &size) != nil {
		return nil
	}
	frame, _ := io.ReadAll(io.LimitReader(conn, int64(size)))
	body, response := kbin.Reader{Src: frame}, request.ResponseKind()
	if body.Int32(); response.IsFlexible() && request.Key() != kmsg.ApiVersions.Int16() {
		kmsg.SkipTags(&body)
	}
	if response.ReadFrom(body.Src) != nil {
		return nil
	}
	return response
}
