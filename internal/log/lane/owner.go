package lane

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/order"
	"driftlog/internal/log/part"
	"driftlog/internal/log/producers"
	"driftlog/internal/timing"
)

// Limits are an owner's bounds and intervals.
type Limits struct {
	chain.Limits
	Bounds format.Bounds
	Spills producers.SpillLimits
	// RouteBytes is for the clients without idempotence that have lately appended. Up to four times as much may be taken.
	RouteBytes int
	// Link sets the sizes that stand for a time on the network.
	Link timing.Link
}

// DefaultLimits keep a node's flushes under 44 a second, which leaves room for its other
// puts in a budget of 50.
var DefaultLimits = Limits{
	Limits: chain.Limits{
		FlushInterval: 23 * time.Millisecond,
		SavedFlushes:  16,
		Window:        64,
		SegmentBytes:  8 << 20,
	},
	Bounds: format.DefaultBounds,
	Spills: producers.SpillLimits{IdleFor: 15 * time.Minute, KeepFor: 7 * 24 * time.Hour, Producers: 1 << 15},

	RouteBytes: 16 << 20,
}

// leastWindow is how many bytes may be uncommitted however late the puts are.
func (l *Limits) leastWindow() int64 { return int64(max(l.SegmentBytes/8, 1)) }

// leastCut is the smallest that segments are cut for being late. Below it, a put's time is mostly the round trip.
func (l *Limits) leastCut() int64 { return int64(l.SegmentBytes / 64) }

// Never is a deadline that does not come.
const Never = chain.Never

// An Owner is one epoch of a lane, as a pure state machine. It decides what goes into the segments.
// When they are put, and when they count as committed, is up to the [chain.Owner] in it.
type Owner struct {
	// Date says what is known of the store's clock. It may be nil.
	Date func() format.Date
	// Merging says how a topic's small batches are stored. It may be nil, or out of date.
	Merging func(format.TopicID) batch.Merging

	*chain.Owner
	Log
	// Others may be set before the first event. Without it no segment has needs.
	Others *Progress
	// droppingNeeds is for the next segment.
	droppingNeeds bool

	limits Limits
	// cutBytes is the bodies of the segments that are cut, and not yet committed.
	cutBytes int64
	// cutAt is the size that a draft of several batches does not pass, if that is less than its bounds.
	cutAt int64
	// groupsAwait is the last slot that a shard has waited for, and groupsUntil how long the lane counts as one that serves groups.
	groupsAwait format.Position
	groupsUntil time.Duration
	// committedAt is when a slot last committed.
	committedAt time.Duration

	draft   draft
	cursors map[format.Partition]*cursor
	// uncommitted has the producers with a batch that is not committed yet. A map in each cursor would take a kilobyte a partition.
	uncommitted map[producerOf]uncommitted
	raises      raises
	clients     order.Clients
	broken      broken
	reuses      reuses
	// resenders are for [Owner.repeatsItself].
	resenders resenders
	parts     parts
	// now is the time of the present step, and arrivedAt when a partition last came to this owner.
	now, arrivedAt time.Duration
	gates
	backlog

	// These are the effects that the chain knows nothing of.
	recalls []*producers.Recall
	commits []Commit
}

// gates are what takes no more changes, although the committed state still has it.
type gates struct {
	// catalogSlots, trash and dropped run ahead of the state, by the placements not yet committed.
	catalogSlots int64
	trash        format.Trash
	dropped      map[format.TopicID]bool
	// frozen and frozenShards are about to be released.
	frozen       map[format.Partition]bool
	frozenShards []format.Shard
}

// A backlog is the appends that have been neither accepted nor refused.
type backlog struct {
	// recalling has those that wait for the store to tell of their producer, in order.
	recalling map[producerOf]*recalling
	// searchedBytes is the size of those that wait for searches.
	searchedBytes int
	// parked are those that came while throttled, in order.
	parked    []*Append
	throttled bool
	// refusing says that none is taken, or kept waiting.
	refusing bool
}

// Effects are what an Owner asks of its driver.
type Effects struct {
	chain.Effects
	// Recalls go to the store, and come back to [Owner.Recalled].
	Recalls []*producers.Recall
	// Commits have been folded into the state, in this order. They come before the outcomes.
	Commits []Commit
	// Messages are for the shards of transactions, whose answers come to [Owner.Hear].
	Messages []part.Message
}

// A Commit is a segment that is now part of the lane for good.
type Commit struct {
	Segment    *format.Segment
	Head, Body []byte
	// Holdings is nil unless the segment has changed them.
	Holdings *format.Holdings
}

// NewOwner takes the state that [fold.Follower.TakeOver] returned.
func NewOwner(state *fold.State, limits Limits, now time.Duration) *Owner {
	o := &Owner{
		Log: *NewLog(state), limits: limits, cutAt: math.MaxInt64, cursors: map[format.Partition]*cursor{}, now: now, arrivedAt: now,
		uncommitted: map[producerOf]uncommitted{},
		gates:       gates{catalogSlots: state.CatalogSlots, trash: state.Trash, dropped: map[format.TopicID]bool{}},
		backlog:     backlog{recalling: map[producerOf]*recalling{}},
	}
	o.clients = order.NewClients(orderedLane{o})
	o.Owner = chain.NewOwner(&state.Tip, content{o}, &o.limits.Limits, now)
	for _, p := range state.Partitions() {
		o.inheritParts(p)
	}
	return o
}

