//go:build synctests

package virtual_test

import (
	"context"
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
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/audit"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/tools/trash"
	"driftlog/test/virtual"
)

// An operator's requests must succeed.
type operator struct {
	t *testing.T
	virtual.Client
}

func (o operator) did(_ any, err error) {
	if o.t.Helper(); err != nil {
		o.t.Fatal(err)
	}
}

func (o operator) trash() []format.TrashedTopic {
	o.t.Helper()
	topics, err := trash.List(o.t.Context(), o, "")
	o.did(nil, err)
	return topics
}

func (o operator) deleteOrders() format.TopicID {
	o.t.Helper()
	o.did(o.Admin().DeleteTopic(o.t.Context(), orders))
	return o.trash()[0].ID
}

func (o operator) restore(id format.TopicID, name string) {
	o.t.Helper()
	o.did(nil, trash.Restore(o.t.Context(), o, id, name))
}

func (o operator) keepTrashFor(d time.Duration) {
	o.t.Helper()
	outcome, err := o.Admin().AlterBrokerConfigs(o.t.Context(), []kadm.AlterConfig{{Name: catalog.TrashRetention, Value: new(fmt.Sprint(d.Milliseconds()))}})
	o.did(nil, err)
	o.did(nil, outcome[0].Err)
}

func appendTo(t *testing.T, client virtual.Client, topic string, values ...string) {
	t.Helper()
	for _, value := range values {
		if err := client.ProduceSync(t.Context(), &kgo.Record{Topic: topic, Key: []byte(value), Value: []byte(value)}).FirstErr(); err != nil {
			t.Fatal(err)
		}
	}
}

// wantValues takes them in order.
func wantValues(t *testing.T, c *virtual.Cluster, topic string, want ...string) {
	t.Helper()
	var got []string
	for _, log := range c.ReadAll(topic) {
		for _, r := range log.Records {
			got = append(got, string(r.Value))
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("%s has %q, want %q", topic, got, want)
	}
}

func wantNext(t *testing.T, consumer virtual.Client, want string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute) // a client may keep its Metadata for five
	defer cancel()
	for ctx.Err() == nil {
		if records := consumer.PollRecords(ctx, 1).Records(); len(records) > 0 {
			if got := string(records[0].Value); got != want {
				t.Fatalf("read %q, want %q", got, want)
			}
			return
		}
	}
	t.Fatalf("%q was never read", want)
}

func TestATransactionEndsInADeletedTopicAsItDoesElsewhere(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3, shapes["three-lanes"])
		c.CreateTopic(orders, 3)
		c.CreateTopic("fees", 3)
		ops, paying, failing := operator{t, c.Client()}, c.Client(kgo.TransactionalID("paying")), c.Client(kgo.TransactionalID("failing"))
		for value, client := range map[string]virtual.Client{"committed": paying, "aborted": failing} {
			ops.did(nil, client.BeginTransaction())
			appendTo(t, client, orders, value)
			appendTo(t, client, "fees", value)
		}
		id := ops.deleteOrders()
		ops.did(nil, paying.EndTransaction(t.Context(), kgo.TryCommit))
		ops.did(nil, failing.EndTransaction(t.Context(), kgo.TryAbort))
		time.Sleep(2 * time.Minute) // for packs, checkpoints and collection
		faults["kill-all"](c, nil)
		c.Owner("fees", 0)

		ops.restore(id, orders)
		wantValues(t, c, orders, "committed")
		wantValues(t, c, "fees", "committed")
	})
}

