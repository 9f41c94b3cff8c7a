package transaction

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
	"driftlog/internal/store"
)

const (
	ledger  = "ledger"
	timeout = time.Minute
	step    = part.Retry
)

var home = format.ShardOf(ledger)

// A fakeChain commits only when it is told to, and never once it is sealed.
type fakeChain struct {
	stored  map[string][]byte
	sealed  bool
	pending []func()
}

func (c *fakeChain) Confirm(_ format.Shard, done func(error)) { c.Write(nil, done) }

func (c *fakeChain) Write(records []format.ShardRecord, done func(error)) {
	c.pending = append(c.pending, func() {
		if c.sealed {
			done(errors.New("sealed"))
			return
		}
		for _, r := range records {
			if c.stored[r.Key] = r.Value; len(r.Value) == 0 {
				delete(c.stored, r.Key)
			}
		}
		done(nil)
	})
}

func (c *fakeChain) flush() {
	for len(c.pending) > 0 {
		next := c.pending[0]
		c.pending = c.pending[1:]
		next()
	}
}

// An owner is one node's time with the shard.
type owner struct {
	*Coordinator
	host  *shard.Host
	chain *fakeChain
}

// A rig is one shard, with a store and a clock that move only when told to. The test plays the parts' owners.
type rig struct {
	owner
	t       testing.TB
	stored  map[string][]byte
	now     time.Time
	sent    []part.Message
	deleted format.TopicID
	// endings are kept apart from the rest that is sent, since they alone precede their record.
	endings []part.Name
	// doubt says that the store's time is not known.
	doubt bool
	skew  store.Skew
	// maxBytes is for the next owner.
	maxBytes int
	numbers  int64
	// on is the connection that requests come on.
	on part.Connection
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, stored: map[string][]byte{}, now: time.Unix(1_800_000_000, 0)}
	r.takeOver()
	r.connect()
	return r
}

func (r *rig) send(m part.Message) {
	if m.Kind == part.Ending {
		r.endings = append(r.endings, m.Part)
	} else {
		r.sent = append(r.sent, m)
	}
}

func (r *rig) next() int64 {
	r.numbers++
	return r.numbers
}

func (r *rig) storeTime() time.Time {
	if r.doubt {
		return time.Time{}
	}
	return r.now.Truncate(time.Second)
}

// takeOver starts a new owner from what is stored. The last one is not told, and is returned.
func (r *rig) takeOver() (zombie owner) {
	if zombie = r.owner; zombie.chain != nil {
		zombie.chain.sealed = true
	}
	host := shard.NewHost(shard.Config{
		Skew:      func() store.Skew { return r.skew },
		Steady:    func() bool { return time.Duration(r.skew).Abs() <= store.MaxDateAge },
		StoreTime: r.storeTime,
		MaxBytes:  r.maxBytes, Logger: slog.New(slog.DiscardHandler),
	})
	r.owner = owner{NewCoordinator(host, Config{
		Send: r.send, Now: func() time.Time { return r.now },
		Seed: func() [32]byte { return [32]byte{byte(r.next())} }, TopicDeleted: func(id format.TopicID) bool { return id == r.deleted },
	}), host, &fakeChain{stored: r.stored}}
	if host.Open(home, maps.Clone(r.stored), r.chain); !host.IsOpen(home) {
		r.t.Fatal("the records do not load")
	}
	host.Tick(0)
	return zombie
}

func (r *rig) connect() part.Connection {
	r.now = r.now.Add(time.Millisecond)
	r.on = part.Connection{ID: uint64(r.next()), Since: r.now}
	return r.on
}

// pass lets time go by, with the store answering at once.
func (r *rig) pass(d time.Duration) {
	for ; d > 0; d -= step {
		r.now = r.now.Add(step)
		r.host.Tick(step)
		r.chain.flush()
	}
}

func (r *rig) init(from Epoch) shard.Pending[Epoch] {
	return r.Init(InitRequest{ID: ledger, Timeout: timeout, From: from, Spare: r.next()})
}

func (r *rig) start() Epoch { return answer(r, r.init(NoEpoch)) }

func (r *rig) add(from Epoch, parts ...part.Name) shard.Pending[struct{}] {
	add := AddRequest{ID: ledger, From: from}
	for _, name := range parts {
		add.Places = append(add.Places, name.Place)
	}
	return r.For(&deputy.Origin{Caller: auth.Unrestricted, Connection: r.on}).Add(add)
}

const commit, abort = true, false

// end is of the protocol before KIP-890, and endEpoch of that.
func (r *rig) end(from Epoch, commit bool) shard.Pending[Epoch] {
	return r.For(&deputy.Origin{Caller: auth.Unrestricted, Connection: r.on}).End(EndRequest{ID: ledger, From: from, Commit: commit})
}

