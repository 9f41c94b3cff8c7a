package check

import (
	"slices"
	"time"

	"driftlog/test/chaos/history"
)

// A classic franz-go member whose lookup of its coordinator is refused makes one more, and gives up if that fails.
// This file tells the sessions that were lost so, with no running node asked, from all others.

// aliasTime is for how long after a node has fallen silent a member may have that node's id at another's address.
const aliasTime = 14 * time.Second

type lookups struct {
	// tries has each classic member's failed dials and its lookups, in order.
	tries map[string][]history.Entry
	// complaints has each group's, since a member of it was last assigned partitions.
	complaints map[string][]history.Entry
	// asking has each member's last SyncGroup, or the first of the OffsetFetches that it has since sent one node in a row.
	asking map[string]history.Entry
	// commitsRefused has the OffsetFetches that a refusal has ended. Node is the member's coordinator, and Asked when that first had the question.
	commitsRefused []history.Entry
	// joins has every JoinGroup, and syncs every SyncGroup.
	joins, syncs []history.Entry
}

func (l *lookups) followQuestion(e history.Entry) {
	if e.Kind == history.SyncSent {
		l.syncs = append(l.syncs, e)
	}
	switch last := l.asking[e.Client]; {
	case e.Kind == history.CommitsRefused:
		if e.Node, e.Asked = last.Node, e.At; last.Kind == history.CommitsAsked {
			e.Asked = last.At
		}
		l.commitsRefused = append(l.commitsRefused, e)
	case e.Kind == history.SyncSent, last.Kind == history.SyncSent, e.Node != last.Node:
		l.asking[e.Client] = e
	}
}

// droppedBy names the bug that explains a lost session, if it ended with the refusal of a node that had just
// gone, and the member's tries from then on reached no running node.
func (c *checker) droppedBy(drop history.Entry) (bug string) {
	tries := c.lookups.tries[drop.Client]
	i := slices.IndexFunc(tries, func(e history.Entry) bool { return e.Kind == history.DialFailed && e.ID == drop.ID })
	// Had it waited for a second lookup that got no answer, it would have given up later.
	if i < 0 || drop.ID == 0 || drop.Code != 0 || drop.At-tries[i].At >= franzTimeout {
		return ""
	}
	first := tries[i]
	death := c.conditions.deathThatFailed(first)
	if death == nil {
		return ""
	}
	if c.diedWhileAsked(drop, first, death) {
		return killedWhileAsked
	}
	var silent, elsewhere, atAnAlias, again bool
	for _, e := range tries[i+1:] {
		switch {
		case e.At > drop.At:
		case c.conditions.deathThatFailed(e) == nil:
			if !c.conditions.frozen(e.Node, e.At) || !c.conditions.frozen(e.Node, drop.At) {
				return ""
			}
			silent = silent || e.Kind == history.LookupSent
		case e.Node != first.Node:
			elsewhere = true
		case e.Value != first.Value && min(e.Value, first.Value) >= 0:
			atAnAlias = true // an address has only one id of its own
		default:
			again = true
		}
	}
	switch {
	case silent: // an older request's timeout, or a new address for that broker, has cut the wait short
		return refusedThenSilent
	case elsewhere && (death.killed || c.conditions.anotherJustWent(death, drop.At)):
		return refusedTwice
	case !death.killed: // one node that stops must see its members off, whatever idle connections they have
	case atAnAlias && c.conditions.latelySilenced(first):
		return refusedAtAnAlias
	case again && !atAnAlias:
		return refusedTwice
	}
	return ""
}

// diedWhileAsked says that a refusal ended a member's OffsetFetch, which franz-go does not retry after one. Its node must have
// been killed just before, and the member must have asked no node for its coordinator since, so that none could have saved it.
// That node must be the coordinator, and must not have kept the member waiting for as long as its timeout.
func (c *checker) diedWhileAsked(drop, refusal history.Entry, death *fault) bool {
	ended := func(e history.Entry) bool {
		return e.Client == drop.Client && e.ID == drop.ID && e.Node == death.node && death.outer.from-e.Asked < franzTimeout
	}
	lookedSince := func(e history.Entry) bool {
		return e.Kind == history.LookupSent && death.outer.from <= e.At && e.At <= refusal.At
	}
	return death.killed && refusal.At-death.inner.from < franzTimeout &&
		slices.ContainsFunc(c.lookups.commitsRefused, ended) && !slices.ContainsFunc(c.lookups.tries[drop.Client], lookedSince)
}

// deathThatFailed returns the end of a node's process that left a try with nobody to answer it, or nil. Only a node that has
// just gone counts, since no other should be listed. But a connection can outlast that, to a seed or a node that has come back.
func (c *conditions) deathThatFailed(try history.Entry) *fault {
	for _, f := range c.faults {
		if f.effect != history.Down || f.node == "" || f.node != try.Node || try.At < f.outer.from {
			continue
		}
		justGone := try.At <= f.inner.from+recovery
		if try.Kind == history.DialFailed && justGone && try.At <= f.outer.to {
			return f
		}
		// A node that is stopping still answers, and one that is starting takes only new connections.
		broken := (f.killed || f.inner.from <= try.At) && try.Asked <= f.inner.from
		if try.Kind == history.LookupSent && broken && (justGone || try.Value < 0 || f.inner.to <= try.At) {
			return f
		}
	}
	return nil
}

// anotherJustWent says that a node's end was not all that its clients had to get over.
func (c *conditions) anotherJustWent(death *fault, at time.Duration) bool {
	lately := span{death.outer.from - recovery, at}
	return c.any(lately, func(f *fault) bool { return f != death && f.hidesANode() && f.inner.from >= lately.from })
}

// latelySilenced says that a try's node may rightly have been another's alias.
func (c *conditions) latelySilenced(try history.Entry) bool {
	return slices.ContainsFunc(c.faults, func(f *fault) bool {
		silences := f.effect == history.PeerCut || f.node != try.Node && (f.effect == history.Frozen || f.effect == history.Isolated)
		return silences && f.outer.from < try.At && f.inner.from >= try.At-aliasTime
	})
}

// rejoinedAfterRefusals names the bug that explains a member's new assignment, if some bug explains every complaint
// that led to it. It does so once for each member.
func (c *checker) rejoinedAfterRefusals(drop, assigned history.Entry) (bug string) {
	unexplained := func(e history.Entry) bool { return c.droppedBy(e) == "" && !c.metSilence(e) }
	if bug = c.droppedBy(drop); bug == "" || slices.ContainsFunc(c.lookups.complaints[assigned.Group], unexplained) ||
		assigned.At-drop.At >= rejoinTime || c.rejoined[assigned.Client] == drop.At {
		return ""
	}
	c.rejoined[assigned.Client] = drop.At
	return bug
}
