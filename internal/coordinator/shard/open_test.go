package shard_test

import (
	"errors"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
)

// A heldChain leaves its calls for the test to answer.
type heldChain struct{ calls []func(error) }

func (c *heldChain) Write(_ []format.ShardRecord, done func(error)) { c.calls = append(c.calls, done) }
func (c *heldChain) Confirm(_ format.Shard, done func(error))       { c.calls = append(c.calls, done) }

func TestALaneDoesNotWaitForAMachineThatIsBusy(t *testing.T) {
	n, chain := newNode(t, 0), new(heldChain)
	n.Open(home, nil, chain)
	add := func(c *counter, ticket shard.Ticket) error { return c.add(1, ticket) }
	stored, refused := shard.Ask[int](n.counters, home, add), shard.Ask[int](n.counters, home, add)

	busy := shard.Ask[int](n.counters, home, func(c *counter, ticket shard.Ticket) error {
		answered := make(chan bool)
		go func() {
			chain.calls[0](nil)
			chain.calls[1](errors.New("handing over"))
			n.IsOpen(home)
			close(answered)
		}()
		select {
		case <-answered:
		case <-time.After(time.Minute):
			t.Error("the lane is waiting")
		}
		return add(c, ticket)
	})
	if count, err := stored.Wait(t.Context()); count != 1 || err != nil {
		t.Errorf("the stored request got %d, %v", count, err)
	}
	for _, later := range []shard.Pending[int]{refused, busy} {
		if _, err := later.Wait(t.Context()); !errors.Is(err, kerr.NotCoordinator) {
			t.Errorf("a later one got %v", err)
		}
	}
	if len(chain.calls) != 2 || n.IsOpen(home) {
		t.Errorf("the shard went on after a refusal, with %d calls", len(chain.calls))
	}
}

// A crowdedChain has more requests come while it is being given a write.
type crowdedChain struct {
	heldChain
	meanwhile func()
}

func (c *crowdedChain) Write([]format.ShardRecord, func(error)) { c.meanwhile() }

func TestRecordsThatAreNotYetWithTheChainCountAsBacklog(t *testing.T) {
	const maxBytes = 64 << 10
	n, chain := newNode(t, maxBytes), new(crowdedChain)
	backlogged := false
	add := func() {
		shard.Ask[int](n.counters, home, func(c *counter, ticket shard.Ticket) error {
			backlogged = c.state.Backlogged()
			return c.add(1, ticket)
		})
	}
	chain.meanwhile = func() {
		for range maxBytes / shard.RecordOverheadBytes {
			add()
		}
		if !backlogged {
			t.Error("the outbox has no bound")
		}
		n.Open(home, nil, new(heldChain))
	}
	n.Open(home, nil, chain)
	add()
	if add(); backlogged {
		t.Error("an outbox that was dropped still counts")
	}
}

func TestAnAnswerThatWaitsForTheStoreIsKeptOnlyWhileItsClientWaits(t *testing.T) {
	type commits [1 << 20]byte
	n, chain := newNode(t, 0), new(heldChain)
	n.Open(home, nil, chain)
	var answer weak.Pointer[commits]
	ask := func() shard.Pending[*commits] {
		return shard.Ask[*commits](n.counters, home, func(c *counter, ticket shard.Ticket) error {
			all := &commits{7}
			answer = weak.Make(all)
			c.state.Reply(shard.Reply{Ticket: ticket, Answer: all})
			return nil
		})
	}
	patient := ask()
	ask()
	if runtime.GC(); answer.Value() != nil {
		t.Error("an answer is kept that nobody waits for")
	}
	for _, done := range chain.calls {
		done(nil)
	}
	if got, err := patient.Wait(t.Context()); err != nil || got[0] != 7 {
		t.Errorf("the client that waited got no answer: %v", err)
	}
}
