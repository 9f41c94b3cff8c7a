package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"driftlog/internal/tools/localcluster"
)

// The transactional id is "ledger", as the group is, so both have one owner. These tests' group is in another shard.
const ledgerID, readersGroup, ledgerPartitions = "ledger", "readers", 6

// A protocol is how a client is made to speak one of Kafka's two.
type protocol struct{ kgo.Opt }

func inEachProtocol(t *testing.T, test func(*testing.T, protocol)) {
	t.Parallel()
	t.Run("before KIP-890", func(t *testing.T) { test(t, protocol{kgo.MaxVersions(kversion.V3_6_0())}) })
	t.Run("KIP-890", func(t *testing.T) { test(t, protocol{kgo.MaxVersions(kversion.Stable())}) })
}

// A writer is a transactional producer. Each of its transactions has one event in every partition of "payments".
type writer struct {
	*kgo.Client
	ctx context.Context
	t   *testing.T
}

func (p protocol) writer(ctx context.Context, t *testing.T, brokers []string, options ...kgo.Opt) writer {
	return writer{connect(t, brokers, append([]kgo.Opt{
		p.Opt, withOldRelease, kgo.TransactionalID(ledgerID), kgo.TransactionTimeout(time.Hour), kgo.RecordPartitioner(kgo.ManualPartitioner()),
	}, options...)...), ctx, t}
}

func (w writer) write(value string) error {
	var events []*kgo.Record
	for p := range int32(ledgerPartitions) {
		events = append(events, &kgo.Record{Topic: "payments", Partition: p, Value: []byte(value)})
	}
	return w.ProduceSync(w.ctx, events...).FirstErr()
}

func (w writer) begin(value string) {
	w.t.Helper()
	must(w.t, w.BeginTransaction())
	must(w.t, w.write(value))
}

// pend does by hand what a consumer's session would.
func (w writer) pend(offset int64) {
	w.t.Helper()
	id, epoch, err := w.ProducerID(w.ctx)
	must(w.t, err)
	eventually(w.ctx, w.t, func() error {
		added, err := (&kmsg.AddOffsetsToTxnRequest{TransactionalID: ledgerID, ProducerID: id, ProducerEpoch: epoch, Group: readersGroup}).RequestWith(w.ctx, w)
		if err != nil || added.ErrorCode != 0 {
			return fmt.Errorf("%+v: %v", added, err)
		}
		topics, err := kadm.NewClient(w.Client).ListTopics(w.ctx, "payments")
		if err != nil {
			return err
		}
		pended, err := (&kmsg.TxnOffsetCommitRequest{
			TransactionalID: ledgerID, ProducerID: id, ProducerEpoch: epoch, Group: readersGroup, Generation: -1,
			Topics: []kmsg.TxnOffsetCommitRequestTopic{{
				Topic: "payments", TopicID: topics["payments"].ID, Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: offset}},
			}},
		}).RequestWith(w.ctx, w)
		if err != nil {
			return err
		}
		return kerr.ErrorForCode(pended.Topics[0].Partitions[0].ErrorCode)
	})
}

func (w writer) end(how kgo.TransactionEndTry) {
	w.t.Helper()
	must(w.t, w.EndTransaction(w.ctx, how))
}

