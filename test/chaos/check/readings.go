package check

import (
	"slices"
	"time"

	"driftlog/test/chaos/history"
)

// This file follows where each consumer reads each partition, and so tells which partitions a wait of its can have delayed.

// A stint is a time for which one node or client had a part to play.
type stint struct {
	name string
	span
}

// A succession has stints in order, each ending as the next begins.
type succession []stint

func (s succession) then(name string, from time.Duration) succession {
	if last := len(s) - 1; last >= 0 {
		s[last].to = from
	}
	return append(s, stint{name, span{from, forever}})
}

func (s succession) changes(during span) bool {
	return slices.ContainsFunc(s, func(each stint) bool { return during.has(each.from) })
}

type readingKey struct {
	client    string
	partition int32
}

// A reading is one consumer's of one partition.
type reading struct {
	// sources are the nodes that it sent its fetches to.
	sources   succession
	refusedAt []time.Duration
}

func (d *deliveries) reading(client string, partition int32) *reading {
	key := readingKey{client, partition}
	if d.readings[key] == nil {
		d.readings[key] = &reading{}
	}
	return d.readings[key]
}

func (d *deliveries) followPartition(e history.Entry) {
	switch e.Kind {
	case history.Owned:
		d.owners[e.Partition] = d.owners[e.Partition].then(e.Node, e.At)
	case history.Turned:
		r := d.reading(e.Client, e.Partition)
		r.sources = r.sources.then(e.Node, e.At)
	case history.FetchRefused:
		for _, partition := range e.Partitions {
			r := d.reading(e.Client, partition)
			r.refusedAt = append(r.refusedAt, e.At)
		}
	}
}

// readBy makes a member answer for the partition from the group's read before its first.
func (g *groupPartition) readBy(client string, at time.Duration) {
	if last := len(g.members) - 1; last < 0 || g.members[last].name != client {
		g.members = g.members.then(client, g.readAt)
	}
	g.readAt = at
}

// retryPause allows for a consumer's rest between two steps of a search for a partition.
const retryPause = 1250 * time.Millisecond

// seeks says that a consumer may have had nowhere to fetch a partition from during a wait, which is one of a run of waits.
// A partition that it went on fetching from one sound node, under one owner, needed no answer but that node's.
func (c *checker) seeks(key readingKey, wait, run span) bool {
	r := c.deliveries.reading(key.client, key.partition)
	before := span{run.from - retryPause, wait.to}
	for _, source := range r.sources {
		if source.has(wait.from) {
			before.from = max(before.from, source.from) // it had got over all that came earlier
		}
		if source.overlaps(wait) && c.deliveries.keepsWaiting(source.name, key.client, wait) {
			return true
		}
	}
	return r.sources.changes(span{wait.from, run.to + retryPause}) || slices.ContainsFunc(r.refusedAt, before.has) ||
		c.deliveries.owners[key.partition].changes(span{before.from, before.to + retryPause})
}

// keepsWaiting says that a node had a long request of a client's, behind which a fetch may have stood.
func (d *deliveries) keepsWaiting(node, client string, during span) bool {
	return slices.ContainsFunc(d.keptWaiting[client], func(e history.Entry) bool { return during.overlaps(span{e.Asked, e.At}) && e.Node == node })
}

// unserved has the times for which a reading's source had a fault. One that went down counts until the consumer turns elsewhere.
func (c *conditions) unserved(sources succession) setbacks {
	var spans []span
	for _, f := range c.faults {
		for _, source := range sources {
			if !f.strikes(source.name) || !f.outer.overlaps(source.span) || !f.holdsUpReaders() {
				continue
			}
			lasts := f.outer
			if f.effect == history.Down {
				lasts.to = forever
			}
			spans = append(spans, source.within(lasts))
		}
	}
	return merged(spans)
}
