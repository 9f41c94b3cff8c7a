package fold

import (
	"context"
	"errors"
	"sync"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/test/known"
)

const shardBytes, mostBytes = 100_000, 250_000

// refuseLane has a follower meet ten shards. It returns how much of them that has decoded.
func refuseLane(t *testing.T, client store.Client) (decodedBytes int64) {
	s := withThreeEvents(t)
	for shard := range format.Shard(10) {
		commit(t, s, format.Segment{Placement: format.Placement{CatalogSlots: 2 + int64(shard), Shards: []format.Shard{shard}}})
		commit(t, s, format.Segment{ShardRecords: []format.ShardRecord{{Shard: shard, Key: "a", Value: make([]byte, shardBytes)}}})
	}
	if _, err := WriteCheckpoint(t.Context(), client, format.DefaultBounds, new(sync.Mutex), s); err != nil {
		t.Fatal(err)
	}
	follower, refusal := NewFollower(client, s.Lane), errors.New("too much")
	follower.Hold = func(recordBytes int64) error {
		if decodedBytes = recordBytes; recordBytes > mostBytes {
			return refusal
		}
		return nil
	}
	if err := follower.SkipAhead(t.Context()); !errors.Is(err, refusal) || errors.Is(err, format.ErrDamaged) || follower.State() != nil {
		t.Fatalf("the load gives %v", err)
	}
	return decodedBytes
}

func TestAFollowerDecodesNoShardPastTheOneThatIsRefused(t *testing.T) {
	if bytes := refuseLane(t, driver.NewDriver(driver.NewMemory(), driver.DriverOptions{})); bytes > mostBytes+shardBytes {
		t.Errorf("it has decoded %d bytes", bytes)
	}
}

// A meter counts the bytes that gets return.
type meter struct {
	store.Client
	bytes int
}

func (m *meter) Start(ctx context.Context, r store.Request) store.Pending {
	pending := m.Client.Start(ctx, r)
	if r.Op == store.Get {
		got, _ := pending.Wait().Bytes()
		m.bytes += len(got)
	}
	return pending
}

func TestAFollowerDownloadsNoCheckpointThatItCannotHold(t *testing.T) {
	client := &meter{Client: driver.NewDriver(driver.NewMemory(), driver.DriverOptions{})}
	if refuseLane(t, client); client.bytes > 2*mostBytes {
		known.Shows(t, "inherited-groups", "it has got %d bytes, and can hold %d", client.bytes, mostBytes)
	}
}
