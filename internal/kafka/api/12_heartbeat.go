// Heartbeat, v0 to v4.

package api

import (
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
)

const (
	// maxHeartbeatDelay is how long other requests may count as a group member's heartbeats.
	maxHeartbeatDelay = 5 * time.Minute
	// minLull is longer than a distant or busy client takes from one answer to its next question.
	minLull = 1500 * time.Millisecond
	// maxLulls is more than Sarama's time between heartbeats. One that has had so long to be sent was not waiting in line.
	maxLulls = 5 * time.Second
)

type acceptedHeartbeat struct {
	request group.HeartbeatRequest
	at      instant
	// lulls adds up the longer times since then in which the connection had no request.
	lulls time.Duration
}

func (s *Server) heartbeat(c *call, req *kmsg.HeartbeatRequest) {
	c.noteMember()
	reconnected := c.conn.client.NoteMember()
	if c.redirectsMember(req.Group) {
		c.reply(&kmsg.HeartbeatResponse{ErrorCode: c.conn.client.HeartbeatCode(kerr.NotCoordinator)})
		return
	}
	beat := group.HeartbeatRequest{
		Group: req.Group, From: identity(req.MemberID, req.InstanceID, req.Generation), SlowToSettle: c.conn.client.SlowToSettle(),
	}
	once := beat // what is true only now is not for [asHeartbeat] to repeat
	once.AwaitsCommits = reconnected || c.conn.client.AwaitsCommits(s.now())
	pending := ifAllowed(c.caller(), auth.Read, req.Group, unlessRefused(c.conn, req.Group, c.groups().Heartbeat), once)
	replyWhenStored(s, c, pending, func(_ struct{}, err error) kmsg.Response {
		if c.conn.noteOutcome(beat.Group, beat.From, err); err == nil {
			c.conn.lastHeartbeat.Store(&acceptedHeartbeat{request: beat, at: s.now()})
		}
		return &kmsg.HeartbeatResponse{ErrorCode: c.conn.client.HeartbeatCode(c.conn.coordinatorError(err))}
	})
}

// asHeartbeat makes a request also keep alive the member that last sent a heartbeat on its connection.
//
// It is for questions that Kafka answers from memory, and we only after a round trip to the store.
// Sarama asks them for one partition at a time, and its heartbeats wait in line behind them. With a
// hundred partitions its session would end before it had begun to read, again and again.
// Other clients stop their heartbeats on purpose when their application stops polling, and may go on asking.
func asHeartbeat(h handler) handler {
	return handler{cost: h.cost, start: func(s *Server, c *call, body []byte) error {
		if last := c.conn.lastHeartbeat.Load(); last != nil && s.now()-last.at < maxHeartbeatDelay && c.conn.client.MayHoldUpHeartbeat() {
			if lull := c.conn.Lull(); lull > minLull {
				last.lulls += lull
			}
			if last.lulls < maxLulls { // the member gets any news from its next real one
				ifAllowed(c.caller(), auth.Read, last.request.Group, c.groups().Heartbeat, last.request)
			}
		}
		return h.start(s, c, body)
	}}
}
