package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/kafka/compat"
)

// groups is the coordinator, for as long as the call and its permit last.
func (c *call) groups() *group.Coordinator { return c.conn.server.config.Groups.For(c.shardOrigin()) }

func (c *call) shardOrigin() *deputy.Origin {
	if c.origin == nil {
		c.origin = &deputy.Origin{Permit: c.permit, Caller: c.caller(), Gone: c.conn.Ending()}
	}
	return c.origin
}

// sendsHome reports whether to refuse a heartbeat, so that its member finds the owner of its group. Served here for good, it would
// lose its session to a freeze of this node, where after the owner's it is waited for. A member that comes back is served.
func (c *call) sendsHome(name string) bool {
	if c.conn.server.mayHaveFrozenNode() {
		return false
	}
	owner, direct := c.conn.server.backend.Home(name)
	known := c.conn.home != nil && *c.conn.home == owner.ID
	if !known {
		c.conn.home = new(owner.ID)
	}
	return direct && !known && c.caller().Allows(auth.Read, auth.Group(name))
}

// stayPatience outlasts a takeover. After that it may be this node that cannot reach the owner.
const stayPatience = 5 * time.Second

// mayHaveFrozenNode reports whether a member that looked for its coordinator might ask a node that will not answer, while
// this one can serve it. A node that has just woken does not know yet.
func (s *Server) mayHaveFrozenNode() bool {
	r := s.snapshot.Load()
	woke := time.Since(s.config.Pauses.WokeAt()) < stayPatience
	return r.absenceOf(s.backend.Self().ID) == nil && (woke || r.at < r.uneasyUntil)
}

// staying takes the outcome of a heartbeat or a commit. If that would have Java look for its coordinator at a bad time,
// Java is told to try again here. Any node serves any group, and nothing ends its wait for a frozen one.
func (c *conn) staying(err error) error {
	if code := GroupCode(err); code != kerr.NotCoordinator.Code && code != kerr.CoordinatorNotAvailable.Code {
		c.failingSince.Store(0)
		return err
	}
	now := c.server.now()
	c.failingSince.CompareAndSwap(0, int64(now))
	if c.gets(compat.StayAtDeputy) && now-instant(c.failingSince.Load()) < stayPatience && c.server.mayHaveFrozenNode() {
		return kerr.CoordinatorLoadInProgress
	}
	return err
}

// GroupCode is for the outcome of a request to the coordinator. Any other fault, such as a
// store that does not answer, makes the client find the coordinator again and retry.
func GroupCode(err error) int16 {
	if err == nil {
		return 0
	}
	if known, ok := errors.AsType[*kerr.Error](err); ok {
		return known.Code
	}
	return kerr.CoordinatorNotAvailable.Code
}

// repeatingCode is GroupCode for a request that librdkafka would not repeat, once it had found
// another coordinator. A storage error makes it do both. See journal/sessions.md.
func (c *conn) repeatingCode(repeat compat.Set, err error) int16 {
	code := GroupCode(err)
	moved := code == kerr.NotCoordinator.Code || code == kerr.CoordinatorNotAvailable.Code
	if moved && c.gets(repeat) {
		return kerr.KafkaStorageError.Code
	}
	return code
}

// groupTopicCode turns what a topicFinder says into a code for a group's request.
func groupTopicCode(code int16) int16 {
	if code == CodeRetry {
		return kerr.CoordinatorNotAvailable.Code
	}
	return code
}

// replyWhenStored answers a call that waits for nothing but the store.
func replyWhenStored[Answer any](s *Server, c *call, pending shard.Pending[Answer], respond func(Answer, error) kmsg.Response) {
	if pending.Ready() { // as heartbeats are
		c.reply(respond(pending.Wait(s.ctx)))
		return
	}
	c.RaiseCharge(c.Charged() + goroutineBytes)
	go func() {
		ctx, cancel := c.conn.storeContext()
		defer cancel()
		c.reply(respond(pending.Wait(ctx)))
	}()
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
func (c *call) client() group.Client { return group.Client{ID: c.clientID, Host: "/" + c.conn.Host()} }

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
