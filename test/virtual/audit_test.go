//go:build synctests

package virtual_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/audit"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/test/virtual"
)

func auditRecords(t *testing.T, c *virtual.Cluster) (records []audit.Record) {
	t.Helper()
	for i, event := range c.ReadAll(format.AuditTopic)[0].Records {
		records = append(records, audit.Record{})
		if err := json.Unmarshal(event.Value, &records[i]); err != nil || event.Offset != int64(i) {
			t.Fatalf("record %d is at offset %d: %v", i, event.Offset, err)
		}
	}
	return records
}

func ordersAt(offset int64) kadm.Offsets {
	return kadm.Offsets{orders: {0: {Topic: orders, At: offset, LeaderEpoch: -1}}}
}

func deleteOffsets(ctx context.Context, admin *kadm.Client, group string) error {
	deleted, err := admin.DeleteOffsets(ctx, group, kadm.TopicsSet{orders: {0: {}}})
	return errors.Join(err, deleted.Error())
}

// commitInTransaction names no member, as a producer does that is given only a group's name.
func commitInTransaction(t *testing.T, c *virtual.Cluster, group string, offset int64) error {
	const id = "mover"
	client := c.Client(kgo.TransactionalID(id))
	producer, epoch, err := client.ProducerID(t.Context())
	if err != nil {
		return err
	}
	_, err = (&kmsg.AddOffsetsToTxnRequest{TransactionalID: id, ProducerID: producer, ProducerEpoch: epoch, Group: group}).RequestWith(t.Context(), client)
	resp, failed := (&kmsg.TxnOffsetCommitRequest{
		TransactionalID: id, ProducerID: producer, ProducerEpoch: epoch, Group: group, Generation: -1,
		Topics: []kmsg.TxnOffsetCommitRequestTopic{{Topic: orders, TopicID: topicID(t, client), Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: offset, LeaderEpoch: -1}}}},
	}).RequestWith(t.Context(), client)
	if err = errors.Join(err, failed); err != nil {
		return err
	}
	return kerr.ErrorForCode(resp.Topics[0].Partitions[0].ErrorCode)
}

func topicID(t *testing.T, client virtual.Client) [16]byte {
	topics, err := client.Admin().ListTopics(t.Context(), orders)
	if err != nil {
		t.Fatal(err)
	}
	return topics[orders].ID
}

func TestTheAuditLogTellsEachChangeAndNoOrdinaryCommit(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3)
		client, ctx := c.Client(kgo.ClientID("ops"), kgo.AllowAutoTopicCreation()), t.Context()
		admin, reset := client.Admin(), c.Client(kgo.ClientID(audit.ResetClientID)).Admin()
		do := func(_ any, err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		appendOrder(t, client)
		do(admin.UpdatePartitions(ctx, 2, orders))
		do(admin.AlterTopicConfigs(ctx, []kadm.AlterConfig{{Name: "retention.ms", Value: new("60000")}}, orders))
		do(admin.ValidateCreateTopics(ctx, 1, -1, nil, "only-checked"))
		do(admin.DeleteRecords(ctx, ordersAt(1)))
		for _, offset := range []int64{5, 9, 9, 3} {
			do(nil, admin.CommitAllOffsets(ctx, "billing", ordersAt(offset)))
		}
		do(nil, reset.CommitAllOffsets(ctx, "billing", ordersAt(7)))
		do(nil, deleteOffsets(ctx, admin, "billing"))
		do(admin.DeleteGroups(ctx, "billing"))
		do(admin.DeleteGroups(ctx, "nobody"))
		do(nil, admin.CommitAllOffsets(ctx, "ledger", ordersAt(4)))
		do(nil, commitInTransaction(t, c, "ledger", 2))
		do(admin.DeleteTopic(ctx, orders))

		var got []string
		records := auditRecords(t, c)
		for pair := range slices.Chunk(records, 2) {
			r := pair[len(pair)-1]
			details, _ := json.Marshal(r.Details)
			got = append(got, fmt.Sprint(r.Action, " ", r.Name, " ", r.Outcome, " ", string(details)))
			if pair[0].Outcome != audit.Attempted || pair[0].ID != r.ID || r.Principal != "User:ANONYMOUS" || r.ClientID == "" || r.ClientID == "ops" && r.Host != client.Host.IP.String() {
				t.Errorf("a change is recorded as %+v", pair)
			}
		}
		want := []string{
			`topic.create orders done {"partitions":1}`,
			`topic.grow orders done {"partitions":2}`,
			`topic.configure orders done {"set":{"retention.ms":"60000"}}`,
			`events.delete orders done {"partitions":[{"before":1,"partition":0}],"topic":"orders"}`,
			`offsets.rewind billing done {"partitions":[{"from":9,"partition":0,"to":3}],"topic":"orders"}`,
			`offsets.reset billing done {"partitions":[{"from":3,"partition":0,"to":7}],"topic":"orders"}`,
			`offsets.delete billing done {"partitions":[{"partition":0}],"topic":"orders"}`,
			`group.delete billing done null`,
			`group.delete nobody failed null`,
			`offsets.rewind_in_transaction ledger done {"partitions":[{"from":4,"partition":0,"to":2}],"topic":"orders"}`,
			`topic.delete orders done {"id":1,"kept_ms":86400000}`,
		}
		if !slices.Equal(got, want) {
			t.Errorf("the log has\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
		c.Store.Fault(func(r virtual.Request, _ *virtual.Fate) {
			if strings.HasPrefix(r.Key, format.AuditPrefix) {
				t.Errorf("with nothing to record and no reader, a node sent a %v for %s", r.Op, r.Key)
			}
		})
		time.Sleep(time.Minute)
	})
}

