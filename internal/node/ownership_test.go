package node

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// A commit names its topic, and is filed under the id that the coordinator's node has for that name.
func TestANewOwnerFilesNoCommitUnderADeletedTopic(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	bucket := driver.NewMemory()
	client := driver.NewDriver(bucket, driver.DriverOptions{})
	elsewhere := catalog.New(client, func() catalog.Layout { return catalog.Layout{} }, func() {})
	allPlaced := func(int) int64 { return elsewhere.Snapshot().Slots() }
	create := func() format.TopicID {
		must(t, elsewhere.Change(ctx, catalog.Create("payments", format.NewNonce(), 1, nil, allPlaced)))
		return elsewhere.Snapshot().TopicByName("payments").ID
	}

	deleted := create()
	n := assembleDeafNode(t, bucket)
	must(t, elsewhere.Change(ctx, catalog.Delete(deleted)))
	current := create()

	state, err := fold.NewFollower(client, 0).TakeOver(ctx, n.self.ID, format.NewNonce())
	must(t, err)
	state.CatalogSlots = elsewhere.Snapshot().Slots() // as the last owner committed
	tasks.Go(func() { n.owner.Own(ctx, state) })
	n.cluster.Await(ctx, func(v *routing.View) bool { return len(v.Self.Claims) > 0 })
	if got := n.topics.TopicByName("payments").ID; got != current {
		t.Errorf("the node serves the lane with topic %d for the name, which is now topic %d's", got, current)
	}
}

func TestANewOwnerThatCannotReadTheCatalogKnowsThatItIsBehind(t *testing.T) {
	ctx, bucket := t.Context(), driver.NewMemory()
	elsewhere := catalog.New(driver.NewDriver(bucket, driver.DriverOptions{}), func() catalog.Layout { return catalog.Layout{} }, func() {})
	must(t, elsewhere.Change(ctx, nil))
	n := assembleDeafNode(t, bucket)
	n.metadata.CatchUpWith(ctx, &fold.State{CatalogSlots: n.catalog.Snapshot().Slots() + 1}) // which the store does not give it
	if !n.metadata.BehindItsLanes() {
		t.Error("it would take commits")
	}
	must(t, elsewhere.Change(ctx, catalog.Create("payments", format.NewNonce(), 1, nil, func(int) int64 { return 0 })))
	if must(t, n.catalog.Refresh(ctx)); n.metadata.BehindItsLanes() {
		t.Error("it has caught up, and would still refuse commits")
	}
}

// A slow store has held the hand-over up until the stop's last moments.
func TestAStoppingNodeWaitsForNoReceiptPastItsTimeToExit(t *testing.T) {
	const left = 100 * time.Millisecond
	n := assembleDeafNode(t, driver.NewMemory())
	if got := n.owner.ReceiptPatience(); got < store.Silent.AtLeast {
		t.Errorf("with time to spare it waits for only %v", got)
	}
	n.owner.ExitWithin(left)
	if got := n.owner.ReceiptPatience(); got > left {
		t.Errorf("it waits for %v, and has %v left", got, left)
	}
}

// assembleDeafNode returns a node that has read the catalog once, and neither polls it nor has peers.
func assembleDeafNode(t *testing.T, bucket store.Bucket) *Node {
	t.Helper()
	n := newNode(Config{Listen: "127.0.0.1:0", MemoryBytes: MinMemoryBytes, Limits: lane.DefaultLimits, Logger: slog.New(slog.DiscardHandler)}, ThisMachine())
	t.Cleanup(n.listeners.close)
	must(t, n.attach(bucket))
	must(t, n.assemble(t.Context()))
	return n
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
