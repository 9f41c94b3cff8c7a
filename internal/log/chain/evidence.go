package chain

import (
	"context"
	"fmt"
	"strings"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// This file tells proof that the store has let two puts win one key from what only looks like it.

// NeverDeleted reports whether it is certain that no node has ever deleted a key. Only then is it wrong
// for two puts to have created it: a late twin, or a zombie's put, rightly wins a slot that has been collected.
//
// A slot is collected only behind a checkpoint, and a lane's newest checkpoint is never deleted.
func NeverDeleted(ctx context.Context, client store.Client, key string) bool {
	for _, kept := range [...]string{format.EpochsPrefix, format.CatalogPrefix, format.IDBlocksPrefix} {
		if strings.HasPrefix(key, kept) {
			return true
		}
	}
	var lane format.LaneID
	if _, err := fmt.Sscanf(key, "segments/%d/", &lane); err != nil {
		return false
	}
	at, stray := format.ParseSlotKey(lane, key)
	newest, err := NewestCheckpoint(ctx, client, lane)
	return stray == nil && err == nil && !at.Before(newest)
}

// Usurped is for the tip of an owner that has lost its lane. It returns a key that the owner won and another node won too: its open record,
// or a committed slot at which the next epoch says that this one was sealed. It reports false while it cannot tell.
//
// Open records and closing seals are never deleted, so no pause or late put explains either.
func (t Tip) Usurped(ctx context.Context, client store.Client) (key string, known bool) {
	read := func(epoch format.Epoch) (format.Open, bool) {
		got := store.Do(ctx, client, store.Request{Op: store.Get, Class: store.Live, Key: format.OpenKey(t.Lane, epoch)})
		open, err := store.Decode(got, format.DecodeOpen)
		return open, err == nil && open.Lane == t.Lane && open.Epoch == epoch
	}
	if own, found := read(t.Next.Epoch); found && own.Nonce != t.Nonce {
		return format.OpenKey(t.Lane, own.Epoch), true
	}
	next, found := read(t.Next.Epoch + 1)
	if found && next.ClosingSeal < t.Next.Slot {
		return format.SlotKey(t.Lane, format.Position{Epoch: t.Next.Epoch, Slot: next.ClosingSeal}), true
	}
	return "", found
}
