package bench

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Each story is told to stock franz-go and to a light producer, by three scripted nodes on a clock that is not real.
// Both must make the same requests of the same nodes, and get their answers, in the same seconds.
//
// At first partition 0 is at node 1 and partition 1 at node 2, in epoch 1, and each has had an append. Then one second passes.
var stories = map[string]func(*stage){
	"nothing fails": func(s *stage) { s.append(0, 1) },
	"a node is killed": func(s *stage) {
		s.set(func() { s.dead, s.leaders[0], s.absent = 1, 3, 1 })
		s.reset(1)
		s.append(0, 1)
	},
	"a node is killed with an append in flight": func(s *stage) {
		s.freeze(1)
		s.append(0)
		s.set(func() { s.dead, s.leaders[0], s.absent = 1, 3, 1 })
		s.reset(1)
	},
	"a node is killed when Metadata is old": func(s *stage) {
		time.Sleep(8 * time.Second)
		s.set(func() { s.dead, s.leaders[0], s.absent = 1, 3, 1 })
		s.reset(1)
		s.append(0)
	},
	"a node closes an idle connection": func(s *stage) {
		time.Sleep(8 * time.Second)
		s.set(func() { s.leaders[0] = 3 })
		s.each(1, func(c *stageConn) { c.closed = c.Conn.Close() == nil })
		synctest.Wait()
		s.append(0)
	},
	"a write finds a new connection reset": func(s *stage) {
		time.Sleep(8 * time.Second)
		s.set(func() {
			s.leaders[0], s.refusals[1], s.resetsMetadata = 3, refusal{code: kerr.NotLeaderForPartition}, true
		})
		s.append(0)
	},
	"a partition has no leader for a while": func(s *stage) {
		s.set(func() { s.leaders[0], s.refusals[1] = -1, refusal{code: kerr.NotLeaderForPartition} })
		s.append(0)
		time.Sleep(6 * time.Second)
		s.set(func() { s.leaders[0] = 3 })
	},
	"a node freezes and nobody says so": func(s *stage) {
		s.freeze(1)
		s.set(func() { s.leaders[0] = 3 })
		s.append(0, 1)
	},
	"a node freezes and another names an alias": func(s *stage) {
		s.freeze(1)
		s.append(0)
		time.Sleep(time.Second)
		s.nameAlias(2)
	},
	"an alias comes with no newer epoch": func(s *stage) {
		s.freeze(1)
		s.append(0)
		time.Sleep(time.Second)
		s.nameAlias(1)
	},
	"an alias comes while a dial hangs": func(s *stage) {
		s.set(func() { s.cut = 1 })
		s.reset(1)
		s.append(0)
		time.Sleep(time.Second)
		s.nameAlias(2)
	},
	"an alias does not answer for the broker": func(s *stage) {
		s.freeze(1)
		s.append(0)
		time.Sleep(time.Second)
		s.set(func() { s.strict = true })
		s.nameAlias(2)
	},
	"a refusal has a hint": func(s *stage) {
		s.set(func() {
			s.leaders[0], s.epoch, s.refusals[1] = 3, 2, refusal{code: kerr.NotLeaderForPartition, hint: 3}
		})
		s.append(0)
	},
	"a refusal has no hint": func(s *stage) {
		s.set(func() { s.leaders[0], s.refusals[1] = 3, refusal{code: kerr.NotLeaderForPartition} })
		s.append(0)
	},
	"Metadata goes back an epoch": func(s *stage) {
		s.set(func() { s.leaders[0], s.epoch, s.refusals[1] = 3, 0, refusal{code: kerr.NotLeaderForPartition} })
		s.append(0)
	},
	"an append times out at the node": func(s *stage) {
		s.set(func() { s.refusals[1] = refusal{code: kerr.RequestTimedOut} })
		s.append(0)
	},
	"an append is refused for good": func(s *stage) {
		s.set(func() { s.refusals[1] = refusal{code: kerr.TopicAuthorizationFailed} })
		s.append(0)
	},
	"a node asks for a pause": func(s *stage) {
		s.set(func() { s.throttle = 3 * time.Second })
		s.append(0, 0, 1)
	},
	"a full node closes new connections": func(s *stage) {
		s.set(func() { s.full, s.refusals[1] = true, refusal{code: kerr.NotLeaderForPartition} })
		s.append(0)
		s.set(func() { s.full, s.leaders[0] = false, 3 })
	},
}

func TestALightProducerMeetsEachFaultAsFranzGoDoes(t *testing.T) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			real, light := play(t, story, false), play(t, story, true)
			if t.Log("franz-go:\n" + real); light != real {
				t.Errorf("a light producer:\n%s", light)
			}
		})
	}
}

type refusal struct {
	code *kerr.Error
	hint int32
	// alias gives node 1's id the address of node 3.
	alias bool
}

type stage struct {
	began    time.Time
	producer Appender

	mu                sync.Mutex
	leaders           [2]int32
	epoch             int32
	dead, cut, absent int32             // a node that refuses dials, one that ignores them, and one that Metadata leaves out
	refusals          map[int32]refusal // of each node's next append
	throttle          time.Duration     // on the next answer to an append
	strict, full      bool
	resetsMetadata    bool // once, just before it is written
	conns             []*stageConn
	record            []string
}

