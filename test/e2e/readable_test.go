package e2e

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

func TestTheLastNodeServesEverythingFromAStoreThatTakesNoPuts(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, InMemory: true, Node: s.Options})
		payments := createTopic(ctx, t, cluster.Brokers(), "payments", 12)
		payments.produce(ctx, cluster.Brokers(), 120)
		ownerOf(ctx, t, cluster, payments.name).Kill() // so that some events are in packs, and some lane in a later epoch
		payments.produce(ctx, cluster.Brokers(), 120)

		owner := ownerOf(ctx, t, cluster, payments.name)
		noPuts := localstore.Faults{Kinds: []localstore.Kind{localstore.Put}, ErrorBeforeShare: 1}
		must(t, cluster.Admin.SetFaults(ctx, localstore.Everyone, noPuts))
		owner.Kill()
		if held := payments.audit(ctx, cluster.Brokers()); held != 240 {
			t.Fatalf("the topic holds %d events, not 240", held)
		}
		found, err := admin(t, cluster.Brokers()).ListOffsetsAfterMilli(ctx, 1, payments.name)
		must(t, errors.Join(err, found.Error()))

		// A consumer that began without any owner carries on with the next.
		consumer, received := connect(t, cluster.Brokers(), kgo.ConsumeTopics(payments.name)), 0
		for received < 240 {
			received += len(receive(ctx, t, consumer))
		}
		must(t, cluster.Admin.SetFaults(ctx, localstore.Everyone, localstore.Faults{}))
		payments.produce(ctx, cluster.Brokers(), 120)
		for received < 360 {
			received += len(receive(ctx, t, consumer))
		}
		if received != 360 {
			t.Fatalf("the consumer received %d events, not 360", received)
		}
	})
}

// Its heartbeats land, so it has no reason to give its lanes up, and no other node would do better.
func TestAnOwnerWhoseSegmentsDoNotLandStillTellsReadersWhereToStart(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 4)
	payments.produce(ctx, cluster.Brokers(), 40)

	noSegments := localstore.Faults{Kinds: []localstore.Kind{localstore.Put}, KeyContains: "segments/", ErrorBeforeShare: 1}
	must(t, cluster.Admin.SetFaults(ctx, localstore.Everyone, noSegments))
	connect(t, cluster.Brokers()).Produce(ctx, &kgo.Record{Topic: payments.name}, nil)
	waitToSay(ctx, t, cluster.Nodes()[0], "/metrics", `driftlog_unfit{why="stuck"} 1`)
	if held := payments.audit(ctx, cluster.Brokers()); held != 40 {
		t.Fatalf("the topic holds %d events, not 40", held)
	}
	beyond := connect(t, cluster.Brokers(), kgo.ConsumeResetOffset(kgo.NoResetOffset()),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{payments.name: {0: kgo.NewOffset().At(1000)}}))
	if err := beyond.PollFetches(ctx).Err(); !errors.Is(err, kerr.OffsetOutOfRange) {
		t.Fatalf("a reader past the end is told %v", err)
	}
}

// fetchAwayFromOwner returns a way to read the first partition of the only topic from the node that does not own it.
func fetchAwayFromOwner(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) (fetch func(offset int64) error) {
	client := connect(t, cluster.Brokers())
	metadata, err := askMetadata(ctx, client)
	must(t, err)
	topic := metadata.Topics[0]
	other := connect(t, []string{otherThan(ownerOf(ctx, t, cluster, *topic.Topic), cluster).KafkaAddr}).SeedBrokers()[0]
	return func(offset int64) error {
		request, at := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
		at.FetchOffset, at.PartitionMaxBytes = offset, 1<<20
		request.Topics = []kmsg.FetchRequestTopic{{Topic: *topic.Topic, TopicID: topic.TopicID, Partitions: []kmsg.FetchRequestTopicPartition{at}}}
		response, err := request.RequestWith(ctx, other)
		if err != nil {
			return err
		}
		if p := response.Topics[0].Partitions[0]; p.ErrorCode != 0 || len(p.RecordBatches) > 0 {
			return kerr.ErrorForCode(p.ErrorCode)
		}
		return errNothingYet
	}
}

var errNothingYet = errors.New("there is nothing at that offset")

func TestAnyNodeServesAReaderThatInsistsButDoesNotKeepIt(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true, Node: aLaneEach.Options})
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 2)
	waitForLeaders(ctx, t, cluster.Brokers(), payments.name, 2) // so that neither node is in the other's crew
	payments.produce(ctx, cluster.Brokers(), 1)
	fetch := fetchAwayFromOwner(ctx, t, cluster)
	eventually(ctx, t, func() error { return fetch(0) })
	eventually(ctx, t, func() error {
		if err := fetch(1); !errors.Is(err, kerr.NotLeaderForPartition) {
			return fmt.Errorf("a reader at the end is not sent to the owner: %v", err)
		}
		return nil
	})
}