func (r *rig) endEpoch(from Epoch, commit bool) shard.Pending[Epoch] {
	end := EndRequest{ID: ledger, From: from, Commit: commit, OwnEpoch: true}
	if end.NeedsSpare() {
		end.Spare = r.next()
	}
	return r.End(end)
}

// partAt is in a partition of topic 1, whose owner has term 1.
func partAt(index int32, first int64) part.Name {
	return part.Name{Place: part.Place{Partition: format.Partition{Topic: 1, Index: index}}, Opened: 1, First: first}
}

var a, b = partAt(0, 0), partAt(1, 0)

func message(kind part.Kind, from Epoch, name part.Name, term part.Term) part.Message {
	return part.Message{Kind: kind, Producer: part.Producer{TransactionalID: ledger, ID: from.ProducerID, Epoch: from.Number}, Part: name, Term: term}
}

func (o owner) say(kind part.Kind, from Epoch, parts ...part.Name) {
	for _, name := range parts {
		o.Hear(home, message(kind, from, name, 1))
	}
}

func (r *rig) enlist(from Epoch, parts ...part.Name) {
	r.t.Helper()
	r.say(part.Enlist, from, parts...)
	r.chain.flush()
	r.wantSent(part.Enlisted, parts...)
}

// wantSent takes all that has been sent, which must be one message of a kind for each part.
func (r *rig) wantSent(kind part.Kind, parts ...part.Name) (sent []part.Message) {
	r.t.Helper()
	sent, r.sent = r.sent, nil
	if !slices.EqualFunc(sent, parts, func(m part.Message, name part.Name) bool { return m.Kind == kind && m.Part == name }) {
		r.t.Fatalf("it sent %+v, want kind %d for %+v", sent, kind, parts)
	}
	return sent
}

func (r *rig) wantSilence() {
	r.t.Helper()
	r.wantSent(0)
}

// finish has the outcome told, and the markers committed.
func (r *rig) finish(kind part.Kind, from Epoch, parts ...part.Name) {
	r.t.Helper()
	r.chain.flush()
	r.wantSent(kind, parts...)
	r.say(part.Closed, from, parts...)
	r.chain.flush()
}

// aborted returns a producer from before KIP-890 whose first transaction has aborted.
func (r *rig) aborted() Epoch {
	p := r.start()
	r.enlist(p, a)
	ended := r.end(p, abort)
	r.finish(part.Abort, p, a)
	answer(r, ended)
	return p
}

// sweeps takes those that have been sent, and returns their answers.
func (r *rig) sweeps(parts ...part.Name) (answers []part.Message) {
	r.t.Helper()
	var places []part.Name
	for _, name := range parts {
		places = append(places, part.Name{Place: name.Place})
	}
	for _, m := range r.wantSent(part.Sweep, places...) {
		answers = append(answers, m.Answer(part.Swept, 1))
	}
	return answers
}

func (r *rig) state() string { return r.listing().State }

// listing looks inside while the owner will not say.
func (r *rig) listing() Listing {
	described, err := outcomeOf(r, r.Describe(DescribeRequest{ledger}))
	if err == kerr.CoordinatorLoadInProgress {
		r.machines.Inspect(func(m *machine) { described.Listing = m.ids[ledger].listing() })
	} else if err != nil {
		r.t.Fatal(err)
	}
	return described.Listing
}

func outcomeOf[A any](r *rig, p shard.Pending[A]) (A, error) {
	r.t.Helper()
	if r.chain.flush(); !p.Ready() {
		r.t.Fatal("the request is still waiting")
	}
	return p.Wait(context.Background())
}

func answer[A any](r *rig, p shard.Pending[A]) A {
	r.t.Helper()
	got, err := outcomeOf(r, p)
	if err != nil {
		r.t.Fatalf("refused: %v", err)
	}
	return got
}

func wantRefusal[A any](r *rig, p shard.Pending[A], want error) {
	r.t.Helper()
	if got, err := outcomeOf(r, p); !errors.Is(err, want) {
		r.t.Fatalf("got %+v, %v; want %v", got, err, want)
	}
}

func wantReady[A any](r *rig, p shard.Pending[A], ready bool) {
	r.t.Helper()
	if p.Ready() != ready {
		r.t.Fatalf("whether it is answered: %v, want %v", p.Ready(), ready)
	}
}

func wantEqual[T comparable](r *rig, got, want T) {
	r.t.Helper()
	if got != want {
		r.t.Fatalf("got %+v, want %+v", got, want)
	}
}
