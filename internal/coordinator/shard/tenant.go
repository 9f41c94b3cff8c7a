package shard

import (
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A Tenant describes one kind of machine.
type Tenant[M Machine] struct {
	// Its keys are those whose first byte is from FirstKind to LastKind. They are stored, so a
	// range never shrinks or passes to another tenant.
	FirstKind, LastKind byte
	// Load builds a machine from the state's records. If it fails the whole shard stays closed.
	Load func(*State, Time) (M, error)
	// Charge is what a record takes of the shard's room. Over all the tenant's records it must
	// come to no less than [RecordBytes], but for a fixed amount. The value is never empty.
	Charge func(key string, value []byte) int
	// Lasting are the kinds that outlast members and open transactions, and so are never made for [Resume].
	Lasting []byte
}

// A Machine is one tenant's part of one shard, for as long as the shard is open.
type Machine interface{ Tick(Time) }

// Time is all that a machine is told of the world outside its requests.
type Time struct {
	// Elapsed is since the last tick, and Total the sum of all the host's ticks.
	Elapsed, Total time.Duration
	// Store is the store's clock, or the zero time while that is not known.
	Store time.Time
	// Skew is how wrong that may be.
	Skew store.Skew
	// Steady says that there is a skew, which is small and comes of no jump.
	Steady bool
}

// Every is true once in each interval, for all of a host's shards at once. What they write then shares a put.
func (t Time) Every(interval time.Duration) bool {
	return t.Total/interval != (t.Total-t.Elapsed)/interval
}

// Machines is the way to one tenant's machines.
type Machines[M Machine] struct {
	host  *Host
	index int
}

// Admit gives a tenant a machine in each shard. It comes before any other use of the host.
func Admit[M Machine](h *Host, t Tenant[M]) Machines[M] {
	for _, other := range h.tenants {
		if t.FirstKind <= other.LastKind && other.FirstKind <= t.LastKind {
			panic(fmt.Sprintf("shard: two tenants have keys of kind %d", max(t.FirstKind, other.FirstKind)))
		}
	}
	load := func(s *State, now Time) (Machine, error) { return t.Load(s, now) }
	h.tenants = append(h.tenants, &Tenant[Machine]{t.FirstKind, t.LastKind, load, t.Charge, t.Lasting})
	return Machines[M]{h, len(h.tenants) - 1}
}

func (t *Tenant[M]) owns(key string) bool {
	return key != "" && t.FirstKind <= key[0] && key[0] <= t.LastKind
}

// Ask hands a request to the machine in one shard, and does not wait. Requests take effect in the
// order of the calls. A shard that is not open, or that closes first, answers NOT_COORDINATOR.
//
// apply replies to the ticket, or keeps it for a later request or tick, or returns why it refuses.
func Ask[Answer any, M Machine](in Machines[M], id format.Shard, apply func(M, Ticket) error) Pending[Answer] {
	s := in.host.shards[id].Load()
	if s == nil {
		return Refused[Answer](kerr.NotCoordinator)
	}
	reply, held := s.handle(in.index, func(m Machine, ticket Ticket) error { return apply(m.(M), ticket) })
	return Pending[Answer]{reply, held}
}

// Tell is Ask for what has no answer. It does nothing unless the shard is open.
func (in Machines[M]) Tell(id format.Shard, apply func(M)) {
	if s := in.host.shards[id].Load(); s != nil {
		s.tell(in.index, func(m Machine) { apply(m.(M)) })
	}
}

// Inspect shows the machine of every open shard, and must not change it. That costs no round trip
// to the store, and so what is seen may be ahead of the store, or a zombie's.
func (in Machines[M]) Inspect(look func(M)) {
	for s := range in.host.opened {
		s.inspect(func(c *contents) { look(c.machines[in.index].(M)) })
	}
}

// InspectShard is Inspect for one shard. It does nothing unless that is open.
func (in Machines[M]) InspectShard(id format.Shard, look func(M)) {
	if s := in.host.shards[id].Load(); s != nil {
		s.inspect(func(c *contents) { look(c.machines[in.index].(M)) })
	}
}

// Pending is an answer to come. It may be waited for once, or abandoned.
type Pending[Answer any] struct {
	reply <-chan Reply
	// held is the answer of a reply that comes with none.
	held any
}

// Refused is an answer that no machine was asked for.
func Refused[Answer any](err *kerr.Error) Pending[Answer] {
	reply := make(chan Reply, 1)
	reply <- Reply{Err: err}
	return Pending[Answer]{reply: reply}
}

// Expect is an answer that comes from another node. reply is called once, and does not wait.
func Expect[Answer any]() (pending Pending[Answer], reply func(Answer, error)) {
	replies := make(chan Reply, 1)
	return Pending[Answer]{reply: replies}, func(answer Answer, err error) { replies <- Reply{Answer: answer, Err: err} }
}

// Ready says whether Wait would return at once.
func (p Pending[Answer]) Ready() bool { return len(p.reply) > 0 }

// Wait returns the answer, or a *kerr.Error. If ctx ends first the request may still take effect.
func (p Pending[Answer]) Wait(ctx context.Context) (Answer, error) {
	return p.WaitUntil(ctx.Done(), kerr.CoordinatorNotAvailable)
}

// WaitUntil is Wait, with another error for when it gives up.
func (p Pending[Answer]) WaitUntil(stop <-chan struct{}, stopped *kerr.Error) (answer Answer, err error) {
	var reply Reply
	select {
	case reply = <-p.reply:
	case <-stop:
		if !p.Ready() {
			return answer, stopped
		}
		reply = <-p.reply
	}
	if reply.Err != nil {
		return answer, reply.Err
	}
	if reply.Answer == nil {
		reply.Answer = p.held
	}
	return reply.Answer.(Answer), nil
}

// BytesElsewhere is roughly what all tenants take in other hosts' shards.
func (ms Machines[M]) BytesElsewhere() int { return ms.host.room.bytesElsewhere() }