type stageConn struct {
	net.Conn
	node          int32
	frozen, reset bool
	closed        bool // by the node, in good order
	stage         *stage
}

// Read is the client's, and tells of a reset.
func (c *stageConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.stage.set(func() {
		if err != nil && c.reset {
			err = &net.OpError{Op: "read", Err: os.NewSyscallError("read", syscall.ECONNRESET)}
		} else if err != nil && c.closed {
			err = io.EOF
		}
	})
	return n, err
}

// Write is lost on a connection that has been reset, as the first one is on a socket.
// If the reset came before the write, Linux tells only the writer, and the reader sees an orderly end.
func (c *stageConn) Write(p []byte) (int, error) {
	var told bool
	c.stage.set(func() {
		if told = c.stage.resetsMetadata && kmsg.Key(binary.BigEndian.Uint16(p[4:])) == kmsg.Metadata; told {
			c.stage.resetsMetadata, c.closed = false, true
		}
	})
	if told {
		c.Conn.Close()
		return 0, &net.OpError{Op: "write", Err: os.NewSyscallError("write", syscall.ECONNRESET)}
	}
	c.Conn.Write(p)
	return len(p), nil
}

func play(t *testing.T, story func(*stage), light bool) (record string) {
	synctest.Test(t, func(t *testing.T) {
		s := &stage{began: time.Now(), leaders: [2]int32{1, 2}, epoch: 1, refusals: map[int32]refusal{}}
		seeds := []string{"node:2"}
		// Stock but for the jitter of its back-off. A key's byte is its partition.
		partitioner := kgo.StickyKeyPartitioner(func(key []byte, _ int) int { return int(key[0]) })
		client, err := kgo.NewClient(kgo.SeedBrokers(seeds...), kgo.Dialer(s.dial), kgo.DefaultProduceTopic("t"), kgo.RecordPartitioner(partitioner),
			kgo.RetryBackoffFn(func(failures int) time.Duration { return min(125*time.Millisecond<<min(failures, 10), 5*time.Second) }))
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		if s.producer = client; light {
			w := Workload{Partitions: 2, StockClients: true, Light: Light{Route: ByMap, MetadataAge: 1 << 62}}
			swarm := newSwarm(w, "t", client, &setbackCounts{})
			swarm.partitioner = partitioner.ForTopic("t")
			s.producer = &lightProducer{lightClient: swarm.newClient("kgo", seeds), sequences: make([]int32, 2)}
			defer s.producer.Close()
		}
		s.append(0, 1)
		time.Sleep(time.Second)
		story(s)
		time.Sleep(50 * time.Second)
		s.set(func() {
			slices.Sort(s.record)
			record = strings.Join(slices.Compact(s.record), "\n")
		})
	})
	return record
}

