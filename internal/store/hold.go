package store

import "context"

type holdKey struct{}

// WithHold has a put call hold at the last moment before it can take effect. Over a network, that is when
// all of the request but its last byte has been sent. If hold returns an error, the put is never completed.
func WithHold(ctx context.Context, hold func() error) context.Context {
	return context.WithValue(ctx, holdKey{}, hold)
}

// HoldIn is nil for an ordinary put.
func HoldIn(ctx context.Context) func() error {
	hold, _ := ctx.Value(holdKey{}).(func() error)
	return hold
}

// AwaitRelease is for a bucket that has no network. It returns at once for an ordinary put.
func AwaitRelease(ctx context.Context) error {
	if hold := HoldIn(ctx); hold != nil {
		return hold()
	}
	return nil
}