// Effects returns what has collected since it was last called.
func (o *Owner) Effects() Effects {
	effects := Effects{Effects: o.Owner.Effects(), Recalls: o.recalls, Commits: o.commits}
	effects.Messages = o.takeMessages(&effects.Effects)
	o.recalls, o.commits = nil, nil
	return effects
}

// Write commits records of one shard, all or none. If no segment could hold them the epoch ends,
// because the shard's later records would rest on them.
func (o *Owner) Write(records []format.ShardRecord, done func(error)) {
	if len(records) > 0 && !o.holdsShard(records[0].Shard) || !o.Accepting() {
		o.Answer(chain.Tell(done, ErrNotOwner))
		return
	}
	headBytes := format.RecordsHeadBytes(records)
	if err := o.makeRoom(headBytes, 0); err != nil {
		o.Answer(chain.Tell(done, err))
		o.HandOver()
		return
	}
	o.draft.groups, o.draft.headBytes = append(o.draft.groups, records...), o.draft.headBytes+headBytes
	o.noteGroups()
	o.Await(chain.Tell(done, nil))
}

// ConfirmShard is Confirm, for a shard that may have been frozen or released.
func (o *Owner) ConfirmShard(shard format.Shard, done func(error)) {
	if !o.holdsShard(shard) {
		o.Answer(chain.Tell(done, ErrNotOwner))
		return
	}
	o.noteGroups()
	o.Confirm(done)
}

func (o *Owner) noteGroups() { o.groupsAwait, o.groupsUntil = o.Drafting(), o.now+time.Second }

// makeRoom sees that the draft can take so many more bytes of head and of body, by cutting it if it
// is full. So whatever is accepted keeps its order, and no backlog makes a segment too large.
// What waits for the window is bounded by its callers, who each wait for their outcomes.
func (o *Owner) makeRoom(headBytes, bodyBytes int) error {
	headRoom, bodyRoom := o.limits.Bounds.HeadRoom(), o.limits.Bounds.BodyBytes
	if headBytes > headRoom || bodyBytes > bodyRoom {
		return cmp.Or(format.Within("a record", headBytes, headRoom), format.Within("a batch", bodyBytes, bodyRoom))
	}
	if o.draft.headBytes+headBytes > headRoom || o.draft.bytes+bodyBytes > bodyRoom {
		o.Cut()
	} else if o.draft.bytes > 0 && bodyBytes > 0 && int64(o.draft.bytes+bodyBytes) > o.cutAt {
		o.Cut()
	}
	return nil
}

// UncommittedBytes is the bodies that the appends accepted so far will add to memory. The draft's part is
// rounded down, so that the figure changes seldom.
func (o *Owner) UncommittedBytes() int64 {
	const grain = 1 << 20
	return o.cutBytes + int64(o.draft.bytes/grain*grain)
}

// content is an Owner as its chain sees it: a [chain.Content].
type content struct{ o *Owner }

func (c content) Drafted() (changes bool, bytes int) { return c.o.draft.changesLane(), c.o.draft.bytes }
func (c content) Empty() bool                        { return c.o.state.Empty() }

func (c content) Cut(segment *format.Segment) []byte {
	headBytes := c.o.draft.headBytes
	body := c.o.draft.cut(segment, c.o.raises.uncommitted, c.o.mergingOf)
	segment.Needs = c.o.needsOf(segment, headBytes)
	c.o.cutBytes += int64(len(body))
	if c.o.Date != nil && len(segment.Runs) > 0 {
		segment.Date = c.o.Date()
	}
	if segment.Upkeep.Raise {
		c.o.raises.uncommitted++
	}
	return body
}

func (c content) Commit(segment *format.Segment, head, body []byte) {
	o := c.o
	o.cutBytes, o.committedAt = o.cutBytes-receivedBytes(segment), o.now
	if segment.Upkeep.Raise {
		o.noteRaise()
	}
	if err := o.apply(segment); err != nil {
		panic(fmt.Sprintf("lane %d: own segment %v does not fold: %v", o.state.Lane, segment.At, err))
	}
	o.retireCursors(segment)
	if release := segment.Upkeep.Release; release != nil {
		o.forgetReleased(release)
	}
	if len(segment.Upkeep.Adoptions) > 0 {
		o.arrivedAt = o.now
	}
	o.followParts(segment)
	commit := Commit{Segment: segment, Head: head, Body: body}
	if fold.ChangesHoldings(segment) {
		commit.Holdings = o.state.Holdings()
	}
	o.commits = append(o.commits, commit)
}

func (c content) End() {
	o := c.o
	o.draft, o.cursors, o.uncommitted, o.closed = draft{}, nil, nil, true
	for _, producer := range slices.SortedFunc(maps.Keys(o.recalling), producerOf.compare) {
		o.parked = append(o.parked, o.recalling[producer].waiting...)
	}
	clear(o.recalling)
	o.searchedBytes = 0
	o.dropParts(func(format.Partition) bool { return true })
	o.clients.ReleaseDue(Never)
	o.Throttle(false) // which refuses what is parked
}
