package group

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/log/part"
)

// Member epochs with a meaning of their own.
const (
	JoinEpoch  = 0
	LeaveEpoch = -1
	AwayEpoch  = -2 // a static member leaves, and its partitions wait for it
)

// A ConsumerHeartbeatRequest is all that a member sends under the consumer protocol.
// Its answer is a Standing.
type ConsumerHeartbeatRequest struct {
	Group  string
	From   Identity
	Client Client
	// MaySee limits the topics that a pattern matches, unless it is nil. The owner sets it from the caller's ACLs.
	MaySee func(topic string) bool `cbor:"-"`
	// Sight is equal in two requests only if their MaySee agree, unless it is nil.
	Sight any `cbor:"-"`
	// SlowToSettle asks that the member keep new partitions for a while: see settling.go.
	SlowToSettle bool
	// AwaitsCommits says that such a member may be asking for its commits, or be about to.
	AwaitsCommits bool

	// Each of these is nil, or zero, if it is as in the last request.
	Rack             string
	RebalanceTimeout time.Duration
	Topics           []string
	Pattern          *string // RE2, for whole names; empty for none
	Assignor         string
	Owned            *Assignment

	// connection is zero if it is not known.
	connection part.Connection
}

// Standing tells a member its epoch, and its assignment if that may be news.
type Standing struct {
	Member     string
	Epoch      int32
	Assignment *Assignment
}

func (r ConsumerHeartbeatRequest) apply(m *machine, ticket shard.Ticket) error {
	if err := r.validate(); err != nil {
		return err
	}
	m.hear(r.Group, r.From.Member)
	g := m.group(r.Group)
	c, ok := g.membership.(*consumer)
	if !ok {
		if !g.membership.empty() {
			return kerr.GroupIDNotFound // as Kafka says when it does not migrate live groups
		}
		c = newConsumer(g)
	}
	if member := c.members[r.From.Member]; member != nil && r.From.Generation >= JoinEpoch { // Java does not repeat a leave
		if err := member.heardOn.admit(r.connection); err != nil {
			return err
		}
	}
	if r.From.Generation == JoinEpoch {
		return c.join(r, ticket)
	}
	member, err := c.member(r.From)
	if err != nil {
		return err
	}
	if r.From.Generation < JoinEpoch {
		c.leave(member, r.From.Generation, ticket)
		return nil
	}
	return c.heartbeat(member, r, ticket)
}

func (r ConsumerHeartbeatRequest) validate() error {
	epoch := r.From.Generation
	switch {
	case !ValidName(r.Group), anyTooLong(r.From.Member, r.From.Instance, r.Rack),
		epoch < AwayEpoch,
		epoch != JoinEpoch && r.From.Member == "",
		epoch == JoinEpoch && (!r.complete() || len(*r.Owned) > 0):
		return kerr.InvalidRequest
	case r.Assignor != "" && assignors[r.Assignor] == nil:
		return kerr.UnsupportedAssignor
	}
	return nil
}

// complete says that the request leaves nothing out, as after a join or an error.
func (r ConsumerHeartbeatRequest) complete() bool {
	return r.RebalanceTimeout > 0 && (r.Topics != nil || r.Pattern != nil) && r.Owned != nil
}

// join admits a new member, one that was fenced, or a static one that has restarted. The last
// two take over their former selves' places.
func (c *consumer) join(r ConsumerHeartbeatRequest, ticket shard.Ticket) error {
	former, err := c.formerSelf(r.From)
	if err != nil {
		return err
	}
	member := &consumerMember{id: r.From.Member, instance: r.From.Instance}
	if member.id == "" { // version 0 leaves it to the coordinator
		member.id = c.machine.newMemberID(r.Client.ID)
	}
	if former != nil {
		member.target, member.assigned = former.target, former.assigned
	}
	if err := c.update(member, r); err != nil {
		return err
	}
	c.withdrawOffers()
	c.membership = c // an empty group may change its protocol
	if former != nil {
		c.remove(former)
	}
	c.add(member)
	if former == nil || !former.subscription.equal(member.subscription) {
		c.retarget()
	}
	c.advance(member, r, ticket)
	return nil
}

// formerSelf is the member whose place a join takes, or nil if it needs a new one.
func (c *consumer) formerSelf(from Identity) (*consumerMember, error) {
	same, static := c.members[from.Member], c.static(from.Instance)
	switch {
	case same != nil && same.instance != from.Instance:
		return nil, kerr.FencedInstanceID
	case same == nil && static != nil && static.epoch != AwayEpoch:
		return nil, kerr.UnreleasedInstanceID
	case same == nil && static == nil && len(c.members) >= maxMembers:
		return nil, kerr.GroupMaxSizeReached
	}
	return cmp.Or(same, static), nil
}

