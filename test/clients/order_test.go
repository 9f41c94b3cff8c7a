//go:build clients

package clients

import (
	"cmp"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/console"
	"driftlog/internal/tools/localcluster"
)

var timed = flag.Bool("timed", false, "let no stall of a node excuse an event that is out of order; needs an idle machine")

// reliesOnTheHold is true of a client that has batches on their way to two nodes at once. Its order rests on
// the 100 ms for which an owner waits for stragglers, so to it a node that stands still for longer is a fault.
func reliesOnTheHold(client Client) bool {
	return slices.ContainsFunc([]string{"java", "confluent-kafka", "kafka-python", "kafkajs"}, client.is)
}

// orderRows are the workarounds that a client should get without idempotence. With none it gets the fence.
func orderRows(client Client) []string {
	switch {
	case client.is("java"):
		return []string{"no-fence", "numbered-by-request"}
	case client.is("kafkajs") || client.is("kafka-go"):
		return []string{"no-fence"}
	case client.is("aiokafka"):
		return nil
	}
	return []string{"no-fence", "numbered-by-time"}
}

// Nothing fails here. Three producers with one address and client.id append while nodes are added and partitions move to them.
// Where the client allows it, one of them follows every change of the map at once, and the others keep theirs.
func TestProducersWithoutIdempotenceKeepTheirOrderWhileTheClusterChanges(t *testing.T) {
	forEachClient(t, anyClient, keepOrder)
}

func keepOrder(t *testing.T, client Client) {
	r := newRig(t, fewPartitions, func(r *rig) { r.firstNodes = 1 }, withNodeFlags("--lane-load=8KiB"))
	counted := func(row string) float64 {
		return r.metric(`driftlog_kafka_workarounds_total{workaround="`+row+`"}`, r.cluster.Running()...)
	}
	var stalls stalls
	stalls.watch(r, r.cluster.Running()[0])
	var sentAt sync.Map // by key
	var producers []*recorder
	var stops []func() int
	for i := range 3 {
		settings := Settings{"enable.idempotence": "false"}
		if i == 0 && client.is("confluent-kafka") {
			settings["topic.metadata.refresh.interval.ms"] = "250"
		} else if i == 0 {
			settings["metadata.max.age.ms"] = "250"
		}
		producer := r.startProducer(client, settings)
		load := Load{Name: fmt.Sprint("p", i), PerSecond: orderRate, ValueBytes: valueBytes, OnSend: func(key string) { sentAt.Store(key, time.Now()) }}
		producers, stops = append(producers, producer), append(stops, r.keepSending(producer, load))
	}
	carryOn := func() {
		for _, producer := range producers {
			enough := len(producer.all(Ack, Failure)) + 200
			r.waitFor("more outcomes", func() bool { return len(producer.all(Ack, Failure)) >= enough })
		}
	}
	carryOn()
	for _, row := range []string{"no-fence", "numbered-by-request", "numbered-by-time"} {
		got, want := 0.0, slices.Contains(orderRows(client), row)
		// The rig's own client counts as await-news first, and then in these rows. So the difference is never too great.
		r.waitFor("a steady count of "+row, func() bool {
			own := counted("await-news")
			if got = counted(row); row != "numbered-by-request" && !client.is("franz-go") {
				got -= own
			}
			return counted("await-news") == own && (got > 0 || got == 0 && !want)
		})
		if got > 0 != want {
			t.Errorf("it gets %s %v times", row, got)
		}
	}
	for range 2 {
		added, err := r.cluster.AddNodes(r.ctx, 1)
		r.must(err)
		stalls.watch(r, added[0])
		carryOn()
	}
	r.waitToShow("that partitions have moved", func(o console.Overview) bool {
		return len(slices.DeleteFunc(o.Lanes, func(l console.Lane) bool { return l.Partitions == 0 })) > 1
	})
	carryOn()

	var all [][]Report
	for i, producer := range producers {
		all = append(all, r.finish(producer, stops[i]()))
	}
	refused := func(labels string) float64 {
		return r.metric("driftlog_kafka_refused_batches_total"+labels, r.cluster.Running()...)
	}
	doubts := refused(`{error="REQUEST_TIMED_OUT"}`)
	defer func() {
		t.Logf("%v batches were refused, %v of them with REQUEST_TIMED_OUT, and a node stood still for up to %v", refused(""), doubts, stalls.longest())
	}()
	if doubts > 0 {
		t.Error("batches were left in doubt, although nothing failed")
	}
	acks, places := slices.Concat(all...), map[[2]int64]bool{}
	for _, ack := range acks {
		places[[2]int64{int64(ack.Partition), ack.Offset}] = true
	}
	if r.wantStored(len(acks)); len(places) != len(acks) {
		t.Errorf("%d events were acknowledged at %d offsets", len(acks), len(places))
	}
	excused := func(ack Report) bool {
		sent, _ := sentAt.Load(ack.Key)
		return reliesOnTheHold(client) && !*timed && stalls.between(sent.(time.Time), time.UnixMilli(ack.UnixMillis))
	}
	for i, acks := range all {
		late := r.lateAmong(acks)
		if unexcused := slices.DeleteFunc(slices.Clone(late), excused); len(unexcused) > 0 {
			t.Errorf("%d of producer %d's events are stored behind later ones, such as %+v\n%s", len(late), i, unexcused[0], r.causesOfRetries())
		} else if len(late) > 0 {
			t.Logf("%d of producer %d's events are stored behind later ones, but a node stood still while each was on its way", len(late), i)
		}
	}
}

const orderRate = 100

// stalls are the times at which a node gave no answer for longer than an owner waits for stragglers.
type stalls struct {
	mu    sync.Mutex
	spans [][2]time.Time
	most  time.Duration
}

func (s *stalls) watch(r *rig, node *localcluster.Node) {
	const stragglerWait = 100 * time.Millisecond
	conn, err := net.Dial("tcp", node.KafkaAddr)
	r.must(err)
	context.AfterFunc(r.ctx, func() { conn.Close() })
	request := new(kmsg.RequestFormatter).AppendRequest(nil, &kmsg.ApiVersionsRequest{}, 0)
	go func() {
		for last := time.Now(); ; time.Sleep(stragglerWait / 20) {
			var size uint32
			if _, err := conn.Write(request); err != nil || binary.Read(conn, binary.BigEndian, &size) != nil {
				return
			}
			_, _ = io.CopyN(io.Discard, conn, int64(size)) // or the next read fails too
			now := time.Now()
			s.mu.Lock()
			if s.most = max(s.most, now.Sub(last)); now.Sub(last) > stragglerWait {
				s.spans = append(s.spans, [2]time.Time{last, now})
			}
			s.mu.Unlock()
			last = now
		}
	}()
}

func (s *stalls) between(from, to time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.spans, func(span [2]time.Time) bool { return span[0].Before(to) && span[1].After(from) })
}

func (s *stalls) longest() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.most.Round(time.Millisecond)
}

func (r *rig) numberOf(ack Report) int {
	n, err := strconv.Atoi(ack.Key[strings.LastIndex(ack.Key, "-")+1:])
	r.must(err)
	return n
}

// lateAmong returns the acks of the events that are stored behind later ones.
func (r *rig) lateAmong(acks []Report) (late []Report) {
	newest := map[int32]int{}
	for _, ack := range slices.SortedFunc(slices.Values(acks), func(a, b Report) int { return cmp.Compare(a.Offset, b.Offset) }) {
		if n := r.numberOf(ack); n < newest[ack.Partition] {
			late = append(late, ack)
		} else {
			newest[ack.Partition] = n
		}
	}
	return late
}
