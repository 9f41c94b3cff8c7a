package kafka

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/workaround"
)

// Any node serves any partition, and a client asks for Metadata only when a request fails. So a client that should go
// elsewhere is nudged: one partition of one request is refused, with the code that makes it look again. There are two causes.
//
// Its map may be out of date, which each connection finds out for itself (00_produce_stray.go and 01_fetch_steer.go).
//
// Or a node may have fallen silent, which is this file. A frozen node closes no connection, so its clients would wait
// out their timeouts, and might ask it for Metadata too. The nudge therefore names a stand-in for it (standin.go), or has
// Java start again from its seeds. franz-go's consumers are also nudged when a node departs in any other way, since
// they would never forget a coordinator. See journal/leaving-a-frozen-node.md.

const (
	// nudgeDelay is about what is left of a takeover when a silence is noticed, so that any node's Metadata has the news.
	nudgeDelay = time.Second
	// minNudgeInterval bounds the Metadata requests that flapping nodes can cause.
	minNudgeInterval = 5 * time.Second
	// silencePollInterval is how often the silent nodes are looked at.
	silencePollInterval = 100 * time.Millisecond
	// departureMemory outlasts the longest that a nudge is put off.
	departureMemory = 13 * time.Second
)

type nudgeCounts struct{ silences, departures uint32 }

func (s *Server) nudgeCounts() nudgeCounts {
	return nudgeCounts{s.silences.Load(), s.departures.Load()}
}

// lastListed says when each node was first and last among the brokers.
type lastListed map[int32]listing

type listing struct {
	Broker
	since, at instant
}

// departed returns the nodes that were among the brokers lately, and are no longer.
func (l lastListed) departed(brokers []Broker, now instant) (ids []int32) {
	for _, b := range brokers {
		l[b.ID] = listing{b, cmp.Or(l[b.ID].since, now), now}
	}
	for id, last := range l {
		if now-last.at > departureMemory {
			delete(l, id)
		} else if last.at < now {
			ids = append(ids, id)
		}
	}
	return ids
}

func (l lastListed) brokers() (all []Broker) {
	for _, id := range slices.Sorted(maps.Keys(l)) {
		all = append(all, l[id].Broker)
	}
	return all
}

// lingering are the nodes that Metadata lists, with no partitions, after they have gone.
//
// kafka-go fails an append for good if one reply takes away both the partition's leader and that node. It names neither
// its software nor itself, and asks every 6 s at most, so it has moved its partitions by the time that the node is left out.
//
// librdkafka asks for no topics on each new connection, and drops the requests that it has at any node which that reply
// leaves out. If one was for the topics of a group that it is joining, it does not ask again for five minutes.
func (c *call) lingering(noTopics bool) []Broker {
	wanted := c.isNameless() || noTopics && c.conn.gets(workaround.SpareJoins)
	if recent := c.conn.server.recentBrokers.Load(); recent != nil && wanted {
		return *recent
	}
	return nil
}

// A nudgeSchedule calls for one nudge each time that a node falls silent, and puts off any that
// would come too soon after the last.
type nudgeSchedule struct {
	dueAt map[int32]instant // for each silent node
	last  instant
}

func (n *nudgeSchedule) due(silent []int32, now instant) bool {
	maps.DeleteFunc(n.dueAt, func(id int32, _ instant) bool { return !slices.Contains(silent, id) })
	owed := false
	for _, id := range silent {
		if _, known := n.dueAt[id]; !known {
			n.dueAt[id] = now + nudgeDelay
		}
		owed = owed || n.last < n.dueAt[id] && n.dueAt[id] <= now
	}
	if !owed || now-n.last < minNudgeInterval {
		return false
	}
	n.last = now
	return true
}

// owes reports whether a node's nudge is still to come.
func (n *nudgeSchedule) owes(id int32) bool {
	dueAt, silent := n.dueAt[id]
	return silent && n.last < dueAt
}

