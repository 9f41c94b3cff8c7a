package group

import (
	"cmp"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
)

// rebalance makes every member join again, unless they are doing so already.
func (c *classic) rebalance() {
	if c.phase == joining {
		return
	}
	for _, member := range sortedValues(c.members) {
		c.refuseSync(member, kerr.RebalanceInProgress)
	}
	c.callToJoin()
}

func (c *classic) callToJoin() {
	timeout := c.enter(joining)
	for _, member := range sortedValues(c.members) {
		if member.join == 0 {
			member.startTask(timeout)
		}
	}
}

// enter returns how long members have for their part. One that is settling will hear of it late.
func (c *classic) enter(phase phase) (timeout time.Duration) {
	for _, member := range c.members {
		timeout = max(timeout, member.settlesIn(c.machine)+member.rebalanceTimeout)
	}
	c.phase, c.phaseDeadline = phase, c.after(timeout)
	return timeout
}

// settle ends every change to the group: it forms the next generation if that is due, and saves.
func (c *classic) settle() {
	if c.phase == joining && (c.allJoined() || c.passed(c.phaseDeadline)) {
		c.formGeneration()
	}
	c.renewJoins()
	c.save()
}

// renewJoins is for a rebalance that waits for a silent member, and so may outlast a session. A client that wearies would
// then give up at the next change of coordinator. It is offered its own id, and so begins a new join, with a new session's retries.
// Meanwhile it is as one that [classic.joinedElsewhere]. Nobody is sent away once all have joined, or shortly before the deadline.
func (c *classic) renewJoins() {
	const renewalsInASession = 10
	if c.phase != joining || !c.passed(c.renewAt) {
		return
	}
	var weary []*classicMember
	for _, member := range c.members {
		if member.join != 0 && member.wearies && !member.mayBeStranded() && c.phaseDeadline-c.machine.now > member.sessionTimeout/2 {
			weary = append(weary, member)
		}
	}
	isSilent := func(m *classicMember) bool { return m.lastJoin != joinWaiting && m.quiet() && !m.taskOver() }
	if len(weary) == 0 || !slices.ContainsFunc(sortedValues(c.members), isSilent) {
		return
	}
	slices.SortFunc(weary, func(a, b *classicMember) int { return cmp.Compare(a.id, b.id) })
	shortest := maxSessionTimeout
	for _, member := range weary {
		c.machine.state.ReplySoftly(shard.Reply{Ticket: member.join, Answer: Joined{Member: member.id, Offer: true}})
		member.join, shortest = 0, min(shortest, member.sessionTimeout)
		c.joined--
		member.keepAlive()
	}
	c.renewAt = c.after(shortest / renewalsInASession)
}

// joinedElsewhere says that a member's join is waiting at an earlier owner. If that has frozen, the client may not give up
// on it before this one has gone too, and then no owner would ever have all the joins. So it counts here, and the member gets
// its generation when it joins again. The leader must be one that is here.
func (c *classic) joinedElsewhere(member *classicMember) bool {
	return member.join == 0 && member.lastJoin == joinWaiting && c.joined > 0
}

// hasJoined gives a member that joined elsewhere a moment to come here, as it does at once unless that owner has frozen.
func (c *classic) hasJoined(member *classicMember) bool {
	return member.join != 0 || c.joinedElsewhere(member) && member.quiet()
}

// allJoined does not wait for a member whose time to join is over.
func (c *classic) allJoined() bool {
	if len(c.members) == 0 {
		return true
	}
	for _, member := range c.members {
		if !c.hasJoined(member) && !member.taskOver() {
			return false
		}
	}
	if !c.passed(c.gatherUntil) {
		return false
	}
	for _, offer := range c.offers {
		if offer.awaited {
			return false
		}
	}
	return true
}

