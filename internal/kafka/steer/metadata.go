package steer

import (
	"cmp"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/timing"
)

// newsTime is about how long a node's death takes to reach all others.
const newsTime = 150 * time.Millisecond

func (c *directConn) Delay(r compat.Request, now instant) (wait Wait) {
	if r.Key == kmsg.FindCoordinator {
		return Wait{Owners: !c.mayBeOnLastTry()}
	}
	if c.awaitsNews(now) {
		wait.Time = newsTime
	}
	wait.Owners = c.onlyWrites()
	return wait
}

// awaitsNews reports whether to hold an answer that the client will have to live with. It asks the moment that a connection
// breaks, which is before this node knows why. One that is starting, or that asks often, is not kept waiting.
//
// A librdkafka consumer that read nothing from the dead node does not ask again at all. It dials that node until a reply leaves
// it out, and waits four times as long after each refusal, even if the node is back by then and has its partitions.
func (c *directConn) awaitsNews(now instant) bool {
	gap := timing.MetadataGap
	if c.client.Gets(compat.SpareJoins) && c.fetches.Load() {
		gap = 5 * newsTime // its fetches wait behind the answer
	} else if !c.asksSeldom() || !c.client.Discovered() {
		return false
	}
	last := instant(c.askedAt.Swap(int64(now)))
	return last == 0 || now-last >= gap
}

// onlyWrites is true of a client that has no use for a node that only serves readers, and that
// would lose time by being sent to one. Java and librdkafka keep producers and consumers apart,
// and ask for Metadata on the connections that they append on.
func (c *directConn) onlyWrites() bool {
	return c.client.Gets(compat.OwnersForWriters) && c.client.HasProduced()
}

func (c *directConn) Brokers() (all []wire.Broker, self wire.Broker) {
	if all, self = c.Cluster.Brokers(), c.Cluster.Self(); !hasID(all, self.ID) {
		all = append(slices.Clip(all), self)
	}
	return all, self
}

func (c *directConn) Share() Share { return nil }

func (c *directConn) Leaders(r compat.Request) Leaders {
	return &clientView{picks: c.mapFor(r).picks, brokers: c.Cluster.Brokers()}
}

func (c *directConn) Metadata(q MetadataQuery, describe func(Leaders) []wire.Broker) BrokerList {
	list := BrokerList{Controller: c.self()}
	if c.closesSeed() {
		list.CloseUnusedAfter = SeedTime
	}
	var unannounced []wire.Broker
	list.Rebootstrap, unannounced = c.owesRebootstrap(q)

	listed := map[int32]bool{}
	add := func(brokers ...wire.Broker) { // a broker's first address counts
		for _, b := range brokers {
			if !listed[b.ID] {
				listed[b.ID], list.Brokers = true, append(list.Brokers, b)
			}
		}
	}
	add(c.Cluster.Brokers()...)
	add(c.Cluster.Self())
	own := c.mapFor(q.Request)
	view := c.viewFor(q, own, list.Brokers)

	// Clients reject a reply that names a leader and does not list it, even one that came or went while the reply was being made.
	if list.Named = describe(view); own.picks != nil {
		list.Named = c.withoutShut(list.Named, len(q.Body.Topics))
	}
	if list.Named = slices.Concat(list.Named, own.picked(), view.away.brokers()); view.only != nil {
		list.Named = append(list.Named, *view.only)
	}
	add(list.Named...)
	add(c.lingering(q)...)
	add(unannounced...)
	if c.asksAnyBroker(len(q.Body.Topics)) {
		add(c.keptAliases(q)...)
	}
	if lost := c.snapshot().elsewhere; len(lost) > 0 && (c.Authenticates || c.Cluster.InDoubt()) { // see marooned.go
		add(lost...)
		list.Close = list.Close || c.Cluster.InDoubt()
	}
	if c.Tracker.firstListed.Load() == nil {
		c.Tracker.firstListed.CompareAndSwap(nil, new(list.Brokers))
	}
	list.Brokers = append(view.wide.listed(list.Brokers), c.bootstrapBrokers(q)...)
	return list
}

func (c *directConn) viewFor(q MetadataQuery, own clientMap, living []wire.Broker) *clientView {
	view := &clientView{picks: own.picks, away: c.deflection(q), brokers: living, wide: c.widening.mapFor(q.Body, own.client)}
	// Told of no leader, aiokafka drops a batch that has waited too long, and never fills the gap in its sequences. A refusal it retries for ever.
	if q.MayBeAiokafka() {
		view.standIns = []wire.Broker{c.Cluster.Self()}
	} else if !q.OnlyOwners && c.keepsNoLeader(q.Body) {
		view.standIns = c.standInsFor(own.client, living)
	}
	if q.HasOneLeader() { // its consumers too, since nothing tells them from its producers before they have Metadata
		view.only = new(c.oneLeader(own.client))
	}
	return view
}

// keepsNoLeader is true of a client that may never ask about the topic again, if it is told that a partition has none. A producer's requests create topics.
// A marooned node does not stand in, or its clients would come straight back to it.
func (c *directConn) keepsNoLeader(req *kmsg.MetadataRequest) bool {
	return c.client.Gets(compat.StandInForReaders) && !req.AllowAutoTopicCreation && len(c.snapshot().elsewhere) == 0
}

// standInsFor chooses alike at every node, or each reply would move all of a consumer's partitions. There are several,
// so that it goes on fetching from a living node if one freezes.
func (d *Direct) standInsFor(client compat.Client, listed []wire.Broker) []wire.Broker {
	const most = 3
	r, silent := d.snapshot(), d.Cluster.Nodes().Silent // the snapshot lags, and forgets
	present := slices.DeleteFunc(slices.Clone(listed), func(b wire.Broker) bool { return r.absenceOf(b.ID) != nil || slices.Contains(silent, b.ID) })
	if len(present) == 0 {
		return []wire.Broker{d.Cluster.Self()} // which this client has reached
	}
	slices.SortFunc(present, func(a, b wire.Broker) int {
		return cmp.Compare(format.Mix(client.Key, a.ID), format.Mix(client.Key, b.ID))
	})
	return present[:min(len(present), most)]
}

// lingering are the nodes that Metadata lists, with no partitions, after they have gone.
//
// kafka-go fails an append for good if one reply takes away both the partition's leader and that node. It names neither
// its software nor itself, and asks every 6 s at most, so it has moved its partitions by the time that the node is left out.
//
// librdkafka asks for no topics on each new connection, and drops the requests that it has at any node which that reply
// leaves out. If one was for the topics of a group that it is joining, it does not ask again for five minutes.
// If one was an append, it sends that again as if it had never left, whatever its retries. So a producer keeps each broker until
// its partitions have moved and its requests are answered: a node that stops at its own address, and a silent one at its alias, if it has one.
func (c *directConn) lingering(q MetadataQuery) []wire.Broker {
	r := c.snapshot()
	switch {
	case q.IsNameless():
		return r.recent
	case q.Gets(compat.SpareJoins) && (q.HasProduced() || len(q.Body.Topics) > 0 && q.Body.AllowAutoTopicCreation):
		client := c.mapFor(q.Request).client
		kept := slices.DeleteFunc(slices.Clone(r.recent), func(b wire.Broker) bool {
			a := r.absenceOf(b.ID)
			return a != nil && a.silent && !a.mayHoldRequests(q, client)
		})
		return append(c.keptAliases(q), kept...) // the first address counts
	case q.Topics == 0 && q.Gets(compat.SpareJoins):
		return append(c.keptAliases(q), r.recent...) // the first address counts, and the connection may be a producer's to an alias
	}
	return nil
}
