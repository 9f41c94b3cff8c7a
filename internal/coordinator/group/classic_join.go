package group

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
)

const (
	// Kafka's defaults.
	minSessionTimeout = 6 * time.Second
	maxSessionTimeout = 30 * time.Minute

	maxProtocols = 64 // of one member

	// gatherDelay is how long a group's first generation waits after each new member, so that
	// those who start together share it. Kafka waits 3 s, which a lone consumer feels.
	gatherDelay = 300 * time.Millisecond
)

// A JoinRequest asks for a place in a classic group's next generation. Its answer is a Joined.
type JoinRequest struct {
	Group            string
	From             Identity // with no Member if it is new
	Client           Client
	SessionTimeout   time.Duration
	RebalanceTimeout time.Duration
	ProtocolType     string
	Protocols        []Protocol

	// What the client's version of the request allows.
	TakesOffer, CanSkipAssignment bool
	// Wearies says that the client retries a join only for a session, and takes any number of offers: see [classic.renewJoins].
	Wearies bool
}

// Joined tells a member its generation.
type Joined struct {
	Member string
	// Offer means that only Member is set, and that the client must join again with that id.
	Offer        bool
	Generation   int32
	ProtocolType string
	Protocol     string
	Leader       string
	// Members is for the leader alone. With SkipAssignment, theirs stand as they are.
	Members        []MemberDescription
	SkipAssignment bool
}

func (r JoinRequest) apply(m *machine, ticket shard.Ticket) error {
	if err := r.validate(); err != nil {
		return err
	}
	if m.hear(r.Group, r.From.Member); m.state.Backlogged() {
		return kerr.CoordinatorLoadInProgress
	}
	c := m.classicGroup(r.Group)
	if c.membership != c && !c.membership.empty() || !c.compatible(r) {
		return kerr.InconsistentGroupProtocol
	}
	if err := c.join(r, ticket); err != nil {
		return err
	}
	c.membership = c // an empty group may change its protocol
	c.settle()
	return nil
}

func (r JoinRequest) validate() error {
	switch {
	case !ValidName(r.Group):
		return kerr.InvalidGroupID
	case r.SessionTimeout < minSessionTimeout || r.SessionTimeout > maxSessionTimeout:
		return kerr.InvalidSessionTimeout
	case r.ProtocolType == "" || len(r.Protocols) == 0:
		return kerr.InconsistentGroupProtocol
	case len(r.Protocols) > maxProtocols || anyTooLong(r.From.Instance, r.ProtocolType):
		return kerr.InvalidRequest
	}
	size := 0
	for _, protocol := range r.Protocols {
		size += len(protocol.Metadata)
		if anyTooLong(protocol.Name) || size > maxMemberBytes {
			return kerr.InvalidRequest
		}
	}
	return nil
}

// compatible says whether the members would still have a protocol in common.
func (c *classic) compatible(r JoinRequest) bool {
	return len(c.members) == 0 ||
		r.ProtocolType == c.protocolType && slices.ContainsFunc(r.Protocols, c.allSupport)
}

func (c *classic) allSupport(p Protocol) bool { return c.support[p.Name] == len(c.members) }

// join changes nothing if it returns an error.
func (c *classic) join(r JoinRequest, ticket shard.Ticket) error {
	_, offered := c.offers[r.From.Member]
	switch {
	case offered && r.From.Instance == "":
		return c.joinNew(r, r.From.Member, ticket)
	case r.From.Member != "":
		return c.joinAgain(r, ticket)
	case c.static(r.From.Instance) != nil:
		return c.joinRestarted(r, ticket)
	case len(c.members)+len(c.offers) >= maxMembers:
		return kerr.GroupMaxSizeReached
	case r.From.Instance == "" && r.TakesOffer:
		return c.offerID(r, ticket)
	}
	return c.joinNew(r, c.machine.newMemberID(cmp.Or(r.From.Instance, r.Client.ID)), ticket)
}

// offerID makes a client show that it is still there, so that joins which time out and are
// sent again do not each leave a member behind.
func (c *classic) offerID(r JoinRequest, ticket shard.Ticket) error {
	id := c.machine.newMemberID(r.Client.ID)
	key, value := memberKey(offerRecord, c.name, id), encodeOffer(r.SessionTimeout)
	if !c.hasRoomFor(key, value) {
		return c.noRoom(kerr.GroupMaxSizeReached)
	}
	c.offers[id] = offer{watch: c.watch(id, r.SessionTimeout), awaited: true}
	c.machine.state.Put(key, value)
	c.machine.answer(ticket, Joined{Member: id, Offer: true})
	return nil
}