func newNudgeSchedule() *nudgeSchedule {
	return &nudgeSchedule{dueAt: make(map[int32]instant), last: -minNudgeInterval}
}

func (s *Server) nudgeUntilShutdown() {
	silences, departures, listed := newNudgeSchedule(), newNudgeSchedule(), lastListed{}
	ticker := time.NewTicker(silencePollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		now, brokers := s.now(), s.backend.Brokers()
		departed := listed.departed(brokers, now)
		if silences.due(s.backend.Silent(), now) {
			s.absent.Store(&departed)
			s.silences.Add(1)
		}
		if departures.due(departed, now) {
			s.departures.Add(1)
		}
		s.unannounced.Store(new(slices.DeleteFunc(listed.brokers(), func(b Broker) bool { return !silences.owes(b.ID) })))
		s.othersCameAt.Store(int64(s.othersSince(listed, brokers)))
		s.recentBrokers.Store(new(listed.brokers()))
	}
}

// nudge refuses a partition that could have been read, if the connection is owed that. The fetch
// then has fewer reads than partitions, and so does not wait.
func (f *fetch) nudge(p *fetchPartition, partition format.Partition) {
	c, nudges := f.call.conn, f.server.nudgeCounts()
	silence := c.nudges.silences != nudges.silences && c.gets(workaround.Nudge)
	departure := c.nudges.departures != nudges.departures && c.gets(workaround.NudgeOnDeparture)
	if p.code != 0 || !silence && !departure {
		return
	}
	// A hint would keep franz-go from asking for Metadata at once, which is the quicker way if no node is silent.
	if c.nudges, p.code = nudges, codeRetry; silence && f.call.version >= fetchHintsVersion && c.gets(workaround.StandIns) {
		routes := f.call.clientMap()
		p.hint = f.brokers.hint(routes, partition)
		f.brokers.standIn(routes, c.server.absentIDs())
	}
}

// nudge reports whether to refuse a batch. Only an idempotent one is, since its retry is certain and keeps its place.
func (p *produce) nudge(partition *producePartition, name format.Partition, b batch.Batch) bool {
	c, s := p.conn, p.conn.server
	silences := s.silences.Load()
	if silences == c.toldOfSilences {
		return c.straying.nudges(p.call, name, b)
	}
	if _, _, owned := s.backend.Leader(name); !owned {
		return false // its next leader epoch is still to come
	}
	hints := p.version >= produceHintsVersion && c.gets(workaround.StandIns) && len(s.absentIDs()) > 0
	refuses := b.Idempotent() && (hints && !c.gets(workaround.HintsOnAcks) || c.rebootstraps())
	if c.toldOfSilences = silences; hints && (refuses || c.gets(workaround.HintsOnAcks)) {
		routes := p.call.clientMap()
		partition.hint = p.brokers.hint(routes, name)
		p.brokers.standIn(routes, s.absentIDs())
	}
	return refuses
}

// rebootstraps is true of a client that can be made to leave a silent node only by starting again from its seeds (KIP-1102).
// If one of those could be the silent node, all its partitions might stall and not just some.
func (c *conn) rebootstraps() bool {
	return c.server.config.HealthyBootstrap && c.gets(workaround.Rebootstrap) && len(c.server.absentIDs()) > 0
}

// unannounced are silent nodes that Metadata must go on listing, since the client's rebootstrap is still to come and closes
// only the connections that it has Metadata for. Another node's nudge may have sent it here before this node's is due.
func (c *conn) unannounced() []Broker {
	if silent := c.server.unannounced.Load(); silent != nil && c.server.config.HealthyBootstrap && c.gets(workaround.Rebootstrap) && c.produced.Load() {
		return *silent
	}
	return nil
}

// owesRebootstrap is true once after each silence, on a producer's connection. A consumer would rebalance its group.
func (c *conn) owesRebootstrap() bool {
	silences := c.server.silences.Load()
	return c.rebootstraps() && c.produced.Load() && c.rebootstrappedAt.Swap(silences) != silences
}
