package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// A committer is a group that commits its position in one partition, and reads it back.
//
// Every request commits a new value, so a value names its request. The position must behave as
// one register: a fetch never gives a value that was replaced before the fetch came.
type committer struct {
	*world
	name      string
	partition format.Partition
	route     *format.Statement
	// commits is by value. The first stands for having none.
	commits []commit
	// newest is the latest beginning of a commit that some client knows to be stored.
	newest time.Duration
}

// A commit takes effect, if at all, between its arrival at a node and the node's answer.
type commit struct{ began, ended time.Duration }

func (w *world) startCommitter(p format.Partition) {
	c := &committer{world: w, name: fmt.Sprintf("group-%d", w.IntN(1000)*10+len(w.groups)), partition: p, commits: []commit{{}}}
	w.groups = append(w.groups, c)
	w.every(requestTimeout/2, &w.loaded, c.lookAgain)
	w.every(4*w.scenario.appendGap, &w.loaded, func() {
		if n := c.coordinator(); n != nil {
			commits := oneOf(w, true, false)
			w.ask(n, func() {
				n.clients.Grouped = true
				c.passOn(n, commits)
			})
		}
	})
}

// passOn stands for package deputy, which has sockets and timers and does not run here: a
// node that lacks the shard sends the request, once, to the owner that its view names.
func (c *committer) passOn(n *node, commits bool) {
	id, serve := format.ShardOf(c.name), c.fetch
	if commits {
		serve = c.commit
	}
	if owner := c.reach(n.view().ShardOwner(id)); owner != nil && owner != n && !n.shards.IsOpen(id) {
		c.schedule(time.Millisecond, owner.process, func() {
			owner.clients.Grouped = owner.clients.Grouped || commits
			owner.spawn(func() { serve(owner) })
		})
	} else {
		serve(n)
	}
}

// lookAgain is what a client does while its requests time out.
func (c *committer) lookAgain() {
	if lost := c.reach(c.route); lost != nil && lost.cutFromClients() {
		if n := c.anyNode(); n != nil {
			c.seek(n)
		}
	}
}

// seek is FindCoordinator.
func (c *committer) seek(n *node) *format.Statement {
	named := n.view().Coordinator(format.ShardOf(c.name))
	if named != nil {
		n.clients.Sought |= 1 << named.Broker
	}
	return named
}

// coordinator is often out of date.
func (c *committer) coordinator() *node {
	if n := c.anyNode(); n != nil && (c.reach(c.route) == nil || c.chance(0.3)) {
		c.route = c.seek(n)
	}
	return c.reach(c.route)
}

func answerOf[Answer any](n *node, pending shard.Pending[Answer]) (Answer, error) {
	n.waitFor(lane.Never, &n.answered, pending.Ready)
	return pending.Wait(background)
}

var outsider = group.Identity{Generation: group.NoGeneration}

func (c *committer) commit(n *node) {
	value := int64(len(c.commits))
	c.commits = append(c.commits, commit{c.now, lane.Never})
	request := group.CommitRequest{Group: c.name, From: outsider, Commits: []group.Commit{{Partition: c.partition, Offset: value}}}
	errs, err := answerOf(n, n.groups.Commit(request))
	c.tracef("%v commits %d for %s: %v", n, value, c.name, err)
	if c.count(groupCommitted, errors.Join(append(errs, err)...) == nil) {
		c.known(value)
	}
}

func (c *committer) known(value int64) {
	c.commits[value].ended = min(c.commits[value].ended, c.now)
	c.newest = max(c.newest, c.commits[value].began)
}

func (c *committer) fetchRequest() group.FetchRequest {
	return group.FetchRequest{Group: c.name, From: outsider, Partitions: []format.Partition{c.partition}}
}

func (c *committer) fetch(n *node) {
	newest := c.newest
	if commits, err := answerOf(n, n.groups.Fetch(c.fetchRequest())); err == nil {
		c.known(c.check(n.name, commits, newest))
	}
}

func (c *committer) check(source string, commits []group.Commit, newest time.Duration) (value int64) {
	if len(commits) > 0 {
		value = commits[0].Offset
	}
	c.tracef("%s has the commit %d for %s", source, value, c.name)
	if c.commits[value].ended < newest && !c.truth.catalog.Deleted(c.partition.Topic) {
		replacer := slices.IndexFunc(c.commits, func(other commit) bool { return other.began == newest })
		c.failf("lost commit: %s gives %s the commit %d, which %d had replaced", source, c.name, value, replacer)
	}
	return value
}
