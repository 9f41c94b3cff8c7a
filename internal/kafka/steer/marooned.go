package steer

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/kafka/wire"
)

// A node that has lost the store and some of its peers is marooned. Those peers may all be well, and it cannot find out.
// A client keeps only the brokers of its last Metadata, and prefers a connection that it has. So such a node goes on
// listing the peers, for as long as it lacks the store, and hangs up after each reply to Metadata. The client then asks another.
// One that only looks for its coordinator is sent to those peers in turn, since any node serves any group or transaction.
// It waits until it is in doubt, and so serves nobody. Before that it may be the last node alive, with a store that only stumbles or takes no puts.

// If fewer than half of the nodes are missing, it is more often an outage in which some have frozen. A client that is told of those
// may still be waiting at one when the store is back. So they are listed only once the store has been silent for long.
const (
	// oneCutPatience is for nodes that went within oneCutSpread of the store, so that one cut would explain both.
	oneCutPatience, oneCutSpread = 45 * time.Second, time.Second
	// idleLag is how much later an idle node may notice that the store has gone.
	idleLag = time.Second
	// twoFaultsPatience is for the rest. It is the longest stock delivery timeout, librdkafka's.
	twoFaultsPatience = 5 * time.Minute
)

// keepCompany forgets no broker while the store is silent.
func (r *nodeSnapshot) keepCompany(last *nodeSnapshot, nodes Nodes) {
	if r.company = r.recent; !nodes.StoreSilent {
		return
	}
	r.silentSince = cmp.Or(last.silentSince, r.at)
	lost := slices.DeleteFunc(slices.Clone(last.company), func(b wire.Broker) bool { return hasID(nodes.Brokers, b.ID) })
	if r.company = slices.Concat(nodes.Brokers, lost); !nodes.Storeless {
		return
	}
	if len(lost) < len(nodes.Brokers) {
		lost = slices.DeleteFunc(lost, func(b wire.Broker) bool { return r.at-r.silentSince < r.patienceWith(b) })
	}
	if r.elsewhere = lost; len(lost) > 0 {
		r.elsewhereSince = cmp.Or(last.elsewhereSince, r.at)
	}
}

// leadTime is for clients that get no service to have asked for Metadata again. franz-go does so every 5 s.
const leadTime = 10 * time.Second

// HasLedAway reports whether the node is marooned, and has listed the lost brokers for long enough that its clients can do without it.
// A node that authenticates then takes no logins. So it begins to list them before it is in doubt.
func (k *Tracker) HasLedAway() bool {
	r := k.current.Load()
	return len(r.elsewhere) > 0 && r.at-r.elsewhereSince >= leadTime && k.routes.InDoubt()
}

func (r *nodeSnapshot) patienceWith(lost wire.Broker) time.Duration {
	if a := r.absenceOf(lost.ID); a != nil && a.since >= r.silentSince-idleLag-oneCutSpread && a.since <= r.silentSince+oneCutSpread {
		return oneCutPatience
	}
	return twoFaultsPatience
}
