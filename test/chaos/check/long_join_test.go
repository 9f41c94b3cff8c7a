package check

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/test/chaos/history"
)

func TestOnlyAJoinThatHasOutlastedItsSessionBehindADeadMemberMayBeGivenUp(t *testing.T) {
	type run struct {
		c           *checker
		m           *mortals
		first, drop *history.Entry
		freeze      *fault
	}
	for name, doctor := range map[string]func(run){
		"":                                 func(run) {},
		"it was forgotten":                 func(r run) { r.drop.Code = kerr.UnknownMemberID.Code },
		"no node had just woken":           func(r run) { r.freeze.inner.to = s(93) },
		"that node was still frozen":       func(r run) { r.freeze.inner.to = s(95) },
		"that node was only slow":          func(r run) { r.freeze.effect = history.Slow },
		"its session had not passed":       func(r run) { r.drop.At, r.freeze.inner.to = s(93.6), s(93.5) },
		"no open bug began the rebalance":  func(r run) { r.first.ID = 0 },
		"that was in another group":        func(r run) { r.first.Group = "mortal-2" },
		"no member had died":               func(r run) { r.m.orphans = nil },
		"the dead member had gone":         func(r run) { r.m.orphans[0].readAt = s(93) },
		"the dead member should have gone": func(r run) { r.m.orphans[0].death.At = s(70) },
		"its join had been answered": func(r run) {
			r.c.lookups.syncs = append(r.c.lookups.syncs, history.Entry{Kind: history.SyncSent, At: s(85), Client: "other"})
		},
		"it was still retrying": func(r run) {
			r.c.lookups.tries["other"] = []history.Entry{{Kind: history.LookupSent, At: s(94.15), Node: "n1"}}
		},
		"the open bug came before the death": func(r run) { r.m.orphans[0].death.At = s(85) },
		"the group stayed on that node":      func(r run) { r.c.lookups.syncs[0].Node = "n2" },
		"it did not join again at once":      func(r run) { r.c.lookups.syncs[0].At = r.drop.At + rejoinTime },
	} {
		freeze := &fault{effect: history.Frozen, node: "n2", inner: span{s(91.8), s(94.1)}, outer: span{s(91.8), s(94.1)}}
		death := &fault{effect: history.Down, node: "n3", killed: true, inner: span{s(78.27), s(81)}, outer: span{s(78.23), s(82)}}
		c := &checker{}
		c.conditions.faults = []*fault{death, freeze}
		c.lookups.tries = map[string][]history.Entry{"one": {
			{Kind: history.DialFailed, At: s(78.671), ID: 1, Node: "n3", Value: 3}, {Kind: history.DialFailed, At: s(78.672), ID: 2, Node: "n3", Value: 3},
		}}
		c.lookups.syncs = []history.Entry{{Kind: history.SyncSent, At: s(94.479), Client: "other", Node: "n4"}}
		m := &mortals{
			orphans: []*orphan{{history.Entry{At: s(77), Group: "mortal-1", Value: int64(15 * time.Second)}, s(95)}},
			drops: []history.Entry{
				{Kind: history.Dropped, At: s(78.673), ID: 1, Client: "one", Group: "mortal-1"},
				{Kind: history.Dropped, At: s(94.211), Code: kerr.NotCoordinator.Code, Client: "other", Group: "mortal-1"},
			},
		}
		doctor(run{c, m, &m.drops[0], &m.drops[1], freeze})
		if bug := m.joinedTooLong(c, m.drops[1]); (bug == longJoin) != (name == "") {
			t.Errorf("%q, and the bug is %q", name, bug)
		}
	}
}

func TestOnlyASyncThatHasOutlastedItsSessionBehindADeadMemberMayBeGivenUp(t *testing.T) {
	type run struct {
		join, first, last, next, drop history.Entry
		dead                          orphan
		stop                          fault
	}
	for name, doctor := range map[string]func(*run){
		"":                                 func(*run) {},
		"it was forgotten":                 func(r *run) { r.drop.Code = kerr.UnknownMemberID.Code },
		"its session had not passed":       func(r *run) { r.first.At = s(113.1) },
		"the member had died long before":  func(r *run) { r.dead.death.At = s(111) },
		"the dead member had gone":         func(r *run) { r.dead.readAt = s(127) },
		"that node was killed":             func(r *run) { r.stop.killed = true },
		"it was never retried":             func(r *run) { r.first.Node, r.last.Client = "n5", "other" },
		"its tries were of two rounds":     func(r *run) { r.join.At = s(120) },
		"it had gone on to a join":         func(r *run) { r.join.At = s(127.5) },
		"another node was stopped":         func(r *run) { r.stop.node = "n1" },
		"that node was stopped long ago":   func(r *run) { r.stop.outer.from = s(125) },
		"the group did not settle in time": func(r *run) { r.next.At = s(137) },
	} {
		r := run{
			join:  history.Entry{At: s(112.9)},
			first: history.Entry{At: s(112.96), Node: "n1"}, last: history.Entry{At: s(127.04), Node: "n5"}, next: history.Entry{At: s(131)},
			drop: history.Entry{At: s(128.03), Code: kerr.NotCoordinator.Code},
			dead: orphan{history.Entry{At: s(112.92), Value: int64(15 * time.Second)}, s(132)},
			stop: fault{effect: history.Down, node: "n5", outer: span{s(127.92), s(131)}},
		}
		doctor(&r)
		c, m := &checker{}, &mortals{orphans: []*orphan{&r.dead}}
		c.conditions.faults, c.lookups.syncs = []*fault{&r.stop}, []history.Entry{r.first, r.last, r.next}
		c.lookups.joins = []history.Entry{r.join}
		if bug := m.syncedTooLong(c, r.drop); (bug == longJoin) != (name == "") {
			t.Errorf("%q, and the bug is %q", name, bug)
		}
	}
}
