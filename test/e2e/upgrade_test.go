//go:build upgrade

package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/console"
	"driftlog/internal/format"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

// These tests run two builds together: this one, and the earlier one that "make test-upgrade" builds from history.

// A mixed cluster begins on the old build.
type mixed struct {
	*localcluster.Cluster
	t   *testing.T
	ctx context.Context
	old string
}

func startMixed(t *testing.T, flags ...string) *mixed {
	return startOn(t, earlierBuild(t, "OLD_DRIFTLOG"), flags...)
}

func earlierBuild(t *testing.T, variable string) string {
	if os.Getenv(variable) == "" {
		t.Fatalf(`%s is not set: run "make test-upgrade"`, variable)
	}
	return os.Getenv(variable)
}

func startOn(t *testing.T, old string, flags ...string) *mixed {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	t.Cleanup(cancel)
	m := &mixed{t: t, ctx: ctx, old: old}
	m.Cluster = startCluster(ctx, t, localcluster.Config{InMemory: true, Node: localcluster.Options{Binary: m.old, Flags: flags}})
	return m
}

func (m *mixed) addNodes(count int) []*localcluster.Node {
	nodes, err := m.AddNodes(m.ctx, count)
	must(m.t, err)
	return nodes
}

// onBucket runs a command that takes --store.
func (m *mixed) onBucket(program, line string) (string, error) {
	cmd := exec.CommandContext(m.ctx, program, append(strings.Fields(line), "--store", m.StoreURL, "--s3-endpoint", m.StoreEndpoint)...)
	cmd.Env, cmd.Stdin = m.Environment("operator"), strings.NewReader(rootPassword)
	said, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", line, err, said)
	}
	return string(said), err
}

func (m *mixed) succeeds(program, line, want string) {
	m.t.Helper()
	if said, err := m.onBucket(program, line); err != nil || !strings.Contains(said, want) {
		m.t.Fatalf("%s says %q, %v; want %q", line, said, err, want)
	}
}

func (m *mixed) isRefused(line, want string) {
	m.t.Helper()
	if said, err := m.onBucket(binary, line); err == nil || !strings.Contains(said, want) {
		m.t.Fatalf("%s says %q, %v; want a refusal with %q", line, said, err, want)
	}
}

// swap gives a node another build.
func (m *mixed) swap(node *localcluster.Node, program string) {
	m.t.Helper()
	if node.Running() {
		must(m.t, node.Terminate())
	}
	node.Binary = program
	must(m.t, node.Restart(m.ctx))
}

// awaitMetric waits until each of the nodes has a line that begins so.
func (m *mixed) awaitMetric(line string, nodes ...*localcluster.Node) {
	m.t.Helper()
	for _, node := range nodes {
		eventually(m.ctx, m.t, func() error {
			if page, err := get(m.ctx, "http://"+node.HTTPAddr+"/metrics"); !strings.Contains(page, "\n"+line) {
				return fmt.Errorf("%s has no %q: %v", node.Name, line, err)
			}
			return nil
		})
	}
}

// wantNoComplaints looks for what either build logs when it meets something that it cannot read or write.
func (m *mixed) wantNoComplaints() {
	m.t.Helper()
	for _, node := range m.Nodes() {
		log, err := os.ReadFile(node.LogPath)
		must(m.t, err)
		for line := range strings.Lines(string(log)) {
			for _, complaint := range []string{"newer format", "damaged", "could not be read back", "cannot serve the groups", "cannot serve a shard", "panic"} {
				if strings.Contains(line, complaint) && !strings.Contains(line, "CRC32C") {
					m.t.Fatalf("%s logged %s", node.Name, line)
				}
			}
		}
	}
}

// awaitOneCrew waits until the lanes have merged, and every node is in the crew of the one that is left.
func (m *mixed) awaitOneCrew() {
	m.t.Helper()
	comesToShow(m.ctx, m.t, "http://"+m.Running()[0].HTTPAddr+"/api/overview", func(o console.Overview) bool {
		busy := slices.DeleteFunc(o.Lanes, func(l console.Lane) bool { return l.Partitions == 0 })
		return len(busy) == 1 && busy[0].Owner != nil && len(busy[0].Members) == len(m.Running())-1
	})
}

// joinGroup reads a topic as a group's only member, and counts how often it is given its partitions.
func (m *mixed) joinGroup(tp *topic) (assignments, read *atomic.Int64) {
	assignments, read = new(atomic.Int64), new(atomic.Int64)
	member := connect(m.t, m.Brokers(), kgo.ConsumerGroup("readers"), kgo.ConsumeTopics(tp.name), kgo.HeartbeatInterval(5*time.Second),
		kgo.OnPartitionsAssigned(func(context.Context, *kgo.Client, map[string][]int32) { assignments.Add(1) }))
	inBackground(m.ctx, m.t, func(ctx context.Context) { read.Add(int64(member.PollFetches(ctx).NumRecords())) })
	return assignments, read
}

// awaitAcknowledged only counts. An audit of millions of events would hold the reader up for longer than it waits.
func (f *follower) awaitAcknowledged(ctx context.Context) {
	f.topic.t.Helper()
	ends := map[int32]int64{}
	for _, sent := range f.topic.acknowledged() {
		ends[sent.Partition] = max(ends[sent.Partition], sent.Offset+1)
	}
	eventually(ctx, f.topic.t, func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		for partition, end := range ends {
			if read := int64(len(f.log[partition])); read < end {
				return fmt.Errorf("%d of partition %d's %d events have been read", read, partition, end)
			}
		}
		return nil
	})
}

