package api

import (
	"hash/crc32"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/kafka/compat"
)

// After AddOffsetsToTxn, librdkafka may wait for a group's coordinator that it has dropped, since that node had left Metadata. It looks
// for another only when one of its connections opens or closes. So this node wakes it, by closing the one that the request came on.

const (
	// offsetsPatience is longer than librdkafka's least time between two such searches, which is a second.
	offsetsPatience = 2 * time.Second
	// silencePatience is for a new connection. A consumer's to its coordinator is silent until its next heartbeat, for 3 s at most.
	silencePatience = 4 * time.Second
	// wakingTime is for how long its next connections are closed too, since a search that fails is not repeated either.
	wakingTime = 3*silencePatience + time.Second
)

// sleepers has, for each hash of a host, until when a producer there is being woken. A new connection
// does not say whose it is, so another client's may be closed too. That does no harm to one that is idle.
type sleepers [256]atomic.Int64

func (c *conn) wokenUntil() *atomic.Int64 {
	return &c.server.sleepers[uint8(crc32.ChecksumIEEE([]byte(c.Host())))]
}

// awaitOffsets spares a producer that is only slow to commit: each new connection lengthens its wait before the next.
func (c *conn) awaitOffsets(id string) {
	if !c.gets(compat.WakeOffsets) {
		return
	}
	c.setAlarm(time.AfterFunc(offsetsPatience, func() {
		select {
		case <-c.Ending(): // it has dropped all its brokers, or is dead
		default:
			ctx, cancel := c.storeContext()
			defer cancel()
			if d, err := c.server.config.Transactions.Describe(transaction.DescribeRequest{ID: id}).Wait(ctx); err == nil && d.HasOffsets {
				return
			}
		}
		c.wokenUntil().Store(int64(c.server.now() + wakingTime))
		c.Finish()
	}))
}

// wakeAgain is for a new connection. One that stays silent may be a sleeper's, to its transaction's coordinator.
func (c *conn) wakeAgain() {
	if !c.gets(compat.WakeOffsets) {
		return
	}
	c.setAlarm(time.AfterFunc(silencePatience, func() {
		if now := c.server.now(); now < instant(c.wokenUntil().Load()) || c.server.mayInheritSleepers(now) {
			c.Finish()
		}
	}))
}

// mayInheritSleepers is true just after some node has gone, since that may have been the one to wake them.
func (s *Server) mayInheritSleepers(now instant) bool {
	absences := s.snapshot.Load().absences
	return len(absences) > 0 && now-absences[len(absences)-1].since < wakingTime && s.config.Transactions.Census().Open > 0
}

// noteAwake stops the alarm at any request that a sleeper would not send to its transaction's coordinator, such as EndTxn.
func (c *conn) noteAwake(key kmsg.Key) {
	switch key {
	case kmsg.ApiVersions, kmsg.SASLHandshake, kmsg.SASLAuthenticate, kmsg.Metadata, kmsg.AddPartitionsToTxn:
	default:
		if c.alarm.Load() != nil {
			c.setAlarm(nil)
		}
	}
}

func (c *conn) setAlarm(next *time.Timer) {
	if last := c.alarm.Swap(next); last != nil {
		last.Stop()
	}
}
