package api

import (
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// rememberedClients is how many of those that have been served are known again when they ask for Metadata.
const rememberedClients = 1 << 10

// toldMachines is the most that one [Visits.Take] lists.
const toldMachines = 1 << 8

// Visits is what shows that clients reach this node, and have a use for it. ApiVersions, and
// Metadata that names no topic, are left out: health checks send those.
type Visits struct {
	served, asked, reached, left, dismissed, grouped, quit atomic.Bool
	named, sent, sought                                    atomic.Uint64
	// polls are waiting now, and visitors are the open connections that have been served.
	polls, visitors atomic.Int64
	// known has the keys of served clients, each at a place that follows from it.
	known [rememberedClients]atomic.Uint64
	// stirred is served, for the roll call, which finds silent and answered.
	stirred  atomic.Bool
	silent   atomic.Pointer[fitness.RollCall]
	answered atomic.Bool
	// heard has each [fitness.MachineHash] at a place that follows from it. Of two with one place, the later goes untold.
	heard [toldMachines]atomic.Uint32

	// The first append after each Take is timed, while timeNext is set. timed counts those that are waiting.
	timeNext    atomic.Bool
	timed, took atomic.Int64
}

// Take covers the time since it was last called.
func (v *Visits) Take() fitness.Clients {
	raise(&v.timeNext)
	hashes := make([]uint32, 0, toldMachines)
	for i := range v.heard {
		if v.heard[i].Load() != 0 {
			hashes = append(hashes, v.heard[i].Swap(0))
		}
	}
	var heard fitness.Machines
	heard.Add(hashes...)
	var roll fitness.RollCall
	if silent := v.silent.Load(); silent != nil {
		roll = *silent
	}
	roll.Answered = v.answered.Swap(false)
	return fitness.Clients{
		Heard: heard, RollCall: roll,
		Served: v.served.Swap(false) || v.polls.Load() > 0, Asked: v.asked.Swap(false), Reached: v.reached.Swap(false),
		Left: v.left.Swap(false), Connected: v.visitors.Load() > 0, Dismissed: v.dismissed.Swap(false),
		Grouped: v.grouped.Swap(false), Quit: v.quit.Swap(false),
		Referrals: fitness.Referrals{Named: v.named.Swap(0), Sent: v.sent.Swap(0), Sought: v.sought.Swap(0)},
		Appending: v.timed.Load() > 0, AppendTook: time.Duration(v.took.Swap(0)),
	}
}

func (v *Visits) callRoll(roll *rollCall, now instant) {
	found := roll.look(v.stirred.Swap(false), now)
	if v.silent.Store(&found); found.Answered {
		raise(&v.answered)
	}
}

// NotePassedCommit is for one that came through a deputy. It shows that a group of this node's is at work, and not that clients reach it.
func (v *Visits) NotePassedCommit() { raise(&v.grouped) }

// These are the stages of [conn.visit].
const (
	notServed = iota
	visiting
	gone
)

func (c *call) noteRequest() {
	if key := c.api.key; !c.conn.worked.Load() && key != kmsg.ApiVersions && key != kmsg.SASLHandshake && key != kmsg.SASLAuthenticate {
		if c.conn.worked.Store(true); c.conn.door() != nil {
			c.conn.noteAtDoor(c.conn.door())
		}
	}
	if key := c.api.key; key == kmsg.JoinGroup || key == kmsg.SyncGroup || key == kmsg.Heartbeat {
		c.conn.client.NoteClassicMember()
	}
	switch v := c.conn.visits; c.api.key {
	case kmsg.Produce, kmsg.Fetch:
		raise(&v.served)
		c.noteServed()
	case kmsg.LeaveGroup:
		raise(&v.quit)
		raise(&v.reached)
	case kmsg.ListOffsets, kmsg.OffsetForLeaderEpoch, kmsg.DeleteRecords, kmsg.OffsetFetch, kmsg.JoinGroup, kmsg.SyncGroup,
		kmsg.DescribeGroups, kmsg.ConsumerGroupDescribe, kmsg.DeleteGroups, kmsg.OffsetDelete,
		kmsg.AddPartitionsToTxn, kmsg.AddOffsetsToTxn, kmsg.TxnOffsetCommit, kmsg.EndTxn, kmsg.DescribeTransactions:
		raise(&v.reached)
	}
}

func (c *call) noteMember() {
	v := c.conn.visits
	raise(&v.served)
	raise(&v.grouped)
	c.noteServed()
}

func (c *call) noteServed() {
	v := c.conn.visits
	raise(&v.stirred)
	if c.conn.servedAt.Store(int64(c.Arrived())); c.conn.visit.Load() == notServed && c.conn.visit.CompareAndSwap(notServed, visiting) {
		v.visitors.Add(1)
		key := c.request().Client().Key
		v.known[key%rememberedClients].Store(key)
		c.conn.visitor.Store(key)
	}
	if machine := c.conn.machine.Load(); machine != 0 && v.heard[machine%toldMachines].Load() == 0 {
		v.heard[machine%toldMachines].Store(machine)
	}
}

// noteProducerID is on the hot path, so it rarely writes.
func (c *conn) noteProducerID(id int64) {
	if c.producerID.Load() != id || c.machine.Load() == 0 {
		c.producerID.Store(id)
		c.machine.Store(fitness.MachineHash(c.Host(), id))
	}
}

// noteNamed is for the nodes that Metadata gives for partitions.
func (c *call) noteNamed(brokers []wire.Broker) {
	var bits uint64
	for _, broker := range brokers {
		bits |= 1 << (broker.ID % 64)
	}
	v, key := c.conn.visits, c.request().Client().Key
	if v.named.Or(bits); v.known[key%rememberedClients].Load() == key {
		v.sent.Or(bits)
	}
}

// beginAppend returns the time, if this append is to be timed, and otherwise zero.
func (s *Server) beginAppend() instant {
	v := s.config.Visits
	if !v.timeNext.Load() || !v.timeNext.Swap(false) {
		return 0
	}
	v.timed.Add(1)
	return s.now()
}

// endAppend takes no time from a refusal to serve, which would make a node that serves nobody look quick.
func (s *Server) endAppend(began instant, appends []lane.Append) {
	if began == 0 {
		return
	}
	v := s.config.Visits
	if v.timed.Add(-1); len(appends) > 0 && appends[0].Err != lane.ErrNotOwner {
		v.took.Store(int64(max(1, s.now()-began)))
	}
}

// raise is on the hot path, so it rarely writes.
func raise(flag *atomic.Bool) {
	if !flag.Load() {
		flag.Store(true)
	}
}
