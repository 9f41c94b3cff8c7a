//go:build clients

package clients

import (
	"encoding/binary"
	"io"
	"net"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A second member joins while the first is asking where its partitions start. If the first gives them up before it has the
// answers, those start them again. Should such a partition come back to it, its commit may go backwards.
func TestLibrdkafkaFetchesNoPartitionThatItHasGivenUp(t *testing.T) {
	t.Parallel()
	for protocol, test := range map[string]struct {
		first  Settings
		second []kgo.Opt
	}{
		"eager":       {Settings{"heartbeat.interval.ms": "100"}, []kgo.Opt{kgo.Balancers(kgo.RangeBalancer())}},
		"cooperative": {Settings{"heartbeat.interval.ms": "100", "partition.assignment.strategy": "cooperative-sticky"}, nil},
		"consumer":    {consumerProtocol(nil), []kgo.Opt{kgo.ServerSideBalancer()}},
	} {
		t.Run(protocol, func(t *testing.T) {
			var questions slowListOffsets
			r := newRig(t, fewPartitions, questions.beforeOneNode)
			r.must(Librdkafka.Install())
			questions.armed.Store(true)
			test.first["debug"] = "topic"
			first := r.startConsumer(Librdkafka, test.first)
			r.waitFor("it to ask for offsets", func() bool { return questions.heldUntil.Load() != nil })

			r.connect(append(test.second, kgo.ConsumerGroup(r.name), kgo.ConsumeTopics(r.name))...)
			r.waitFor("it to give up half", func() bool { return first.holds() == fewPartitions/2 })
			r.waitFor("the answer to a later question", func() bool {
				starts, err := r.admin.ListStartOffsets(r.ctx, r.name)
				return err == nil && starts.Error() == nil
			})
			r.stop(first)
			states := lastFetchStates(first.log.String())
			if len(states) != fewPartitions {
				t.Fatalf("its log tells of %d partitions", len(states))
			}
			for partition, state := range states {
				if state != "stopped" {
					t.Errorf("it had closed, and partition %s was still in state %s", partition, state)
				}
			}
		})
	}
}

var fetchStateChange = regexp.MustCompile(`\[(\d+)\] changed fetch state \S+ -> (\S+)`)

func lastFetchStates(log string) map[string]string {
	states := map[string]string{}
	for _, change := range fetchStateChange.FindAllStringSubmatch(log, -1) {
		states[change[1]] = change[2]
	}
	return states
}

// slowListOffsets is a proxy that, once armed, holds those requests for longer than it takes a member to join and a
// heartbeat to bring the news. A slow store would hold those up too.
type slowListOffsets struct {
	armed     atomic.Bool
	heldUntil atomic.Pointer[time.Time]
}

func (s *slowListOffsets) beforeOneNode(r *rig) {
	directly(r)
	proxy := listen(r.T)
	r.firstNodes, r.nodeFlags = 1, []string{"--advertise", proxy.Addr().String()}
	go func() {
		for client, err := proxy.Accept(); err == nil; client, err = proxy.Accept() {
			go s.relay(client, r.brokers[0])
		}
	}()
}

func (s *slowListOffsets) relay(client net.Conn, address string) {
	const hold = 1400 * time.Millisecond
	defer client.Close()
	node, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer node.Close()
	go io.Copy(client, node)
	for size := uint32(0); binary.Read(client, binary.BigEndian, &size) == nil; {
		frame, _ := io.ReadAll(io.LimitReader(client, int64(size)))
		if s.armed.Load() && (&kbin.Reader{Src: frame}).Int16() == kmsg.ListOffsets.Int16() {
			s.heldUntil.CompareAndSwap(nil, new(time.Now().Add(hold)))
			time.Sleep(time.Until(*s.heldUntil.Load()))
		}
		if _, err := node.Write(kbin.AppendBytes(nil, frame)); err != nil {
			return
		}
	}
}
