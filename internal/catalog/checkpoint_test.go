package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

const allPlaced = 1 << 62

// A tally counts the slots that are asked for.
type tally struct {
	store.Client
	slots int
}

func (t *tally) Start(ctx context.Context, r store.Request) store.Pending {
	if r.Op == store.Get && strings.HasPrefix(r.Key, format.CatalogPrefix) {
		t.slots++
	}
	return t.Client.Start(ctx, r)
}

// furnish makes one of everything that a checkpoint has to carry.
func furnish(t testing.TB, c *Catalog) {
	key := make([]byte, 32)
	access := format.AccessChange{
		Stored:  []format.Credential{{User: "ledger", Mechanism: auth.SHA256, Iterations: 4096, Salt: key, StoredKey: key, ServerKey: key}},
		Granted: []format.ACL{{Principal: "User:ledger", Host: "*", Resource: 2, Pattern: 3, Name: "payments", Operation: 3, Permission: 3}},
	}
	for _, plan := range []Plan{
		create("payments", 2, 0), create("refunds", 3, 0), Grow(1, 4), Delete(2),
		Configure(1, func(overrides map[string]string) { overrides["retention.ms"] = "10000" }),
		setForCluster("num.partitions", "3"),
		func(*Snapshot, []format.LaneID) (format.CatalogChange, error) {
			return format.CatalogChange{Action: format.ChangeAccess, Access: access}, nil
		},
	} {
		mustChange(t, c, plan)
	}
}

// churn makes and deletes topics, and lets each checkpoint be written before it goes on.
func churn(t *testing.T, c *Catalog, topics int) {
	for range topics {
		name := fmt.Sprint("topic-", c.Snapshot().Slots())
		mustChange(t, c, create(name, 2, allPlaced))
		mustChange(t, c, Delete(c.Snapshot().TopicByName(name).ID))
		time.Sleep(30 * time.Second)
	}
}

func checkpointKeys(t *testing.T, client store.Client) (keys []string) {
	objects, _ := store.Do(t.Context(), client, store.Request{Op: store.List, Key: format.CatalogCheckpointsPrefix, Limit: store.MaxListKeys}).Listing()
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

// startBeside starts a node that must come to the same catalog as another, and counts the slots that it asks for.
func startBeside(t *testing.T, other *Catalog) (c *Catalog, slotsRead int) {
	t.Helper()
	client := &tally{Client: other.client}
	c = open(client, 3)
	if err := c.Refresh(t.Context()); err != nil {
		t.Fatal(err)
	}
	if got, want := c.Snapshot().Checkpoint(), other.Snapshot().Checkpoint(); !bytes.Equal(got.Encode(), want.Encode()) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
	return c, client.slots
}

func TestACheckpointRestoresAllThatTheChainFoldsTo(t *testing.T) {
	c := open(newClient(), 3)
	furnish(t, c)
	restored, err := restore(c.Snapshot().Checkpoint().Encode())
	if err != nil {
		t.Fatal(err)
	}
	got, want := *restored, *c.Snapshot()
	if !reflect.DeepEqual(got.policy.AsChange(), want.policy.AsChange()) {
		t.Errorf("the policy is %+v", got.policy.AsChange())
	}
	if got.policy, want.policy = nil, nil; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestANodeThatStartsFromACheckpointReusesNoIDAndNoNameTooSoon(t *testing.T) {
	first := open(newClient(), 3)
	furnish(t, first)
	if err := first.WriteCheckpoint(t.Context()); err != nil {
		t.Fatal(err)
	}
	c, _ := startBeside(t, first)
	if err := c.Change(t.Context(), create("refunds", 1, 3)); !errors.Is(err, ErrNameInUse) {
		t.Fatal(err)
	}
	mustChange(t, c, create("refunds", 1, 4))
	if s := c.Snapshot(); s.TopicByName("refunds").ID != 3 || !s.Deleted(2) {
		t.Fatalf("the new topic is %+v", s.TopicByName("refunds"))
	}
}

func TestAStartCostsTheSameAtAnyAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := open(newClient(), 3)
		go c.KeepCheckpoints(t.Context(), unreported)
		furnish(t, c)
		for range 5 {
			churn(t, c, 50)
			if _, read := startBeside(t, c); read > slotsPerCheckpoint || len(checkpointKeys(t, c.client)) != keptCheckpoints {
				t.Fatalf("read %d of %d slots, with the checkpoints %q", read, c.Snapshot().Slots(), checkpointKeys(t, c.client))
			}
		}
	})
}

func TestDamagedCheckpointsAreReadAroundAndReplaced(t *testing.T) {
	for damaged := 1; damaged <= keptCheckpoints; damaged++ {
		synctest.Test(t, func(t *testing.T) {
			first := open(newClient(), 3)
			go first.KeepCheckpoints(t.Context(), unreported)
			churn(t, first, 200)
			for _, key := range checkpointKeys(t, first.client)[:damaged] {
				store.Do(t.Context(), first.client, store.Request{Op: store.Put, Key: key, Body: [][]byte{[]byte("rot")}})
			}
			second, read := startBeside(t, first)
			if wholeChain := int64(read) >= first.Snapshot().Slots(); wholeChain != (damaged == keptCheckpoints) {
				t.Errorf("read %d slots with %d checkpoints damaged", read, damaged)
			}
			go second.KeepCheckpoints(t.Context(), unreported)
			time.Sleep(30 * time.Second)
			if _, read := startBeside(t, first); read > slotsPerCheckpoint {
				t.Errorf("the next node read %d slots", read)
			}
		})
	}
}

// FuzzRestore gives any header a right checksum. What is accepted must be fit to use.
func FuzzRestore(f *testing.F) {
	c := open(newClient(), 3)
	furnish(f, c)
	f.Add(c.Snapshot().Checkpoint().Encode()[format.EnvelopeBytes:])
	f.Fuzz(func(t *testing.T, header []byte) {
		e := format.Begin(format.KindCatalogCheckpoint, len(header))
		e.Raw(header)
		s, err := restore(e.Object())
		if err != nil {
			return
		}
		s.Placement(0, 1)
		s.propose([]Plan{Grow(1, 5), Delete(1), create("payments", 3, allPlaced)}, Layout{}, format.Nonce{}, format.MaxHeadBytes, 0)
		if _, err := restore(s.Checkpoint().Encode()); err != nil {
			t.Fatal(err)
		}
	})
}

func unreported(attempt func() error) error { return attempt() }

// withheld fails every get of a checkpoint.
type withheld struct{ *driver.Memory }

func (b withheld) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	if strings.HasPrefix(key, format.CatalogCheckpointsPrefix) {
		return nil, errors.New("403")
	}
	return b.Memory.Get(ctx, key, r)
}

func TestANodeStartsFromTheChainIfNoCheckpointIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := open(driver.NewDriver(withheld{driver.NewMemory()}, driver.DriverOptions{}), 3)
		go first.KeepCheckpoints(t.Context(), unreported)
		churn(t, first, 50)
		startBeside(t, first)
	})
}

func TestOthersObjectsAmongTheCheckpointsAreKept(t *testing.T) {
	c := open(newClient(), 3)
	furnish(t, c)
	for _, name := range []string{"0.csv", "1.csv", "cluster"} {
		store.Do(t.Context(), c.client, store.Request{Op: store.Put, Key: format.CatalogCheckpointsPrefix + name})
	}
	if err := c.WriteCheckpoint(t.Context()); err != nil || len(checkpointKeys(t, c.client)) != 4 {
		t.Errorf("of a checkpoint and three other objects, %q are left: %v", checkpointKeys(t, c.client), err)
	}
}
