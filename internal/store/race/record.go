package race

import (
	"cmp"
	"context"
	"fmt"

	"driftlog/internal/store"
)

// Unsafe is proof that a store's put-if-absent is not atomic. It is a [store.ErrMisconfigured].
type Unsafe struct {
	Evidence string
	// Key is the record that it was read from, or empty if this process has seen the evidence itself.
	Key string
}

func (u *Unsafe) Unwrap() error { return store.ErrMisconfigured }

func (u *Unsafe) Error() string {
	source := ""
	if u.Key != "" {
		source = fmt.Sprintf("a node has recorded in %s that ", u.Key)
	}
	return fmt.Sprintf("%v: %s%s, which can lose events: use a store with atomic conditional writes, "+
		"then run driftlog doctor --mended and restart the nodes", store.ErrMisconfigured, source, u.Evidence)
}

// Record writes the evidence to a key, by a plain put.
func Record(ctx context.Context, client store.Client, key, evidence string) error {
	return store.Do(ctx, client, store.Request{Op: store.Put, Class: store.Flush, Key: key, Body: [][]byte{encodeText(evidence)}}).Err
}

// Recorded returns an [*Unsafe] if one of the keys has a record, and nil only if the store says that none has.
func Recorded(ctx context.Context, client store.Client, class store.Class, keys ...string) (err error) {
	var gets []store.Pending
	for _, key := range keys {
		gets = append(gets, client.Start(ctx, store.Request{Op: store.Get, Class: class, Key: key}))
	}
	for i, get := range gets {
		got := get.Wait()
		if err = cmp.Or(err, got.Err); got.Err == nil && !got.Absent() {
			evidence, damage := store.Decode(got, decodeText)
			if damage == nil {
				return &Unsafe{Evidence: evidence, Key: keys[i]}
			}
			// A proxy's page, say, must not stop a cluster.
			err = fmt.Errorf("%s is %w: if the store is sound, run driftlog doctor --mended", keys[i], damage)
		}
	}
	return err
}
