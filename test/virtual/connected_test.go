//go:build synctests

package virtual_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/audit"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/test/virtual"
)

func setForCluster(t *testing.T, root virtual.Client, name, value string) {
	t.Helper()
	done, err := root.Admin().AlterBrokerConfigs(t.Context(), []kadm.AlterConfig{{Name: name, Value: &value}})
	need(t, err)
	need(t, done[0].Err)
	time.Sleep(5 * time.Second)
}

func TestEveryNodesClientsAreListedForThoseWhoMayDescribeTheCluster(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const eventBytes, perSecond = 1000, 50
		startShared(t, c, 3, 6)
		for id, options := range map[string][]kgo.Opt{
			"till":  {as("ann")},
			"plain": {as("eve"), kgo.DisableIdempotentWrite(), kgo.SoftwareNameAndVersion("apache-kafka-java", "4.0.0")},
			"old":   {as("eve"), kgo.SoftwareNameAndVersion("kgo", "v1.18.1")},
		} {
			producer := c.Client(append(options, kgo.ClientID(id), kgo.ProducerLinger(0), kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.RecordPartitioner(kgo.RoundRobinPartitioner()))...)
			go func() {
				for ; t.Context().Err() == nil; time.Sleep(time.Second / perSecond) {
					producer.Produce(t.Context(), &kgo.Record{Topic: orders, Value: make([]byte, eventBytes)}, nil)
				}
			}()
		}
		reader := c.Client(as("ann"), kgo.ClientID("ledger"), kgo.ConsumeTopics(orders))
		go func() {
			for t.Context().Err() == nil && !reader.PollFetches(t.Context()).IsClientClosed() {
			}
		}()
		time.Sleep(15 * time.Second)

		root := c.Client(as("root"), kgo.ClientID("operator"))
		list := func(q format.ClientsQuestion) (rows []string, page format.ClientsPage) {
			page = askByTag[format.ClientsPage](t, root, format.ClientsTag, q)
			for _, client := range page.Clients {
				near := func(rate int64, producers int64) bool {
					return rate >= producers*eventBytes*perSecond/2 && rate <= producers*eventBytes*perSecond*2
				}
				if client.User != "root" {
					rows = append(rows, fmt.Sprintln(client.User, client.ClientID, client.Idempotent != nil && *client.Idempotent,
						slices.Contains(client.Issues, "unrecognised-franz-go"), near(client.Produced, 1), near(client.Consumed, 3)))
				}
			}
			slices.Sort(rows)
			return rows, page
		}
		all := []string{"ann ledger false false false true\n", "ann till true false true false\n", "eve old true true true false\n", "eve plain false false true false\n"}
		if rows, page := list(format.ClientsQuestion{}); !slices.Equal(rows, all) || page.Next != nil || page.Silent != nil {
			t.Errorf("the clients are %q, of %+v", rows, page)
		}
		if rows, _ := list(format.ClientsQuestion{Flagged: true, Match: "eve"}); !slices.Equal(rows, all[2:]) {
			t.Errorf("eve's flagged clients are %q", rows)
		}

		request := kmsg.NewPtrDescribeClusterRequest()
		request.UnknownTags.Set(format.ClientsTag, []byte("{}"))
		if reply, err := request.RequestWith(t.Context(), c.Client(as("eve"))); err != nil || reply.ErrorCode != kerr.ClusterAuthorizationFailed.Code || reply.UnknownTags.Len() > 0 {
			t.Errorf("a user with no right on the cluster gets %+v, %v", reply, err)
		}
	})
}