func TestNothingChangesWhileTheAuditLogCannotBeWritten(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(2)
		c.CreateTopic(orders, 1)
		client := c.Client()
		admin := client.Admin()
		appendOrder(t, client)
		heal := c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			if r.Op == store.Claim && strings.HasPrefix(r.Key, format.AuditPrefix) {
				fate.Err = virtual.ErrInternal
			}
		})
		if err := admin.CommitAllOffsets(t.Context(), "billing", ordersAt(5)); err != nil {
			t.Fatal("an ordinary commit:", err)
		}
		appendOrder(t, client)
		for _, change := range []func(context.Context, *kadm.Client){
			func(ctx context.Context, a *kadm.Client) { a.CreateTopic(ctx, 1, -1, nil, "new") },
			func(ctx context.Context, a *kadm.Client) { a.DeleteTopic(ctx, orders) },
			func(ctx context.Context, a *kadm.Client) { a.DeleteRecords(ctx, ordersAt(1)) },
			func(ctx context.Context, a *kadm.Client) { a.DeleteGroup(ctx, "billing") },
			func(ctx context.Context, a *kadm.Client) { deleteOffsets(ctx, a, "billing") },
			func(ctx context.Context, a *kadm.Client) { a.CommitOffsets(ctx, "billing", ordersAt(1)) },
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			changer := c.Client()
			change(ctx, changer.Admin())
			cancel()
			changer.Kill()
		}
		time.Sleep(time.Minute)
		heal()
		time.Sleep(10 * time.Second)
		topics, err := admin.ListTopicsWithInternal(t.Context())
		commits, failed := admin.FetchOffsets(t.Context(), "billing")
		if err != nil || failed != nil || !slices.Equal(topics.Names(), []string{orders}) || commits[orders][0].At != 5 || len(c.ReadAll(orders)[0].Records) != 2 {
			t.Errorf("the topics are %v and the commits %v, or events are gone: %v", topics.Names(), commits, errors.Join(err, failed))
		}
	})
}

func TestAGroupFollowsTheAuditLogThroughAKillAndNoClientChangesIt(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		nodes, ctx := c.Start(3), t.Context()
		reader := c.Client(kgo.ConsumerGroup("siem"), kgo.ConsumeTopics(format.AuditTopic), c.RecommendedDialer())
		for i, n := range nodes {
			c.CreateTopic(fmt.Sprint("topic-", i), 1)
			for next := int64(2 * i); next < int64(2*i+2); {
				poll, cancel := context.WithTimeout(ctx, time.Minute)
				fetches := reader.PollRecords(poll, 1)
				events := fetches.Records()
				if cancel(); len(events) == 0 || events[0].Offset != next {
					t.Fatalf("in place of record %d came %v: %v", next, events, fetches.Err())
				}
				next++
			}
			if err := reader.CommitUncommittedOffsets(ctx); err != nil {
				t.Fatal(err)
			}
			n.Kill()
			c.Start(1)
		}
		client := c.Client()
		admin, all := client.Admin(), kadm.Offsets{format.AuditTopic: {0: {Topic: format.AuditTopic, At: -1}}}
		if commits, err := admin.FetchOffsets(ctx, "siem"); err != nil || commits[format.AuditTopic][0].At != 6 {
			t.Errorf("the group's commits are %v: %v", commits, err)
		}
		if topics, err := admin.ListTopicsWithInternal(ctx, format.AuditTopic); err != nil || !topics[format.AuditTopic].IsInternal {
			t.Errorf("it is described as %v: %v", topics, err)
		}
		_, deleted := admin.DeleteTopic(ctx, format.AuditTopic)
		trimmed, _ := admin.DeleteRecords(ctx, all)
		grown, _ := admin.UpdatePartitions(ctx, 2, format.AuditTopic)
		altered, _ := admin.AlterTopicConfigs(ctx, []kadm.AlterConfig{{Name: "retention.ms", Value: new("10000")}}, format.AuditTopic)
		if _, err := admin.CreateTopic(ctx, 1, -1, nil, format.AuditTopic); !errors.Is(err, kerr.TopicAlreadyExists) {
			t.Errorf("creating it ends with %v", err)
		}
		appended := client.ProduceSync(ctx, &kgo.Record{Topic: format.AuditTopic}).FirstErr()
		for i, err := range []error{deleted, trimmed.Error(), grown.Error(), altered[0].Err, appended} {
			if !errors.Is(err, kerr.TopicAuthorizationFailed) {
				t.Errorf("change %d ends with %v", i, err)
			}
		}
		time.Sleep(10 * time.Second)
		denied := map[string]bool{}
		for _, r := range auditRecords(t, c)[6:] {
			denied[r.Action] = r.Outcome == audit.Denied && r.Name == format.AuditTopic
		}
		if !denied["access.delete"] || !denied["access.write"] || !denied["access.alter"] || !denied["access.alter_configs"] {
			t.Errorf("the denials are %v", denied)
		}
	})
}

