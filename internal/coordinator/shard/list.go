package shard

import (
	"context"

	"driftlog/internal/format"
)

// A Repeater is the connection of a client that repeats a failed listing at that broker alone, or removes repeated names. It is 0 for any other client.
type Repeater uint64

// These bits of a [Repeater] tell of its client.
const (
	// KeepsNames says that it joins the brokers' lists without comparing names.
	KeepsNames Repeater = 1 << 63
	// AsksOldBrokers says that it asks the brokers of its last Metadata, however old that is.
	AsksOldBrokers Repeater = 1 << 62
)

// A Lister picks the shards of this node's answer to a listing, and calls list with them. It fails instead
// if the nodes' answers might not add up to all.
type Lister func(ctx context.Context, from Repeater, list func([]format.Shard) error) error

// ListOpen is the [Lister] where there is no cluster.
func (h *Host) ListOpen(_ context.Context, _ Repeater, list func([]format.Shard) error) error {
	var open []format.Shard
	for id := range format.Shard(format.Shards) {
		if h.IsOpen(id) {
			open = append(open, id)
		}
	}
	return list(open)
}

// AskEach asks some shards side by side, and fails if any does.
func AskEach[Answer any](ctx context.Context, ids []format.Shard, ask func(format.Shard) Pending[Answer]) ([]Answer, error) {
	var asked []Pending[Answer]
	for _, id := range ids {
		asked = append(asked, ask(id))
	}
	var answers []Answer
	for _, pending := range asked {
		answer, err := pending.Wait(ctx)
		if err != nil {
			return nil, err
		}
		answers = append(answers, answer)
	}
	return answers, nil
}