func (c *classic) formGeneration() {
	c.removeAll(func(member *classicMember) bool {
		return member.join == 0 && !c.joinedElsewhere(member) && member.instance == ""
	})
	if len(c.members) > 0 && c.joined == 0 {
		c.callToJoin() // nobody could lead
		return
	}
	c.nextGeneration()
	c.gatherUntil = 0
	if len(c.members) == 0 {
		c.phase, c.protocol, c.leader = vacant, "", ""
		return
	}
	members := sortedValues(c.members)
	if leader := c.members[c.leader]; leader == nil || leader.join == 0 {
		c.leader = members[slices.IndexFunc(members, func(m *classicMember) bool { return m.join != 0 })].id
	}
	c.protocol = c.electProtocol()
	timeout := c.enter(syncing)
	for _, member := range members {
		if c.joinedElsewhere(member) {
			member.setLastJoin(joinMissed)
			member.startTask(timeout)
			continue
		}
		member.setLastJoin(joinAnswered)
		if member.join == 0 {
			member.endTask()
			continue
		}
		if member.unstoredBytes > 0 {
			c.saveMember(member)
		}
		c.machine.answer(member.join, c.joinedBy(member))
		member.join = 0
		member.restartSession()
		member.startTask(timeout)
	}
	c.joined = 0
}

// electProtocol lets each member vote for its favourite of the protocols that all support.
func (c *classic) electProtocol() string {
	votes := map[string]int{}
	for _, member := range c.members {
		if i := slices.IndexFunc(member.protocols, c.allSupport); i >= 0 {
			votes[member.protocols[i].Name]++
		}
	}
	return mostVoted(votes, "")
}

// A SyncRequest asks for a member's assignment; the leader's brings everyone's.
// Its answer is a Synced.
type SyncRequest struct {
	Group string
	From  Identity
	// These two are checked if they are not empty.
	ProtocolType, Protocol string
	Assignments            map[string][]byte // by member id
	SlowToSettle           bool              // as in a [ConsumerHeartbeatRequest]
}

// Synced tells a member its assignment.
type Synced struct {
	ProtocolType, Protocol string
	Assignment             []byte
}

func (r SyncRequest) apply(m *machine, ticket shard.Ticket) error {
	m.hear(r.Group, r.From.Member)
	c := m.classicGroup(r.Group)
	member, err := c.currentMember(r.From)
	switch {
	case err != nil:
		return err
	case r.ProtocolType != "" && r.ProtocolType != c.protocolType, r.Protocol != "" && r.Protocol != c.protocol:
		return kerr.InconsistentGroupProtocol
	case c.phase == joining:
		return kerr.RebalanceInProgress
	}
	assigns := c.phase == syncing && member.id == c.leader
	if assigns && !c.hasRoomForAssignments(r.Assignments) {
		c.rebalance()
		if c.settle(); c.machine.state.PutOff() {
			return kerr.RebalanceInProgress // not every client would send a sync again
		}
		return kerr.UnknownServerError // as Kafka says of a group too large to store
	}
	c.refuseSync(member, kerr.RebalanceInProgress)
	member.sync, member.slow = ticket, r.SlowToSettle
	c.synced++
	member.suspendSession()
	member.endTask()
	if assigns {
		c.assign(r.Assignments)
	} else if c.phase == stable {
		c.answerSync(member)
	}
	return nil
}

func (c *classic) hasRoomForAssignments(assignments map[string][]byte) bool {
	growth := 0
	for id, member := range c.members {
		if len(assignments[id]) > maxMemberBytes {
			return false
		}
		growth += len(assignments[id]) - len(member.assignment)
	}
	room := c.hasRoom(growth)
	if c.putOffBytes = 0; !room && c.machine.state.PutOff() {
		c.putOffBytes = growth
		c.keepWanting()
	}
	return room
}

// keepWanting is for assignments that were put off. The nodes would forget them sooner than a slow leader is back.
func (c *classic) keepWanting() {
	if c.phase == vacant {
		c.putOffBytes = 0
	}
	if c.putOffBytes > 0 {
		c.machine.state.Want(c.putOffBytes)
		c.after(time.Second)
	}
}

func (c *classic) assign(assignments map[string][]byte) {
	c.phase = stable
	c.save()
	for _, member := range sortedValues(c.members) {
		member.assignment = assignments[member.id]
		c.saveMember(member)
		if member.sync != 0 {
			c.answerSync(member)
		}
	}
}

func (c *classic) answerSync(member *classicMember) {
	member.gain(member.partitions(), member.rebalanceTimeout) // under an eager assignor, even those that it had are new to it
	c.machine.answer(member.sync, Synced{c.protocolType, c.protocol, c.assignmentToTell(member)})
	c.endSync(member)
}

func (c *classic) refuseSync(member *classicMember, err error) {
	if member.sync != 0 {
		c.machine.refuse(member.sync, err)
		c.endSync(member)
	}
}

func (c *classic) endSync(member *classicMember) {
	member.sync = 0
	c.synced--
	member.keepAlive()
}