// leave does not insist, as Kafka does, that a static member name its instance: some releases
// of franz-go leave it out, and could then not come back until their session had ended.
func (c *consumer) leave(member *consumerMember, epoch int32, ticket shard.Ticket) {
	if epoch == AwayEpoch && member.instance != "" {
		member.epoch = AwayEpoch
		c.hold(member, member.assigned, nil)
		c.saveMember(member)
	} else {
		c.remove(member)
		c.retarget()
	}
	c.machine.answer(ticket, Standing{Member: member.id, Epoch: epoch})
}

func (c *consumer) heartbeat(member *consumerMember, r ConsumerHeartbeatRequest, ticket shard.Ticket) error {
	if !c.mayGoOn(member, r.From.Generation, r.Owned) {
		return kerr.FencedMemberEpoch
	}
	member.restartSession()
	member.slow, member.heardOfGain = r.SlowToSettle, member.heardOfGain && !r.complete()
	if r.Owned != nil {
		member.informed = slices.Equal(*r.Owned, member.assigned)
		member.noteClaim(*r.Owned)
	}
	if member.owesClaim && !member.task.running() {
		member.settleFor(quietTime) // it will begin to ask when its application next polls
	} else if r.AwaitsCommits {
		member.awaitCommits()
	}
	if c.mayHaveMissedRevocation(member, r.Owned) {
		// One that has heard, and whose application is busy, would not name a partition that it is about to take.
		// So it is not asked, but told of the partition again, and of its revocation once it has settled.
		if !c.mayYetClaim(member, member.revoking) {
			return kerr.CoordinatorNotAvailable // a client's next heartbeat leaves nothing out
		}
		member.gain(len(member.revoking), member.rebalanceTimeout)
		member.informed, member.settledAt = false, c.machine.now+settlingTime
		c.giveBack(member)
	}
	if r.routine() && c.seesAsBefore(member, r) && r.From.Generation == member.epoch && member.informed && c.reconciled(member) {
		c.machine.state.ReplySoftly(shard.Reply{Ticket: ticket, Answer: Standing{Member: member.id, Epoch: member.epoch}})
		return nil
	}
	before := member.subscription
	if err := c.update(member, r); err != nil {
		return err
	}
	if !before.equal(member.subscription) {
		c.retarget()
	}
	c.advance(member, r, ticket)
	return nil
}

// noteClaim is for what a member says that it owns.
func (member *consumerMember) noteClaim(owned Assignment) {
	if member.owesClaim && len(member.assigned.without(owned)) == 0 && len(member.revoking.without(owned)) == 0 {
		if member.task.running() {
			member.startTask(member.rebalanceTimeout) // it could not let go of them before it had taken them
		}
		member.setOwesClaim(false)
	}
}

// mayHaveMissedRevocation is for a client that has missed both a partition and its revocation. That sees no change, so it
// acknowledges none, and the partition would have no reader until its rebalance timeout.
func (c *consumer) mayHaveMissedRevocation(member *consumerMember, owned *Assignment) bool {
	if owned != nil && slices.ContainsFunc(member.revoking, owned.has) {
		member.noticesRevocation = true
	}
	if member.askAt > c.machine.now+revocationPatience {
		member.askAt = 0 // so long a wait is only for a dropped topic, which may since have been taken up again, or deleted
	}
	switch now := c.machine.now; {
	case len(member.revoking) == 0 || member.noticesRevocation:
		member.askAt = 0
	case member.askAt == 0 && (c.mayYetClaim(member, member.revoking) || slices.ContainsFunc(member.revoking, c.inUnknownTopic)):
		member.askAt = now + claimPatience
	case member.askAt == 0 && c.mayYetTake(member, member.revoking):
		member.askAt = member.droppedUntil()
	case member.askAt == 0:
		member.askAt = now + revocationPatience
	case now >= member.askAt && owned == nil:
		member.askAt = now + revocationPatience
		return true
	}
	return false
}

func (c *consumer) inUnknownTopic(p TopicPartition) bool {
	return c.machine.topics.TopicByUUID(p.Topic) == nil
}

// mayYetClaim is false of partitions whose topics are gone, or which the member has stopped reading.
func (c *consumer) mayYetClaim(member *consumerMember, partitions Assignment) bool {
	if !member.owesClaim {
		return false
	}
	names := c.topicNames(member.subscription)
	return slices.ContainsFunc(partitions.ByTopic(), func(of TopicIndexes) bool {
		topic := c.machine.topics.TopicByUUID(of.Topic)
		return topic != nil && slices.Contains(names, topic.Name)
	})
}

