//go:build synctests

package virtual_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/catalog"
	"driftlog/internal/tools/importer"
	"driftlog/test/virtual"
)

// These tests have a cutover that cannot prove that the two sides agree.

func (m *migration) wantRefusal(reason string) {
	m.t.Helper()
	if _, err := importer.Run(m.t.Context(), m.config); err == nil || !strings.Contains(err.Error(), reason) {
		m.t.Fatalf("the cutover ends with %v, want %q", err, reason)
	}
	described, err := m.to.Admin().DescribeTopicConfigs(m.t.Context(), orders)
	m.to.did(nil, err)
	if described[0].Err == nil && !slices.ContainsFunc(described[0].Configs, func(c kadm.Config) bool { return c.Key == catalog.ImportLock }) {
		m.t.Error("the topic is not locked")
	}
}

// followAndStop leaves the marks of a follower that had caught up.
func (m *migration) followAndStop() {
	config := m.config
	config.Follow = true
	ctx, cancel := context.WithTimeout(m.t.Context(), followerLag)
	defer cancel()
	if _, err := importer.Run(ctx, config); ctx.Err() == nil {
		m.t.Fatal(err)
	}
}

func (o operator) configureOrders(settings ...string) {
	o.t.Helper()
	var changes []kadm.AlterConfig
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		changes = append(changes, kadm.AlterConfig{Name: name, Value: &value})
	}
	altered, err := o.Admin().AlterTopicConfigs(o.t.Context(), changes, orders)
	o.did(nil, err)
	o.did(nil, altered[0].Err)
}

func amendEpochs(amend func(*kmsg.OffsetForLeaderEpochResponseTopicPartition)) func(kmsg.Response) {
	return func(resp kmsg.Response) {
		if ends, is := resp.(*kmsg.OffsetForLeaderEpochResponse); is {
			amend(&ends.Topics[0].Partitions[0])
		}
	}
}

func TestNoCutoverOnceTheSourceHasLostEventsThatWereCompared(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		m := startMigration(t, c)
		ended := m.follow()
		m.source.amendAnswers(amendEpochs(func(p *kmsg.OffsetForLeaderEpochResponseTopicPartition) { p.EndOffset = 7 }))
		m.wantRefusal("orders/0 at offset 7: the source has lost")
		appendTo(t, m.from.Client, orders, "after the election")
		if err := <-ended; err == nil || !strings.Contains(err.Error(), "the source has lost") {
			t.Errorf("the follower ends with %v", err)
		}
	})
}

func TestACutoverReliesOnAFollowersComparisonOnlyIfTheSourceConfirmsItsEpoch(t *testing.T) {
	for name, c := range map[string]struct {
		amend    func(*kmsg.OffsetForLeaderEpochResponseTopicPartition)
		compared int64
	}{
		"confirmed":     {func(*kmsg.OffsetForLeaderEpochResponseTopicPartition) {}, 0},
		"no answer":     {func(p *kmsg.OffsetForLeaderEpochResponseTopicPartition) { p.LeaderEpoch, p.EndOffset = -1, -1 }, 10},
		"another epoch": {func(p *kmsg.OffsetForLeaderEpochResponseTopicPartition) { p.LeaderEpoch-- }, 10},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, cluster *virtual.Cluster) {
				m := startMigration(t, cluster)
				m.followAndStop()
				m.source.amendAnswers(amendEpochs(c.amend))
				if report := m.cutOver(); report.ComparedEvents != c.compared {
					t.Errorf("it has compared %d events, want %d", report.ComparedEvents, c.compared)
				}
			})
		})
	}
}

func TestNoCutoverUnderAProducerThatSendsEveryFewSeconds(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		m := startMigration(t, c)
		m.config.Quiet = 10 * time.Second
		stop, stopped := make(chan struct{}), make(chan struct{})
		go func() {
			for due := time.Tick(8 * time.Second); ; {
				select {
				case <-due:
					m.from.ProduceSync(t.Context(), &kgo.Record{Topic: orders})
				case <-stop:
					close(stopped)
					return
				}
			}
		}()
		m.wantRefusal("the source still has producers: orders/0")
		close(stop)
		<-stopped
		m.cutOver()
	})
}

func TestAnEventThatReachesTheSourceDuringTheCutoverLeavesTheTopicLocked(t *testing.T) {
	for name, at := range map[string]heldRequest{
		"commits": {key: kmsg.OffsetCommit, naming: "billing"}, "unlock": {key: kmsg.IncrementalAlterConfigs, naming: catalog.ImportLock},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				m := startMigration(t, c)
				m.from.commitOrders("billing", 5)
				m.target.beforeNext(at.key, at.naming, func() { appendTo(t, m.from.Client, orders, "late") })
				m.wantRefusal("the source still has producers: orders/0")
				m.cutOver()
				m.to.wantOrdersBetween(0, 11)
			})
		})
	}
}