func (s *stage) set(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// note needs the lock.
func (s *stage) note(format string, args ...any) {
	s.record = append(s.record, fmt.Sprintf("%2d s: ", time.Since(s.began)/time.Second)+fmt.Sprintf(format, args...))
}

// append leaves time between events, so that franz-go makes a batch of each.
func (s *stage) append(partitions ...byte) {
	for _, partition := range partitions {
		s.producer.TryProduce(context.Background(), &kgo.Record{Key: []byte{partition}}, func(_ *kgo.Record, err error) {
			s.set(func() { s.note("an append to %d ended: %v", partition, err) })
		})
		time.Sleep(20 * time.Millisecond)
	}
}

func (s *stage) each(node int32, change func(*stageConn)) {
	s.set(func() {
		for _, c := range s.conns {
			if c.node == node {
				change(c)
			}
		}
	})
}

// freeze stops only the connections that there are, so that it does not matter whom a client asks for Metadata.
func (s *stage) freeze(node int32) { s.each(node, func(c *stageConn) { c.frozen = true }) }

func (s *stage) reset(node int32) {
	s.each(node, func(c *stageConn) {
		c.reset = true
		c.Conn.Close()
	})
	synctest.Wait()
}

// nameAlias has node 2 refuse an append, with a hint that gives node 1's id to node 3.
func (s *stage) nameAlias(epoch int32) {
	s.set(func() {
		s.leaders[0], s.absent, s.epoch, s.refusals[2] = 3, 1, epoch, refusal{kerr.NotLeaderForPartition, 2, true}
	})
	s.append(1)
}

func (s *stage) dial(ctx context.Context, _, address string) (net.Conn, error) {
	const stockTimeout = 10 * time.Second
	near, far := net.Pipe()
	c := &stageConn{Conn: near, node: int32(address[len(address)-1] - '0'), stage: s}
	var dead, cut bool
	s.set(func() { dead, cut, s.conns = c.node == s.dead, c.node == s.cut, append(s.conns, c) })
	switch {
	case dead:
		return nil, &net.OpError{Op: "dial", Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
	case cut:
		sleep(ctx, stockTimeout)
		return nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
	}
	go s.serve(c, far)
	return c, nil
}

func (s *stage) serve(c *stageConn, conn net.Conn) {
	defer conn.Close()
	for {
		var length [4]byte
		if _, err := io.ReadFull(conn, length[:]); err != nil {
			return
		}
		frame := kbin.Reader{Src: make([]byte, binary.BigEndian.Uint32(length[:]))}
		io.ReadFull(conn, frame.Src)
		request := kmsg.RequestForKey(frame.Int16())
		request.SetVersion(frame.Int16())
		reply := kbin.AppendInt32(make([]byte, len(length)), frame.Int32())
		frame.NullableString()
		kmsg.SkipTags(&frame)
		request.ReadFrom(frame.Src)
		var answer kmsg.Response
		var full bool
		s.set(func() { answer, full = s.answer(c, request), s.full })
		if kmsg.Key(request.Key()) != kmsg.ApiVersions {
			reply = append(reply, 0)
		} else if full {
			return
		}
		if answer != nil {
			reply = answer.AppendTo(reply)
			binary.BigEndian.PutUint32(reply, uint32(len(reply)-len(length)))
			conn.Write(reply)
		}
	}
}

func (s *stage) answer(c *stageConn, request kmsg.Request) kmsg.Response {
	switch answer := request.ResponseKind().(type) {
	case *kmsg.ApiVersionsResponse:
		hello := request.(*kmsg.ApiVersionsRequest)
		if time.Since(s.began) < time.Second {
			s.note("%s %s says hello in v%d", hello.ClientSoftwareName, hello.ClientSoftwareVersion, hello.Version)
		}
		if s.strict && hello.NodeID >= 0 && hello.NodeID != c.node {
			answer.ErrorCode = kerr.RebootstrapRequired.Code
		}
		for _, key := range []kmsg.Key{kmsg.ApiVersions, kmsg.Metadata, kmsg.Produce, kmsg.InitProducerID, kmsg.OffsetForLeaderEpoch} {
			answer.ApiKeys = append(answer.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: key.Int16(), MaxVersion: key.Request().MaxVersion()})
		}
		return answer
	case *kmsg.MetadataResponse:
		return s.metadata(request.(*kmsg.MetadataRequest), answer)
	case *kmsg.ProduceResponse:
		return s.produce(c, request.(*kmsg.ProduceRequest), answer)
	case *kmsg.InitProducerIDResponse:
		answer.ProducerID = 0
		return answer
	}
	panic(fmt.Sprintf("a request with key %d", request.Key()))
}

func (s *stage) metadata(request *kmsg.MetadataRequest, answer *kmsg.MetadataResponse) kmsg.Response {
	answer.ClusterID = new("cluster")
	for node := int32(1); node <= 3; node++ {
		if node != s.absent {
			answer.Brokers = append(answer.Brokers, kmsg.MetadataResponseBroker{NodeID: node, Host: "node", Port: node})
		}
	}
	if len(request.Topics) == 0 {
		return answer
	}
	s.note("Metadata v%d", request.Version)
	topic := kmsg.MetadataResponseTopic{Topic: new("t"), TopicID: [16]byte{1}}
	for partition, leader := range s.leaders {
		p := kmsg.MetadataResponseTopicPartition{Partition: int32(partition), Leader: leader, LeaderEpoch: s.epoch}
		if leader < 0 {
			p.ErrorCode = kerr.LeaderNotAvailable.Code
		}
		topic.Partitions = append(topic.Partitions, p)
	}
	answer.Topics = append(answer.Topics, topic)
	return answer
}

func (s *stage) produce(c *stageConn, request *kmsg.ProduceRequest, answer *kmsg.ProduceResponse) kmsg.Response {
	topic := kmsg.ProduceResponseTopic{TopicID: request.Topics[0].TopicID}
	for _, asked := range request.Topics[0].Partitions {
		var batch kmsg.RecordBatch
		batch.ReadFrom(asked.Records)
		s.note("node %d gets sequence %d of %d, in v%d, with %d ms", c.node, batch.FirstSequence, asked.Partition, request.Version, request.TimeoutMillis)
		if c.frozen {
			return nil
		}
		p, refused := kmsg.NewProduceResponseTopicPartition(), s.refusals[c.node]
		if p.Partition = asked.Partition; refused.code != nil {
			p.ErrorCode = refused.code.Code
		}
		if refused.hint > 0 {
			p.CurrentLeader.LeaderID, p.CurrentLeader.LeaderEpoch = refused.hint, s.epoch
			answer.Brokers = []kmsg.ProduceResponseBroker{{NodeID: refused.hint, Host: "node", Port: refused.hint}}
		}
		if refused.alias {
			answer.Brokers = append(answer.Brokers, kmsg.ProduceResponseBroker{NodeID: 1, Host: "node", Port: 3})
		}
		delete(s.refusals, c.node)
		topic.Partitions = append(topic.Partitions, p)
	}
	answer.Topics, answer.ThrottleMillis, s.throttle = append(answer.Topics, topic), int32(s.throttle.Milliseconds()), 0
	return answer
}
