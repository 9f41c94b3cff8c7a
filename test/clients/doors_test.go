//go:build clients

package clients

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/pause"
	"driftlog/test/known"
)

var behindADoor shape = func(r *rig) { r.door = true }

// directly overrides -door and -two-doors. It is for a test of what only direct clients are told, or one with a proxy of its own before a node.
var directly shape = func(r *rig) { r.door, r.twoDoors = false, false }

func inEachWay(t *testing.T, test func(*testing.T, shape)) {
	t.Parallel()
	t.Run("direct", func(t *testing.T) { test(t, oneCrew) })
	t.Run("door", func(t *testing.T) { test(t, behindADoor) })
}

// seeds are where drivers and tools start.
func (r *rig) seeds() []string {
	if r.door && r.cluster != nil {
		return r.cluster.Seeds()
	}
	return r.brokers
}

// restartDoors is a step of a recovery, since a door keeps to its first cluster.
func (r *rig) restartDoors() {
	for _, door := range r.cluster.Doors() {
		r.must(door.Restart(r.ctx))
	}
}

// shows is [known.Shows] for a bug that only direct clients may meet.
func (r *rig) shows(name, format string, args ...any) {
	r.Helper()
	if r.door {
		r.Errorf("a door has not ended "+name+": "+format, args...)
	} else {
		known.Shows(r.T, name, format, args...)
	}
}

// It asks only for offsets, so it keeps its first Metadata for 15 minutes.
func TestLibrdkafkaFindsAPartitionsEndThroughADoorAfterEveryNodeHasBeenReplaced(t *testing.T) {
	r := newRig(t, fewPartitions, behindADoor, aLaneEach)
	script, err := Librdkafka.StartScript(r.ctx, nil)
	r.must(err)
	monitor := script.Open(Settings{"bootstrap.servers": r.seeds()[0], "consumer.group.id": r.name}, func(ScriptReport) {})
	askForEnds := func() {
		for partition := range fewPartitions {
			_, err := monitor.Call(r.ctx, "read", r.name, partition, 0) // which is at its end, so nothing is fetched
			r.must(err)
		}
	}
	askForEnds()
	for _, old := range r.cluster.Nodes() {
		_, err := r.cluster.AddNodes(r.ctx, 1)
		r.must(err)
		r.waitToMeet()
		old.Kill()
	}
	askForEnds()
}

// Each of these ends all its connections at once. Whether it then rejoins is a race, which it enters by going back to its seed.
func TestAJavaMemberKeepsItsPartitionsWhenItsDoorEndsEveryConnection(t *testing.T) {
	r := newRig(t, fewPartitions, behindADoor, func(r *rig) { r.twoDoors = false })
	r.must(Java.Install())
	door, member := r.cluster.Doors()[0], r.startConsumer(Java, nil)
	readOn := func() { r.waitToRead(r.produce(FranzGo, loadOf("event", 100), nil), member) }
	readOn()
	logged := len(member.log.String())
	for _, away := range []time.Duration{0, 0, 5 * time.Second} {
		door.Kill()
		time.Sleep(away)
		r.must(door.Restart(r.ctx))
		readOn()
	}
	door.Pause()
	time.Sleep(2 * pause.Long)
	door.Resume()
	readOn()
	if seeks := strings.Count(member.log.String()[logged:], "Rebootstrapping"); seeks > 0 || member.gaveUp() > 0 {
		t.Errorf("it went back to its seed %d times, and gave up %d partitions", seeks, member.gaveUp())
	}
}

// An ambush strikes once its client has sent its first OffsetFetch, and notes what ends that client's session.
type ambush struct {
	strike func()
	lost   chan error
}

func (a ambush) OnBrokerWrite(_ kgo.BrokerMetadata, key int16, _ int, _, _ time.Duration, _ error) {
	if key == kmsg.OffsetFetch.Int16() {
		a.strike()
	}
}

func (a ambush) OnGroupManageError(err error) {
	select {
	case a.lost <- err:
	default:
	}
}

// The cluster has one node, so the request is certain to be at the one that dies.
func TestAFranzGoMemberBehindADoorOutlivesACoordinatorThatDiesWhileItAsksForItsCommits(t *testing.T) {
	r := newRig(t, 1, behindADoor, func(r *rig) { r.firstNodes = 1 })
	r.produce(FranzGo, loadOf("early", 1), nil)
	node, killed := r.cluster.Nodes()[0], make(chan struct{})
	a := ambush{sync.OnceFunc(func() { node.Kill(); close(killed) }), make(chan error, 1)}
	r.brokers = r.seeds()
	member := r.connect(kgo.ConsumerGroup(r.name), kgo.ConsumeTopics(r.name), kgo.WithHooks(a))
	select {
	case <-killed:
	case <-r.ctx.Done():
		t.Fatal("it never asked for its commits")
	}
	r.must(node.Restart(r.ctx))
	r.waitFor("the event to be read", func() bool {
		ctx, cancel := context.WithTimeout(r.ctx, pollInterval)
		defer cancel()
		return member.PollFetches(ctx).NumRecords() > 0
	})
	if len(a.lost) > 0 {
		t.Errorf("it gave up its session: %v", <-a.lost)
	}
}
