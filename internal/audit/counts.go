package audit

import (
	"maps"
	"time"

	"driftlog/internal/timing"
)

// Logins that succeed and reads never stop, so they are counted apart from refusals, which they would crowd out. The first
// of a kind is written with the next summary, since a node may be killed at any time. Its repeats wait until that is repeatGap old.
const (
	repeatGap = timing.MetadataAge
	// maxCounted is how many kinds may wait. As many again are told apart without their hosts, and the rest only counted.
	maxCounted = 4096
)

// Login is for [Log.Count].
func Login(actor Actor) Record { return Record{Action: "login", Outcome: Done, Actor: actor} }

// Reading is for [Log.Count].
func Reading(actor Actor, topic string) Record {
	return Record{Action: "events.read", Outcome: Done, Actor: actor, Resource: "topic", Name: topic}
}

type counts struct {
	summaries
	// writtenAt has when each kind was, if that is lately.
	writtenAt map[kind]time.Time
}

// Count is for something that a node has allowed, and does not wait. Its texts must be bounded. No client.id is kept.
func (l *Log) Count(r Record) {
	if l == nil {
		return
	}
	k := kind{Actor{Principal: r.Principal, Host: r.Host, Via: r.Via}, r.Action, "", r.Resource, r.Name, r.Outcome}
	l.mu.Lock()
	c := &l.allowed
	if c.byKind[k] == nil && len(c.all) >= maxCounted {
		k.actor.Host = ""
	}
	if c.byKind[k] == nil && len(c.all) >= 2*maxCounted {
		k.actor, k.name = Actor{}, ""
	}
	c.add(k, time.Now())
	start := !l.summarising
	l.summarising = true
	l.mu.Unlock()
	if start {
		go l.keepSummarising()
	}
}

// take returns the counts that are due, or all.
func (c *counts) take(now time.Time, all bool) (due []*Record) {
	maps.DeleteFunc(c.writtenAt, func(_ kind, at time.Time) bool { return now.Sub(at) >= repeatGap })
	var waiting []*Record
	for _, r := range c.all {
		k := kind{r.Actor, r.Action, r.Reason, r.Resource, r.Name, r.Outcome}
		if _, lately := c.writtenAt[k]; lately && !all {
			waiting = append(waiting, r)
			continue
		}
		if c.writtenAt == nil {
			c.writtenAt = map[kind]time.Time{}
		}
		if len(c.writtenAt) < maxCounted/2 { // so that repeats leave room for what is new
			c.writtenAt[k] = now
		}
		delete(c.byKind, k)
		due = append(due, r)
	}
	c.all = waiting
	return due
}
