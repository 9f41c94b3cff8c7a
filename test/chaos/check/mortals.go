package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/test/chaos/history"
)

// inheritBound is how long after its session a dead member's partitions may go unread. Up to 8.5 s
// of it are the coordinator's (docs/guarantees.md). The rest is for a heartbeat, a rebalance and a
// fetch, which may each meet a failover.
const inheritBound = 15 * time.Second

// mortals follows the groups in which a member dies.
type mortals struct {
	orphans []*orphan
	// lives has each survivor's first Member entry.
	lives map[string]history.Entry
	drops []history.Entry
}

// An orphan is a partition whose member has died.
type orphan struct {
	death  history.Entry
	readAt time.Duration
}

func (m *mortals) take(c *checker, e history.Entry) {
	switch e.Kind {
	case history.Orphaned:
		m.orphans = append(m.orphans, &orphan{e, forever})
	case history.Polled:
		for _, o := range m.orphans {
			if o.death.Group == e.Group && o.death.Partition == e.Partition && o.death.Client != e.Client {
				o.readAt = min(o.readAt, e.At)
			}
		}
	case history.Dropped:
		if _, watched := m.lives[e.Client]; watched {
			m.drops = append(m.drops, e)
		}
	case history.Member:
		first, watched := m.lives[e.Client]
		if !watched {
			m.lives[e.Client] = e
			return
		}
		c.expect(LiveMembersStay, e.Text == first.Text, e.At, "%s was %q in group %s, and is now %q", e.Client, first.Text, e.Group, e.Text)
		delete(m.lives, e.Client)
	}
}

func (m *mortals) check(c *checker) {
	for _, o := range m.orphans {
		what := fmt.Sprintf("reading its partition %d in group %s again", o.death.Partition, o.death.Group)
		if o.readAt == forever {
			c.broken(DeadMembersGo, o.death.At, "%s died, and there was no %s", o.death.Client, what)
			continue
		}
		session, unread := time.Duration(o.death.Value), span{o.death.At, o.readAt}
		unread.from = c.conditions.boundedSince(unread)
		c.report.SlowestInherited = max(c.report.SlowestInherited, unread.to-unread.from-session)
		c.within(DeadMembersGo, unread, session+inheritBound, o.death, what)
	}
	m.drops = slices.DeleteFunc(m.drops, c.gaveUpByItself)
	for _, drop := range m.drops {
		c.brokenBy(cmp.Or(c.droppedBy(drop), m.joinedTooLong(c, drop), m.syncedTooLong(c, drop)), LiveMembersStay, drop.At, "%s lost its place in group %s: %s", drop.Client, drop.Group, drop.Text)
	}
}

// expelBound is how long after its session a coordinator may still wait for a dead member.
const expelBound = 8500 * time.Millisecond

// joinedTooLong names the bug by which franz-go no longer retries a JoinGroup that it first sent over a session ago. An open bug
// must have begun that rebalance, a dead member must rightly hold it up, and a frozen node's waking must have ended the join.
func (m *mortals) joinedTooLong(c *checker, drop history.Entry) (bug string) {
	justWoke := slices.ContainsFunc(c.conditions.faults, func(f *fault) bool {
		// A member that looked for its coordinator during the freeze or after it was still retrying.
		retried := func(e history.Entry) bool {
			return e.Kind == history.LookupSent && f.inner.from <= e.At && e.At <= drop.At
		}
		// The group must have left that node, and the member must be back at once.
		rejoined := func(e history.Entry) bool {
			return e.Client == drop.Client && e.Node != f.node && drop.At < e.At && e.At-drop.At < rejoinTime
		}
		return f.effect == history.Frozen && f.inner.to <= drop.At && drop.At-f.inner.to < franzTimeout &&
			!slices.ContainsFunc(c.lookups.tries[drop.Client], retried) && slices.ContainsFunc(c.lookups.syncs, rejoined)
	})
	i := slices.IndexFunc(m.orphans, func(o *orphan) bool { return o.death.Group == drop.Group && o.readAt > drop.At })
	if drop.Code != kerr.NotCoordinator.Code || !justWoke || i < 0 {
		return ""
	}
	died, session := m.orphans[i].death.At, time.Duration(m.orphans[i].death.Value)
	began := func(first history.Entry) bool {
		synced := func(e history.Entry) bool { return e.Client == drop.Client && first.At <= e.At && e.At <= drop.At }
		return first.Group == drop.Group && died <= first.At && drop.At-first.At >= session &&
			c.droppedBy(first) != "" && !slices.ContainsFunc(c.lookups.syncs, synced)
	}
	if drop.At-died > session+expelBound || !slices.ContainsFunc(m.drops, began) {
		return ""
	}
	return longJoin
}

// beganAnew reports whether the request that a member gave up is surely too young for that bug: it has sent both a JoinGroup and a SyncGroup
// within its session. franz-go also gives up if its wait before the next try would pass the session.
func (l *lookups) beganAnew(drop history.Entry, session time.Duration) bool {
	recent := func(e history.Entry) bool {
		return e.Client == drop.Client && e.At <= drop.At && drop.At-e.At < session-franzTimeout
	}
	return slices.ContainsFunc(l.joins, recent) && slices.ContainsFunc(l.syncs, recent)
}

// syncedTooLong is that bug for a SyncGroup. A member must have died just before that was first sent, over a session ago,
// and may still be waited for. The node that had the last try must have just been told to stop, and the member must soon be back.
func (m *mortals) syncedTooLong(c *checker, drop history.Entry) (bug string) {
	i := slices.IndexFunc(m.orphans, func(o *orphan) bool { return o.death.Group == drop.Group && o.readAt > drop.At })
	if drop.Code != kerr.NotCoordinator.Code || i < 0 {
		return ""
	}
	died, session := m.orphans[i].death.At, time.Duration(m.orphans[i].death.Value)
	syncsIn := func(during span) []history.Entry {
		return slices.DeleteFunc(slices.Clone(c.lookups.syncs), func(e history.Entry) bool { return e.Client != drop.Client || !during.covers(span{e.At, e.At}) })
	}
	tries := syncsIn(span{died, drop.At})
	if len(tries) < 2 || tries[0].At-died > franzTimeout || drop.At-tries[0].At < session || drop.At-died > session+expelBound {
		return ""
	}
	stopping := slices.ContainsFunc(c.conditions.faults, func(f *fault) bool {
		return f.effect == history.Down && !f.killed && f.node == tries[len(tries)-1].Node && f.outer.from <= drop.At && drop.At-f.outer.from < stopBound
	})
	if !stopping || c.lookups.beganAnew(drop, session) || len(syncsIn(span{drop.At, died + session + expelBound})) == 0 {
		return ""
	}
	return longJoin
}