func TestNoCutoverWithAKeyThatWasErasedWhileNothingFollowed(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		m := startMigration(t, c)
		send := func(key string, value []byte) {
			m.from.did(nil, m.from.ProduceSync(t.Context(), &kgo.Record{Topic: orders, Key: []byte(key), Value: value}).FirstErr())
		}
		send("alice", []byte("4111"))
		m.followAndStop()
		send("alice", nil)
		m.from.configureOrders("cleanup.policy=compact", "delete.retention.ms=100", "max.compaction.lag.ms=1000")
		for range 12 {
			send("bob", []byte("5500"))
			time.Sleep(10 * time.Second)
		}
		m.from.configureOrders("delete.retention.ms=86400000")
		m.wantRefusal("offset 10: the source has deleted that event's key")
		m.wantRefusal("offset 10: the source has deleted that event's key")
	})
}

func TestNoCutoverWhileSomeOfTheSourcesGroupsHaveNoCoordinator(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		m := startMigration(t, c)
		m.from.commitOrders("billing", 5)
		goDown := func() {
			m.source.amendAnswers(func(resp kmsg.Response) {
				switch resp := resp.(type) {
				case *kmsg.ListGroupsResponse:
					resp.Groups = nil
				case *kmsg.MetadataResponse:
					if len(resp.Topics) == 1 && *resp.Topics[0].Topic == "__consumer_offsets" {
						resp.Topics[0].ErrorCode = 0
						resp.Topics[0].Partitions = []kmsg.MetadataResponseTopicPartition{{ErrorCode: kerr.LeaderNotAvailable.Code, Leader: -1}}
					}
				}
			})
		}
		m.source.beforeNext(kmsg.Fetch, "", goDown)
		m.wantRefusal("__consumer_offsets/0, which has no leader")

		m.source.amend.Store(nil)
		m.config.Groups = []string{"billing"}
		appendTo(t, m.from.Client, orders, "more")
		m.source.beforeNext(kmsg.Fetch, "", goDown)
		m.cutOver()
		m.to.wantCommit("billing", 5)
	})
}

func TestNoCutoverByAUserFromWhomTheSourceMayHideGroups(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		startShared(t, c, 1, 1)
		source := operator{t, c.Client(as("root"), kgo.SeedBrokers(c.Nodes()[0].Address))}
		source.commitOrders("billing", 0)
		source.commitOrders("secret", 0)
		grant := func(acls *kadm.ACLBuilder) {
			source.did(source.Admin().CreateACLs(t.Context(), acls.ResourcePatternType(kadm.ACLPatternLiteral).Operations(kadm.OpDescribe)))
		}
		grant(kadm.NewACLs().Deny("User:eve").Groups("secret"))
		m := migrate(t, c, source, c.Nodes()[0])
		m.config.Source = append(m.config.Source, as("eve"))
		m.wantRefusal("may hide groups from this user")
		grant(kadm.NewACLs().Allow("User:eve").Clusters())
		m.wantRefusal(`group "secret"`)
		m.config.Groups = []string{"billing"}
		m.cutOver()
		m.to.wantCommit("billing", 0)
	})
}

func TestACutoverWaitsForTheCommitsThatATransactionHolds(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		m := startMigration(t, c)
		m.from.did(m.from.Admin().CreateTopic(t.Context(), 1, -1, nil, "unread"))
		m.source.amendAnswers(func(resp kmsg.Response) { // Kafka tells of a partition's first commit only if it is asked by name
			if fetched, is := resp.(*kmsg.OffsetFetchResponse); is {
				for i, group := range fetched.Groups {
					if len(group.Topics) == 1 && group.Topics[0].Partitions[0].ErrorCode != 0 {
						fetched.Groups[i].Topics = nil
					}
				}
			}
		})
		payer := c.Client(kgo.SeedBrokers(c.Nodes()[0].Address), kgo.TransactionalID("payer"), kgo.TransactionTimeout(time.Minute))
		id, epoch, err := payer.ProducerID(t.Context())
		m.from.did(nil, err)
		m.from.did(payer.Request(t.Context(), &kmsg.AddOffsetsToTxnRequest{TransactionalID: "payer", ProducerID: id, ProducerEpoch: epoch, Group: "billing"}))
		topics, err := m.from.Admin().ListTopics(t.Context(), orders)
		m.from.did(nil, err)
		m.from.did(payer.Request(t.Context(), &kmsg.TxnOffsetCommitRequest{
			TransactionalID: "payer", ProducerID: id, ProducerEpoch: epoch, Group: "billing", Generation: -1,
			Topics: []kmsg.TxnOffsetCommitRequestTopic{{Topic: orders, TopicID: topics[orders].ID, Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: 9, LeaderEpoch: -1}}}},
		}))
		time.AfterFunc(20*time.Second, func() {
			_, _ = payer.Request(t.Context(), &kmsg.EndTxnRequest{TransactionalID: "payer", ProducerID: id, ProducerEpoch: epoch, Commit: true}) // the commit below shows it
		})
		m.cutOver()
		m.to.wantCommit("billing", 9)
	})
}
