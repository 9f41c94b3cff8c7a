package group

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/coordinator/shard"
)

// A phase is where a classic group stands. The numbers are stored.
//
//	vacant --> joining --> syncing --> stable
//	   ^        |  ^          |          |
//	   +--------+  +----------+----------+
type phase uint8

const (
	vacant  phase = iota
	joining       // waiting for every member to join the next generation
	syncing       // waiting for the leader's assignments
	stable
)

// String is Kafka's name for the phase.
func (p phase) String() string {
	return [...]string{"Empty", "PreparingRebalance", "CompletingRebalance", "Stable"}[p]
}

// consumerProtocolType is that of ordinary consumers. Kafka Connect, for one, has its own.
const consumerProtocolType = "consumer"

// classic is a group under the JoinGroup and SyncGroup protocol, in which one member, the
// leader, assigns the partitions.
type classic struct {
	*group
	phase        phase
	protocolType string
	protocol     string
	leader       string

	roster[classicMember]
	offers  map[string]offer // ids that were given out and have not been used yet
	support map[string]int   // how many members know each protocol

	joined        int           // members with a waiting join
	synced        int           // members with a waiting sync
	phaseDeadline time.Duration // a generation forms by then, whoever else may be on the way
	gatherUntil   time.Duration // a first generation does not form before this
	renewAt       time.Duration // no waiting join is renewed before this

	putOffBytes int // the growth for the leader's last assignments, if that waits for the other nodes to hear of it
}

type classicMember struct {
	id, instance     string
	client           Client
	sessionTimeout   time.Duration
	rebalanceTimeout time.Duration
	protocols        []Protocol // in the order of its preference
	assignment       []byte

	*watch                  // its task is to join or to sync
	join, sync shard.Ticket // its waiting requests, or zero; not stored
	wearies    bool         // as in its last [JoinRequest]; not stored
	growth

	// unstoredBytes is held in place of its record, until it is told its id with its first generation. Its client
	// could not find that record after a takeover, and the next owner would wait a session for nobody.
	unstoredBytes int
}

// An offer is a member id that a client was told to join again with.
type offer struct {
	*watch
	// awaited holds up a rebalance. An offer from before a takeover does not, because the
	// client may never have got it.
	awaited bool
}

// A Protocol is a way to assign partitions, and a member's subscription under it.
type Protocol struct {
	Name     string
	Metadata []byte
}

func newClassic(g *group) *classic {
	return &classic{
		group: g, roster: newRoster[classicMember](),
		offers: map[string]offer{}, support: map[string]int{},
	}
}

// classicGroup returns the named group's membership, which is empty if the group does not
// exist or follows the other protocol.
func (m *machine) classicGroup(name string) *classic {
	g := m.group(name)
	if c, ok := g.membership.(*classic); ok {
		return c
	}
	return newClassic(g)
}

func (c *classic) listing() Listing {
	return Listing{Group: c.name, Type: "classic", ProtocolType: c.protocolType, State: c.phase.String()}
}

// currentMember finds who sent a request, and restarts its session if it is of this generation, or has yet to be told of it.
func (c *classic) currentMember(from Identity) (*classicMember, error) {
	member, err := c.member(from)
	if err != nil {
		return nil, err
	}
	if from.Generation != c.generation && member.lastJoin != joinMissed {
		return nil, kerr.IllegalGeneration
	}
	member.keepAlive()
	if from.Generation != c.generation {
		return nil, kerr.RebalanceInProgress // for its client it still is, and the other error would make that drop its partitions
	}
	return member, nil
}

// partitions is an estimate. Each takes four bytes of the assignment.
func (member *classicMember) partitions() int { return len(member.assignment) / 4 }

func (member *classicMember) keepAlive() {
	if member.join == 0 && member.sync == 0 {
		member.restartSession()
	}
}

func (c *classic) waiting() bool { return c.joined > 0 || c.synced > 0 }

func (c *classic) admitFetch(Identity) error { return nil }

func (c *classic) subscribedTopics() (map[string]bool, error) {
	topics := map[string]bool{}
	for _, member := range c.members {
		for _, protocol := range member.protocols {
			var subscription kmsg.ConsumerMemberMetadata
			if c.protocolType != consumerProtocolType || subscription.ReadFrom(protocol.Metadata) != nil {
				return nil, kerr.NonEmptyGroup
			}
			for _, topic := range subscription.Topics {
				topics[topic] = true
			}
		}
	}
	return topics, nil
}

