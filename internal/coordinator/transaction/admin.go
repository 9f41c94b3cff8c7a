package transaction

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// States are Kafka's words. The last two never occur.
var States = []string{"Empty", "Ongoing", "PrepareCommit", "PrepareAbort", "CompleteCommit", "CompleteAbort", "PrepareEpochFence", "Dead"}

// A Listing is one line about a transactional id.
type Listing struct {
	ID    string
	Epoch Epoch
	State string
	// Began is the store's time of the oldest part that has no marker, in Unix milliseconds, or -1. Age is how long ago that was.
	Began int64
	Age   time.Duration
}

// A Description adds the partitions that have no marker yet.
type Description struct {
	Listing
	Timeout    time.Duration
	Partitions []format.Partition
	// HasOffsets says that some group has such a part too.
	HasOffsets bool
	// MayBeSendingOffsets says that the producer has added a group, or has had a transaction timed out, and has done nothing since to show that it got further.
	MayBeSendingOffsets bool
}

// A ListRequest lists a shard's ids. Its answer is a []Listing, by name. An empty filter passes all.
type ListRequest struct {
	States      []string
	ProducerIDs []int64 // sorted
}

func (r ListRequest) apply(m *machine, ticket shard.Ticket, _ part.Connection) error {
	if len(sorted(m.busy, (*id).stateUnknown)) > 0 {
		return kerr.CoordinatorLoadInProgress
	}
	var listings []Listing
	for _, t := range sorted(m.ids, r.passes) {
		listings = append(listings, t.listing())
	}
	m.state.Reply(shard.Reply{Ticket: ticket, Answer: listings})
	return nil
}

func (r ListRequest) passes(t *id) bool {
	_, named := slices.BinarySearch(r.ProducerIDs, t.current.ProducerID)
	return (named || len(r.ProducerIDs) == 0) && (len(r.States) == 0 || slices.Contains(r.States, t.stateName()))
}

// A DescribeRequest describes one id. Its answer is a Description.
type DescribeRequest struct{ ID string }

func (r DescribeRequest) apply(m *machine, ticket shard.Ticket, _ part.Connection) error {
	t := m.ids[r.ID]
	if t == nil {
		return kerr.TransactionalIDNotFound
	} else if t.stateUnknown() {
		return kerr.CoordinatorLoadInProgress
	}
	description := Description{Listing: t.listing(), Timeout: t.timeout, MayBeSendingOffsets: t.last == fenced && t.lastEpoch == t.previous}
	for p := range t.added {
		description.MayBeSendingOffsets = description.MayBeSendingOffsets || p.IsGroup()
	}
	for _, e := range t.shownParts() {
		if e.name.IsGroup() {
			description.HasOffsets = true
		} else {
			description.Partitions = append(description.Partitions, e.name.Partition)
		}
	}
	description.Partitions = slices.Compact(description.Partitions)
	m.state.Reply(shard.Reply{Ticket: ticket, Answer: description})
	return nil
}

// shownParts are the open transaction's, or if there is none those that are unfinished.
func (t *id) shownParts() []*enlistment {
	open := t.open()
	return slices.DeleteFunc(t.sortedParts(), func(e *enlistment) bool { return open && e.outcome != undecided })
}

func (t *id) listing() Listing {
	l := Listing{ID: t.name, Epoch: t.current, State: t.stateName(), Began: -1}
	for _, e := range t.shownParts() {
		if began, age := t.ageOf(e); began > 0 && (l.Began < 0 || began < l.Began) {
			l.Began, l.Age = began, age
		}
	}
	return l
}

// ageOf also goes by the owners' count while the store's clock has a skew, which may be for good.
func (t *id) ageOf(e *enlistment) (began int64, age time.Duration) {
	m := t.machine
	if began = e.since; began > 0 {
		age = max(m.earliest.Sub(time.UnixMilli(began)), 0)
	}
	if m.earliest.Equal(m.latest) {
		return began, age
	}
	if age = max(age, t.timeRun(e)); began == 0 {
		began = m.latest.Add(-age).UnixMilli()
	}
	return began, age
}

// stateUnknown is true until a new owner has heard whether the last transaction is over.
func (t *id) stateUnknown() bool {
	return !t.open() && !t.allParts(func(e *enlistment) bool { return !e.maybeMarked })
}

func (t *id) stateName() string {
	switch {
	case t.open():
		return "Ongoing"
	case len(t.parts) > 0 && t.last == committed:
		return "PrepareCommit"
	case len(t.parts) > 0:
		return "PrepareAbort"
	case t.last == undecided || t.lastEpoch != t.current && t.lastEpoch != t.previous:
		return "Empty"
	case t.last == committed:
		return "CompleteCommit"
	}
	return "CompleteAbort"
}

// An Extent is about how much an answer would hold: so many items, with so many bytes of names.
type Extent struct{ Items, Bytes int }

func (e Extent) bytes() int {
	const itemBytes = 128
	return itemBytes*e.Items + e.Bytes
}

func (e *Extent) addIDs(m *machine) {
	e.Items, e.Bytes = e.Items+len(m.ids), e.Bytes+m.idBytes-idOverheadBytes*len(m.ids)
}

// ListExtent is for [Coordinator.List]. It costs no round trip.
func (c *Coordinator) ListExtent() (e Extent) {
	c.machines.Inspect(e.addIDs)
	return e
}

// PartsExtent is for an id's description.
func (c *Coordinator) PartsExtent(name string) (e Extent) {
	c.machines.InspectShard(format.ShardOf(name), func(m *machine) {
		if t := m.ids[name]; t != nil {
			e.Items = len(t.parts)
		}
	})
	return e
}

// A Census counts what the shards that are open here have.
type Census struct {
	IDs, Open int
	// Unmarked are the parts that have an outcome, and no committed marker yet.
	Unmarked int
}

// Census costs no round trip, and so may be ahead of the store.
func (c *Coordinator) Census() (census Census) {
	c.machines.Inspect(func(m *machine) {
		census.IDs += len(m.ids)
		for _, t := range m.busy {
			if t.open() {
				census.Open++
			}
			for _, e := range t.parts {
				if e.outcome != undecided {
					census.Unmarked++
				}
			}
		}
	})
	return census
}
