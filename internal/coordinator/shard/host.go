package shard

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

const (
	// ShortageInterval is how often full shards are logged and counted. A tenant that waits for
	// room must note that at least so often.
	ShortageInterval = 10 * time.Second
)

// backlogDivisor gives the part of [Config.MaxBytes] that may be uncommitted before a host is backlogged.
const backlogDivisor = 4

// Config is what a Host needs from its node.
type Config struct {
	// StoreTime is the store's clock, or the zero time while that is not known.
	StoreTime func() time.Time
	// Skew goes with it. Nil means none.
	Skew func() store.Skew
	// Steady is as in [Time]. Nil means never.
	Steady func() bool
	// MaxBytes bounds the records of all shards together. With 0 only each shard has a bound.
	MaxBytes int
	// Elsewhere is the other hosts' [Host.Sizes], as last heard. With nil only the open shards count.
	Elsewhere func() []format.ShardSize
	Logger    *slog.Logger
}

// A Host serves the shards whose lanes this node owns. Only Run waits.
type Host struct {
	config  Config
	tenants []*Tenant[Machine]
	shards  [format.Shards]atomic.Pointer[openShard]
	// total belongs to whoever calls Tick.
	total time.Duration

	room       room
	sizes      atomic.Pointer[[]format.ShardSize]
	fullShards atomic.Int64
	// uncommittedBytes is the records that are in outboxes, or that the chains have yet to answer for.
	uncommittedBytes atomic.Int64
}

// NewHost returns one with no tenant, and no shard open.
func NewHost(config Config) *Host {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.MaxBytes = cmp.Or(config.MaxBytes, int(format.Shards)*MaxBytes)
	return &Host{config: config, room: room{maxBytes: config.MaxBytes}}
}

// Run lets time pass for the open shards until ctx ends.
func (h *Host) Run(ctx context.Context) {
	ticker := time.NewTicker(timing.Tick)
	defer ticker.Stop()
	for last := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			now := time.Now()
			h.Tick(now.Sub(last))
			last = now
		}
	}
}

// Tick is one turn of Run, for those who keep their own time.
func (h *Host) Tick(elapsed time.Duration) {
	h.total += elapsed
	now := h.now()
	now.Elapsed, now.Total = elapsed, h.total
	spareBytes, shards := h.config.MaxBytes, 0
	for s := range h.opened {
		s.inspect(func(c *contents) { spareBytes, shards = spareBytes-c.bytes, shards+1 })
	}
	if h.config.Elsewhere != nil {
		h.room.hear(h.config.Elsewhere())
		if spareBytes, shards = h.config.MaxBytes-h.room.taken(), format.Shards; now.Every(statingInterval) {
			h.state()
		}
	}
	for s := range h.opened {
		s.tick(now, spareBytes/max(shards, 1))
	}
	if now.Every(ShortageInterval) {
		h.reportShortages()
	}
}

func (h *Host) reportShortages() {
	var full int64
	for s := range h.opened {
		var who slog.Attr
		var bytes int
		s.inspect(func(c *contents) { who, bytes, c.noRoomFor = c.noRoomFor, c.bytes, slog.Attr{} })
		if who.Key != "" {
			full++
			h.config.Logger.Warn("a shard of the groups is full: new groups are refused, and then new commits, members and transactions, and new partitions wait to be assigned",
				"shard", int(s.id), who, "bytes", bytes, "max_bytes", MaxBytes, "max_bytes_of_all_shards", h.config.MaxBytes)
		}
	}
	h.fullShards.Store(full)
}

// FullShards is how many have lately had no room for something.
func (h *Host) FullShards() int { return int(h.fullShards.Load()) }

func (h *Host) backlog() float64 {
	return float64(h.uncommittedBytes.Load()) / float64(h.config.MaxBytes)
}

func (h *Host) now() Time {
	now := Time{Store: h.config.StoreTime()}
	if h.config.Skew != nil {
		now.Skew = h.config.Skew()
		now.Steady = now.Skew != 0 && h.config.Steady != nil && h.config.Steady()
	}
	return now
}

// Open starts to serve a shard from its committed records, in place of any earlier opening of it.
// It keeps the map and does not modify the values. If a record cannot be read the shard stays
// closed, for to serve it without would, say, send its groups back to the start of their topics.
func (h *Host) Open(id format.Shard, records map[string][]byte, chain Chain) {
	loaded, err := load(id, records, h.tenants, &h.room, h.now())
	if err != nil {
		h.config.Logger.Error("cannot serve a shard", "shard", id, "err", err)
		h.Close(id)
		return
	}
	h.replace(id, &openShard{id: id, chain: chain, host: h, contents: loaded, waiting: map[Ticket]*waiter{}})
}

// IsOpen reports whether a shard is served just now.
func (h *Host) IsOpen(id format.Shard) bool {
	s := h.shards[id].Load()
	return s != nil && s.isOpen()
}

// Close stops serving a shard. Every request that waits on it gets NOT_COORDINATOR.
func (h *Host) Close(id format.Shard) { h.replace(id, nil) }

func (h *Host) replace(id format.Shard, next *openShard) {
	if old := h.shards[id].Swap(next); old != nil {
		old.close()
	}
}

// opened includes shards that their chain has closed since.
func (h *Host) opened(yield func(*openShard) bool) {
	for i := range h.shards {
		if s := h.shards[i].Load(); s != nil && !yield(s) {
			return
		}
	}
}
