package steer

import (
	"time"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

// Some clients forget their seeds once they have Metadata, and never find a cluster whose nodes have all been replaced.
// They are told of the address that outlives the nodes, as one more broker, which leads nothing. Others are not, since
// a tool that asks every broker for its groups would count one node twice.

// bootstrapID is between the ids that nodes have in practice and those of wide maps.
const bootstrapID = firstWideID - 1

// bootstrapBrokers has that broker, if the client needs it.
func (c *directConn) bootstrapBrokers(q MetadataQuery) []wire.Broker {
	needs := q.MayBeAiokafka()
	if q.Gets(compat.ListBootstrap) {
		needs = len(q.Body.Topics) > 0 || !q.InNoRow() // kafka-python's tools ask every broker, and Java's drop repeats
	}
	if !needs || c.BootstrapHost == "" {
		return nil
	}
	return []wire.Broker{{ID: bootstrapID, Host: c.BootstrapHost, Port: c.BootstrapPort}}
}

// SeedTime is for the requests that Java sends to its seed beside the first Metadata.
const SeedTime = 200 * time.Millisecond

// closesSeed is true once, of a reply to Metadata. Java has no more use for the connection that it bootstrapped on, but would
// take it for the next rebootstrap, in place of a new one to a node that answers.
func (c *directConn) closesSeed() bool {
	return c.HealthyBootstrap && c.client.Gets(compat.CloseSeed) && !c.client.Discovered() && !c.seeded.Swap(true)
}

// rebootstrapVersion is the first of Metadata that can ask for a rebootstrap.
const rebootstrapVersion = 13

// owesRebootstrap is true once for each silent node, on a producer's connection. A consumer would rebalance its group.
// A rebootstrap closes only the connections that the client has Metadata for, so until then that goes on listing the node.
func (c *directConn) owesRebootstrap(q MetadataQuery) (owes bool, unannounced []wire.Broker) {
	if q.Version < rebootstrapVersion || !c.rebootstraps() || !q.HasProduced() {
		return false, nil
	}
	r := c.snapshot()
	for _, b := range r.recent {
		if a := r.absenceOf(b.ID); a == nil || a.silent && a.since+RebootstrapDelay > r.at {
			unannounced = append(unannounced, b)
		}
	}
	return c.asking.absent(&routedProducer{Request: q.Request, conn: c}, r, format.Partition{}) != noFault, unannounced
}