func TestAGroupGoesOnFromItsCommitsInARestoredTopic(t *testing.T) {
	for name, options := range map[string][]kgo.Opt{
		"classic":             {kgo.ConsumeTopics(orders)},
		"server-side":         {kgo.ConsumeTopics(orders), kgo.ServerSideBalancer()},
		"server-side,pattern": {kgo.ConsumeTopics("ord.*"), kgo.ConsumeRegex(), kgo.ServerSideBalancer()},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				c.Start(2)
				c.CreateTopic(orders, 1)
				c.CreateTopic("later", 1)
				join := func() virtual.Client {
					return c.Client(append(options, kgo.ConsumerGroup("billing"), kgo.DisableAutoCommit())...)
				}
				ops, producer, member := operator{t, c.Client()}, c.Client(), join()
				appendTo(t, producer, orders, "first", "second")
				wantNext(t, member, "first")
				ops.did(nil, member.CommitUncommittedOffsets(t.Context()))
				member.Close()

				id := ops.deleteOrders()
				member = join()
				time.Sleep(3 * time.Minute) // in which commits expire twice
				if commits, err := ops.Admin().FetchOffsets(t.Context(), "billing"); err != nil || len(commits) > 0 {
					t.Errorf("the deleted topic's commits are shown as %v, %v", commits, err)
				}
				ops.restore(id, orders)
				wantNext(t, member, "second")
				ops.did(nil, member.CommitUncommittedOffsets(t.Context()))

				ops.restore(ops.deleteOrders(), orders) // under clients that have its id
				appendTo(t, producer, orders, "third")
				wantNext(t, member, "third")
			})
		})
	}
}

// One node sleeps through the deletion, wakes with no way to the catalog's slots, and has a client that appends by name.
func TestARestoredTopicGetsNothingThatWasMeantForTheNewOneOfItsName(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		nodes := c.Start(3, shapes["one-lane"])
		c.CreateTopic(orders, 1)
		owner := c.Owner(orders, 0)
		sleeper := nodes[(slices.Index(nodes, owner)+1)%len(nodes)]
		appendTo(t, c.Client(), orders, "old")
		thaw := sleeper.Freeze()
		time.Sleep(5 * time.Second)
		ops := operator{t, c.Client(kgo.SeedBrokers(owner.Address))}
		ops.did(nil, ops.Admin().CommitAllOffsets(t.Context(), "billing", ordersAt(1)))
		deletedAt, id := time.Now(), ops.deleteOrders()
		ops.did(ops.Admin().CreateTopic(t.Context(), 1, -1, nil, orders))
		if err := trash.Restore(t.Context(), ops, id, orders); !errors.Is(err, kerr.TopicAlreadyExists) {
			t.Errorf("restoring it over the new topic got %v", err)
		}
		heal := c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			fate.Lost = fate.Lost || r.Node == sleeper && strings.Contains(r.Key, "catalog")
		})
		var restored error
		var restoring sync.WaitGroup
		restoring.Go(func() {
			const doubtAfter = 17 * time.Second // for which a node may go by a catalog that it cannot confirm
			if restored = trash.Restore(t.Context(), ops, id, "old-orders"); time.Since(deletedAt) < doubtAfter {
				t.Errorf("it has another name %v after its deletion", time.Since(deletedAt))
			}
		})
		virtual.For(2*time.Second, thaw)
		byName := c.Client(kgo.SeedBrokers(sleeper.Address), kgo.MaxVersions(kversion.V2_7_0()), kgo.UnknownTopicRetries(-1))
		appendTo(t, byName, orders, "new")
		restoring.Wait()
		ops.did(nil, restored)
		heal()

		wantValues(t, c, "old-orders", "old")
		wantValues(t, c, orders, "new")
		commits, err := ops.Admin().FetchOffsets(t.Context(), "billing")
		if commit, _ := commits.Lookup("old-orders", 0); err != nil || len(commits) != 1 || commit.At != 1 {
			t.Errorf("the commits are %v, %v", commits, err)
		}
	})
}

func TestATopicWhoseStayEndsIsPurgedOnTheRecordAndLeavesTheBucket(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(2)
		c.CreateTopic(orders, 2)
		ops := operator{t, c.Client()}
		ops.keepTrashFor(3 * time.Minute)
		appendTo(t, ops.Client, orders, "a", "b", "c")
		ops.restore(ops.deleteOrders(), orders)
		id := ops.deleteOrders()
		packs := func() int {
			listed, err := c.Store.Objects.List(t.Context(), "packs/", "", 1000)
			ops.did(nil, err)
			return len(listed)
		}
		faults["kill-all"](c, nil)
		time.Sleep(170 * time.Second)
		if _, page := c.Nodes()[0].Get("/api/overview"); len(ops.trash()) != 1 || packs() == 0 || !strings.Contains(page, `"Trash":[{"topic":"orders","id":1,`) {
			t.Fatalf("before its time the trash has %v, the bucket %d packs, and the console %s", ops.trash(), packs(), page)
		}
		c.Await("its packs are gone", func() bool { return packs() == 0 })
		if err := trash.Restore(t.Context(), ops, id, orders); !errors.Is(err, kerr.UnknownTopicID) || len(ops.trash()) > 0 {
			t.Errorf("restoring it got %v, and the trash has %v", err, ops.trash())
		}
		var got []string
		for _, r := range auditRecords(t, c) {
			if r.Outcome == audit.Attempted && r.Name == orders {
				got = append(got, fmt.Sprint(r.Action, " ", r.Via, " ", r.Details))
			}
		}
		const deleted = "topic.delete kafka map[id:1 kept_ms:180000]"
		if want := []string{deleted, "topic.undelete kafka map[as:orders id:1]", deleted, "topic.purge node map[cause:expired id:1]"}; !slices.Equal(got[1:], want) {
			t.Errorf("the audit log has %q", got)
		}
	})
}

