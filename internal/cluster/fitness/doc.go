// Package fitness tells a node that is ill from one that is only full. It is pure.
//
// A node judges only itself, by what comes of its work, and only against its neighbours, whose pings
// carry their [Signs]. To take work from a full node would make things worse, so lateness alone proves
// nothing: half of its neighbours must show that they could do the work, by a [Probe] that they make meanwhile.
//
//	storeless   the store has not answered for 0.7 s, and its neighbours' probes land   its standbys take its lanes
//	stuck       it has got nothing done for 3 s, and its neighbours' probes land     it gives up all its work
//	slow        it is late, and their probes move twice its bytes                    likewise, if the cluster can spare it
//	            it is an owner, and late for no more work than it did on time        likewise, and with no probe
//	            it is a member, serves half of what it did, and cannot get its lane   likewise
//	unvisited   its clients have vanished, and its neighbours' have not              it only leaves the maps
//
// A node that alone is refused a pack is stuck too, for as long as that lasts, if the cluster can spare it.
// The first ends with any answer, unless the answers stay as late: then the node is slow at once.
// If it has lost a lane meanwhile with a segment still waiting, and its reads were answered, it is stuck from that answer until it passes a probe.
// The next two end when the node passes the probe that its neighbours did, after a wait that doubles with each relapse.
// While no neighbour is fit, a node serves as well as it can.
//
// # Where to start
//
//	judge.go    when a spell begins and ends
//	far.go      whether a silence has only turned into late answers
//	debt.go     what a node must show after a silence that cost it a lane
//	delays.go   whether a node is late
//	decline.go  whether a late owner has got worse, or its work has grown
//	crowding.go what is forgiven when all are short of processor
//	recovery.go what is forgiven when the store has been slow for all
//	probe.go    what a node tries out, for itself or for a neighbour
//	seat.go     when a member that has lost touch with its owner leaves the maps
//	visits.go   whether clients can reach a node
package fitness
