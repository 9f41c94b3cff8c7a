package api

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

// groups is the coordinator, for as long as the call and its permit last.
func (c *call) groups() *group.Coordinator {
	if c.conn.client.MayReadAlone() {
		return c.conn.server.config.Groups.ForLoner(c.shardOrigin(), c.client())
	}
	return c.conn.server.config.Groups.For(c.shardOrigin())
}

func (c *call) shardOrigin() *deputy.Origin {
	if c.origin == nil {
		c.origin = &deputy.Origin{Permit: c.permit, Caller: c.caller(), Gone: c.conn.Ending()}
	}
	return c.origin
}

// groupTopicCode turns what a topicFinder says into a code for a group's request.
func groupTopicCode(code int16) int16 {
	if code == compat.CodeRetry {
		return kerr.CoordinatorNotAvailable.Code
	}
	return code
}

// replyWhenStored answers a call that waits for nothing but the store.
func replyWhenStored[Answer any](s *Server, c *call, pending shard.Pending[Answer], respond func(Answer, error) kmsg.Response) {
	whenStored(s, c, pending, func(answer Answer, err error) { c.reply(respond(answer, err)) })
}

// whenStored is for a call whose reply may wait for more. then must not block.
func whenStored[Answer any](s *Server, c *call, pending shard.Pending[Answer], then func(Answer, error)) {
	if pending.Ready() { // as heartbeats are
		then(pending.Wait(s.ctx))
		return
	}
	c.RaiseCharge(c.Charged() + goroutineBytes)
	blocksReads, origin := c.blocksReads(), c.shardOrigin()
	go func() {
		ctx, cancel := c.conn.storeContext()
		defer cancel()
		if blocksReads != nil {
			defer makeWay(ctx, blocksReads, origin, cancel).Stop()
		}
		then(pending.Wait(ctx))
	}()
}

// makingWay are the requests that a group member repeats all the time, and retries if they are refused.
var makingWay = []kmsg.Key{kmsg.Heartbeat, kmsg.ConsumerGroupHeartbeat, kmsg.OffsetCommit}

// blocksReads is closed once a consumer waits behind this call to learn whether it may read on. It is nil for a call that makes no way.
func (c *call) blocksReads() <-chan struct{} {
	if !slices.Contains(makingWay, c.api.key) {
		return nil
	}
	return c.conn.positionsChecked.Next()
}

// makeWay gives up early on a call that is late and blocks reads. Replies leave in order, so
// otherwise a group whose own lane cannot write would read none of the others' partitions either.
func makeWay(ctx context.Context, blocksReads <-chan struct{}, origin *deputy.Origin, giveUp func()) *time.Timer {
	return time.AfterFunc(timing.Brief, func() {
		select {
		case <-blocksReads:
			if origin.Withdraw() {
				giveUp()
			}
		case <-ctx.Done():
		}
	})
}

// checksPositions is for the request after whose answer a consumer reads on.
func checksPositions(h handler) handler {
	start := h.start
	h.start = func(s *Server, c *call, body []byte) error {
		c.conn.positionsChecked.Raise()
		return start(s, c, body)
	}
	return h
}

// replyAfterRebalance answers a call that waits for other members, for as long as they may take.
// The coordinator keeps one such call for each member, which bounds their memory. It ends with its connection.
func replyAfterRebalance[Answer any](c *call, pending shard.Pending[Answer], respond func(Answer, error) kmsg.Response) {
	go func() {
		c.reply(respond(pending.WaitUntil(c.conn.Ending(), kerr.NotCoordinator)))
	}()
}

// askAboutEach asks about each named group once, so that they share a round trip to the store.
func askAboutEach[Answer any](ctx context.Context, names []string,
	ask func(name string) shard.Pending[Answer], take func(name string, answer Answer, err error)) {
	names = withoutRepeats(names, func(name string) string { return name })
	pending := make([]shard.Pending[Answer], len(names))
	for i, name := range names {
		pending[i] = ask(name)
	}
	for i, name := range names {
		answer, err := pending[i].Wait(ctx)
		take(name, answer, err)
	}
}

// weighMembers is for the descriptions of some groups.
func (s *Server) weighMembers(names []string) (bytes int) {
	for _, name := range withoutRepeats(slices.Clone(names), func(name string) string { return name }) {
		members := s.config.Groups.MembersExtent(name)
		bytes += weightOf(members.Items, members.Bytes)
	}
	return bytes
}

// withoutRepeats keeps a small request from asking for one large answer many times over.
func withoutRepeats[T any, Key comparable](items []T, key func(T) Key) []T {
	seen := make(map[Key]bool, len(items))
	return slices.DeleteFunc(items, func(item T) bool {
		repeat := seen[key(item)]
		seen[key(item)] = true
		return repeat
	})
}

func identity(member string, instance *string, generation int32) group.Identity {
	return group.Identity{Member: member, Instance: orEmpty(instance), Generation: generation}
}

// client has the slash with which Java prints an address, and which tools expect.
func (c *call) client() group.Client {
	return group.Client{ID: c.clientID, Host: "/" + c.conn.client.Machine()}
}

func fromMillis(millis int32) time.Duration { return time.Duration(millis) * time.Millisecond }

func orEmpty(text *string) string {
	if text == nil {
		return ""
	}
	return *text
}

func nullIfEmpty(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}

// groupState is a connection's part in consumer groups.
type groupState struct {
	progress progressWatch
	// committing tells whether it waits on its commits.
	committing committing
	// lastHeartbeat is the last that the coordinator accepted, if any.
	lastHeartbeat atomic.Pointer[acceptedHeartbeat]
	// positionsChecked is raised by each OffsetForLeaderEpoch.
	positionsChecked lane.Signal
}

// coordinatorError takes the outcome of a request to a coordinator, and returns the one to give.
func (c *conn) coordinatorError(err error) error {
	given := c.route.CoordinatorError(err, c.server.now())
	if given == steer.ErrReset {
		c.Reset("no way to its coordinator")
		return err
	}
	return given
}

// redirectsMember reports whether to refuse a heartbeat, so that its member looks for its coordinator.
func (c *call) redirectsMember(name string) bool {
	return c.conn.route.RedirectsMember(name, c.conn.server.now()) && c.caller().Allows(auth.Read, auth.Group(name))
}