func (c *classic) describeMembers() []MemberDescription {
	descriptions := make([]MemberDescription, 0, len(c.members))
	for _, member := range sortedValues(c.members) {
		description := MemberDescription{
			ID: member.id, Instance: member.instance, Client: member.client, Assignment: member.assignment,
		}
		if i := slices.IndexFunc(member.protocols, func(p Protocol) bool { return p.Name == c.protocol }); i >= 0 {
			description.Metadata = member.protocols[i].Metadata
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

func (c *classic) add(member *classicMember) {
	c.enrol(member.id, member.instance, member)
	c.countSupport(member, +1)
	member.watch = c.watch(member.id, member.sessionTimeout)
}

// detach undoes add, and gives the member's waiting requests an error.
func (c *classic) detach(member *classicMember, err error) {
	c.refuseJoin(member, err)
	c.refuseSync(member, err)
	c.countSupport(member, -1)
	c.stopHolding(member)
	c.strike(member.id, member.instance)
}

// remove takes a member out for good. The caller rebalances.
func (c *classic) remove(member *classicMember, err error) {
	c.detach(member, err)
	c.unwatch(member.id)
	c.machine.state.Put(memberKey(classicMemberRecord, c.name, member.id), nil)
}

// removeAll takes out the members that match, and says whether there were any.
func (c *classic) removeAll(match func(*classicMember) bool) bool {
	before := len(c.members)
	for _, member := range sortedValues(c.members) {
		if match(member) {
			c.remove(member, kerr.UnknownMemberID)
		}
	}
	return len(c.members) < before
}

func (c *classic) countSupport(member *classicMember, change int) {
	for _, protocol := range member.protocols {
		if c.support[protocol.Name] += change; c.support[protocol.Name] == 0 {
			delete(c.support, protocol.Name)
		}
	}
}

func (c *classic) stopHolding(member *classicMember) {
	c.machine.state.Hold(-member.unstoredBytes)
	member.unstoredBytes = 0
}

func (c *classic) saveMember(member *classicMember) {
	c.stopHolding(member)
	c.machine.state.Put(memberKey(classicMemberRecord, c.name, member.id), encodeClassicMember(member))
}

func (c *classic) withdrawOffer(id string) {
	delete(c.offers, id)
	c.unwatch(id)
	c.machine.state.Put(memberKey(offerRecord, c.name, id), nil)
}

// withdrawOffers is for a group with no members that is dropped, or changes its protocol.
func (g *group) withdrawOffers() {
	if c, ok := g.membership.(*classic); ok {
		for _, id := range sortedKeys(c.offers) {
			c.withdrawOffer(id)
		}
	}
}

func (c *classic) tick() {
	for _, id := range sortedKeys(c.offers) {
		if c.offers[id].sessionOver() {
			c.withdrawOffer(id)
		}
	}
	gone := c.removeAll(func(member *classicMember) bool {
		// A static member keeps its place until its session ends, even if it has not joined.
		return member.sessionOver() || member.taskOver() && (c.phase != joining || member.instance == "")
	})
	if gone {
		for _, member := range sortedValues(c.members) {
			member.cutWaitShort()
			member.losesAll = false
		}
		c.rebalance()
	}
	c.settle()
	c.keepWanting()
}

// A HeartbeatRequest keeps a classic member's session alive. Its answer is a struct{}.
type HeartbeatRequest struct {
	Group string
	From  Identity
	// These are as in a [ConsumerHeartbeatRequest].
	SlowToSettle, AwaitsCommits bool
}

func (r HeartbeatRequest) apply(m *machine, ticket shard.Ticket) error {
	m.hear(r.Group, r.From.Member)
	c := m.classicGroup(r.Group)
	member, err := c.currentMember(r.From)
	if err != nil {
		return err
	}
	if r.AwaitsCommits && c.protocol == cooperativeProtocol { // an eager member drops its questions with its partitions
		member.awaitCommits()
	}
	if c.phase == joining && member.settlesIn(m) == 0 {
		member.noteRevocation()
		member.losesAll = c.protocol == cooperativeProtocol && member.outaskedItsWait()
		m.state.ReplySoftly(shard.Reply{Ticket: ticket, Err: kerr.RebalanceInProgress})
	} else {
		m.state.ReplySoftly(shard.Reply{Ticket: ticket, Answer: struct{}{}})
	}
	return nil
}

// A LeaveRequest removes members. An operator sends it whichever protocol their group has. A static
// member may be named by its instance alone. Its answer is an []error, one for each.
type LeaveRequest struct {
	Group   string
	Members []Identity
}

func (r LeaveRequest) apply(m *machine, ticket shard.Ticket) error {
	m.answer(ticket, m.group(r.Group).membership.removeMembers(r.Members))
	return nil
}

func (c *classic) removeMembers(members []Identity) []error {
	before, errs := len(c.members), make([]error, len(members))
	for i, who := range members {
		errs[i] = c.leave(who)
	}
	if len(c.members) < before {
		c.rebalance()
	}
	if slices.Contains(errs, nil) {
		c.settle()
	}
	return errs
}

func (c *classic) leave(who Identity) error {
	if _, offered := c.offers[who.Member]; offered {
		c.withdrawOffer(who.Member)
		return nil
	}
	member, err := c.leaver(who)
	if err != nil {
		return err
	}
	c.remove(member, kerr.UnknownMemberID)
	return nil
}
