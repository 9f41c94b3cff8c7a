package api

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
	"driftlog/test/known"
)

// A mortalPort is otherBroker's, for which the one server stands too.
type mortalPort struct {
	mu     sync.Mutex
	closed bool
	conns  []net.Conn
}

func (p *mortalPort) dialer(s *testServer) kgo.Opt {
	return kgo.Dialer(func(_ context.Context, _, address string) (net.Conn, error) {
		if host, _, _ := net.SplitHostPort(address); host != otherBroker.Host {
			return s.connect()
		}
		conn, err := s.connect()
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.closed {
			conn.Close()
			return nil, &net.OpError{Op: "dial", Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
		}
		p.conns = append(p.conns, conn)
		return conn, err
	})
}

func (p *mortalPort) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for _, conn := range p.conns {
		conn.Close()
	}
}

type sessionEnds struct{ byRefusal atomic.Bool }

func (e *sessionEnds) OnGroupManageError(err error) {
	if errors.Is(err, syscall.ECONNREFUSED) {
		e.byRefusal.Store(true)
	}
}

// A lateAlias is a member whose coordinator is otherBroker, which was also the alias of a third node. That has since woken.
type lateAlias struct {
	*franzMember
	port  mortalPort
	ended sessionEnds
}

var thirdBroker = wire.Broker{ID: 3, Host: "third", Port: 9092}

func (s *testServer) memberWithALateAlias(try int) *lateAlias {
	time.Sleep(time.Duration(try)) // franz-go seeds its shuffles with the time
	go s.groups.Run(s.t.Context())
	s.fake.change(func() { s.fake.idle, s.fake.spared = []wire.Broker{otherBroker, thirdBroker}, []int32{s.fake.self.ID} })
	s.fake.coordinator.Store(&otherBroker)
	m := &lateAlias{}
	m.franzMember = s.franzMember(m.port.dialer(s), kgo.WithHooks(&m.ended), kgo.RetryBackoffFn(func(int) time.Duration { return 25 * time.Millisecond }))
	s.awaitShares(4, m.franzMember)
	go func() {
		for !m.PollFetches(context.Background()).IsClientClosed() {
		}
	}()
	time.Sleep(time.Second)
	s.fake.change(func() { s.fake.idle, s.fake.silent = []wire.Broker{otherBroker}, []int32{thirdBroker.ID} })
	time.Sleep(steer.SilenceDelay / 2)
	s.fake.change(func() { s.fake.raises++ })
	time.Sleep(steer.RaisePatience)
	s.fake.change(func() { s.fake.idle, s.fake.silent = []wire.Broker{otherBroker, thirdBroker}, nil })
	time.Sleep(time.Second)
	return m
}

// loseCoordinator takes otherBroker out of the brokers. The member's own lane keeps its leader epoch.
func (s *testServer) loseCoordinator() {
	s.fake.change(func() { s.fake.idle = []wire.Broker{thirdBroker} })
	s.fake.coordinator.Store(nil)
}

func (m *lateAlias) givesUp() bool {
	time.Sleep(2 * time.Second)
	m.Close()
	time.Sleep(time.Minute) // for its last requests
	return m.ended.byRefusal.Load()
}

// The member picks the brokers that it asks by chance, and one try in four or so finds both at the same address.
const triesForTwoRefusals = 20

func TestAFranzGoMemberHasDroppedAStoppingCoordinatorByTheTimeThatItGoes(t *testing.T) {
	for try := 0; try < triesForTwoRefusals && !t.Failed(); try++ {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			m := s.memberWithALateAlias(try)
			s.loseCoordinator()
			s.DrainGroupMembers(t.Context(), time.Now())
			m.port.close()
			if slices.ContainsFunc(m.DiscoveredBrokers(), func(b *kgo.Broker) bool {
				_, err := b.Request(t.Context(), &kmsg.ApiVersionsRequest{})
				return err != nil
			}) {
				t.Error("it still has the node's address")
			}
			if m.givesUp() {
				t.Error("it gave up its session")
			}
		})
	}
}