func (c *classic) joinNew(r JoinRequest, id string, ticket shard.Ticket) error {
	member := r.asMember(id)
	bytes := c.machine.state.Growth(memberKey(classicMemberRecord, c.name, id), encodeClassicMember(member))
	if !c.hasRoom(bytes) {
		return c.noRoom(kerr.GroupMaxSizeReached)
	}
	gathering := c.phase == vacant || c.machine.now < c.gatherUntil
	c.withdrawOffer(id)
	c.protocolType = r.ProtocolType
	c.add(member)
	if r.From.Member == "" && r.From.Instance == "" {
		member.unstoredBytes = bytes
		c.machine.state.Hold(bytes)
	} else {
		c.saveMember(member)
	}
	c.awaitGeneration(member, ticket)
	if gathering {
		c.gatherUntil = c.after(gatherDelay)
	}
	return nil
}

func (c *classic) joinAgain(r JoinRequest, ticket shard.Ticket) error {
	old, err := c.member(r.From)
	if err != nil {
		return err
	}
	// A member that merely missed its answer gets it again. A leader that joins a stable
	// group has seen the topics change, and wants to assign again.
	settled := c.phase == syncing || c.phase == stable && old.id != c.leader
	member := r.asMember(old.id)
	if settled && slices.EqualFunc(old.protocols, member.protocols, Protocol.equal) {
		old.setLastJoin(joinAnswered)
		old.keepAlive()
		c.machine.answer(ticket, c.joinedBy(old))
		return nil
	}
	if err := c.replace(old, member, kerr.RebalanceInProgress); err != nil {
		return err
	}
	c.awaitGeneration(member, ticket)
	return nil
}

// joinRestarted gives a static member a new id, which fences its former self. In a stable
// group it keeps its assignment, and nobody else notices.
func (c *classic) joinRestarted(r JoinRequest, ticket shard.Ticket) error {
	old, oldLeader := c.static(r.From.Instance), c.leader
	member := r.asMember(c.machine.newMemberID(r.From.Instance))
	if err := c.replace(old, member, kerr.FencedInstanceID); err != nil {
		return err
	}
	if c.leader == old.id {
		c.leader = member.id
	}
	if c.phase != stable || c.electProtocol() != c.protocol || c.needsARound(old, member) {
		c.awaitGeneration(member, ticket)
		return nil
	}
	joined := c.joinedBy(member)
	if r.CanSkipAssignment {
		joined.SkipAssignment = c.leader == member.id
	} else {
		// An older client that knew that it led would assign, and a stable group ignores that.
		joined.Leader, joined.Members = oldLeader, nil
	}
	c.machine.answer(ticket, joined)
	return nil
}

// replace puts a member in another's place, whose waiting requests get an error.
func (c *classic) replace(old, member *classicMember, err error) error {
	member.instance, member.assignment = old.instance, old.assignment
	if !c.hasRoomFor(memberKey(classicMemberRecord, c.name, old.id), encodeClassicMember(member)) {
		return c.noRoom(kerr.GroupMaxSizeReached)
	}
	if member.id == old.id {
		c.carryGrowth(old, member)
		c.detach(old, err) // saveMember overwrites its record, if that changes at all
	} else {
		c.remove(old, err)
	}
	c.add(member)
	c.saveMember(member)
	return nil
}

func (r JoinRequest) asMember(id string) *classicMember {
	member := &classicMember{
		id: id, instance: r.From.Instance, client: r.Client,
		sessionTimeout: r.SessionTimeout, rebalanceTimeout: r.RebalanceTimeout,
		wearies: r.Wearies && r.TakesOffer && r.From.Member != "",
	}
	if member.rebalanceTimeout <= 0 { // the oldest clients send none
		member.rebalanceTimeout = r.SessionTimeout
	}
	for _, protocol := range r.Protocols {
		if !slices.ContainsFunc(member.protocols, func(p Protocol) bool { return p.Name == protocol.Name }) {
			member.protocols = append(member.protocols, protocol)
		}
	}
	return member
}

func (p Protocol) equal(q Protocol) bool {
	return p.Name == q.Name && bytes.Equal(p.Metadata, q.Metadata)
}

func (c *classic) awaitGeneration(member *classicMember, ticket shard.Ticket) {
	member.join = ticket
	c.joined++
	member.atJoin = c.countPartitions(c.cooperativeSubscription(member))
	if member.unstoredBytes == 0 {
		member.setLastJoin(joinWaiting)
	}
	member.suspendSession()
	member.endTask()
	c.rebalance()
}

func (c *classic) refuseJoin(member *classicMember, err error) {
	if member.join != 0 {
		c.machine.refuse(member.join, err)
		member.join = 0
		c.joined--
	}
}

func (c *classic) joinedBy(member *classicMember) Joined {
	joined := Joined{
		Member: member.id, Generation: c.generation,
		ProtocolType: c.protocolType, Protocol: c.protocol, Leader: c.leader,
	}
	if member.id == c.leader {
		joined.Members = c.describeMembers()
	}
	return joined
}
