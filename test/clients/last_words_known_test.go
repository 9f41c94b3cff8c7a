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

// No node takes part. When its last broker goes down, librdkafka notes that a return to its seed is under way, and sets a timer for that.
// A reply to Metadata that it is still reading cancels the timer and leaves the note, so it never returns. The fault run's
// "replace all" allows for this, by freezing the nodes a moment before it kills them.
func TestLibrdkafkaReturnsToItsSeedThoughItsLastBrokerDiesBehindMetadata(t *testing.T) {
	t.Parallel()
	const soon = 20 * time.Second
	script, err := Librdkafka.StartScript(t.Context(), nil)
	must(t, err)
	defer script.Kill()
	if !returnsToSeed(t, script, false, patience) {
		t.Error("it did not return even when its broker died in place of a reply")
	}
	if !returnsToSeed(t, script, true, soon) {
		known.Shows(t, "stays-at-old-addresses", "librdkafka had not dialled its seed after %v", soon)
	}
}

// lastWords ends a broker's life behind the next thing that it writes, once that is due.
type lastWords struct {
	net.Conn
	due *atomic.Bool
	die func()
}

func (c lastWords) Write(reply []byte) (int, error) {
	if c.due.Load() {
		defer c.die()
	}
	return c.Conn.Write(reply)
}

func returnsToSeed(t *testing.T, script *Script, replies bool, limit time.Duration) bool {
	const slowToRead = 5000 // partitions
	life, die := context.WithCancel(t.Context())
	defer die()
	broker, err := net.Listen("tcp", mortalHost+":0")
	must(t, err)
	context.AfterFunc(life, func() { broker.Close() })
	listed := []kmsg.MetadataResponseBroker{{Host: mortalHost, Port: int32(broker.Addr().(*net.TCPAddr).Port)}}
	var doomed atomic.Bool
	serve := func(conn net.Conn) {
		context.AfterFunc(life, func() { conn.Close() })
		due := new(atomic.Bool)
		serveRequests(conn, lastWords{conn, due, die}, func(request kmsg.Request) kmsg.Response {
			response := answerAsMortal(request, listed)
			if metadata, is := response.(*kmsg.MetadataResponse); is && doomed.Load() {
				if due.Store(replies); !replies {
					time.Sleep(time.Second) // any earlier reply is read meanwhile
					die()
					return nil
				}
				for index := range int32(slowToRead) {
					metadata.Topics[0].Partitions = append(metadata.Topics[0].Partitions, kmsg.MetadataResponseTopicPartition{Partition: 1 + index})
				}
			}
			return response
		})
	}
	seed, returned := listen(t), make(chan struct{})
	go func() {
		for conn, err := broker.Accept(); err == nil; conn, err = broker.Accept() {
			go serve(conn)
		}
	}()
	go func() {
		for conn, err := seed.Accept(); err == nil; conn, err = seed.Accept() {
			go serve(conn)
			if life.Err() != nil {
				close(returned)
				return
			}
		}
	}()
	consumer := script.Open(Settings{
		"bootstrap.servers": seed.Addr().String(), "consumer.group.id": "ledger",
		"topic.metadata.refresh.interval.ms": "1000", "metadata.recovery.rebootstrap.trigger.ms": "10000",
	}, func(ScriptReport) {})
	defer consumer.Crash()
	_, err = consumer.Call(t.Context(), "read", "payments", 0, 0)
	must(t, err)
	doomed.Store(true)
	select {
	case <-returned:
		return true
	case <-time.After(limit):
		return false
	}
}
