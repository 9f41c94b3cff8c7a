package node

import (
	"fmt"
	"strings"
	"testing"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

func listAll(t *testing.T, client store.Client, prefix string) (keys []string) {
	listed := store.Do(t.Context(), client, store.Request{Op: store.List, Key: prefix, Limit: store.MaxListKeys})
	must(t, listed.Err)
	objects, _ := listed.Listing()
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

// openLane begins lane 0, and returns a request for its first segment.
func openLane(t *testing.T, n *Node) store.Request {
	state, err := fold.NewFollower(n.store, 0).TakeOver(t.Context(), n.self.ID, format.NewNonce())
	must(t, err)
	segment := format.Segment{At: state.Next, Nonce: state.Nonce}
	return store.Request{Op: store.Claim, Key: format.SlotKey(0, state.Next), Body: [][]byte{segment.Head()}}
}

func TestANewClusterIsNotHarmedByWhatAnOldOneStillPutsAndDeletes(t *testing.T) {
	for _, foundedEarlier := range []bool{false, true} {
		ctx, bucket := t.Context(), driver.NewMemory()
		if foundedEarlier {
			must(t, bucket.Put(ctx, format.ClusterKey, [][]byte{format.Cluster{}.Encode()}))
		}
		old := assembleDeafNode(t, bucket)
		must(t, old.catalog.Change(ctx, nil))
		late := openLane(t, old)
		must(t, bucket.Delete(ctx, listAll(t, driver.NewDriver(bucket, driver.DriverOptions{}), "")))

		n := assembleDeafNode(t, bucket)
		must(t, n.catalog.Change(ctx, nil))
		first := openLane(t, n)
		must(t, store.Do(ctx, old.store, late).Err)
		must(t, old.catalog.Change(ctx, catalog.Create("old", format.NewNonce(), 1, nil, func(int) int64 { return 0 })))
		if !store.Do(ctx, n.store, first).Won {
			t.Error("the old cluster's segment has taken the new one's slot")
		}
		swept := append(listAll(t, old.store, format.SlotsPrefix(0)), format.OpenKey(0, 0))
		must(t, store.Do(ctx, old.store, store.Request{Op: store.Delete, Keys: swept}).Err)

		next := assembleDeafNode(t, bucket)
		if next.catalog.Snapshot().TopicByName("old") != nil {
			t.Error("the new cluster has the old one's topic")
		}
		state, err := fold.NewFollower(next.store, 0).TakeOver(ctx, next.self.ID, format.NewNonce())
		if must(t, err); state.Next.Epoch != 1 || store.Do(ctx, next.store, store.Request{Op: store.Get, Key: first.Key}).Absent() {
			t.Errorf("the new cluster has lost an object, and its lane is at %v", state.Next)
		}
	}
}

// An earlier build's sweeps delete the keys that they list and take for their own cluster's. This is how those of release 0.1
// tell, and the one for hints that came later. No build without marks is laxer.
var earlierSweeps = map[string]func(key string) bool{
	format.SlotsPrefix(0):           beginsWithPosition,
	format.CheckpointsPrefix(0):     beginsWithPosition,
	format.CheckpointPartsPrefix(0): beginsWithPosition,
	format.CatalogCheckpointsPrefix: func(string) bool { return true },
	format.PacksPrefix(0):           func(key string) bool { _, ours := format.ParsePackKey(key); return ours },
	format.SparsePrefix:             func(key string) bool { _, ours := format.ParseSparseKey(key); return ours },
	format.SpillsPrefix:             func(key string) bool { _, _, ours := format.ParseSpillKey(key); return ours },
}

func beginsWithPosition(key string) bool {
	var at format.Position
	_, err := fmt.Sscanf(strings.SplitN(key, "/", 3)[2], "%d/%d", &at.Epoch, &at.Slot)
	return err == nil
}

func TestAnEarlierBuildsSweepLeavesANewClustersObjectsAlone(t *testing.T) {
	bucket := driver.NewMemory()
	n := assembleDeafNode(t, bucket)
	must(t, store.Do(t.Context(), n.store, openLane(t, n)).Err)
	at, pack := format.Position{Slot: 1}, format.PackID{}
	others := []string{
		format.CheckpointKey(0, at), format.CheckpointPartKey(0, at, 0), format.CatalogCheckpointKey(1),
		pack.Key(), pack.SparseKey(), format.SpillRef{}.Key(format.Partition{}),
	}
	for _, key := range others {
		must(t, bucket.Put(t.Context(), n.keys.Key(key), nil))
	}
	earlier := driver.NewDriver(bucket, driver.DriverOptions{}) // which has no mark, and so sees keys as they are stored
	for prefix, takes := range earlierSweeps {
		if own := listAll(t, n.store, prefix); len(own) != 1 || !takes(own[0]) {
			t.Errorf("the cluster's own %s has %q, and not one key that would be swept but for the mark", prefix, own)
		}
		for _, key := range listAll(t, earlier, prefix) {
			if takes(key) {
				t.Errorf("an earlier build takes %s for its own", key)
			}
		}
	}
}