func TestUpgradeRollBackAndUpgradeAgainUnderLoad(t *testing.T) {
	t.Parallel()
	t.Run("in one crew", func(t *testing.T) { rollUnderLoad(t, "--lane-load=1GiB") })
	t.Run("with a lane a node", func(t *testing.T) { rollUnderLoad(t, "--lane-load=0") })
}

func rollUnderLoad(t *testing.T, laneLoad string) {
	m := startMixed(t, laneLoad, "--first-lanes=1", "--producer-expiry=2s") // so that each build reads the other's spills
	nodes := m.addNodes(3)
	payments := createTopic(m.ctx, t, m.Brokers(), "payments", 24)
	traffic, reader := startLoad(m.ctx, payments, m.Brokers()), payments.follow(m.ctx, m.Brokers())
	assignments, read := m.joinGroup(payments)
	began := time.Now()
	carryOn := func() {
		t.Helper()
		m.awaitMetric("driftlog_members 3\n", nodes...)
		if laneLoad == "--lane-load=0" {
			m.awaitMetric("driftlog_lanes_owned 1\n", nodes...)
		}
		payments.produce(m.ctx, m.Brokers(), int(payments.partitions)) // by a producer that then falls idle
		for _, node := range nodes {
			client := admin(t, []string{node.KafkaAddr})
			createTopic(m.ctx, t, []string{node.KafkaAddr}, "scratch", 3)
			_, err := client.DeleteTopic(m.ctx, "scratch")
			must(t, err)
		}
		traffic.waitForProgress(m.ctx)
		reader.awaitAcknowledged(m.ctx)
		t.Logf("after %v, %d events", time.Since(began).Round(time.Second), len(payments.acknowledged()))
	}
	carryOn()

	for _, node := range nodes {
		m.isRefused("upgrade", node.KafkaAddr+" reads only version 2")
		m.swap(node, binary)
		carryOn()
	}
	m.succeeds(m.old, "verify", "")
	for _, node := range nodes { // back, and by a crash
		node.Kill()
		m.swap(node, m.old)
		carryOn()
	}
	for _, node := range nodes {
		node.Kill()
		m.swap(node, binary)
		carryOn()
	}
	m.raise("")
	m.succeeds(binary, "upgrade --json", `"raised":false`)
	m.awaitMetric(fmt.Sprintf("driftlog_write_version %d\n", format.Newest), nodes...)
	carryOn()
	m.wantNoComplaints()

	traffic.stop()
	traffic.audit(m.ctx, m.Brokers())
	reader.awaitAcknowledged(m.ctx)
	reader.audit(m.ctx)
	m.succeeds(binary, "verify", "")
	if assignments.Load() != 1 || read.Load() == 0 {
		t.Errorf("a group's member was given its partitions %d times, and read %d events", assignments.Load(), read.Load())
	}
	t.Logf("%d events were acknowledged and read", len(payments.acknowledged()))
	must(t, nodes[0].Terminate())
	m.wantNoStart(nodes[0], m.old, tooNew)
}

func TestUpgradeRollsBackToProducersInTheNewBuildsCheckpointParts(t *testing.T) {
	const partitions, producers = 128, 12 // more pairs than a checkpoint's root holds
	m := startMixed(t)
	node := m.addNodes(1)[0]
	crowd := createTopic(m.ctx, t, m.Brokers(), "crowd", partitions)
	m.swap(node, binary)
	send := func() (offset int64) {
		client := connect(t, m.Brokers())
		eventually(m.ctx, t, func() (err error) {
			offset, _, err = sendBatch(m.ctx, m.Cluster, client, crowd.name, numberedBatch(1<<40, 0))
			return err
		})
		return offset
	}
	original := send()
	for range producers {
		crowd.produce(m.ctx, m.Brokers(), partitions)
	}
	listing := m.StoreEndpoint + "/" + localstore.DefaultBucket + "?list-type=2&prefix=log/" + format.CheckpointPartsPrefix(0)
	eventually(m.ctx, t, func() error { // two, so that the first one's root has landed
		crowd.produce(m.ctx, m.Brokers(), 1)
		if page, err := get(m.ctx, listing); strings.Count(page, "<Key>") < 2 {
			time.Sleep(time.Second)
			return fmt.Errorf("too few parts: %s, %v", page, err)
		}
		return nil
	})
	node.Kill()
	m.swap(node, m.old)
	if retried := send(); retried != original {
		t.Errorf("a retry is given offset %d, and its original has %d", retried, original)
	}
	m.wantNoComplaints()
}

// Each build feeds the other's replica.
func TestUpgradeKeepsAReaderInAnotherZoneFed(t *testing.T) {
	const partitions = 600
	for name, ownerFirst := range map[string]bool{"the owner first": true, "the relay first": false} {
		t.Run(name, func(t *testing.T) {
			m := startMixed(t, "--zone=a")
			owner := m.addNodes(1)[0]
			payments := createTopic(m.ctx, t, m.Brokers(), "payments", partitions)
			relay, err := m.NewNode()
			must(t, err)
			relay.Flags = []string{"--zone=b"}
			m.swap(relay, m.old)
			payments.trickle(m.ctx, m.Brokers())
			reader := payments.follow(m.ctx, m.Brokers(), kgo.Rack("b"))
			reader.waitToBeServedBy(m.ctx, relay)
			order := []*localcluster.Node{owner, relay}
			if !ownerFirst {
				slices.Reverse(order)
			}
			for _, node := range order {
				m.swap(node, binary)
				m.awaitOneCrew()
				reader.waitToBeServedBy(m.ctx, relay)
				reader.audit(m.ctx)
			}
			m.wantNoComplaints()
		})
	}
}