func TestAMemberKeepsAReaderAtTheEndAndServesItWhatComesNext(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true})
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 2)
	payments.produce(ctx, cluster.Brokers(), 1)
	fetch := fetchAwayFromOwner(ctx, t, cluster)
	eventually(ctx, t, func() error { return fetch(0) })
	eventually(ctx, t, func() error {
		if err := fetch(1); err != errNothingYet {
			return fmt.Errorf("a reader at the end is told %v", err)
		}
		return nil
	})
	payments.produce(ctx, cluster.Brokers(), 1)
	eventually(ctx, t, func() error {
		err := fetch(1)
		if errors.Is(err, kerr.OffsetOutOfRange) {
			t.Fatal("an acknowledged event is called out of range")
		}
		return err
	})
}

// The segment lands, and its owner never hears so. No other node would do better, so the owner keeps its lane.
func TestANodeServesEveryEventThatItsListOffsetsHasCounted(t *testing.T) {
	t.Parallel()
	for name, nodes := range map[string]int{"at the owner": 1, "at a member": 2} {
		t.Run(name, func(t *testing.T) {
			ctx := begin(t)
			cluster := startCluster(ctx, t, localcluster.Config{Nodes: nodes, InMemory: true})
			payments, node := createTopic(ctx, t, cluster.Brokers(), "payments", 2), cluster.Nodes()[0]
			if nodes > 1 {
				node = memberOf(ctx, t, cluster, payments.name)
			}
			reader, producer := pin(ctx, t, node, payments.name), connect(t, cluster.Brokers(), kgo.RecordPartitioner(kgo.ManualPartitioner()))
			must(t, producer.ProduceSync(ctx, &kgo.Record{Topic: payments.name}).FirstErr())

			unanswered := localstore.Faults{Kinds: []localstore.Kind{localstore.Put}, KeyContains: "segments/", ErrorAfterShare: 1}
			must(t, cluster.Admin.SetFaults(ctx, localstore.Everyone, unanswered))
			producer.Produce(ctx, &kgo.Record{Topic: payments.name}, nil)
			eventually(ctx, t, func() error {
				if latest, err := reader.latest(ctx, t); err != nil || latest < 2 {
					return fmt.Errorf("the latest offset is %d: %v", latest, err)
				}
				return nil
			})
			eventually(ctx, t, func() error {
				got := reader.fetch(ctx, t, 1)
				if got.ErrorCode == 0 && got.HighWatermark < 2 {
					t.Fatalf("ListOffsets gave 2, and then Fetch says that the partition ends at %d", got.HighWatermark)
				} else if len(got.RecordBatches) == 0 {
					return fmt.Errorf("the event is not served: %v", kerr.ErrorForCode(got.ErrorCode))
				}
				return nil
			})
		})
	}
}

// Its last put may have landed, and then the other nodes' readers have seen more.
// It serves only while some peer is ready. Its successor, whose puts hang, is not always, so there is a third node.
func TestAnOwnerThatNoLongerNamesItselfDoesNotSayThatThereIsNothingMore(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, InMemory: true})
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	payments.produce(ctx, cluster.Brokers(), 1)
	waitToMeet(ctx, t, cluster)
	owner := ownerOf(ctx, t, cluster, payments.name)
	reader, metadata := pin(ctx, t, owner, payments.name), kmsg.NewPtrMetadataRequest()

	noClaims := localstore.Faults{Kinds: []localstore.Kind{localstore.Put}, KeyContains: "segments/", Outage: localstore.Hang}
	for _, node := range cluster.Running() {
		if node != owner {
			must(t, cluster.Admin.SetFaults(ctx, node.Name, noClaims))
		}
	}
	must(t, cluster.Admin.SetFaults(ctx, owner.Name, localstore.Faults{Outage: localstore.Hang}))
	eventually(ctx, t, func() error {
		answer, err := metadata.RequestWith(ctx, reader)
		must(t, err)
		if p := answer.Topics[0].Partitions[0]; p.ErrorCode == 0 && p.ISR[0] == ownerID(reader.route) {
			return errors.New("it still names itself as the owner")
		}
		return nil
	})
	if got := reader.fetch(ctx, t, 1); got.ErrorCode == 0 && got.HighWatermark == 1 {
		t.Fatal("it says that there is nothing more")
	}
	if got := reader.fetch(ctx, t, 0); len(got.RecordBatches) == 0 {
		t.Fatalf("it does not serve what it has: %v", kerr.ErrorForCode(got.ErrorCode))
	}
}
