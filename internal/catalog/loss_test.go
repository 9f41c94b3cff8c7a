package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// lose deletes objects, and returns what puts them back.
func lose(t *testing.T, client store.Client, keys ...string) (putBack func()) {
	t.Helper()
	var puts []store.Request
	for _, key := range keys {
		if object, err := get(t, client, key).Bytes(); err == nil {
			puts = append(puts, store.Request{Op: store.Put, Key: key, Body: [][]byte{object}})
		}
	}
	if _, err := store.DeleteAll(t.Context(), client, keys); err != nil || len(puts) == 0 {
		t.Fatalf("nothing of %q was deleted: %v", keys, err)
	}
	return func() {
		for _, put := range puts {
			store.Do(t.Context(), client, put)
		}
	}
}

func get(t *testing.T, client store.Client, key string) store.Result {
	return store.Do(t.Context(), client, store.Request{Op: store.Get, Key: key})
}

func keysOf(t *testing.T, client store.Client, prefix string) (keys []string) {
	objects, _ := store.Do(t.Context(), client, store.Request{Op: store.List, Key: prefix, Limit: store.MaxListKeys}).Listing()
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

// layChain makes six slots, with checkpoints after the second and the fourth. Node i of those behind has read the first i slots.
func layChain(t *testing.T) (writer *Catalog, behind []*Catalog) {
	writer = open(newClient(), 3)
	for slot := range 6 {
		node, _ := startBeside(t, writer)
		behind = append(behind, node)
		if mustChange(t, writer, create(fmt.Sprint("topic-", slot), 1, 0)); slot == 1 || slot == 3 {
			if err := writer.WriteCheckpoint(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	}
	return writer, behind
}

func confirm(t *testing.T, c *Catalog) error {
	_, err := c.Confirm(t.Context(), c.ReadSlot, func() time.Duration { return 0 })
	return err
}

func TestTheLossOfAnyOneObjectChangesNoAnswer(t *testing.T) {
	sample, nodes := layChain(t)
	for _, key := range keysOf(t, sample.client, "") {
		for had := range nodes {
			for name, act := range map[string]func(*Catalog) error{
				"refreshes": func(c *Catalog) error { return c.Refresh(t.Context()) },
				"confirms":  func(c *Catalog) error { return confirm(t, c) },
				"creates":   func(c *Catalog) error { return c.Change(t.Context(), create("new", 1, 0)) },
			} {
				writer, behind := layChain(t)
				lose(t, writer.client, key)
				err := act(behind[had])
				if s := behind[had].Snapshot(); err != nil || s.TopicByName("topic-5") == nil || name == "creates" && s.TopicByName("new").ID != 7 {
					t.Fatalf("without %s, a node with %d slots that %s gets %d: %v", key, had, name, s.Slots(), err)
				}
				startBeside(t, behind[had])
			}
		}
	}
}

func TestAWriterThatWinsALostSlotPutsItBack(t *testing.T) {
	writer, behind := layChain(t)
	key := format.CatalogKey(5)
	want, _ := get(t, writer.client, key).Bytes()
	lose(t, writer.client, key)
	mustChange(t, behind[5], create("new", 1, 0))
	if got, err := get(t, writer.client, key).Bytes(); !bytes.Equal(got, want) {
		t.Errorf("the slot has other bytes: %v", err)
	}
}

func wantLost(t *testing.T, c *Catalog, slot int64) {
	t.Helper()
	before := keysOf(t, c.client, "")
	for _, err := range []error{c.Change(t.Context(), create("new", 1, 0)), c.Refresh(t.Context()), confirm(t, c), c.Lost()} {
		if !errors.Is(err, ErrLost) || !strings.Contains(err.Error(), format.CatalogKey(slot)) {
			t.Fatalf("without slot %d: %v", slot, err)
		}
	}
	if after := keysOf(t, c.client, ""); len(after) != len(before) {
		t.Fatalf("the bucket has gone from %q to %q", before, after)
	}
}

func wantMended(t *testing.T, c *Catalog, slots int64) {
	t.Helper()
	if err := errors.Join(c.Refresh(t.Context()), c.Lost()); err != nil || c.Snapshot().Slots() != slots {
		t.Fatalf("it has %d slots: %v", c.Snapshot().Slots(), err)
	}
}

func TestAGapInAChainWithoutCopiesIsRefusedUntilItIsFilled(t *testing.T) {
	for slot := range int64(5) {
		writer, _ := layChain(t)
		lose(t, writer.client, append(keysOf(t, writer.client, format.CatalogCopiesPrefix), checkpointKeys(t, writer.client)...)...)
		putBack := lose(t, writer.client, format.CatalogKey(slot))
		c := open(writer.client, 3)
		wantLost(t, c, slot)
		putBack()
		wantMended(t, c, 6)
	}
}

func TestAGapIsFoundBeyondOnePageOfSlots(t *testing.T) {
	const gap = store.MaxListKeys + 5
	writer := open(newClient(), 1)
	for i := range gap + 2 {
		mustChange(t, writer, setForCluster("num.partitions", fmt.Sprint(i+1)))
	}
	lose(t, writer.client, format.CatalogKey(gap), format.CatalogCopyKey(gap))
	wantLost(t, open(writer.client, 1), gap)
}

func TestALastSlotThatAWitnessHasHadIsNotTakenForTheEnd(t *testing.T) {
	writer, behind := layChain(t)
	putBack := lose(t, writer.client, format.CatalogKey(5), format.CatalogCopyKey(5))
	for _, c := range behind {
		c.Expect(6)
		wantLost(t, c, 5)
	}
	if err := behind[0].Take(writer.Snapshot().Checkpoint().Encode()); err != nil {
		t.Fatal(err)
	}
	wantMended(t, behind[0], 6)
	putBack()
	wantMended(t, behind[1], 6)
}

func TestANodeThatStartsOnSlotsWithoutCopiesCoversThemWithACheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, _ := layChain(t)
		lose(t, writer.client, keysOf(t, writer.client, format.CatalogCopiesPrefix)...)
		upgraded, _ := startBeside(t, writer)
		go upgraded.KeepCheckpoints(t.Context(), unreported)
		time.Sleep(time.Second)
		lose(t, writer.client, format.CatalogKey(5))
		startBeside(t, writer)
	})
}

