package shard_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/store/driver"
)

func TestTwoTenantsShareAShardThroughATakeoverAndAMove(t *testing.T) {
	bucket := driver.NewMemory()
	zombie := newNode(t, 0).open(takeOver(t, bucket, 0))
	must(t, zombie.commit(group.Commit{Offset: 100}))
	zombie.advance(0, 100)

	source := takeOver(t, bucket, 0)
	successor := newNode(t, 0).open(source)
	successor.advance(1, 101)
	wantClosed(t, zombie)

	_, err := source.Send(1, fold.Cargo{Shards: []format.Shard{home}}, func() {})
	must(t, err)
	wantClosed(t, successor)
	var release format.LaneSlot
	source.Inspect(func(s *fold.State) { release.At = s.Moves().Outgoing.At })
	destination := takeOver(t, bucket, 1)
	must(t, destination.Adopt(release, nil, func() lane.Catalog { return topics{} }))
	newNode(t, 0).open(destination).advance(2, 102)

	newNode(t, 0).open(takeOver(t, bucket, 1)).advance(3, 103)
}

// wantClosed begins with a request that writes nothing, and that memory could answer.
func wantClosed(t *testing.T, n *node) {
	t.Helper()
	if count, err := n.add(0); !errors.Is(err, kerr.NotCoordinator) {
		t.Fatalf("the counter answered %d, %v", count, err)
	}
	if err := n.commit(group.Commit{Offset: 1}); !errors.Is(err, kerr.NotCoordinator) {
		t.Fatalf("the group answered %v", err)
	}
}

// A notingChain commits at once, and notes the keys of each write.
type notingChain struct{ writes [][]string }

func (c *notingChain) Confirm(_ format.Shard, done func(error)) { done(nil) }

func (c *notingChain) Write(records []format.ShardRecord, done func(error)) {
	var keys []string
	for _, record := range records {
		keys = append(keys, record.Key)
	}
	c.writes = append(c.writes, keys)
	done(nil)
}

func TestEachRequestAndEachTickIsOneWrite(t *testing.T) {
	n, chain := newNode(t, 0), &notingChain{}
	n.Open(home, nil, chain)
	_, err := n.add(1)
	must(t, err)
	for range 7 {
		n.Tick(300 * time.Millisecond)
	}
	if want := [][]string{{countKey, copyKey}, {ticksKey}, {ticksKey}}; !slices.EqualFunc(chain.writes, want, slices.Equal) {
		t.Fatalf("wrote %q, want %q", chain.writes, want)
	}
}

func TestTenantsShareOneBound(t *testing.T) {
	n := newNode(t, 1024) // the eighth that commits leave is too little for the counter
	n.Open(home, nil, &notingChain{})
	n.Tick(0)
	for size := 0; n.commit(group.Commit{Metadata: strings.Repeat("x", size)}) == nil; size++ {
		continue
	}
	if _, err := n.add(1); !errors.Is(err, errFull) {
		t.Fatalf("beside a large group the counter answered %v", err)
	}
	must(t, n.commit(group.Commit{}))
	n.advance(0, 0)
}

func TestAShardIsNotServedIfAnyRecordCannotBeRead(t *testing.T) {
	for name, key := range map[string]string{"the other tenant's": countKey, "no tenant's": "\x11", "no key": ""} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, 0)
			n.Open(home, map[string][]byte{key: {'1'}}, &notingChain{})
			wantClosed(t, n)
		})
	}
}

func TestATenantCannotHaveAnothersKeys(t *testing.T) {
	for name, trespass := range map[string]func(*node){
		"by its range": func(n *node) { shard.Admit(n.Host, shard.Tenant[*counter]{FirstKind: 7, LastKind: 7}) },
		"by a write": func(n *node) {
			n.Open(home, nil, &notingChain{})
			n.counters.Inspect(func(c *counter) { c.state.Put("\x07", []byte{1}) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if why, _ := recover().(string); !strings.HasPrefix(why, "shard: ") {
					t.Errorf("the panic was %q", why)
				}
			}()
			trespass(newNode(t, 0))
		})
	}
}