// wantCommitted reads each partition as far as the last value.
func wantCommitted(ctx context.Context, t *testing.T, brokers []string, values ...string) {
	t.Helper()
	reader := connect(t, brokers, kgo.ConsumeTopics("payments"), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	defer reader.Close()
	var got [ledgerPartitions][]string
	for done := 0; done < ledgerPartitions; {
		for _, event := range receive(ctx, t, reader) {
			if got[event.Partition] = append(got[event.Partition], string(event.Value)); string(event.Value) == values[len(values)-1] {
				done++
			}
		}
	}
	for p := range got {
		if !slices.Equal(got[p], values) {
			t.Errorf("partition %d has %q, want %q", p, got[p], values)
		}
	}
}

func (c tool) stablePosition() (int64, error) {
	fetched, err := (&kmsg.OffsetFetchRequest{Group: readersGroup, RequireStable: true}).RequestWith(c.t.Context(),
		connect(c.t, []string{c.RemoteAddr().String()}, kgo.MaxVersions(kversion.V2_8_0())).SeedBrokers()[0])
	if err != nil || fetched.ErrorCode != 0 || len(fetched.Topics) == 0 {
		return -1, errors.Join(err, fmt.Errorf("the group has %+v", fetched))
	}
	return fetched.Topics[0].Partitions[0].Offset, kerr.ErrorForCode(fetched.Topics[0].Partitions[0].ErrorCode)
}

func wantStablePosition(ctx context.Context, t *testing.T, node *localcluster.Node, want int64) {
	t.Helper()
	c := dialTool(ctx, t, node)
	eventually(ctx, t, func() error {
		at, err := c.stablePosition()
		if err == nil && at != want {
			t.Fatalf("the group is at %d, want %d", at, want)
		}
		return err
	})
}

func TestTransactionsCommitAndAbortAcrossLanesWithTheirOffsets(t *testing.T) {
	inEachProtocol(t, func(t *testing.T, p protocol) {
		inEachShape(t, func(t *testing.T, s shape) {
			ctx := begin(t)
			_, owner, others := startLedger(ctx, t, s, 3)
			brokers := []string{owner.KafkaAddr}
			w := p.writer(ctx, t, brokers)
			var committed []string
			for i, commit := range []kgo.TransactionEndTry{true, false, true, true, false, false, true} {
				w.begin(fmt.Sprint(i))
				w.pend(int64(i))
				if _, err := dialTool(ctx, t, others[0]).stablePosition(); err != kerr.UnstableOffsetCommit {
					t.Errorf("a pending offset was fetched with %v", err)
				}
				if w.end(commit); commit {
					committed = append(committed, fmt.Sprint(i))
				}
				wantStablePosition(ctx, t, others[1], int64(committed[len(committed)-1][0]-'0'))
			}
			wantCommitted(ctx, t, brokers, committed...)
			printed, err := exec.CommandContext(ctx, binary, "consume", "payments", "--brokers", brokers[0], "-p", "0", "-e", "--committed").Output()
			if err != nil || !slices.Equal(strings.Fields(string(printed)), committed) {
				t.Errorf("driftlog consume printed %q: %v", printed, err)
			}
		})
	})
}

func TestANewProducerFencesTheOldAndAbortsItsTransaction(t *testing.T) {
	inEachProtocol(t, func(t *testing.T, p protocol) {
		ctx := begin(t)
		_, owner, _ := startLedger(ctx, t, aLaneEach, 3)
		brokers := []string{owner.KafkaAddr}
		old, successor := p.writer(ctx, t, brokers), p.writer(ctx, t, brokers)
		old.begin("old")
		old.pend(1)
		successor.begin("new")
		if err := old.EndTransaction(ctx, kgo.TryCommit); !errors.Is(err, kerr.ProducerFenced) {
			t.Errorf("the old producer's commit got %v", err)
		}
		successor.pend(2)
		successor.end(kgo.TryCommit)
		wantCommitted(ctx, t, brokers, "new")
		wantStablePosition(ctx, t, owner, 2)
	})
}

func TestATransactionTimesOutThroughItsOwnersDeathAndCannotCommitThen(t *testing.T) {
	inEachProtocol(t, func(t *testing.T, p protocol) {
		ctx := begin(t)
		_, owner, others := startLedger(ctx, t, aLaneEach, 3)
		brokers := []string{others[0].KafkaAddr}
		slow, other := p.writer(ctx, t, brokers, kgo.TransactionTimeout(10*time.Second)), p.writer(ctx, t, brokers, kgo.TransactionalID("other"))
		slow.begin("slow")
		owner.Kill()
		other.begin("other")
		other.end(kgo.TryCommit)
		wantCommitted(ctx, t, brokers, "other") // which waits for the timeout
		if err := slow.EndTransaction(ctx, kgo.TryCommit); !errors.Is(err, kerr.ProducerFenced) {
			t.Errorf("its commit got %v", err)
		}
	})
}

func TestNoTakeoverOrMoveAbortsATransaction(t *testing.T) {
	inEachProtocol(t, func(t *testing.T, p protocol) {
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true, Node: aLaneEach.Options})
		createTopic(ctx, t, cluster.Brokers(), "payments", ledgerPartitions)
		traffic := startLoad(ctx, createTopic(ctx, t, cluster.Brokers(), "padding", 128), cluster.Brokers())
		w := p.writer(ctx, t, cluster.Brokers())
		var want []string
		across := func(value string, fault func()) {
			w.begin(value)
			w.pend(int64(len(want)))
			fault()
			must(t, w.write(value+", after"))
			w.end(kgo.TryCommit)
			wantStablePosition(ctx, t, cluster.Running()[0], int64(len(want)))
			want = append(want, value, value+", after")
		}
		across("moves", func() {
			_, err := cluster.AddNodes(ctx, 3)
			must(t, err)
			waitForLeaders(ctx, t, cluster.Brokers(), "padding", 4)
			traffic.stop()
		})
		owner := func() *localcluster.Node {
			return ownerOfGroup(ctx, t, cluster.Running(), func(node *localcluster.Node) tool { return dialTool(ctx, t, node) })
		}
		across("a hand-over", func() { must(t, owner().Terminate()) })
		across("the shard's takeover", func() { owner().Kill() })
		across("a partition's takeover", func() { ownerOf(ctx, t, cluster, "payments").Kill() })
		replaceNodes(ctx, t, cluster, 2)
		wantCommitted(ctx, t, cluster.Brokers(), want...)
	})
}