// Each change has a name of its own, so the cluster's state at the end shows which took effect.
func TestNoChangeLacksItsRecordThroughKillsFreezesAndAnAmbiguousStore(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const operators, rounds = 3, 8
		c.Start(3)
		c.CreateTopic(orders, 1)
		names, admin := []string{}, c.Client().Admin()
		for i := range operators * rounds {
			names = append(names, fmt.Sprint("n", i))
			for _, group := range []string{"rewound-", "deleted-"} {
				if err := admin.CommitAllOffsets(t.Context(), group+names[i], ordersAt(9)); err != nil {
					t.Fatal(err)
				}
			}
		}
		heal := c.Store.Fault(virtual.Flaky(0.1))
		var working sync.WaitGroup
		for round := range slices.Chunk(names, operators) {
			for _, name := range round {
				operator := c.Client().Admin()
				working.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
					defer cancel()
					operator.CreateTopic(ctx, 1, -1, nil, name)
					operator.CommitOffsets(ctx, "rewound-"+name, ordersAt(1))
					operator.DeleteGroup(ctx, "deleted-"+name)
				})
			}
			time.Sleep(rand.N(4 * time.Second))
			if victim := c.Nodes()[rand.N(3)]; rand.N(3) == 0 {
				virtual.For(3*time.Second, victim.Freeze())
			} else {
				victim.Kill()
				victim.Restart().AwaitReady()
			}
			working.Wait()
		}
		heal()
		time.Sleep(10 * time.Second)
		c.KillAll()
		c.Start(1)
		judgeRecords(t, auditRecords(t, c), effectsOf(t, c.Client().Admin(), names))
		c.Verify()
	})
}

// effectsOf says, for each action and name, whether that has happened.
func effectsOf(t *testing.T, admin *kadm.Client, names []string) map[string]bool {
	topics, err := admin.ListTopics(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	commitOf := func(group string) int64 {
		commits, err := admin.FetchOffsets(t.Context(), group)
		if err != nil && !errors.Is(err, kerr.GroupIDNotFound) {
			t.Fatal(err)
		}
		return commits[orders][0].At
	}
	effects := map[string]bool{}
	for _, name := range names {
		effects["topic.create "+name] = topics.Has(name)
		effects["offsets.rewind rewound-"+name] = commitOf("rewound-"+name) != 9
		effects["group.delete deleted-"+name] = commitOf("deleted-"+name) != 9
	}
	return effects
}

func judgeRecords(t *testing.T, records []audit.Record, effects map[string]bool) {
	last := map[string]audit.Record{} // by id
	for _, r := range records {
		if _, begun := last[r.ID]; r.ID != "" && begun == (r.Outcome == audit.Attempted) {
			t.Errorf("out of order: %+v", r)
		}
		last[r.ID] = r
	}
	possible, certain, happened := map[string]bool{}, map[string]bool{}, 0
	for _, r := range last {
		change := r.Action + " " + r.Name
		possible[change], certain[change] = possible[change] || r.Outcome != audit.Failed, certain[change] || r.Outcome == audit.Done
	}
	for change, effect := range effects {
		if effect && !possible[change] || !effect && certain[change] {
			t.Errorf("%s: it is %t that it happened, and the log says otherwise", change, effect)
		} else if effect {
			happened++
		}
	}
	if happened < len(effects)/4 {
		t.Errorf("only %d of %d changes happened, which tests little", happened, len(effects))
	}
}
