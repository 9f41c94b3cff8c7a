package node

import (
	"context"
	"fmt"
	"net/http"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/kafka/api"
)

// shedDoorClients sends them elsewhere at the start of each spell in which the node is unfit.
func (n *Node) shedDoorClients(ctx context.Context, server *api.Server) {
	for n.cluster.Await(ctx, func(*routing.View) bool { return n.doors.Unfit() }) {
		n.logger.Warn("other nodes will serve doors' clients better, so they are sent there if their doors can reach any")
		n.doorway.Tell()
		if server.ShedDoorClients(); !n.cluster.Await(ctx, func(*routing.View) bool { return !n.doors.Unfit() }) {
			return
		}
	}
}

// closeToDoors is the first step of a stop.
func (n *Node) closeToDoors(server *api.Server) {
	if n.doorway != nil {
		n.doors.Stop()
		n.doorway.Tell()
		server.DismissDoorReaders()
	}
}

func (n *Node) hasDoorClientsOf(lane format.LaneID) bool {
	server := n.server.Load()
	return server != nil && server.HasDoorClientsOf(lane)
}

// doorz is for a balancer that acts as a door. Unlike /readyz it passes while the store fails for all. HAProxy takes 404 to
// mean that the node wants no new clients, and is to keep those that it has.
func (n *Node) doorz(w http.ResponseWriter, _ *http.Request) {
	switch {
	case n.server.Load() == nil || n.doorway == nil:
		http.Error(w, "the node is starting, or has no --door-listen", http.StatusServiceUnavailable)
	case !n.doors.Open():
		http.Error(w, "other nodes will serve better", http.StatusNotFound)
	default:
		fmt.Fprintln(w, "open")
	}
}
