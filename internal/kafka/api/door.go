package api

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/door/doorway"
	"driftlog/internal/door/protocol"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/transport"
)

// This file takes the clients that come through doors, and ends their connections when another node should have them.

// quietWait is how long a producer's connection is watched for a moment with nothing in flight. A request that
// crosses the end is not read, and its client sends it again after a back-off.
const quietWait = compat.EndGap

// doorClients are the open connections that came through doors.
type doorClients struct {
	mu    sync.Mutex
	conns map[doorway.Client]*conn
	// dialled counts them by virtual broker.
	dialled [format.DoorBrokers]atomic.Int32
	// visits takes their requests in place of the node's own, since they show nothing of whether direct clients can come.
	visits Visits
}

// ServeDoors is Serve for the listener at which doors connect. The Config must have Doors.
func (s *Server) ServeDoors(listener net.Listener, way *doorway.Doorway) error {
	return s.transport.ServeRelayed(listener, func(conn net.Conn) (*transport.Relayed, error) {
		a, err := way.Greet(conn)
		if errors.Is(err, protocol.ErrLocal) {
			return &transport.Relayed{}, nil // it is served as a direct client
		} else if a == nil {
			return nil, err
		}
		relayed := &transport.Relayed{Age: a.Age, Note: a}
		if a.Trusted {
			relayed.Host = a.Client.Addr().String()
		}
		return relayed, nil
	})
}

// door is nil for a direct client.
func (c *conn) door() *doorway.Arrival {
	if relayed := c.Relayed(); relayed != nil && relayed.Note != nil {
		return relayed.Note.(*doorway.Arrival)
	}
	return nil
}

func (c *conn) enterByDoor(a *doorway.Arrival) {
	s, all := c.server, &c.server.doorClients
	c.client.CameThroughDoor(a.Client.Addr().String(), a.Broker())
	c.route = s.door.Open(c.client, steer.Dialled{
		Host: cmp.Or(a.Host, a.Dialled.Addr().String()), Port: int32(a.Port), Broker: a.Broker(), LanesPerBroker: int(a.LanesPerBroker), Cornered: a.Cornered,
	})
	c.visits = &all.visits
}

// noteAtDoor comes with the connection's first work. One that never gets so far may never be told that it is closed.
func (c *conn) noteAtDoor(a *doorway.Arrival) {
	all := &c.server.doorClients
	all.mu.Lock()
	defer all.mu.Unlock()
	if c.Gone() {
		return
	}
	if all.conns[doorway.Client{Door: a.Door, Connection: a.Connection()}], c.atDoor = c, true; a.Broker() >= 0 {
		all.dialled[a.Broker()].Add(1)
	}
}

func (c *conn) leaveByDoor(a *doorway.Arrival) {
	all, name := &c.server.doorClients, doorway.Client{Door: a.Door, Connection: a.Connection()}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.conns[name] == c {
		delete(all.conns, name)
	}
	if c.atDoor && a.Broker() >= 0 {
		all.dialled[a.Broker()].Add(-1)
	}
}

// awaitOwnersAtDoor is for a request that only an owner can answer. A direct client's Metadata has waited for one, and a door's never does.
func awaitOwnersAtDoor(ctx context.Context) {
	if connOf(ctx).door() != nil {
		awaitOwners(ctx)
	}
}

// HasDoorClientsOf reports whether a door has led some of a lane's clients here.
func (s *Server) HasDoorClientsOf(lane format.LaneID) bool {
	for broker := range s.doorClients.dialled {
		if s.doorClients.dialled[broker].Load() > 0 && (broker == format.SoloBroker || s.config.Doors.VirtualBrokers().LaneOf(broker) == lane) {
			return true
		}
	}
	return false
}

// MoveDoorClient ends a connection at a quiet moment, if its client is known to bear that. It does not wait.
func (s *Server) MoveDoorClient(name doorway.Client) {
	s.doorClients.mu.Lock()
	c := s.doorClients.conns[name]
	s.doorClients.mu.Unlock()
	if c != nil && c.client.BearsReconnection() && !c.dismissed.Swap(true) {
		s.metrics.movedAtDoors.Inc()
		go c.dismissBy(s.now() + quietWait)
	}
}

// dismissBy waits for a quiet moment only if the client produces. A reader has none, and its fetch is answered at once.
// franz-go reads no idle connection, so it learns of the end with its next append. After a reset that write fails, and it dials
// again at once. After a FIN it would lose the append, and back off for 250 ms. See journal/quicker-doors.md.
func (c *conn) dismissBy(deadline instant) {
	for c.client.HasProduced() && c.server.now() < deadline && c.server.ctx.Err() == nil {
		if c.IsQuiet() {
			c.Dismiss(!c.client.BearsReconnection())
			return
		}
		sleep(c.server.ctx, compat.WireGap/4)
	}
	c.Dismiss(c.worked.Load())
}

func (s *Server) doorConns() []*conn {
	return slices.DeleteFunc(s.conns(), func(c *conn) bool { return c.door() == nil })
}

// DismissDoorReaders is for a node that begins to stop, and so will soon serve no fetch and no group.
func (s *Server) DismissDoorReaders() {
	for _, c := range s.doorConns() {
		if !c.client.HasProduced() && !c.dismissed.Swap(true) {
			go c.Dismiss(c.worked.Load()) // ending a TLS connection writes to it
		}
	}
}

// DismissDoorClients is for a node that has handed over its lanes. It returns once no request of theirs is unanswered, or the context ends.
func (s *Server) DismissDoorClients(ctx context.Context) {
	s.drain.PartAtDoors()
	conns := s.doorConns()
	for _, c := range conns {
		if !c.pause.Paused() && !c.dismissed.Swap(true) { // one that is paused has its own end
			go c.dismissBy(s.now() + quietWait)
		}
	}
	over := func(c *conn) bool { return c.Gone() || c.pause.Paused() || c.HasEnded() }
	for conns = slices.DeleteFunc(conns, over); len(conns) > 0 && ctx.Err() == nil; conns = slices.DeleteFunc(conns, over) {
		sleep(ctx, compat.WireGap)
	}
}

// ShedDoorClients is for a node that has become unfit. It does at once what the next check of deadlines would.
func (s *Server) ShedDoorClients() {
	for _, c := range s.doorConns() {
		if reason := c.route.ResetReason(); reason != "" {
			c.shed(reason)
		}
	}
}

// shed resets a connection. Behind a door, a producer without idempotence first gets the answers that the node has for it.
func (c *conn) shed(reason string) {
	if c.door() != nil && c.client.LacksIdempotence() {
		go c.Dismiss(true)
		time.AfterFunc(quietWait, func() { c.Dismiss(false) })
	} else {
		c.Reset(reason)
	}
}
