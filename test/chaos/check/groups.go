package check

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/test/chaos/history"
)

const (
	// noCommit is what OffsetFetch answers before a group's first commit.
	noCommit = -1
	// rejoinTime is how long after a member gave up its session a rebalance is put down to that.
	rejoinTime = 10 * time.Second
	// strandedTime adds a stock client's wait for a request that another fault holds up, as at a seed that has just been frozen.
	strandedTime = rejoinTime + 30*time.Second
)

type groupKey struct {
	group     string
	partition int32
}

// A groupPartition is a group's progress in one partition of the main topic. Its committed offset
// must behave as a register does.
type groupPartition struct {
	groupKey
	// received is where the unbroken run of events that members got ends.
	received int64
	// delivered says when it first got that far.
	delivered highWater
	// starts has the offsets that OffsetFetch has answered, and when it last did.
	starts   map[int64]time.Duration
	byOffset map[int64][]*commit
	pending  map[int64]*commit // by request
	// unanswered has each client's commits that are neither acknowledged nor overtaken.
	unanswered map[string][]*commit
	// newest lists the acknowledged commits that were asked for after all those before them.
	newest []*commit
}

// A commit that is not acknowledged may never take effect. It may do so at any time until its client has had a later one acknowledged.
// Nothing orders it against other clients' commits.
type commit struct {
	offset, conn   int64
	client         string
	asked, ackedAt time.Duration
	// overtakenAt is when that later one was acknowledged, or 0.
	overtakenAt time.Duration
}

// replacedBy says that a node must have applied w before the acknowledged commit later.
func (w *commit) replacedBy(later *commit) bool {
	return w.ackedAt < later.asked || w.ackedAt < forever && w.conn == later.conn && w.asked < later.asked
}

// overtakenBefore says that w was by then replaced, or could no longer take effect.
func (w *commit) overtakenBefore(at time.Duration) bool {
	return w.overtakenAt > 0 && w.overtakenAt < at
}

// overtake takes an acknowledged commit.
func (g *groupPartition) overtake(later *commit) {
	g.unanswered[later.client] = slices.DeleteFunc(g.unanswered[later.client], func(w *commit) bool {
		if w.asked < later.asked {
			w.overtakenAt = later.ackedAt
		}
		return w == later || w.overtakenAt > 0
	})
}

func (c *checker) groupPartition(e history.Entry) *groupPartition {
	key := groupKey{e.Group, e.Partition}
	if c.groups[key] == nil {
		c.groups[key] = &groupPartition{
			groupKey: key, starts: map[int64]time.Duration{},
			byOffset: map[int64][]*commit{noCommit: {{offset: noCommit}}}, pending: map[int64]*commit{}, unanswered: map[string][]*commit{},
		}
	}
	return c.groups[key]
}

func (g *groupPartition) take(c *checker, e history.Entry) {
	switch e.Kind {
	case history.Commit:
		w := &commit{offset: e.Offset, conn: e.Conn, client: e.Client, asked: e.At, ackedAt: forever}
		g.pending[e.ID], g.byOffset[e.Offset] = w, append(g.byOffset[e.Offset], w)
		g.unanswered[w.client] = append(g.unanswered[w.client], w)
	case history.Committed:
		if w := g.pending[e.ID]; w != nil {
			w.ackedAt = e.At
			delete(g.pending, e.ID)
			g.overtake(w)
			if len(g.newest) == 0 || g.newest[len(g.newest)-1].asked < w.asked {
				g.newest = append(g.newest, w)
			}
			c.commitProof(g.groupKey, w.offset).ack(e.At)
			c.checkAcknowledgedInOutage(e, w.asked)
		}
	case history.Resumed:
		g.starts[max(e.Offset, 0)] = e.At
		g.checkResumed(c, e)
	}
}

func (g *groupPartition) checkResumed(c *checker, e history.Entry) {
	candidates := g.byOffset[e.Offset]
	if len(candidates) == 0 {
		c.broken(CommitsKept, e.At, "%s%s has group %s at %d in partition %d, which nobody committed", e.Client, e.Node, g.group, e.Offset, g.partition)
		return
	}
	n := sort.Search(len(g.newest), func(i int) bool { return g.newest[i].ackedAt >= e.Asked })
	mayStand := func(w *commit) bool { return !w.replacedBy(g.newest[n-1]) && !w.overtakenBefore(e.Asked) }
	if n == 0 || slices.ContainsFunc(candidates, mayStand) {
		c.kept(CommitsKept)
		return
	}
	c.broken(CommitsKept, e.At, "%s%s has group %s at %d in partition %d; a later commit of %d was acknowledged at %.3fs",
		e.Client, e.Node, g.group, e.Offset, g.partition, g.newest[n-1].offset, g.newest[n-1].ackedAt.Seconds())
}