// givesUpAtADeath kills the member's coordinator some time after the other node has woken.
func givesUpAtADeath(t *testing.T, after time.Duration) (gaveUp bool) {
	for try := 0; try < triesForTwoRefusals && !gaveUp; try++ {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			m := s.memberWithALateAlias(try)
			time.Sleep(after)
			m.port.close()
			s.loseCoordinator()
			gaveUp = m.givesUp()
		})
	}
	return gaveUp
}

func TestAFranzGoMemberOutlivesTheDeathOfACoordinatorThatWasAnAliasLongAgo(t *testing.T) {
	if givesUpAtADeath(t, steer.LingerTime) {
		t.Error("it gave up its session")
	}
}

func TestAFranzGoMemberOutlivesTheDeathOfACoordinatorThatWasLatelyAnAlias(t *testing.T) {
	if givesUpAtADeath(t, 0) {
		known.Shows(t, "refused-at-an-alias", "it gave up its session")
	}
}

func TestAFranzGoMemberThatIsNotFetchingOutlivesTheStopOfACoordinatorThatWasLatelyAnAlias(t *testing.T) {
	for try, gaveUp := 0, false; try < triesForTwoRefusals && !gaveUp; try++ {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			m := s.memberWithALateAlias(try)
			m.PauseFetchTopics("events")
			time.Sleep(time.Second)
			s.loseCoordinator()
			s.DrainGroupMembers(t.Context(), time.Now())
			m.port.close()
			if gaveUp = m.givesUp(); gaveUp {
				known.Shows(t, "refused-at-an-alias", "it gave up its session")
			}
		})
	}
}

func TestOnlyFranzGosClassicMembersDelayAStop(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		go s.groups.Run(t.Context())
		stays := func(sinceLeaving time.Duration) time.Duration {
			time.Sleep(time.Millisecond) // for a connection to close
			began := time.Now()
			s.DrainGroupMembers(t.Context(), began.Add(-sinceLeaving))
			return time.Since(began)
		}
		heartbeat := &kmsg.HeartbeatRequest{Version: 4, Group: ledger}
		franz, java := s.dialAs("kgo", "v1.22.4"), s.dialAs("apache-kafka-java", "4.4.0")
		ask[*kmsg.HeartbeatResponse](java, heartbeat)
		if got := stays(0); got != 0 {
			t.Errorf("it stays for %v for other clients", got)
		}
		ask[*kmsg.HeartbeatResponse](franz, heartbeat)
		ask[*kmsg.HeartbeatResponse](franz, heartbeat)
		if quick, slow := stays(0), stays(time.Second); quick != steer.SilenceDelay+steer.RefreshTime || slow != steer.RefreshTime {
			t.Errorf("it stays for %v after a quick hand-over, and %v after a slow one", quick, slow)
		}
		if franz.Close(); stays(0) != 0 {
			t.Error("it stays for a member that has gone")
		}
	})
}

func TestANodeThatIsNoCoordinatorDelaysItsStopWhileMembersMayListAnotherThatHasGone(t *testing.T) {
	const farewell = steer.SilenceDelay + steer.RefreshTime
	for name, test := range map[string]struct {
		silent     []int32
		ago, stays time.Duration
	}{
		"both at once":            {nil, 0, farewell},
		"the other just before":   {nil, steer.SilenceDelay, farewell},
		"the other long before":   {nil, farewell + 3*steer.ObserveInterval, 0},
		"the other is only quiet": {[]int32{thirdBroker.ID}, 0, 0},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker, thirdBroker} })
			time.Sleep(time.Second + steer.ObserveInterval/2)
			s.fake.change(func() { s.fake.idle, s.fake.silent = []wire.Broker{otherBroker}, test.silent })
			time.Sleep(test.ago + time.Millisecond)
			left := time.Now()
			if s.DrainGroupMembers(t.Context(), left); time.Since(left) != test.stays {
				t.Errorf("%s: it stays for %v", name, time.Since(left))
			}
		})
	}
}
