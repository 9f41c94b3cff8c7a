// A client that is over a rate is asked to wait (KIP-219), and its next request of that kind stays unread meanwhile, in case it does not.
// Nothing is refused, so quotas change nothing about what is stored, or in which order.

package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/traffic"
	"driftlog/internal/quota"
	"driftlog/internal/timing"
)

// consumption is what a server's clients have used.
type consumption struct {
	accounts                quota.Accounts
	topics, users, zoneless *traffic.Tally

	mu          sync.Mutex
	connections map[string]int // by user
}

// quotaState is a connection's part in that.
type quotaState struct {
	// metered is nil until the cluster has a quota.
	metered atomic.Pointer[quota.Meter]
	// counted is the reader's own. countedFor is the user among whose connections it is, and the consumption's lock guards that.
	counted    bool
	countedFor string
}

func (s *Server) quotas() *quota.Table { return s.backend.Access.Policy().Quotas() }

// meter is nil while the cluster has no quotas. It limits nothing until the client has logged in.
func (c *conn) meter() *quota.Meter {
	table, caller := c.server.quotas(), c.caller.Load()
	if table == nil {
		return nil
	}
	if c.metered.Load() == nil {
		c.metered.CompareAndSwap(nil, c.server.usage.accounts.NewMeter())
	}
	m := c.metered.Load()
	if caller != nil {
		m.Follow(table, caller.UserIn(table))
	}
	return m
}

// opensConnection is true of the requests that no quota counts or delays.
func opensConnection(key kmsg.Key) bool {
	return key == kmsg.ApiVersions || key == kmsg.SASLHandshake || key == kmsg.SASLAuthenticate
}

// quotaWait is how long the client must wait before another such request.
func (c *conn) quotaWait(key kmsg.Key) (wait time.Duration) {
	m := c.meter()
	if m == nil || opensConnection(key) {
		return 0
	}
	now := c.server.now()
	switch key {
	case kmsg.Produce:
		wait = m.Wait(quota.ProducerBytes, now)
	case kmsg.Fetch:
		wait = m.Wait(quota.ConsumerBytes, now)
	}
	return max(wait, m.Wait(quota.RequestPercentage, now))
}

// quotaDelay is how long a request that has begun to arrive stays unread.
func (c *conn) quotaDelay(key kmsg.Key, frameBytes int) time.Duration {
	m := c.meter()
	if m == nil {
		return 0
	}
	wait := c.quotaWait(key)
	if wait == 0 && key == kmsg.Produce {
		return m.Turn(quota.ProducerBytes, float64(frameBytes), c.server.now())
	}
	return wait
}

// chargeRequest counts a request that has been read.
func (c *call) chargeRequest() {
	conn, bytes := c.conn, len(c.Frame())
	if conn.profile.noteRequest(c.api.key, bytes); c.api.key == kmsg.Produce {
		conn.usersTraffic().Produced.Add(int64(bytes))
		c.countProduced(bytes)
	}
	m := conn.meter()
	if m == nil {
		return
	}
	if m.Name(c.clientID); c.api.key == kmsg.Produce {
		conn.charge(quota.RequestWork(bytes), quota.ProducerBytes, bytes)
	} else if !opensConnection(c.api.key) {
		conn.charge(quota.RequestWork(bytes), 0, 0)
	}
}

// charge takes work, and any bytes that another quota limits.
func (c *conn) charge(work float64, key quota.Key, bytes int) {
	m := c.meter()
	if m == nil {
		return
	}
	now := c.server.now()
	added := m.Use(quota.RequestPercentage, work, now)
	if bytes > 0 {
		added = max(added, m.Use(key, float64(bytes), now))
	}
	if added > 0 {
		c.usersTraffic().Throttled.Add(int64(added))
	}
}

func (c *conn) usersTraffic() *traffic.Counts { return c.server.usage.users.Of(c.caller.Load().User()) }

// throttleMillis is for the call's reply.
func (c *call) throttleMillis() int32 { return int32(c.conn.quotaWait(c.api.key).Milliseconds()) }

// throttle is for a reply that kmsg encodes.
func (c *call) throttle(resp kmsg.Response) {
	if millis := c.throttleMillis(); millis > 0 {
		if throttled, can := resp.(kmsg.SetThrottleResponse); can {
			throttled.SetThrottle(millis)
		}
	}
}

// chargeReply counts one that has been encoded, and is neither Produce's nor Fetch's.
func (c *call) chargeReply() {
	if !opensConnection(c.api.key) {
		c.conn.charge(quota.ReplyWork(c.ReplyBytes()), 0, 0)
	}
}

// keepToQuota makes a throttled consumer's fetches small, so that no wait is long enough to time it out.
func (f *fetch) keepToQuota() {
	if m := f.call.conn.meter(); m != nil {
		f.MaxBytes = min(f.MaxBytes, m.Portion(quota.ConsumerBytes, f.server.now()))
		f.MinBytes = min(f.MinBytes, f.MaxBytes)
	}
}

// chargeFor counts the batches that the fetch is answered with.
func (f *fetch) chargeFor(told []*fetchPartition) {
	total, ofTopic := 0, 0
	for i, p := range told {
		if p.code == 0 && !p.preferred.taken {
			ofTopic += p.read.Bytes
		}
		if ofTopic > 0 && (i+1 == len(told) || told[i+1].Topic != p.Topic) {
			if topic := f.server.cachedTopic(p.Topic); topic != nil {
				f.server.usage.topics.Of(topic.Name).Consumed.Add(int64(ofTopic))
				f.call.conn.noteRead(topic)
			}
			total, ofTopic = total+ofTopic, 0
		}
	}
	if conn := f.call.conn; total > 0 {
		conn.usersTraffic().Consumed.Add(int64(total))
		f.countFetched(total)
		conn.profile.consumed.Add(int64(total))
		conn.charge(quota.ReplyWork(total), quota.ConsumerBytes, total)
	}
}

// awaitProducerID reports false if the client has had so many lately that it must ask again.
func (c *conn) awaitProducerID(ctx context.Context) bool {
	wait, taken := c.meter().Reserve(quota.ProducerIDs, timing.Request/2, c.server.now())
	if taken && wait > 0 {
		c.usersTraffic().Throttled.Add(int64(wait))
		sleep(ctx, wait)
	}
	return taken
}

const reasonUsersConnections = "its user has too many connections"

// countForUser is called once it is settled who the client is. It resets the connection if that is one too many, and no request is then started.
func (c *conn) countForUser() {
	caller := c.caller.Load()
	if c.counted || caller == nil {
		return
	}
	if c.counted = true; c.server.config.Guard != nil {
		c.noteLogin()
	}
	s, table := c.server, c.server.quotas()
	count := s.usage.enter(c, caller.User())
	if limit, set := table.Limit(quota.Connections, caller.UserIn(table)); set && count > limit || !set && s.config.Guard != nil && !c.HasRoomAsOneOf(count) {
		c.Reset(reasonUsersConnections)
	}
}

func (u *consumption) enter(c *conn, user string) (count int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	select {
	case <-c.Ending(): // so it may have left already
	default:
		c.countedFor = user
		u.connections[user]++
	}
	return u.connections[user]
}

func (u *consumption) leave(c *conn) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if user := c.countedFor; user != "" {
		if u.connections[user]--; u.connections[user] == 0 {
			delete(u.connections, user)
		}
	}
}
