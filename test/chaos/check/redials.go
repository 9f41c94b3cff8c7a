package check

import (
	"slices"
	"time"

	"driftlog/test/chaos/history"
)

// This file has the symptom of librdkafka-backs-off: that consumer is sent to a node that it could not reach a
// moment ago, and does not dial it again for seconds.

const (
	// maxBackoff is the stock reconnect.backoff.max.ms. A backoff is forgotten once it has been over for as long again.
	maxBackoff = 10 * time.Second
	// firstFetch is how soon a new connection carries one.
	firstFetch = 500 * time.Millisecond
)

// redials follows the one consumer whose every request is recorded, which is librdkafka's.
type redials struct {
	client string
	// These are by node: the last request to it, and the last time of over readableBound without any.
	askedAt  map[string]time.Duration
	silences map[string]span
	// These are by partition. A wait runs from its refusal until it was fetched from such a node.
	refusedAt map[int32]time.Duration
	waits     map[int32][]span
}

func newRedials() redials {
	return redials{askedAt: map[string]time.Duration{}, silences: map[string]span{}, refusedAt: map[int32]time.Duration{}, waits: map[int32][]span{}}
}

func (r *redials) take(c *conditions, e history.Entry) {
	switch {
	case e.Kind == history.Requested:
		if last, asked := r.askedAt[e.Node]; asked && e.At-last > readableBound {
			r.silences[e.Node] = span{last, e.At}
		}
		r.client, r.askedAt[e.Node] = e.Client, e.At
	case e.Client != r.client:
	case e.Kind == history.FetchRefused:
		for _, partition := range e.Partitions {
			r.refusedAt[partition] = e.At
		}
	case e.Kind == history.Turned:
		silence := r.silences[e.Node]
		refusedAt, refused := r.refusedAt[e.Partition]
		delete(r.refusedAt, e.Partition)
		beganIt := func(f *fault) bool {
			return f.node == e.Node && (f.effect == history.ClientCut || f.effect == history.Isolated) &&
				f.outer.overlaps(silence) && silence.to-f.outer.to < 2*maxBackoff
		}
		if refused && e.At-silence.to <= firstFetch && silence.to-refusedAt <= maxBackoff && slices.ContainsFunc(c.faults, beganIt) {
			r.waits[e.Partition] = append(r.waits[e.Partition], span{refusedAt, e.At})
		}
	}
}

// withRedials adds that bug to a group's explanations, for one of its partitions. It gets no time to catch up.
func (d *deliveries) withRedials(key groupKey, explanations []explanation) []explanation {
	if d.groupOf[d.redials.client] != key.group {
		return explanations
	}
	others := explanations[len(explanations)-1].setbacks
	return append(slices.Clone(explanations), explanation{librdkafkaBacksOff, merged(slices.Concat(others, d.redials.waits[key.partition]))})
}