func TestTheLossOfAnyOneClaimGivesNoProducerIDTwice(t *testing.T) {
	lay := func() (client store.Client, last int64) {
		client = newClient()
		for range 3 {
			last, _ = NewProducerIDs(client).NewProducerID(t.Context())
		}
		return client, last
	}
	sample, _ := lay()
	for i := range keysOf(t, sample, "") {
		client, last := lay()
		key := keysOf(t, client, "")[i] // which goes by the clock, and so need not be the sample's
		lose(t, client, key)
		if id, err := NewProducerIDs(client).NewProducerID(t.Context()); err != nil || id <= last {
			t.Errorf("without %s, id %d follows %d: %v", key, id, last, err)
		}
	}
}

func TestAnObjectThatHoldsAnotherSlotIsReadAround(t *testing.T) {
	for _, key := range []string{format.CatalogKey(5), format.CatalogCopyKey(5)} {
		writer, _ := layChain(t)
		other, _ := get(t, writer.client, format.CatalogKey(4)).Bytes()
		store.Do(t.Context(), writer.client, store.Request{Op: store.Put, Key: key, Body: [][]byte{other}})
		startBeside(t, writer)
	}
}

func TestASlotThatCannotBeDecodedIsReadFromItsCopy(t *testing.T) {
	writer, behind := layChain(t)
	store.Do(t.Context(), writer.client, store.Request{Op: store.Put, Key: format.CatalogKey(5), Body: [][]byte{[]byte("garbled")}})
	if err := confirm(t, behind[5]); err != nil || behind[5].Snapshot().TopicByName("topic-5") == nil {
		t.Errorf("the node has %d slots: %v", behind[5].Snapshot().Slots(), err)
	}
}