func TestARefusedReleaseGetsNoEventsInOrOutButItsRetryKeepsItsOffset(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(2)
		c.CreateTopic(orders, 1)
		refused := kgo.SoftwareNameAndVersion("kgo", "v1.21.7")
		old := c.Client(refused)
		id, err := kmsg.NewPtrInitProducerIDRequest().RequestWith(t.Context(), old)
		need(t, err)
		send := func(sequence int32) (int64, error) {
			draft := batchtest.Draft(kmsg.Record{})
			draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = id.ProducerID, id.ProducerEpoch, sequence
			request := kmsg.NewPtrProduceRequest()
			request.Topics = []kmsg.ProduceRequestTopic{{Topic: orders, TopicID: topicID(t, old), Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batchtest.Seal(draft)}}}}
			reply, err := request.RequestWith(t.Context(), old.SeedBrokers()[0])
			need(t, err)
			return reply.Topics[0].Partitions[0].BaseOffset, kerr.ErrorForCode(reply.Topics[0].Partitions[0].ErrorCode)
		}
		read := func(software kgo.Opt) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			reader := c.Client(software, kgo.ConsumeTopics(orders))
			defer reader.Close()
			return reader.PollFetches(ctx).Err()
		}
		time.Sleep(5 * time.Second)
		_, err = send(0)
		need(t, err)

		setForCluster(t, old, "refuse.clients", "java, franz-go<1.22.0")
		if offset, err := send(0); offset != 0 || err != nil {
			t.Errorf("the retry of a stored batch gets %d, %v", offset, err)
		}
		if _, err := send(1); !errors.Is(err, kerr.InvalidRecord) {
			t.Errorf("a new batch gets %v", err)
		}
		if err := read(refused); !errors.Is(err, kerr.TopicAuthorizationFailed) {
			t.Errorf("a reader gets %v", err)
		}
		newer := kgo.SoftwareNameAndVersion("kgo", "v1.22.0")
		need(t, read(newer), sendOrder(t, c.Client(newer)))

		setForCluster(t, old, "refuse.clients", "")
		if offset, err := send(1); offset != 2 || err != nil || read(refused) != nil {
			t.Errorf("once it is let in again, its batch gets %d, %v", offset, err)
		}
	})
}

func TestARefusedMembersPartitionsGoToTheOthers(t *testing.T) {
	for name, protocol := range map[string]kgo.Opt{"classic": kgo.ClientID("classic"), "server-side": kgo.ServerSideBalancer()} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				const partitions = 4
				c.Start(2)
				c.CreateTopic(orders, partitions)
				var held [2]atomic.Int32
				for i, release := range []string{"v1.21.7", "v1.22.0"} {
					counting := func(sign int32) func(context.Context, *kgo.Client, map[string][]int32) {
						return func(_ context.Context, _ *kgo.Client, moved map[string][]int32) {
							held[i].Add(sign * int32(len(moved[orders])))
						}
					}
					member := c.Client(protocol, kgo.SoftwareNameAndVersion("kgo", release), kgo.ConsumerGroup("ledger"), kgo.ConsumeTopics(orders),
						kgo.OnPartitionsAssigned(counting(1)), kgo.OnPartitionsRevoked(counting(-1)), kgo.OnPartitionsLost(counting(-1)))
					go func() {
						for ; t.Context().Err() == nil && !member.PollFetches(t.Context()).IsClientClosed(); time.Sleep(time.Second) {
						}
					}()
				}
				c.Await("both have partitions", func() bool { return held[0].Load() == partitions/2 && held[1].Load() == partitions/2 })
				setForCluster(t, c.Client(), "refuse.clients", "franz-go=1.21.7")
				if time.Sleep(90 * time.Second); held[0].Load() != 0 || held[1].Load() != partitions {
					t.Errorf("the refused member holds %d partitions, and the other %d", held[0].Load(), held[1].Load())
				}
			})
		})
	}
}

func TestLoginsAndReadsAreInTheAuditLogOnlyIfAskedFor(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		startShared(t, c, 2, 1)
		root := c.Client(as("root"))
		need(t, sendOrder(t, root))
		read := func(user string) {
			reader := c.Client(as(user), kgo.ConsumeTopics(orders))
			defer reader.Close()
			need(t, reader.PollFetches(t.Context()).Err())
		}
		read("ann")
		setForCluster(t, root, "audit.logins", "true")
		setForCluster(t, root, "audit.reads", "true")
		read("eve")
		time.Sleep(15 * time.Second)

		ends, err := root.Admin().ListEndOffsets(t.Context(), format.AuditTopic)
		need(t, err, ends.Error())
		var got []string
		for auditor, next := c.Client(as("root"), kgo.ConsumeTopics(format.AuditTopic)), int64(0); next < ends[format.AuditTopic][0].Offset; {
			fetched := auditor.PollFetches(t.Context())
			need(t, fetched.Err())
			for _, event := range fetched.Records() {
				var r audit.Record
				need(t, json.Unmarshal(event.Value, &r))
				if next++; r.Count > 0 && r.Outcome == audit.Done && r.Principal != "User:root" {
					got = append(got, fmt.Sprint(r.Principal, " ", r.Action, " ", r.Name))
				}
			}
		}
		if slices.Sort(got); !slices.Equal(slices.Compact(got), []string{"User:eve events.read " + orders, "User:eve login "}) {
			t.Errorf("the log has %q", got)
		}
	})
}