// mayBeAboutToTake reports whether a heartbeat only seems to give partitions up. After an error a client says what it owns
// without having acted on anything, and leaves out those that its application will take when it next polls.
// So does an acknowledgement of an earlier assignment, which Java may send when it has begun on the next.
func (c *consumer) mayBeAboutToTake(member *consumerMember, r ConsumerHeartbeatRequest) bool {
	leaving := member.revoking
	if len(leaving) == 0 {
		leaving = member.assigned.without(member.target)
	} else if member.noticesRevocation {
		return false
	}
	if r.Owned == nil { // what was given back stays, or an application that seldom polls would never see it
		return len(member.revoking) == 0 && member.task.running() && c.mayYetClaim(member, leaving)
	}
	return !slices.ContainsFunc(leaving, r.Owned.has) && c.mayYetClaim(member, leaving)
}

// giveBack calls a revocation off until the member has claimed all that it holds. Its time to let go runs on.
func (c *consumer) giveBack(member *consumerMember) {
	member.assigned, member.revoking = NewAssignment(slices.Concat(member.assigned, member.revoking)), nil
	if !member.task.running() {
		member.startTask(member.rebalanceTimeout)
	}
}

// routine says that the request has nothing for update to do.
func (r ConsumerHeartbeatRequest) routine() bool {
	return r.Rack == "" && r.RebalanceTimeout <= 0 && r.Topics == nil && r.Pattern == nil && r.Assignor == ""
}

// update copies what the request says of a member. It changes nothing if it returns an error.
func (c *consumer) update(member *consumerMember, r ConsumerHeartbeatRequest) (err error) {
	updated := *member
	updated.client, updated.rack = r.Client, cmp.Or(r.Rack, member.rack)
	if r.RebalanceTimeout > 0 {
		updated.rebalanceTimeout = r.RebalanceTimeout
	}
	if updated.subscription, err = member.subscription.updatedBy(r); err != nil {
		return err
	}
	if c.tooCostly(updated.subscription) {
		return kerr.InvalidRegularExpression
	}
	updated.subscription = c.screen(updated.subscription, r)
	assigning := 0
	if c.empty() {
		assigning = c.bytesToAssign(updated.subscription) // a first member is better refused than left with nothing to read
	}
	switch key, value := memberKey(consumerMemberRecord, c.name, member.id), c.encodeMember(&updated); {
	case c.machine.state.Backlogged() && !bytes.Equal(value, c.machine.state.Get(key)):
		return kerr.CoordinatorLoadInProgress
	case !c.hasRoom(c.machine.state.Growth(key, value) + assigning):
		return c.noRoom(kerr.GroupMaxSizeReached)
	}
	*member = updated
	return nil
}

// advance reconciles a member and replies.
func (c *consumer) advance(member *consumerMember, r ConsumerHeartbeatRequest, ticket shard.Ticket) {
	assigned, revoking, current := member.assigned, member.revoking, r.From.Generation == member.epoch
	switch {
	case c.mayBeAboutToTake(member, r):
		c.giveBack(member)
	case c.mayBeTakingDropped(member, r):
		member.askAt = member.droppedUntil()
	default:
		c.reconcile(member, r.Owned)
	}
	gains := len(member.assigned.without(assigned)) > 0 || r.From.Generation == JoinEpoch && len(member.assigned) > 0
	if member.slow = r.SlowToSettle; gains {
		member.gain(len(member.assigned), member.rebalanceTimeout)
		member.setOwesClaim(true)
		member.heardOfGain = true
	} else if r.Owned != nil {
		member.noteClaim(*r.Owned) // it may just have lost those that it had yet to name
	}
	newEpoch := member.epoch != r.From.Generation
	if newEpoch {
		member.previousEpoch = r.From.Generation
	}
	member.lostNothing = (current || member.lostNothing) && !slices.ContainsFunc(slices.Concat(assigned, revoking), c.held.free)
	c.saveMember(member)

	if r.From.Generation == JoinEpoch || !slices.Equal(assigned, member.assigned) {
		member.informed = r.Owned != nil && slices.Equal(*r.Owned, member.assigned)
	}
	standing := Standing{Member: member.id, Epoch: member.epoch}
	if newEpoch || r.complete() || !member.informed || !slices.Equal(assigned, member.assigned) {
		standing.Assignment = new(member.assigned)
	}
	if standing.Assignment == nil {
		c.machine.state.ReplySoftly(shard.Reply{Ticket: ticket, Answer: standing})
	} else {
		c.machine.answer(ticket, standing)
	}
}
