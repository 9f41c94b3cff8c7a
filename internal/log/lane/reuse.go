package lane

import "time"

// franz-go may give up on a batch that is stored after all, and give its sequence to the next. That one is refused, and
// the client sends it again in a new epoch, with all that it had sent behind it. Those follow on from the batch that it gave up,
// so their sequences would let them in, and they would be stored twice.

const (
	// reuseMemory is for the refusal to reach the client. If it was for the batch that was given up, the client merely retries.
	reuseMemory = time.Second
	maxReuses   = 1 << 12
)

type epochOf struct {
	producerOf
	epoch int16
}

// reuses are the producers that have lately sent a batch whose sequence was another's.
type reuses struct {
	until map[epochOf]time.Duration
	last  time.Duration
}

func (a *Append) epoch() epochOf {
	return epochOf{producerOf{a.Partition, a.Batch.ProducerID()}, a.Batch.ProducerEpoch()}
}

func (o *Owner) noteReuse(a *Append) {
	if o.reuses.until == nil || len(o.reuses.until) == maxReuses {
		o.reuses.until = map[epochOf]time.Duration{}
	}
	o.reuses.last = o.now + reuseMemory
	o.reuses.until[a.epoch()] = o.reuses.last
}

func (o *Owner) followsReuse(a *Append) bool {
	return o.now < o.reuses.last && o.now < o.reuses.until[a.epoch()]
}
