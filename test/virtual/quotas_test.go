//go:build synctests

package virtual_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"driftlog/internal/audit"
	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/node"
	"driftlog/test/virtual"
)

func as(user string) kgo.Opt { return kgo.SASL(plain.Auth{User: user, Pass: "secret"}.AsMechanism()) }

func need(t *testing.T, errs ...error) {
	if t.Helper(); errors.Join(errs...) != nil {
		t.Fatal(errs)
	}
}

// startShared starts a cluster with a topic, the super user root, and ann and eve, who may do anything to topics, groups and transactions.
func startShared(t *testing.T, c *virtual.Cluster, nodes int, partitions int32, options ...virtual.Option) {
	open := c.Start(1)[0]
	c.CreateTopic(orders, partitions)
	founder := c.Client()
	for _, user := range []string{"root", "ann", "eve"} {
		req, _ := auth.SetPassword(user, "secret")
		_, err := req.RequestWith(t.Context(), founder)
		need(t, err)
	}
	founder.Close()
	open.Stop()
	c.Start(nodes, append(options, func(config *node.Config) {
		config.Security = node.Security{Mechanisms: []string{auth.Plain}, SuperUsers: []string{"root"}}
	})...)
	root := c.Client(as("root"))
	defer root.Close()
	_, err := root.Admin().CreateACLs(t.Context(), kadm.NewACLs().Allow("User:*").Topics("*").Groups("*").TransactionalIDs("*").
		ResourcePatternType(kadm.ACLPatternLiteral).Operations(kadm.OpAll))
	need(t, err)
}

func limitEve(ctx context.Context, by virtual.Client, key string, value float64) error {
	altered, err := by.Admin().AlterClientQuotas(ctx, []kadm.AlterClientQuotaEntry{{
		Entity: kadm.ClientQuotaEntity{{Type: "user", Name: new("eve")}}, Ops: []kadm.AlterClientQuotaOp{{Key: key, Value: value}},
	}})
	if err != nil {
		return err
	}
	return altered[0].Err
}

func TestAFloodIsKeptToItsQuotaThroughAFailoverAndLosesNothing(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const events, eventBytes, perSecond = 600, 10_000, 10
		startShared(t, c, 3, 1)
		eve := c.Client(as("eve"), kgo.DefaultProduceTopic(orders), kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.ProducerBatchMaxBytes(50_000))
		if err := limitEve(t.Context(), eve, "producer_byte_rate", 1e9); !errors.Is(err, kerr.ClusterAuthorizationFailed) {
			t.Errorf("she sets her own quota: %v", err)
		}
		need(t, limitEve(t.Context(), c.Client(as("root")), "producer_byte_rate", perSecond*eventBytes))
		began := time.Now()
		for i := range int64(events) {
			eve.Produce(t.Context(), &kgo.Record{Value: make([]byte, eventBytes)}, func(r *kgo.Record, err error) {
				if err != nil || r.Offset != i {
					t.Errorf("event %d is at %d: %v", i, r.Offset, err)
				}
			})
		}
		time.Sleep(20 * time.Second)
		hers := slices.IndexFunc(c.Nodes(), func(n *virtual.Node) bool {
			n.Login = "root:secret@"
			return n.Metric(`driftlog_user_throttled_seconds_total{user="eve"}`) > 0 && n.Metric(`driftlog_topic_produced_bytes_total{topic="`+orders+`"}`) > 0
		})
		c.Nodes()[hers].Kill()
		need(t, eve.Flush(t.Context()))
		if took, due := time.Since(began), events/perSecond*time.Second; took < due*8/10 || took > due*3/2 {
			t.Errorf("the flood took %v, and not about %v", took, due)
		}
		c.ClientOptions = []kgo.Opt{as("root")}
		if !slices.ContainsFunc(auditRecords(t, c), func(r audit.Record) bool {
			return r.Action == "quota.configure" && r.Outcome == audit.Done && r.Name == "users/eve" && r.Principal == "User:root" &&
				fmt.Sprint(r.Details) == "map[set:map[producer_byte_rate:100000]]"
		}) {
			t.Errorf("the quota is not in the audit log: %+v", auditRecords(t, c))
		}
	})
}