func TestARestorationThatRacesWithExpiryAndAFaultGetsAllOrNothing(t *testing.T) {
	for _, fault := range []string{"kill", "freeze", "cut-from-store", "flaky-store"} {
		t.Run(fault, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				const stay = 10 * time.Second
				c.Start(3, shapes["three-lanes"])
				c.CreateTopic("other", 3)
				operator{t, c.Client()}.keepTrashFor(stay)
				for round := range int32(3) {
					ops := operator{t, c.Client()}
					c.CreateTopic(orders, 3)
					appendTo(t, ops.Client, orders, "a", "b", "c", "d", "e")
					id := ops.deleteOrders()
					time.Sleep(stay - rand.N(4*time.Second))
					var outcome error
					var restoring sync.WaitGroup
					restoring.Go(func() {
						time.Sleep(rand.N(4 * time.Second))
						for range 20 {
							if outcome = trash.Restore(t.Context(), ops, id, orders); outcome == nil || errors.Is(outcome, kerr.UnknownTopicID) {
								break
							}
							time.Sleep(time.Second)
						}
					})
					faults[fault](c, c.Owner("other", round))
					restoring.Wait()
					time.Sleep(30 * time.Second)
					topics, err := c.Client().Admin().ListTopics(t.Context())
					if t.Log("the restoration got", outcome); err != nil || topics.Has(orders) != (outcome == nil) || len(ops.trash()) > 0 {
						t.Fatalf("the topics are %v (%v), and the trash has %v", topics.Names(), err, ops.trash())
					}
					if outcome == nil {
						wantValues(t, c, orders, "a", "b", "c", "d", "e")
						ops.did(nil, trash.Purge(t.Context(), ops, ops.deleteOrders()))
					}
				}
			})
		})
	}
}

func TestKafkasOwnRequestsNeitherPassNorLiftAProtection(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		only := c.Start(1)[0]
		ops := operator{t, c.Client()}
		ops.did(ops.Admin().CreateTopic(t.Context(), 1, -1, map[string]*string{catalog.Protection: new("true")}, orders))
		appendTo(t, ops.Client, orders, "a")
		replaced, err := ops.Admin().AlterTopicConfigsState(t.Context(), []kadm.AlterConfig{{Name: "retention.ms", Value: new("-1")}}, orders)
		ops.did(nil, err)
		ops.did(nil, replaced[0].Err)
		trimmed, _ := ops.Admin().DeleteRecords(t.Context(), ordersAt(1))
		if _, err := ops.Admin().DeleteTopic(t.Context(), orders); !errors.Is(err, kerr.PolicyViolation) || !errors.Is(trimmed.Error(), kerr.PolicyViolation) {
			t.Errorf("a deletion got %v, and a trim %v", err, trimmed.Error())
		}
		wantValues(t, c, orders, "a")
		if _, page := only.Get("/api/overview"); !strings.Contains(page, `"Protected":true`) {
			t.Errorf("the console has %s", page)
		}
		time.Sleep(30 * time.Second) // refusals are written in summary
		refusals := slices.DeleteFunc(auditRecords(t, c), func(r audit.Record) bool { return r.Reason != catalog.ErrProtected.Error() })
		if len(refusals) != 2 {
			t.Errorf("the audit log has %+v", refusals)
		}
	})
}
