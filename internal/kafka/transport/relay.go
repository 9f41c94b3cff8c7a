package transport

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	// A relay speaks as soon as it has connected. These bound what silent strangers can hold.
	greetingTime, crowdedGreetingTime = 2 * time.Second, 25 * time.Millisecond
	maxGreetings                      = 256
)

// Relayed is what a relay has said of a client.
type Relayed struct {
	// Host is the client's, or empty if the relay's word is not taken for it.
	Host string
	// Age is how much older the client's connection may be than the relay's. The server adds the time that the greeting took.
	Age time.Duration
	// Note is for the [Protocol].
	Note any
}

// A Greeter reads what a relay says before its client's own bytes, and no more. If it returns nil, it has taken the connection over.
type Greeter func(net.Conn) (*Relayed, error)

// ServeRelayed is Serve for a listener whose connections come from relays.
func (s *Server) ServeRelayed(listener net.Listener, greet Greeter) error {
	return s.serve(listener, greet)
}

// Relayed is nil unless the client came through a relay.
func (c *Conn) Relayed() *Relayed { return c.relayed }

// greetings are those under way on one listener. Each takes the place of the one that began maxGreetings before it.
type greetings struct {
	greet Greeter
	ring  [maxGreetings]*greeting
	begun int
	all   sync.WaitGroup
}

type greeting struct {
	conn  net.Conn
	began time.Time
	// cut closes the connection, unless it has been greeted.
	cut  context.CancelFunc
	over chan struct{}
}

// giveWay returns when it is over. A silent one must not keep the listener's other connections waiting for all of greetingTime.
func (g *greeting) giveWay() {
	for wait := time.Until(g.began.Add(crowdedGreetingTime)); ; wait = crowdedGreetingTime {
		select {
		case <-g.over:
			return
		case <-time.After(wait):
			if seen, _ := trafficOf(g.conn); !seen.unread {
				g.cut()
			}
		}
	}
}

func (gs *greetings) close() {
	for _, g := range gs.ring[:min(gs.begun, maxGreetings)] {
		g.cut()
	}
	gs.all.Wait()
}

// begin calls enter once the arrival is known to be a client.
func (gs *greetings) begin(s *Server, a *arrival, enter func(*arrival)) {
	if gs.greet == nil {
		enter(a)
		return
	}
	place := &gs.ring[gs.begun%maxGreetings]
	if gs.begun++; *place != nil {
		(*place).giveWay()
	}
	ctx, cut := context.WithTimeout(context.Background(), greetingTime)
	g := &greeting{bare(a.conn), time.Now(), cut, make(chan struct{})}
	*place = g
	gs.all.Go(func() {
		defer close(g.over)
		defer cut()
		spare := context.AfterFunc(ctx, func() { g.conn.Close() })
		relayed, err := gs.greet(g.conn)
		switch spared := spare(); {
		case err != nil:
			s.Warn("closing a connection to --door-listen", "from", g.conn.RemoteAddr(), "err", err)
			g.conn.Close()
		case spared && relayed != nil:
			a.relayed, a.notBefore = relayed, a.notBefore.Add(-relayed.Age)
			relayed.Age += time.Since(g.began) // the network may have held the relay's words too
			enter(a)
		}
	})
}

// Dismiss ends a connection so that its client connects again. It reads no more requests, and answers those in flight.
// Unless it is to be orderly it ends with a reset, which clients retry even before their first answer.
func (c *Conn) Dismiss(orderly bool) {
	if !orderly {
		c.close(true)
		return
	}
	c.mu.Lock()
	c.parting = true
	c.mu.Unlock()
	c.endGrace()
}

// HasEnded reports whether it will start no more requests, and has answered all.
func (c *Conn) HasEnded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.finishing && c.first == nil
}

// IsQuiet reports whether no request is unanswered, or on its way in.
func (c *Conn) IsQuiet() bool {
	if seen, _ := c.socket.traffic(); seen.unread {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.first == nil && !c.admitting.Load()
}
