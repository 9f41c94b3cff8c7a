//go:build upgrade

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"driftlog/internal/console"
	"driftlog/internal/format"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

// These tests run two builds together: this one, and the release that "make test-upgrade" builds from history.

const tooNew = "written in a newer format: upgrade this node"

// A mixed cluster begins on the old build.
type mixed struct {
	*localcluster.Cluster
	t   *testing.T
	ctx context.Context
	old string
}

func startMixed(t *testing.T, flags ...string) *mixed {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	t.Cleanup(cancel)
	m := &mixed{t: t, ctx: ctx, old: os.Getenv("OLD_DRIFTLOG")}
	if m.old == "" {
		t.Fatal(`OLD_DRIFTLOG is not set: run "make test-upgrade"`)
	}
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

// raise waits out the heartbeats of old nodes that were killed or paused.
func (m *mixed) raise() {
	eventually(m.ctx, m.t, func() error {
		_, err := m.onBucket(binary, "upgrade")
		return err
	})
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

func (m *mixed) whilePaused(f func()) {
	for _, node := range m.Running() {
		node.Pause()
		defer node.Resume()
	}
	f()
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

func (m *mixed) wantStatus(write format.Version, upgraded int) {
	m.t.Helper()
	eventually(m.ctx, m.t, func() error {
		said, err := exec.CommandContext(m.ctx, binary, "status", "--json", "--brokers", strings.Join(m.Brokers(), ",")).Output()
		var status struct {
			WriteVersion format.Version `json:"write_version"`
		}
		newest := fmt.Sprintf(`"newest_version":%d`, format.Newest)
		if err != nil || json.Unmarshal(said, &status) != nil || status.WriteVersion != write || strings.Count(string(said), newest) != upgraded {
			return fmt.Errorf("the status is %s, %v", said, err)
		}
		return nil
	})
}

// wantNothingForwarded is for nodes of the new build, which must not count on one another before the raise.
func (m *mixed) wantNothingForwarded() {
	m.t.Helper()
	for _, node := range m.Running() {
		if page, err := get(m.ctx, "http://"+node.HTTPAddr+"/metrics"); !strings.Contains(page, "\ndriftlog_forwarded_bytes_total 0\n") {
			m.t.Fatalf("%s has forwarded appends: %v", node.Name, err)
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

func TestUpgradeRollBackUpgradeAgainAndRaiseUnderLoad(t *testing.T) {
	m := startMixed(t, "--producer-expiry=2s") // so that the old build forgets, and the new one would spill
	nodes := m.addNodes(3)
	payments := createTopic(m.ctx, t, m.Brokers(), "payments", 24)
	traffic, reader := startLoad(m.ctx, payments, m.Brokers()), payments.follow(m.ctx, m.Brokers())
	assignments, read := m.joinGroup(payments)
	began := time.Now()
	raised := false
	carryOn := func() {
		t.Helper()
		m.awaitMetric("driftlog_members 3\n", nodes...)
		if !raised {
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

	for i, node := range nodes {
		m.isRefused("upgrade", node.KafkaAddr+" reads only version 1")
		m.swap(node, binary)
		carryOn()
		m.wantStatus(format.Oldest, i+1)
	}
	m.succeeds(binary, "upgrade --dry-run", "can be raised")
	m.whilePaused(func() { m.succeeds(m.old, "verify", "") }) // which takes what running nodes delete for damage
	for _, node := range nodes {                              // back, and by a crash
		node.Kill()
		m.swap(node, m.old)
		carryOn()
	}
	m.wantStatus(format.Oldest, 0)
	for _, node := range nodes {
		node.Kill()
		m.swap(node, binary)
		carryOn()
	}

	m.wantNothingForwarded()

	m.raise()
	raised = true
	m.awaitMetric(fmt.Sprintf("driftlog_write_version %d\n", format.Newest), nodes...)
	m.wantStatus(format.Newest, len(nodes))
	m.succeeds(binary, "upgrade --json", `"raised":false`)
	carryOn()
	m.wantNoComplaints()

	must(t, nodes[0].Terminate())
	nodes[0].Binary = m.old
	if err := nodes[0].Restart(m.ctx); err == nil || !strings.Contains(err.Error(), tooNew) {
		t.Fatalf("an old node after the raise: %v", err)
	}
	m.swap(nodes[0], binary)
	carryOn()

	traffic.stop()
	traffic.audit(m.ctx, m.Brokers())
	reader.awaitAcknowledged(m.ctx)
	reader.audit(m.ctx)
	m.succeeds(binary, "verify", "")
	if assignments.Load() != 1 || read.Load() == 0 {
		t.Errorf("a group's member was given its partitions %d times, and read %d events", assignments.Load(), read.Load())
	}
	t.Logf("%d events were acknowledged and read", len(payments.acknowledged()))
}

func TestUpgradeMergesALightLoadsLanesOnlyAfterTheRaise(t *testing.T) {
	m := startMixed(t)
	nodes := m.addNodes(3)
	m.awaitMetric("driftlog_members 3\n", nodes...)
	payments := createTopic(m.ctx, t, m.Brokers(), "payments", 24)
	payments.trickle(m.ctx, m.Brokers())
	reader := payments.follow(m.ctx, m.Brokers())
	assignments, read := m.joinGroup(payments)
	for _, node := range nodes {
		m.swap(node, binary)
		m.awaitMetric("driftlog_lanes_owned 1\n", nodes...)
	}
	m.wantNothingForwarded()
	m.raise()
	m.awaitOneCrew()
	payments.produce(m.ctx, m.Brokers(), 100)
	reader.audit(m.ctx)
	payments.audit(m.ctx, m.Brokers())
	m.succeeds(binary, "verify", "")
	m.wantNoComplaints()
	if assignments.Load() != 1 || read.Load() == 0 {
		t.Errorf("a group's member was given its partitions %d times, and read %d events", assignments.Load(), read.Load())
	}
}

func TestUpgradeLeavesAnOldNodeThatSleptThroughItNothingToServe(t *testing.T) {
	m := startMixed(t)
	nodes := m.addNodes(3)
	sleeper, others := nodes[0], nodes[1:]
	payments := createTopic(m.ctx, t, m.Brokers(), "payments", 12)
	for _, node := range others {
		m.swap(node, binary)
	}
	payments.trickle(m.ctx, m.Brokers())
	m.awaitMetric("driftlog_lanes_owned 1\n", nodes...)
	sleeper.Pause()
	m.isRefused("upgrade", sleeper.KafkaAddr+" reads only version 1")
	m.raise()
	m.awaitMetric(fmt.Sprintf("driftlog_write_version %d\n", format.Newest), others...)
	payments.produce(m.ctx, []string{others[0].KafkaAddr}, 100)
	sleeper.Resume()

	eventually(m.ctx, t, func() error {
		if !strings.Contains(sleeper.LogTail(), tooNew) {
			return fmt.Errorf("the old node does not say why it is left out")
		}
		return nil
	})
	m.awaitMetric("driftlog_members 1\n", sleeper)
	m.awaitMetric("driftlog_lanes_owned 0\n", sleeper)

	// It takes no lane even when it is the last node, though it would be the only one to.
	for _, node := range others {
		node.Kill()
	}
	eventually(m.ctx, t, func() error {
		if !strings.Contains(sleeper.LogTail(), "object segments/") && !strings.Contains(sleeper.LogTail(), "object checkpoints/") {
			return fmt.Errorf("the old node has yet to try a lane")
		}
		return nil
	})
	m.awaitMetric("driftlog_lanes_owned 0\n", sleeper)
	must(t, sleeper.Terminate())
	must(t, localcluster.StartNodes(m.ctx, others...))
	payments.produce(m.ctx, m.Brokers(), 100)
	payments.audit(m.ctx, m.Brokers())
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

// The new build neither feeds a relay nor is one, so the reader is served in its zone only before and after.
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
				m.awaitMetric("driftlog_lanes_owned 1\n", owner, relay)
				reader.waitToBeServedBy(m.ctx, owner, relay)
				reader.audit(m.ctx)
			}
			m.raise()
			m.awaitOneCrew()
			reader.waitToBeServedBy(m.ctx, relay)
			reader.audit(m.ctx)
			m.wantNoComplaints()
		})
	}
}

func TestUpgradeRecordsTheSecurityThatTheNodesShare(t *testing.T) {
	m := startMixed(t, "--sasl=SCRAM-SHA-512", "--super-users=root")
	m.succeeds(m.old, "user set root --password-stdin", "")
	nodes := m.addNodes(2)
	asRoot := func(topic string) {
		t.Helper()
		root := connect(t, m.Brokers(), kgo.SASL(scram.Auth{User: "root", Pass: rootPassword}.AsSha512Mechanism()))
		_, err := kadm.NewClient(root).CreateTopic(m.ctx, 1, 1, nil, topic)
		must(t, err)
	}
	flags := nodes[1].Flags
	nodes[1].Flags = []string{"--sasl=SCRAM-SHA-512", "--super-users=root;other"}
	for _, node := range nodes {
		m.swap(node, binary)
	}
	asRoot("before")
	m.succeeds(m.old, "user list", "root")
	m.isRefused("security set --logins password", "write version is too low")
	m.isRefused("upgrade", "different security flags")

	nodes[1].Flags = flags
	m.swap(nodes[1], binary)
	eventually(m.ctx, t, func() error {
		_, err := m.onBucket(binary, "upgrade --dry-run")
		return err
	})
	m.whilePaused(func() { // so that only the raise can record it
		m.raise()
		m.succeeds(binary, "security show --json", `"super_users":["User:root"]`)
	})
	asRoot("after")
	must(t, nodes[1].Terminate())
	nodes[1].Flags = nil
	if err := nodes[1].Restart(m.ctx); err == nil || !strings.Contains(err.Error(), "requires authentication") {
		t.Errorf("an open node after the raise: %v", err)
	}
}