func TestAUserMakesNoMorePartitionsThanItsQuotaInAnyWay(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		startShared(t, c, 2, 1)
		need(t, limitEve(t.Context(), c.Client(as("root")), "max_partitions", 3))
		eve, ctx := c.Client(as("eve"), kgo.AllowAutoTopicCreation()), t.Context()
		_, err := eve.Admin().CreateTopic(ctx, 2, -1, nil, "asked-for")
		need(t, err, eve.ProduceSync(ctx, &kgo.Record{Topic: "first-used"}).FirstErr())
		_, created := eve.Admin().CreateTopic(ctx, 1, -1, nil, "more")
		grown, err := eve.Admin().CreatePartitions(ctx, 1, orders)
		used := eve.ProduceSync(ctx, &kgo.Record{Topic: "more"}).FirstErr()
		if need(t, err); !errors.Is(created, kerr.PolicyViolation) || !errors.Is(grown.Error(), kerr.PolicyViolation) || !errors.Is(used, kerr.UnknownTopicOrPartition) {
			t.Errorf("creating gives %v, growing %v, and first use %v", created, grown.Error(), used)
		}
		_, err = c.Client(as("ann")).Admin().CreateTopic(ctx, 9, -1, nil, "more")
		need(t, err)
	})
}

func TestOneUserCannotTakeAllOfANodesConnections(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const limit = 64
		startShared(t, c, 1, 1, func(config *node.Config) { config.MaxConnections = limit })
		in := 0
		for range limit + 10 {
			if c.Client(as("eve"), kgo.DisableClientMetrics()).Ping(t.Context()) == nil {
				in++
			}
		}
		if need(t, c.Client(as("ann")).Ping(t.Context())); in != limit*15/16 {
			t.Errorf("eve has %d of %d connections", in, limit)
		}
	})
}

// inShardZero returns names, all of which are in one shard.
func inShardZero(prefix string, count int) (names []string) {
	for i := 0; len(names) < count; i++ {
		if name := fmt.Sprint(prefix, i); format.ShardOf(name) == 0 {
			names = append(names, name)
		}
	}
	return names
}

func TestOneUserCannotTakeAllTheRoomForGroups(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		small := func(config *node.Config) { config.MemoryBytes = node.MinMemoryBytes }
		startShared(t, c, 2, 16, small)
		commit := func(by virtual.Client, group string, partitions int32, metadataBytes int) (err error) {
			offsets := kadm.Offsets{}
			for p := range partitions {
				offsets.Add(kadm.Offset{Topic: orders, Partition: p, LeaderEpoch: -1, Metadata: strings.Repeat("m", metadataBytes)})
			}
			c.Await("a commit is decided", func() bool {
				err = by.Admin().CommitAllOffsets(t.Context(), group, offsets)
				return err == nil || errors.Is(err, kerr.InvalidCommitOffsetSize)
			})
			return err
		}
		eve, hers := c.Client(as("eve")), inShardZero("eve", 160)
		for _, group := range hers {
			need(t, commit(eve, group, 1, 0))
		}
		if !slices.ContainsFunc(hers, func(group string) bool { return commit(eve, group, 16, 4000) != nil }) {
			t.Fatal("the room is not full")
		}
		for round := range 2 {
			ann, names := c.Client(as("ann")), inShardZero(fmt.Sprint("round-", round, "-"), 2)
			if commit(c.Client(as("eve")), names[0], 1, 0) == nil {
				t.Errorf("round %d: eve has the room that is kept for others", round)
			}
			resp, err := (&kmsg.InitProducerIDRequest{TransactionalID: &names[1], TransactionTimeoutMillis: 1000, ProducerID: -1}).RequestWith(t.Context(), ann)
			need(t, err, commit(ann, names[1], 1, 0))
			need(t, kerr.ErrorForCode(resp.ErrorCode))
			options := c.Nodes()[0].Options
			c.KillAll() // so that makers come from the store
			c.Start(2, options...)
		}
	})
}
