//go:build upgrade

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"driftlog/internal/tools/localcluster"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

// These tests raise buckets that release 0.1 has written.

const tooNew = "written in a newer format: upgrade this node"

func startOnFirstRelease(t *testing.T, flags ...string) *mixed {
	return startOn(t, earlierBuild(t, "FIRST_DRIFTLOG"), flags...)
}

// raise waits out the heartbeats of old nodes that were killed or paused.
func (m *mixed) raise(flags string) {
	eventually(m.ctx, m.t, func() error {
		_, err := m.onBucket(binary, "upgrade "+flags)
		return err
	})
}

// wantNoStart is for a node that is not running.
func (m *mixed) wantNoStart(node *localcluster.Node, program, want string) {
	m.t.Helper()
	node.Binary = program
	if err := node.Restart(m.ctx); err == nil || !strings.Contains(err.Error(), want) {
		m.t.Fatalf("%s starts with %v; want a refusal with %q", node.Name, err, want)
	}
}

func TestUpgradeKeepsAllThatACrashedClusterOfTheFirstFormatHad(t *testing.T) {
	t.Parallel()
	for name, last := range map[string]string{"release 0.1": "FIRST_DRIFTLOG", "a later build at write version 1": "OUTDATED_DRIFTLOG"} {
		t.Run(name, func(t *testing.T) {
			m := startOnFirstRelease(t)
			m.succeeds(m.old, "user set root --password-stdin", "")
			nodes := m.addNodes(3)
			payments, numbered := createTopic(m.ctx, t, m.Brokers(), "payments", 24), createTopic(m.ctx, t, m.Brokers(), "numbered", 1)
			send := func(sequence int32) {
				t.Helper()
				var offset int64
				client := connect(t, m.Brokers())
				eventually(m.ctx, t, func() (err error) {
					offset, _, err = sendBatch(m.ctx, m.Cluster, client, numbered.name, numberedBatch(1<<40, sequence))
					return err
				})
				if offset != int64(sequence) {
					t.Fatalf("sequence %d has offset %d", sequence, offset)
				}
			}
			send(0)
			for _, node := range nodes {
				payments.produce(m.ctx, m.Brokers(), 240)
				m.swap(node, earlierBuild(t, last))
			}
			m.succeeds(earlierBuild(t, last), "acl allow auditor --topic payments --operation read", "")
			m.succeeds(binary, "user set auditor", "")
			m.succeeds(m.old, "user list", "auditor") // so that was written in format 1
			m.isRefused("upgrade --no-security", nodes[2].KafkaAddr+" is still running")
			send(1)
			commitAll(m.ctx, t, admin(t, m.Brokers()), "ledger", payments, 7)
			payments.produce(m.ctx, m.Brokers(), 240)
			m.KillNodes()

			m.wantNoStart(nodes[0], binary, "driftlog upgrade")
			m.raise("--no-security")
			m.wantNoStart(nodes[0], m.old, tooNew)
			for _, node := range nodes {
				m.swap(node, binary)
			}
			for sequence := range int32(3) { // two retries, and the next batch
				send(sequence)
			}
			payments.produce(m.ctx, m.Brokers(), 240)
			payments.audit(m.ctx, m.Brokers())
			var commits kadm.OffsetResponses
			client := admin(t, m.Brokers())
			eventually(m.ctx, t, func() (err error) {
				commits, err = client.FetchOffsets(m.ctx, "ledger")
				return err
			})
			for partition := range payments.partitions {
				if commit, _ := commits.Lookup(payments.name, partition); commit.At != 7 {
					t.Errorf("the commit is %+v", commit)
				}
			}
			m.succeeds(binary, "user list", "root")
			m.succeeds(binary, "acl list", "payments")
			m.succeeds(binary, "verify", "")
		})
	}
}

func TestUpgradeLeavesASecuredClusterOfTheFirstFormatSecured(t *testing.T) {
	const security = "--sasl=SCRAM-SHA-512 --super-users=root"
	m := startOnFirstRelease(t, strings.Fields(security)...)
	m.succeeds(m.old, "user set root --password-stdin", "")
	node := m.addNodes(1)[0]
	asRoot := func(topic string) {
		t.Helper()
		root := connect(t, m.Brokers(), kgo.SASL(scram.Auth{User: "root", Pass: rootPassword}.AsSha512Mechanism()))
		_, err := kadm.NewClient(root).CreateTopic(m.ctx, 1, 1, nil, topic)
		must(t, err)
	}
	asRoot("before")
	must(t, node.Terminate())
	m.isRefused("upgrade", "--no-security")
	m.raise(security)

	flags := node.Flags
	node.Flags = nil // before any node could have recorded its own
	m.wantNoStart(node, binary, "requires authentication")
	node.Flags = flags
	m.swap(node, binary)
	asRoot("after")
}

// A node that has been frozen for long enough cannot be told from one that has crashed.
func TestUpgradeLeavesAnOldNodeThatSleptThroughItNothingToServe(t *testing.T) {
	m := startOnFirstRelease(t)
	nodes := m.addNodes(3)
	sleeper, others := nodes[0], nodes[1:]
	payments := createTopic(m.ctx, t, m.Brokers(), "payments", 12)
	payments.trickle(m.ctx, m.Brokers())
	m.awaitMetric("driftlog_lanes_owned 1\n", nodes...)
	sleeper.Pause()
	for _, node := range others {
		node.Kill()
	}
	m.isRefused("upgrade --no-security", sleeper.KafkaAddr+" is still running")
	m.raise("--no-security")
	for _, node := range others {
		m.swap(node, binary)
	}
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
