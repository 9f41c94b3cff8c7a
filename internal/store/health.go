package store

import "time"

// Health is how the store looks from this node.
type Health struct {
	// Silence is for how long Flush-class reads, or writes, have gone without a decisive answer.
	// It is zero when there are none, or while answers are not yet overdue. Time for which this
	// process was paused does not count, and nor do the first seconds of refusals.
	Silence time.Duration
	// ReadSilence is the same for reads alone.
	ReadSilence time.Duration
	// Latency is the 90th percentile of recent small requests, without this node's own waits for a processor.
	Latency time.Duration
	// ReadLatency is the same for reads alone, if that is less.
	ReadLatency time.Duration
	// LatestLatency is the lesser of the last two small requests, and so the first to show that the store has become slow.
	LatestLatency time.Duration
	// Claims counts the urgent puts-if-absent that have won, and LastClaim is how long the last one took.
	Claims    int64
	LastClaim time.Duration
	// Moved counts the bytes of the attempts that have been answered. Those of others may have got no further than a socket.
	Moved int64
	// Attempts counts the small, urgent ones that have been sent, and Lost those of them that had no answer within a second.
	// A twin hides that from the request, and Latency shows it only seconds later.
	Attempts, Lost int64
	// Puts is nil until the node has made some flushes.
	Puts *PutProfile
	// Throttling says that the store has just refused a request with a 503.
	Throttling bool
	// Rationed says that it has refused a good part of the flushes so, and that its limit is probably still there.
	Rationed bool
	// Refused is the share of recent attempts at flushes that it has refused.
	Refused float64
	// LimitsKeys says that it has ever answered with [ErrKeyBusy].
	LimitsKeys bool
	// Reached is when the newest request that has been answered was sent. A pause does count
	// towards its age, even if the answer was waiting at the end of it.
	Reached time.Time
}
