//go:build synctests

package virtual_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/tools/importer"
	"driftlog/test/virtual"
)

// A migration is two clusters of one node. The source has ten events in orders.
type migration struct {
	t        *testing.T
	from, to operator
	config   importer.Config
	// source and target see the importer's requests to each cluster.
	source, target tap

	mu       sync.Mutex
	warnings []string
}

func startMigration(t *testing.T, c *virtual.Cluster) *migration {
	source := c.Start(1)[0]
	c.CreateTopic(orders, 1)
	m := migrate(t, c, operator{t, c.Client(kgo.SeedBrokers(source.Address))}, source)
	appendTo(t, m.from.Client, orders, strings.Split("0123456789", "")...)
	return m
}

// migrate starts the target.
func migrate(t *testing.T, c *virtual.Cluster, from operator, source *virtual.Node) *migration {
	_, elsewhere := c.Store.NewBucket("target")
	target, host := c.Start(1, elsewhere)[0], c.ClientHost()
	m := &migration{t: t, from: from, to: operator{t, c.Client(kgo.SeedBrokers(target.Address))}}
	m.config = importer.Config{
		Source: []kgo.Opt{kgo.SeedBrokers(source.Address), m.source.dialer(host.Dial)},
		Target: []kgo.Opt{kgo.SeedBrokers(target.Address), m.target.dialer(host.Dial)},
		Topics: []string{"*"}, Groups: []string{"*"}, Show: func(importer.Progress) {},
		Warn: func(format string, args ...any) {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.warnings = append(m.warnings, fmt.Sprintf(format, args...))
		},
	}
	return m
}

func (m *migration) cutOver() *importer.Report {
	m.t.Helper()
	report, err := importer.Run(m.t.Context(), m.config)
	m.to.did(nil, err)
	return report
}

// followerLag is enough for each of a follower's steps to come round.
const followerLag = 15 * time.Second

// follow returns once the follower has caught up. Its result comes when it ends.
func (m *migration) follow() <-chan error {
	config, ended, gone := m.config, make(chan error, 1), make(chan struct{})
	config.Follow = true
	go func() {
		defer close(gone)
		_, err := importer.Run(m.t.Context(), config)
		ended <- err
	}()
	m.t.Cleanup(func() { <-gone })
	time.Sleep(followerLag)
	return ended
}

func (o operator) commitOrders(group string, offset int64) {
	o.t.Helper()
	var offsets kadm.Offsets
	offsets.AddOffset(orders, 0, offset, -1)
	o.did(nil, o.Admin().CommitAllOffsets(o.t.Context(), group, offsets))
}

// wantCommit takes -1 for none.
func (o operator) wantCommit(group string, want int64) {
	o.t.Helper()
	commits, err := o.Admin().FetchOffsets(o.t.Context(), group)
	got, has := commits.Lookup(orders, 0)
	if err != nil || has != (want >= 0) || has && got.At != want {
		o.t.Errorf("%s has %+v (%v), want %d", group, got, err, want)
	}
}

func (o operator) wantOrdersBetween(start, end int64) {
	o.t.Helper()
	starts, err := o.Admin().ListStartOffsets(o.t.Context(), orders)
	o.did(nil, err)
	ends, err := o.Admin().ListEndOffsets(o.t.Context(), orders)
	if from, to := starts[orders][0].Offset, ends[orders][0].Offset; err != nil || from != start || to != end {
		o.t.Errorf("the offsets are %d to %d (%v), want %d to %d", from, to, err, start, end)
	}
}

func TestAnImportDropsTheCommitsThatItsSourceDropsUntilTheGroupOrTheTopicHasMoved(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		m := startMigration(t, c)
		for _, group := range []string{"rebuilt", "moved", "tidied"} {
			m.from.commitOrders(group, 5)
		}
		ended := m.follow()
		m.to.wantCommit("rebuilt", 5)
		m.to.commitOrders("moved", 7)
		m.to.commitOrders("native", 2)
		m.from.did(m.from.Admin().DeleteGroups(t.Context(), "rebuilt", "moved"))
		m.cutOver()
		m.to.did(nil, <-ended)
		m.from.did(m.from.Admin().DeleteGroup(t.Context(), "tidied"))
		m.cutOver()
		for group, want := range map[string]int64{"rebuilt": -1, "moved": 7, "native": 2, "tidied": 5} {
			m.to.wantCommit(group, want)
		}
	})
}