// KAFKA-17754: a producer gives up on an EndTxn, repeats it elsewhere, and goes on.
func TestALateEndTxnDoesNotEndTheNextTransaction(t *testing.T) {
	ctx := begin(t)
	_, owner, others := startLedger(ctx, t, aLaneEach, 3)
	brokers := []string{owner.KafkaAddr}
	w := protocol{kgo.MaxVersions(kversion.V3_6_0())}.writer(ctx, t, brokers)
	w.begin("first")
	id, epoch, err := w.ProducerID(ctx)
	must(t, err)
	abandoned := []tool{dialTool(ctx, t, owner).served(), dialTool(ctx, t, others[0]).served()}
	w.end(kgo.TryCommit)

	w.begin("second")
	for _, c := range abandoned {
		if answer := send[*kmsg.EndTxnResponse](c, &kmsg.EndTxnRequest{Version: 2, TransactionalID: ledgerID, ProducerID: id, ProducerEpoch: epoch, Commit: true})(); answer != nil {
			t.Errorf("%s answered %+v", c.RemoteAddr(), answer)
		}
	}
	w.end(kgo.TryAbort)

	// A connection that is made since may end it, through a deputy too. That is how Flink recovers.
	w.begin("third")
	eventually(ctx, t, func() error {
		end := &kmsg.EndTxnRequest{Version: 2, TransactionalID: ledgerID, ProducerID: id, ProducerEpoch: epoch, Commit: true}
		if answer := send[*kmsg.EndTxnResponse](dialTool(ctx, t, others[0]).served(), end)(); answer != nil {
			return kerr.ErrorForCode(answer.ErrorCode)
		}
		return net.ErrClosed
	})
	wantCommitted(ctx, t, brokers, "first", "third")
}

func TestAnOwnerThatWakesEndsNoTransactionAndFencesNobody(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	createTopic(ctx, t, cluster.Brokers(), "payments", ledgerPartitions)
	node, w := cluster.Running()[0], protocol{kgo.MaxVersions(kversion.Stable())}.writer(ctx, t, cluster.Brokers())
	w.begin("open")
	id, epoch, err := w.ProducerID(ctx)
	must(t, err)
	first, second := dialTool(ctx, t, node).served(), dialTool(ctx, t, node).served()

	freeze(t, node)
	ended := send[*kmsg.EndTxnResponse](first, &kmsg.EndTxnRequest{Version: 2, TransactionalID: ledgerID, ProducerID: id, ProducerEpoch: epoch})
	fenced := send[*kmsg.InitProducerIDResponse](second, &kmsg.InitProducerIDRequest{Version: 1, TransactionalID: new(ledgerID), TransactionTimeoutMillis: 1000})
	node.Resume()
	wantCode(t, "the old abort", ended().ErrorCode, kerr.NotCoordinator)
	wantCode(t, "the old producer", fenced().ErrorCode, kerr.NotCoordinator)
	w.end(kgo.TryCommit)
	wantCommitted(ctx, t, cluster.Brokers(), "open")
}