// dropped judges a forgotten member at once, so that no later complaint can hide it.
func (c *checker) dropped(e history.Entry) {
	c.lastDrop[e.Group], c.lookups.complaints[e.Group] = e, append(c.lookups.complaints[e.Group], e)
	if c.loaded && forgotten(e) && strings.HasPrefix(e.Group, history.SteadyPrefix) {
		c.broken(NoRebalance, e.At, "the coordinator of group %s has forgotten %s: %s", e.Group, e.Client, e.Text)
		c.noteLeadUp(NoRebalance, groupKey{e.Group, anyPartition}, span{e.At, e.At})
	}
}

func forgotten(drop history.Entry) bool {
	return drop.Code != 0 && !kerr.IsRetriable(kerr.ErrorForCode(drop.Code))
}

func (c *checker) assigned(e history.Entry) {
	for key, at := range c.readers[e.Client] {
		at.reassigned = true
		c.readers[e.Client][key] = at
	}
	drop, bug := c.lastDrop[e.Group], c.seekers.rejoinedBy(e.Client)
	switch {
	case !strings.HasPrefix(e.Group, history.SteadyPrefix):
	case c.stranded(drop, e.At), e.At-drop.At < rejoinTime && c.gaveUpByItself(drop):
		c.report.Promises[NoRebalance].Unbound++
	case c.loaded:
		c.brokenBy(cmp.Or(bug, c.rejoinedAfterRefusals(drop, e), c.rejoinedAfter(drop, e)), NoRebalance, e.At,
			"group %s rebalanced, and no member came or went. Last complaint, at %.3fs: %s", e.Group, drop.At.Seconds(), cmp.Or(drop.Text, "none"))
		c.noteLeadUp(NoRebalance, groupKey{e.Group, anyPartition}, span{max(drop.At, e.At-rejoinTime), e.At})
	}
	delete(c.lookups.complaints, e.Group)
}

// stranded says that faults left a member with no node that it knew, and that it has had no time since to join anew. Java then does
// so whatever the cluster says: see TestAJavaMemberJoinsAnewOnceEveryBrokerThatItKnewIsGone.
func (c *checker) stranded(drop history.Entry, now time.Duration) bool {
	if drop.Kind != history.Stranded || !c.conditions.any(span{drop.At - recovery, drop.At}, (*fault).hidesANode) {
		return false
	}
	heldUp := c.conditions.any(span{drop.At, now}, func(f *fault) bool { return f.effect != history.Down || f.unbounded() })
	return now-drop.At < rejoinTime || heldUp && now-drop.At < strandedTime
}

// gaveUpByItself says that a member left because faults hid its coordinator. No fault excuses a
// coordinator that answered, and had forgotten the member.
func (c *checker) gaveUpByItself(drop history.Entry) bool {
	return !forgotten(drop) && c.conditions.noWayToCoordinator(drop.At)
}

// A position is where a reader is due to read a partition next.
type position struct {
	due    int64
	readAt time.Duration
	// reassigned says that it may also start again from its group's commit.
	reassigned bool
}

// follow checks a read by a client that takes a partition's events in order.
func (c *checker) follow(e history.Entry) {
	p, end := c.partition(e), e.Offset+int64(len(e.Events))
	if c.readers[e.Client] == nil {
		c.readers[e.Client] = map[partitionKey]position{}
	}
	last, started := c.readers[e.Client][p.partitionKey]
	c.readers[e.Client][p.partitionKey] = position{due: end, readAt: e.At}
	switch {
	case e.Topic == history.Brief && e.Offset > last.due:
		c.checkStart(e, p, e.Offset)
	case e.Group != "" && (!started || last.reassigned && e.Offset != last.due):
		told := c.groupPartition(e).starts[e.Offset] > last.readAt
		c.expect(FromCommit, told, e.At, "%s starts at %v@%d, which it was not told to be its group's commit", e.Client, p, e.Offset)
	default:
		c.expect(NoReset, e.Offset == last.due, e.At, "%s was due to read %v@%d, and got %d", e.Client, p, last.due, e.Offset)
	}
	if e.Group != "" {
		g := c.groupPartition(e)
		c.expect(AtLeastOnce, e.Offset <= g.received, e.At, "group %s skipped %v@%d up to %d", e.Group, p, g.received, e.Offset)
		g.received = max(g.received, end)
		g.delivered.raise(e.At, end)
		c.deliveries.groupOf[e.Client] = e.Group
	}
}

// checkGroups checks that each group that was given the time has received every acknowledged event.
func (c *checker) checkGroups() {
	keys := slices.SortedFunc(maps.Keys(c.partitions), compareKeys)
	for _, group := range slices.SortedFunc(maps.Keys(c.drained), cmp.Compare) {
		for _, key := range keys {
			if key.topic != history.Main {
				continue
			}
			g := c.groupPartition(history.Entry{Group: group, Partition: key.index})
			cells := c.partitions[key].cells
			missed := slices.ContainsFunc(cells[min(g.received, int64(len(cells))):], func(cell cell) bool {
				sent := c.event(cell.event)
				return sent != nil && sent.ackedAt > 0
			})
			c.expect(AtLeastOnce, !missed, c.report.Duration, "group %s got %v only up to %d of %d", group, key, g.received, len(cells))
		}
	}
}
