package api

import (
	"testing"
	"testing/synctest"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/cluster/fitness"
)

func TestOnlyAConnectionThatWasServedIsMissed(t *testing.T) {
	visits := new(Visits)
	inVirtualTime(t, Config{Visits: visits}, func(t *testing.T, s *testServer) {
		expect := func(after string, want fitness.Clients) {
			t.Helper()
			synctest.Wait()
			got := visits.Take()
			if got.AppendTook = 0; got != want {
				t.Fatalf("after %s: %+v", after, got)
			}
		}
		monitor, first, second := s.dial(), s.dial(), s.dial()
		monitor.listOffset(1, latestTimestamp)
		monitor.Close()
		expect("a question", fitness.Clients{Reached: true})
		for _, member := range []*rawClient{first, first, second} {
			ask[*kmsg.HeartbeatResponse](member, &kmsg.HeartbeatRequest{Group: ledger})
		}
		expect("heartbeats", fitness.Clients{Served: true, Grouped: true, Connected: true})
		ask[*kmsg.LeaveGroupResponse](first, &kmsg.LeaveGroupRequest{Group: ledger})
		expect("a farewell", fitness.Clients{Reached: true, Quit: true, Connected: true})
		ask[*kmsg.FindCoordinatorResponse](first, &kmsg.FindCoordinatorRequest{CoordinatorKey: ledger})
		expect("a search", fitness.Clients{Asked: true, Referrals: fitness.Referrals{Sought: 1 << 1}, Connected: true})
		first.Close()
		expect("one has left", fitness.Clients{Left: true, Connected: true})
		second.Close()
		expect("both have left", fitness.Clients{Left: true})
		expect("that", fitness.Clients{})
	})
}

func TestOnlyAProducerIDShowsThatAMachineLives(t *testing.T) {
	visits := new(Visits)
	inVirtualTime(t, Config{Visits: visits}, func(t *testing.T, s *testServer) {
		heardAfter := func(event []byte) fitness.Machines {
			c := s.dial()
			c.append(event)
			c.append(event)
			return visits.Take().Heard
		}
		if heard := heardAfter(eventOf(1)); heard != "" {
			t.Errorf("a producer with no id is told of as %x", heard)
		}
		var want fitness.Machines
		want.Add(fitness.MachineHash(s.conns()[0].Host(), batch.First(idempotentEvent()).ProducerID()))
		if heard := heardAfter(idempotentEvent()); heard != want {
			t.Errorf("one with an id is told of as %x, not %x", heard, want)
		}
	})
}

func TestANodeKnowsWhenItHasHungUpOnItsLastClient(t *testing.T) {
	visits := new(Visits)
	inVirtualTime(t, Config{Visits: visits}, func(t *testing.T, s *testServer) {
		dismisses := func() bool {
			producer := s.dialNamed("librdkafka")
			producer.produce(transactionalProduce(9, "ledger"))
			s.HangUpOn(7)
			producer.expectClosed()
			synctest.Wait()
			return visits.Take().Dismissed
		}
		if !dismisses() {
			t.Error("it takes its own hang-up for the client's")
		}
		if s.dial().append(eventOf(1)); dismisses() {
			t.Error("it expects nobody, although another client is connected")
		}
	})
}

// A producer may append through one node, and ask another again and again for its transaction's coordinator.
func TestARequestToATransactionsCoordinatorShowsThatClientsReachTheNode(t *testing.T) {
	visits := new(Visits)
	inVirtualTime(t, Config{Visits: visits}, func(t *testing.T, s *testServer) {
		for _, req := range []kmsg.Request{
			&kmsg.InitProducerIDRequest{TransactionalID: new("ledger")},
			&kmsg.AddPartitionsToTxnRequest{TransactionalID: "ledger"},
			&kmsg.AddOffsetsToTxnRequest{TransactionalID: "ledger", Group: "g"},
			&kmsg.TxnOffsetCommitRequest{TransactionalID: "ledger", Group: "g"},
			&kmsg.EndTxnRequest{TransactionalID: "ledger"},
			&kmsg.DescribeTransactionsRequest{TransactionalIDs: []string{"ledger"}},
		} {
			if ask[kmsg.Response](s.dial(), req); !visits.Take().Reached {
				t.Errorf("%T does not count", req)
			}
		}
	})
}
