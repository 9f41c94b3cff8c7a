//go:build apps

package apps

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"driftlog/test/known"
)

// start creates the application's topics, starts it, and returns once it keeps up with the payments.
func (r *rig) start(instances int, command []string, outputs ...output) {
	topics := []string{"payments"}
	for _, out := range outputs {
		topics = append(topics, out.topic)
	}
	r.createTopics(topics...)
	r.startInstances(instances, command...)
	r.producePayments()
	r.follow(outputs...)
	r.catchUp("it has started")
}

// breakEverything is for an application whose instances share their work in a group, and restore their state from changelogs.
func (r *rig) breakEverything(changelogs ...string) {
	r.hurryCompaction(changelogs...)
	r.killEachNode()
	r.freezeEachNodeShortly()
	r.freezeInstance()
	r.freezeCoordinator()
	r.waitForCompaction(changelogs...)
	r.killEverything()
	r.killEachNode()
	r.audit()
}

func python(dir string) []string { return []string{dir + "/bin/python", dir + "/app.py"} }

func TestKafkaStreamsCountsExactly(t *testing.T) {
	r, dir := newRig(t, "streams")
	r.recovers = true
	r.start(2, r.java(dir, "Streams"), copiedOnce, totalled, totalledInWindows)
	r.breakEverything("app-totals-changelog", "app-windows-changelog")
}

func TestQuixStreamsCountsExactly(t *testing.T) {
	r, dir := newRig(t, "quix")
	r.fragile = true
	r.start(2, python(dir), copiedOnce, totalled)
	r.breakEverything("changelog__app--repartition.payments.merchant--default")
}

// It asks once for its commits and for each new partition's ends, and gives up if the node that was to answer fails.
func TestQuixStreamsOutlivesANodeThatDiesDuringAnAssignment(t *testing.T) {
	failAsAnInstanceJoins(t, true, node.Kill)
}

// On Apache Kafka it does: that takes longer to give up on a broker.
func TestQuixStreamsOutlivesAShortFreezeDuringAnAssignment(t *testing.T) {
	failAsAnInstanceJoins(t, true, node.freezeShortly)
}

func TestQuixStreamsOutlivesANodeThatDiesAsAnInstanceIsLaunched(t *testing.T) {
	failAsAnInstanceJoins(t, false, node.Kill)
}

func failAsAnInstanceJoins(t *testing.T, onceAssigned bool, fail func(node)) {
	r, dir := newRig(t, "quix")
	r.start(1, python(dir), copiedOnce, totalled)
	if r.startInstances(1, python(dir)...); onceAssigned {
		r.waitForAStableGroup()
	}
	fail(r.nodes[0])
	for _, i := range r.instances {
		i.lapsed = time.Now()
	}
	r.catchUp("%s has failed", r.nodes[0].Name)
	if !onceAssigned { // the first instance may have caught up alone
		r.waitForAStableGroup()
		r.catchUp("both instances have partitions")
	}
	r.audit()
	for _, i := range r.instances {
		said, err := os.ReadFile(i.LogPath)
		switch r.must(err); {
		case !i.lapsed.IsZero(): // it has not been started again
		case strings.Contains(string(said), "PartitionAssignmentError"):
			known.Shows(t, "quix-ends-in-a-rebalance", "%s has ended", i.Name)
		default:
			t.Errorf("%s has ended for another reason: see %s", i.Name, i.LogPath)
		}
	}
}

func TestFlinkCountsExactlyFromItsCheckpoints(t *testing.T) {
	r, dir := newRig(t, "flink")
	r.start(1, r.java(dir, "Flink"), copiedOnce, totalled)
	r.killEachNode()
	r.killInstances()
	r.freezeEachNodeShortly()
	r.killInstances()
	r.freezeCoordinator()
	r.killEverything()
	r.killEachNode()
	r.killInstances()
	r.audit()

	said, err := os.ReadFile(filepath.Join(r.logDir, "app-1.log"))
	r.must(err)
	if restores := strings.Count(string(said), "from savepoint"); restores < 4 {
		t.Errorf("Flink was killed four times, and started from %d checkpoints", restores)
	}
}

func TestSpringsListenerCopiesExactlyOnce(t *testing.T) {
	r, dir := newRig(t, "spring")
	r.start(2, r.java(dir, "Spring"), copiedOnce)
	r.breakEverything()
}

// Java 4 and franz-go speak the protocol of KIP-890, and the others the one before it.
func TestALoopCopiesExactlyOnce(t *testing.T) {
	t.Parallel()
	for _, client := range []string{"franz-go", "librdkafka-2.16.1", "librdkafka-2.0.2", "java-4.4.0", "java-3.9.2", "java-2.8.2"} {
		t.Run(client, func(t *testing.T) {
			r, dir := newRig(t, client)
			library, _, _ := strings.Cut(client, "-")
			commands := map[string][]string{"franz": {dir + "/app"}, "librdkafka": python(dir), "java": r.java(dir, "Loop")}
			r.start(2, commands[library], copiedOnce)
			r.breakEverything()
			r.wantTimeoutsOnlyInTheLongFreeze()
		})
	}
}