func TestAnyNodeDescribesATransactionAndOneListsIt(t *testing.T) {
	ctx := begin(t)
	_, owner, others := startLedger(ctx, t, aLaneEach, 3)
	brokers, modern := []string{owner.KafkaAddr}, protocol{kgo.MaxVersions(kversion.Stable())}
	w, idle := modern.writer(ctx, t, brokers), modern.writer(ctx, t, brokers, kgo.TransactionalID("idle"))
	idleID, _, err := idle.ProducerID(ctx)
	must(t, err)
	w.begin("open")
	id, epoch, err := w.ProducerID(ctx)
	must(t, err)

	nodes := append(others, owner)
	at := func(node *localcluster.Node) *kgo.Broker {
		return connect(t, []string{node.KafkaAddr}).SeedBrokers()[0]
	}
	for _, node := range nodes {
		described, err := (&kmsg.DescribeTransactionsRequest{TransactionalIDs: []string{ledgerID, "none"}}).RequestWith(ctx, at(node))
		must(t, err)
		wantCode(t, "an unknown id", described.TransactionStates[1].ErrorCode, kerr.TransactionalIDNotFound)
		if d := described.TransactionStates[0]; d.State != "Ongoing" || d.ProducerID != id || d.ProducerEpoch != epoch || d.StartTimestamp <= 0 ||
			d.TimeoutMillis != int32(time.Hour.Milliseconds()) || len(d.Topics) != 1 || len(d.Topics[0].Partitions) != ledgerPartitions {
			t.Errorf("%s describes %+v", node.Name, d)
		}
	}
	wantListed := func(list kmsg.ListTransactionsRequest, want ...string) {
		t.Helper()
		eventually(ctx, t, func() error {
			var got []string
			for _, node := range nodes {
				listed, err := list.RequestWith(ctx, at(node))
				must(t, err)
				for _, l := range listed.TransactionStates {
					got = append(got, l.TransactionalID+" "+l.TransactionState)
				}
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				return fmt.Errorf("%+v lists %q, want %q", list, got, want)
			}
			return nil
		})
	}
	wantListed(kmsg.ListTransactionsRequest{DurationFilterMillis: -1}, "idle Empty", "ledger Ongoing")
	wantListed(kmsg.ListTransactionsRequest{DurationFilterMillis: -1, StateFilters: []string{"Ongoing", "Unheard of"}}, "ledger Ongoing")
	wantListed(kmsg.ListTransactionsRequest{DurationFilterMillis: -1, ProducerIDFilters: []int64{idleID}}, "idle Empty")
	wantListed(kmsg.ListTransactionsRequest{DurationFilterMillis: -1, TransactionalIDPattern: new("l.*")}, "ledger Ongoing")
	wantListed(kmsg.ListTransactionsRequest{DurationFilterMillis: 0}, "ledger Ongoing")
	wantListed(kmsg.ListTransactionsRequest{DurationFilterMillis: time.Hour.Milliseconds()})
	w.end(kgo.TryCommit)
	wantListed(kmsg.ListTransactionsRequest{DurationFilterMillis: -1}, "idle Empty", "ledger CompleteCommit")
	waitToSay(ctx, t, owner, "/metrics", `driftlog_transactions_total{outcome="committed"} 1`)
}

