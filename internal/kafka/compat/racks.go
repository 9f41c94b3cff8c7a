package compat

// A node's zone is its rack. A Java or librdkafka consumer that names a rack of its own makes its
// group rebalance whenever the racks of a partition's replicas change, and here they do with each
// takeover and each change of a crew. So those clients' routes have no racks. They need none to read in
// their zone, since it is their leader that picks the node.
//
// To Java 3.9 "no rack" is a rack too, which a partition loses if it has no replica. So one that
// has no owner just now lists the node that was asked. See journal/relays.md.

// SeesRacks reports whether the client is told of the nodes' zones, in Metadata and in hints alike.
func (c *Conn) SeesRacks() bool { return !c.Gets(NoRacks) }
