package bench

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// These are fixed in franz-go.
const (
	// lookupTries is how many brokers are asked in turn, if none answers.
	lookupTries = 4
	// An urgent update is made again so often and so soon, while some partition has no leader.
	urgentTries, urgentPause = 8, 250 * time.Millisecond
)

// A refresh is how far a lightClient has got with updating its Metadata. As in franz-go there is one update at a time,
// which asks a random broker, and one that is not urgent waits until the last is old enough.
type refresh struct {
	wanted, urgent bool
	busy           bool // with an update, or the pause after one that failed
	timer          *time.Timer
	triedAt, hadAt time.Time
	failures       int
}

// refreshWhenOld begins at a random point of the first period, since real clients do not all start at once.
func (c *lightClient) refreshWhenOld(after time.Duration) {
	c.after(after, func() {
		c.wantMetadata()
		c.refreshWhenOld(c.MetadataAge)
	})
}

func (c *lightClient) wantMetadataNow() {
	c.refresh.urgent = true
	c.wantMetadata()
}

func (c *lightClient) wantMetadata() {
	c.refresh.wanted = true
	c.refreshIfDue()
}

func (c *lightClient) refreshIfDue() {
	r := &c.refresh
	if r.busy || !r.wanted {
		return
	}
	if r.timer != nil {
		r.timer.Stop()
	}
	if wait := c.minMetadataAge - time.Since(r.triedAt); wait > 0 && !r.urgent {
		r.timer = c.after(wait, c.refreshIfDue)
	} else if r.urgent {
		c.update(urgentTries)
	} else {
		c.update(1)
	}
}

func (c *lightClient) update(triesLeft int) {
	r := &c.refresh
	r.wanted, r.urgent, r.busy = false, false, true
	finish := func() {
		r.busy = false
		c.refreshIfDue()
	}
	c.lookUp([]kmsg.MetadataRequestTopic{{Topic: &c.topic}}, 1, func(reply *kmsg.MetadataResponse, err error) {
		if r.triedAt = time.Now(); err != nil {
			r.wanted, r.failures = true, r.failures+1
			c.failUnsent(err)
			c.after(c.backoff(r.failures), finish)
			return
		}
		r.hadAt, r.failures = r.triedAt, 0
		if whole := c.learn(reply); whole || triesLeft == 1 {
			r.wanted = r.wanted || !whole
			finish()
		} else {
			c.after(min(urgentPause, c.minMetadataAge), func() { c.update(triesLeft - 1) })
		}
	})
}

// lookUp closes its connection once it has the answer. franz-go keeps that for half a minute,
// which the limit on open files does not allow here, and it would seldom pick that broker again.
func (c *lightClient) lookUp(topics []kmsg.MetadataRequestTopic, try int, then func(*kmsg.MetadataResponse, error)) {
	b := c.anyBroker()
	c.counts.metadata.Add(1)
	c.issue(b, &b.lookups, &request{
		message: func(s *session) kmsg.Request {
			return &kmsg.MetadataRequest{Version: s.metadataVersion, Topics: topics}
		},
		timeout: c.lookupTimeout,
		done: func(answer kmsg.Response, err error) {
			b.lookups.closeIfIdle(time.Now())
			switch reply, ok := answer.(*kmsg.MetadataResponse); {
			case ok:
				c.clusterID = reply.ClusterID
				c.listBrokers(reply.Brokers)
				then(reply, nil)
			case try < lookupTries && err != errFirstEOF:
				c.after(c.backoff(try), func() { c.lookUp(topics, try+1, then) })
			default:
				then(nil, err)
			}
		},
	})
}

// anyBroker goes through the brokers in a random order, and then tries a seed.
func (c *lightClient) anyBroker() *broker {
	if len(c.unasked) > 0 {
		i := rand.IntN(len(c.unasked))
		b := c.unasked[i]
		c.unasked = slices.Delete(c.unasked, i, i+1)
		return b
	}
	c.unasked, c.nextSeed = slices.Clone(c.brokers), c.nextSeed+1
	return &broker{id: -1, address: c.seeds[c.nextSeed%len(c.seeds)]}
}

func (c *lightClient) broker(id int32) *broker {
	if i := slices.IndexFunc(c.brokers, func(b *broker) bool { return b.id == id }); i >= 0 {
		return c.brokers[i]
	}
	return nil
}

// listBrokers drops those that a Metadata reply leaves out.
func (c *lightClient) listBrokers(listed []kmsg.MetadataResponseBroker) {
	c.brokers = slices.DeleteFunc(c.brokers, func(b *broker) bool {
		if !slices.ContainsFunc(listed, func(l kmsg.MetadataResponseBroker) bool { return l.NodeID == b.id }) {
			b.drop()
		}
		return b.gone
	})
	for _, l := range listed {
		c.noteBroker(l.NodeID, addressOf(l.Host, l.Port))
	}
	c.unasked = append(c.unasked[:0], c.brokers...)
}

// noteBroker drops a broker whose address has changed, which is how an alias gets a client off a frozen node.
func (c *lightClient) noteBroker(id int32, address string) {
	if known := c.broker(id); known != nil && known.address == address {
		return
	} else if known != nil {
		known.drop()
		c.brokers = slices.DeleteFunc(c.brokers, func(b *broker) bool { return b == known })
	}
	c.brokers = append(c.brokers, &broker{id: id, address: address})
	c.unasked = append(c.unasked[:0], c.brokers...)
}

// learn takes the partitions of a Metadata reply, and reports whether it could use them all. It also closes the idle
// connections that the map has no more use for, which franz-go would keep for half a minute.
func (c *lightClient) learn(reply *kmsg.MetadataResponse) (whole bool) {
	whole = c.routes.learn(reply, func(partition int32) {
		if q := c.queues[partition]; q != nil {
			q.failing = false
		}
	})
	for _, b := range c.brokers {
		if b.appends != nil && !c.routes.uses(b.id) {
			b.appends.closeIfIdle(time.Now())
		}
	}
	return whole
}

// closeIdleLinks looks once in each timeout, as franz-go does.
func (c *lightClient) closeIdleLinks() {
	for _, b := range c.brokers {
		b.appends.closeIfIdle(time.Now().Add(-c.idleTimeout))
	}
	c.after(c.idleTimeout, c.closeIdleLinks)
}
