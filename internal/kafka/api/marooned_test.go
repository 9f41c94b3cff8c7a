package api

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
	"driftlog/test/known"
)

func TestANodeThatHasLostTheStoreAndItsPeersListsThemAndHangsUp(t *testing.T) {
	peers := []wire.Broker{otherBroker, {ID: 3}, {ID: 4}}
	for name, test := range map[string]struct {
		left                []wire.Broker
		storeless, marooned bool
		// late says that it is marooned only after fewLostPatience.
		late bool
		// reads says that the catalog can still be read.
		reads bool
	}{
		"the store and all peers":  {storeless: true, marooned: true},
		"the store and half":       {left: peers[:1], storeless: true, marooned: true},
		"the store and one peer":   {left: peers[:2], storeless: true, marooned: true, late: true},
		"the store, as all may":    {left: peers, storeless: true},
		"all peers, who have died": {},
		"all peers, and its puts":  {storeless: true, reads: true},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			expect := func(when string, brokers int, hangsUp bool) {
				c := s.dialAs("apache-kafka-java", "4.4.0")
				listed := ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 12}).Brokers
				c.SetReadDeadline(time.Now().Add(time.Second))
				if _, err := c.Read(make([]byte, 1)); len(listed) != brokers || errors.Is(err, os.ErrDeadlineExceeded) == hangsUp {
					t.Errorf("it lost %s. %s it lists %d brokers, want %d, and a read gives %v", name, when, len(listed), brokers, err)
				}
			}
			s.fake.change(func() { s.fake.idle = peers })
			time.Sleep(time.Second)
			s.fake.change(func() { s.fake.idle = test.left })
			time.Sleep(2 * time.Second)
			s.fake.change(func() { s.fake.storeless = test.storeless })
			time.Sleep(time.Second)
			expect("While it may still serve readers", 1+len(test.left), false)
			s.fake.inDoubt.Store(test.storeless && !test.reads)
			if time.Sleep(30 * time.Second); test.marooned && !test.late {
				expect("In doubt", 1+len(peers), true)
			} else {
				expect("In doubt", 1+len(test.left), false)
			}
			if time.Sleep(2 * steer.AbsenceMemory); test.marooned {
				expect("Much later", 1+len(peers), true)
			} else {
				expect("Much later", 1+len(test.left), false)
			}
			s.fake.change(func() { s.fake.storeless = false })
			time.Sleep(time.Second)
			expect("With the store back", 1+len(test.left), false)
		})
	}
}

// The two that it has lost may be the only ones that have the store.
func TestNodesThatAreCutOffTogetherListTheFewThatTheyHaveLost(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		peers := []wire.Broker{otherBroker, {ID: 3}, {ID: 4}, {ID: 5}}
		s.fake.change(func() { s.fake.idle = peers })
		time.Sleep(time.Second)
		s.fake.change(func() { s.fake.idle, s.fake.storeless = peers[:2], true })
		s.fake.inDoubt.Store(true)
		time.Sleep(time.Minute)
		if listed := ask[*kmsg.MetadataResponse](s.dialAs("kgo", "v1.22.4"), &kmsg.MetadataRequest{Version: 12}).Brokers; len(listed) != 5 {
			t.Errorf("it lists %+v", listed)
		}
	})
}

// loseOneOfThree has a node go some time after the store, or before it, and returns how many brokers a client is then told of.
func (s *testServer) loseOneOfThree(after time.Duration) (listed func() int) {
	s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker, {ID: 3}} })
	time.Sleep(time.Second)
	first, second := func() { s.fake.storeless = true }, func() { s.fake.idle = []wire.Broker{otherBroker} }
	if after < 0 {
		first, second = second, first
	}
	s.fake.change(first)
	time.Sleep(after.Abs())
	s.fake.change(second)
	s.fake.inDoubt.Store(true)
	return func() int {
		return len(ask[*kmsg.MetadataResponse](s.dialAs("apache-kafka-java", "4.4.0"), &kmsg.MetadataRequest{Version: 12}).Brokers)
	}
}

// A producer that was told of it might be waiting there when the store comes back, until its own timeout.
func TestANodeThatFreezesInAnOutageIsNotListedWithinAnyStockDeliveryTimeout(t *testing.T) {
	for _, after := range []time.Duration{-5 * time.Second, 1500 * time.Millisecond, time.Minute} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			listed := s.loseOneOfThree(after)
			for began := time.Now(); time.Since(began) < 295*time.Second-max(after, 0); time.Sleep(time.Second) {
				if listed() != 2 {
					t.Fatalf("a node that went %v after the store is listed %v later", after, time.Since(began))
				}
			}
		})
	}
}

func TestNodesThatLoseTheStoreAndThenAFewPeersSoonListThem(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		listed := s.loseOneOfThree(5 * time.Second)
		if time.Sleep(time.Minute); listed() != 3 {
			known.Shows(t, "marooned-in-steps", "it is not listed after a minute")
		}
		if time.Sleep(4 * time.Minute); listed() != 3 {
			t.Error("it is not listed after five minutes")
		}
	})
}

func TestANodeThatFreezesJustAsAnOutageBeginsIsNotListed(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		listed := s.loseOneOfThree(0)
		if time.Sleep(40 * time.Second); listed() != 2 {
			t.Error("it is listed after 40 s")
		}
		if time.Sleep(40 * time.Second); listed() != 2 {
			known.Shows(t, "frozen-with-the-store", "it is listed after 80 s")
		}
	})
}

// The others may have deleted the user meanwhile.
func TestANodeThatHasLostTheStoreAndItsPeersLeadsItsClientsAwayAndThenTakesNoLogin(t *testing.T) {
	peers := []wire.Broker{otherBroker, {ID: 3}}
	for _, left := range [][]wire.Broker{nil, peers} {
		guarded(t, func(t *testing.T, s *testServer) {
			s.fake.change(func() { s.fake.idle = peers })
			time.Sleep(time.Second)
			s.fake.change(func() { s.fake.idle, s.fake.storeless = left, true })
			time.Sleep(15 * time.Second)
			if listed := ask[*kmsg.MetadataResponse](s.loginAs("root"), &kmsg.MetadataRequest{Version: 12}).Brokers; len(listed) != 1+len(peers) {
				t.Errorf("before it is in doubt, it lists %v", listed)
			}
			if s.fake.inDoubt.Store(true); left == nil {
				c := s.dial()
				c.Write(c.frame(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"})) // which it need not read to the end
				c.expectClosed()
				s.fake.inDoubt.Store(false)
			}
			s.loginAs("root")
		})
	}
}

// Java's transactional producer asks for no Metadata until it has a coordinator.
func TestANodeThatHasLostTheStoreAndItsPeersNamesThemAsCoordinatorsInTurn(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.idle = []wire.Broker{{ID: 3}, {ID: 4}} })
		time.Sleep(time.Second)
		s.fake.change(func() { s.fake.idle, s.fake.storeless = nil, true })
		s.fake.inDoubt.Store(true)
		c, named := s.dialAs("apache-kafka-java", "4.4.0"), map[int32]bool{}
		for range 10 {
			time.Sleep(700 * time.Millisecond)
			named[ask[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: "till", CoordinatorType: transactionCoordinator}).NodeID] = true
		}
		if len(named) != 2 || !named[3] || !named[4] {
			t.Errorf("it names %v", named)
		}
	})
}