func TestAFollowerThatKeepsUpDeletesWhatItsSourceDeletes(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		m := startMigration(t, c)
		m.follow()
		var before kadm.Offsets
		before.AddOffset(orders, 0, 7, -1)
		m.from.did(m.from.Admin().DeleteRecords(t.Context(), before))
		time.Sleep(followerLag)
		m.to.wantOrdersBetween(7, 10)
	})
}

func TestAFollowerCopiesNothingOfATopicThatTakesItsSourcesName(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		m := startMigration(t, c)
		m.from.commitOrders("billing", 5)
		ended, fetching, remade := m.follow(), make(chan struct{}), make(chan struct{})
		m.source.beforeNext(kmsg.Fetch, "", func() { close(fetching); <-remade })
		appendTo(t, m.from.Client, orders, "last")
		<-fetching
		m.from.deleteOrders()
		m.from.did(m.from.Admin().CreateTopic(t.Context(), 1, -1, nil, orders))
		m.from.PurgeTopicsFromClient(orders)
		appendTo(t, m.from.Client, orders, strings.Split("abcdefghijkl", "")...)
		close(remade)
		if err := <-ended; err == nil || !strings.Contains(err.Error(), "earlier topic of that name") {
			t.Errorf("the follower ends with %v", err)
		}
		m.to.wantOrdersBetween(0, 10)
		m.to.wantCommit("billing", 5)
	})
}

func TestAnImportHonoursOrReportsEachEntryOfItsLists(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		m := startMigration(t, c)
		m.from.did(m.from.Admin().CreateTopic(t.Context(), 1, -1, nil, "scratch"))
		for _, group := range []string{"billing", "shipping", "team/a", "other"} {
			m.from.commitOrders(group, 5)
		}
		m.config.Groups = []string{"billing", ".*"}
		if _, err := importer.Run(t.Context(), m.config); err == nil || !strings.Contains(err.Error(), `".*"`) {
			t.Errorf("a pattern that matches no group gets %v", err)
		}
		m.config.Groups, m.config.Exclude = []string{"billing", " shipping", " team/*"}, []string{"absent", " scratch"}
		if topics := m.cutOver().Topics; len(topics) != 1 || topics[0].Earlier {
			t.Errorf("it has cut over %+v", topics)
		}
		for group, want := range map[string]int64{"billing": 5, "shipping": 5, "team/a": 5, "other": -1} {
			m.to.wantCommit(group, want)
		}
		if !slices.ContainsFunc(m.warnings, func(w string) bool { return strings.Contains(w, `"absent"`) }) {
			t.Errorf("its warnings are %q", m.warnings)
		}
	})
}

func (o operator) trimOrders(before int64) error {
	deleted, err := o.Admin().DeleteRecords(o.t.Context(), kadm.Offsets{orders: {0: {Topic: orders, At: before}}})
	return cmp.Or(err, deleted.Error())
}

func TestAnImportsLockLiftsNoProtection(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		m := startMigration(t, c)
		m.followAndStop()
		m.to.configureOrders("deletion.protection=true")
		m.from.did(nil, m.from.trimOrders(4))
		if err := m.to.trimOrders(10); !errors.Is(err, kerr.PolicyViolation) {
			t.Errorf("the trim of a protected topic gets %v", err)
		}
		m.wantRefusal("which deletion.protection keeps")
		m.to.wantOrdersBetween(0, 10)

		m.to.configureOrders("deletion.protection=false")
		m.from.configureOrders("deletion.protection=true")
		m.cutOver()
		if err := m.to.trimOrders(10); !errors.Is(err, kerr.PolicyViolation) {
			t.Errorf("the trim of a protected topic's copy gets %v", err)
		}
		m.to.wantOrdersBetween(4, 10)
	})
}

func TestAnImportGoesOnIfAnotherAddsTheSamePartitionsFirst(t *testing.T) {
	for name, before := range map[string]kmsg.Key{"its request": kmsg.CreatePartitions, "its look at the target": kmsg.Metadata} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				m := startMigration(t, c)
				m.followAndStop()
				m.from.did(m.from.Admin().CreatePartitions(t.Context(), 1, orders))
				overtake := func() {
					m.from.did(m.from.Admin().CreatePartitions(t.Context(), 1, orders))
					m.to.did(m.to.Admin().CreatePartitions(t.Context(), 2, orders))
				}
				m.source.beforeNext(kmsg.DescribeConfigs, "", func() { m.target.beforeNext(before, "", overtake) })
				if ends := m.cutOver().Topics[0].Ends; len(ends) != 3 {
					t.Errorf("the topic ends at %v", ends)
				}
			})
		})
	}
}