func TestADeletedTopicHoldsUpNoTransactionalID(t *testing.T) {
	ctx := begin(t)
	_, owner, _ := startLedger(ctx, t, aLaneEach, 2)
	brokers, modern := []string{owner.KafkaAddr}, protocol{kgo.MaxVersions(kversion.Stable())}
	modern.writer(ctx, t, brokers).begin("doomed")
	_, err := admin(t, brokers).DeleteTopic(ctx, "payments")
	must(t, err)
	_, _, err = modern.writer(ctx, t, brokers).ProducerID(ctx) // which waits for every marker
	must(t, err)
}

func TestATransactionalIDNeedsAnACL(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512,plain")
	s.asRoot(fmt.Sprint("topic create payments -p ", ledgerPartitions))
	login := kgo.SASL(plain.Auth{User: "clerk", Pass: s.addUser("clerk")}.AsMechanism())
	s.asRoot("acl allow clerk --topic payments --operation write")
	s.asRoot("acl allow clerk --transactional-id led --prefixed --operation write")
	s.wantSaid(s.asRoot("acl list clerk --transactional-id led --prefixed"), "TRANSACTIONAL_ID")
	writerOf := func(id string) writer {
		return writer{s.connect(login, kgo.TransactionalID(id), kgo.RecordPartitioner(kgo.ManualPartitioner())), s.ctx, t}
	}
	eventually(s.ctx, t, func() error { // until every node has the ACLs
		w := writerOf(ledgerID)
		defer w.Close()
		if err := errors.Join(w.BeginTransaction(), w.write("allowed")); err != nil {
			return err
		}
		return w.EndTransaction(s.ctx, kgo.TryCommit)
	})
	if _, _, err := writerOf("payroll").ProducerID(s.ctx); !errors.Is(err, kerr.TransactionalIDAuthorizationFailed) {
		t.Errorf("another id got %v", err)
	}
}

// KafkaJS speaks version 1, and would not repeat a request whose connection closed.
func TestAfterAnAbortOffsetsOnAnOldConnectionAreRefusedOnceOrLoseIt(t *testing.T) {
	ctx := begin(t)
	_, owner, others := startLedger(ctx, t, aLaneEach, 3)
	w := protocol{kgo.MaxVersions(kversion.V3_6_0())}.writer(ctx, t, []string{owner.KafkaAddr})
	w.begin("aborted")
	id, epoch, err := w.ProducerID(ctx)
	must(t, err)
	closed, kept := dialTool(ctx, t, others[0]).served(), dialTool(ctx, t, others[0]).served()
	w.end(kgo.TryAbort)
	w.begin("committed")
	w.pend(1)

	pend := func(c tool, version int16) *kmsg.TxnOffsetCommitResponse {
		return send[*kmsg.TxnOffsetCommitResponse](c, &kmsg.TxnOffsetCommitRequest{
			Version: version, TransactionalID: ledgerID, ProducerID: id, ProducerEpoch: epoch, Group: readersGroup,
			Topics: []kmsg.TxnOffsetCommitRequestTopic{{Topic: "payments", Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: int64(100 + version)}}}},
		})()
	}
	if answer := pend(closed, 2); answer != nil {
		t.Errorf("it was answered with %+v", answer)
	}
	wantCode(t, "the first try", pend(kept, 1).Topics[0].Partitions[0].ErrorCode, kerr.UnknownTopicOrPartition)
	eventually(ctx, t, func() error { return kerr.ErrorForCode(pend(kept, 1).Topics[0].Partitions[0].ErrorCode) })
	w.end(kgo.TryCommit)
	wantStablePosition(ctx, t, owner, 101)
}

func TestATransactionalProducerMayComeBeforeTheFirstTopic(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	client := connect(t, cluster.Brokers(), kgo.TransactionalID(ledgerID))
	versions, err := kmsg.NewPtrApiVersionsRequest().RequestWith(ctx, client)
	must(t, err)
	if !slices.ContainsFunc(versions.FinalizedFeatures, func(f kmsg.ApiVersionsResponseFinalizedFeature) bool { return f.Name == "transaction.version" }) {
		t.Errorf("the features are %v", versions.FinalizedFeatures)
	}
	_, _, err = client.ProducerID(ctx)
	must(t, err)
}
