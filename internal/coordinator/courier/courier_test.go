package courier

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
	"driftlog/internal/timing"
)

// A pair is node 1, which sends, and node 2. A message is for the node of its Nonce.
type pair struct {
	*Courier
	mu     sync.Mutex
	got    map[format.NodeID][]part.Message
	dials  int
	frozen bool
	// linked says that errands reach node 2.
	linked bool
	// sender and receiver are what the two know of lanes.
	sender, receiver lane.Progress
}

func inPair(t *testing.T, test func(*pair)) {
	synctest.Test(t, func(t *testing.T) {
		p := &pair{got: map[format.NodeID][]part.Message{}}
		deliverAt := func(node format.NodeID) func([]part.Message) {
			return func(messages []part.Message) {
				p.mu.Lock()
				defer p.mu.Unlock()
				p.got[node] = append(p.got[node], messages...)
			}
		}
		peer := New(Config{Self: 2, Deliver: deliverAt(2), Progress: &p.receiver})
		p.Courier = New(Config{
			Self: 1, Deliver: deliverAt(1), Progress: &p.sender,
			Owner: func(m part.Message) *format.Statement {
				if m.Nonce == 0 {
					return nil
				}
				return &format.Statement{ID: format.NodeID(m.Nonce)}
			},
			Errand: func(_ format.NodeID, messages []byte) {
				p.mu.Lock()
				defer p.mu.Unlock()
				if p.linked {
					peer.TakeErrand(messages)
				}
			},
			Dial: func(ctx context.Context, _ *format.Statement) (net.Conn, error) {
				p.mu.Lock()
				defer p.mu.Unlock()
				near, far := net.Pipe()
				if p.dials++; !p.frozen {
					go peer.Serve(ctx, 1, far)
				}
				return near, nil
			},
		})
		go p.Run(t.Context())
		go peer.Run(t.Context())
		test(p)
		time.Sleep(2 * timing.KeepIdle)
		p.locked(func() {
			p.Courier.mu.Lock()
			defer p.Courier.mu.Unlock()
			if len(p.queues) != 0 || p.bytes != 0 {
				t.Errorf("%d queues are left, with %d bytes", len(p.queues), p.bytes)
			}
		})
	})
}

func (p *pair) locked(do func()) {
	synctest.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

func messageFor(node uint64, first int64) part.Message {
	m := part.Message{
		Kind: part.Abort, Producer: part.Producer{TransactionalID: "\xffledger", ID: 1 << 40, Epoch: -1},
		Part: part.Name{Opened: 3, First: first}, Term: 4, Fenced: true, Nonce: node,
	}
	if first%2 == 0 {
		m.Part.Group = "readers"
	} else {
		m.Part.Partition = format.Partition{Topic: 5, Index: 6}
	}
	return m
}

func TestMessagesReachTheirNodesWholeOnOneConnection(t *testing.T) {
	inPair(t, func(p *pair) {
		want := map[format.NodeID][]part.Message{}
		for i := range int64(10 * maxDelivery) {
			m := messageFor(uint64(i%3), i)
			want[format.NodeID(m.Nonce)] = append(want[format.NodeID(m.Nonce)], m)
			p.Send(m)
		}
		p.locked(func() {
			if _, dropped := p.Counts(); !slices.Equal(p.got[1], want[1]) || !slices.Equal(p.got[2], want[2]) || p.dials != 1 || int(dropped) != len(want[0]) {
				t.Errorf("%d and %d came after %d dials, and %d were dropped", len(p.got[1]), len(p.got[2]), p.dials, dropped)
			}
		})
	})
}

func TestAFrozenPeerCostsBoundedMemoryHoldsUpNobodyAndIsDialledAgain(t *testing.T) {
	inPair(t, func(p *pair) {
		p.locked(func() { p.frozen = true })
		for i := range int64(maxQueueBytes / 4) {
			p.Send(messageFor(2, i))
		}
		p.Send(messageFor(1, 0))
		p.locked(func() {
			if _, dropped := p.Counts(); dropped == 0 || len(p.got[1]) != 1 {
				t.Errorf("%d were dropped, and this node got %d", dropped, len(p.got[1]))
			}
			p.frozen = false
		})
		time.Sleep(2 * timing.PeerAnswer)
		last := messageFor(2, 1<<50)
		p.Send(last)
		p.locked(func() {
			if !slices.Contains(p.got[2], last) {
				t.Error("the peer is not reached again")
			}
		})
	})
}

func TestAPeerThatCannotBeCalledGetsWholeMessagesAsErrands(t *testing.T) {
	inPair(t, func(p *pair) {
		p.locked(func() { p.frozen, p.linked = true, true })
		p.Send(messageFor(2, 0))
		time.Sleep(timing.PeerAnswer + timing.Tick)
		for i := range int64(100) {
			p.Send(messageFor(2, i+1))
			time.Sleep(2 * timing.Tick)
			p.locked(func() {
				// A connection that is made, and then silent, holds one frame up.
				if got := int64(len(p.got[2])); got < i+2-int64(timing.PeerAnswer/timing.Tick) {
					t.Fatalf("%d of %d have come", got, i+2)
				}
			})
		}
		for i := range int64(maxErrandBytes / 8) {
			p.Send(messageFor(2, 101+i))
		}
		time.Sleep(timing.PeerGone)
		p.locked(func() {
			for _, m := range p.got[2] {
				if m != messageFor(2, m.Part.First) {
					t.Fatalf("%+v was not sent", m)
				}
			}
		})
	})
}
