package fold

import (
	"context"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/store"
)

// putRoot stores a checkpoint's root, in fragments if it is large, and returns their keys.
func putRoot(ctx context.Context, client store.Client, bounds format.Bounds, root *format.Checkpoint) (fragmentKeys []string, err error) {
	put := func(key string, body ...[]byte) store.Pending {
		return client.Start(ctx, store.Request{Op: store.Put, Class: store.Pack, Key: key, Body: body})
	}
	fragments, atKey, bodies, err := bounds.Fragment(root.Lane, root.Next, root.Encode())
	if err != nil {
		return nil, err
	}
	var puts []store.Pending
	for number, key := range fragments.Keys() {
		puts = append(puts, put(key, bodies[number]...))
	}
	for _, put := range puts {
		if err := put.Wait().Err; err != nil {
			return nil, err
		}
	}
	return fragments.Keys(), put(format.CheckpointKey(root.Lane, root.Next), atKey).Wait().Err
}

// GetRoot reads what putRoot stored. Its error is ErrCollected if any of that has gone.
func GetRoot(ctx context.Context, client store.Client, class store.Class, key string) (*format.Checkpoint, error) {
	return getRoot(ctx, client, class, key, format.DecodeCheckpoint)
}

// GetOutline is GetRoot without the partitions and the history.
func GetOutline(ctx context.Context, client store.Client, class store.Class, key string) (*format.Checkpoint, error) {
	return getRoot(ctx, client, class, key, format.DecodeCheckpointOutline)
}

func getRoot(ctx context.Context, client store.Client, class store.Class, key string, decode func([]byte) (*format.Checkpoint, error)) (*format.Checkpoint, error) {
	got := store.Do(ctx, client, store.Request{Op: store.Get, Class: class, Key: key})
	if kind, _ := got.Peek(); kind == format.KindFragments {
		fragments, err := store.Decode(got, format.DecodeFragments)
		if err != nil {
			return nil, format.InObject(key, err)
		}
		joined, err := joinFragments(ctx, client, class, fragments.Keys())
		if err != nil {
			return nil, err
		}
		got = store.Got(joined)
	}
	root, err := chain.Decode(got, decode)
	if err == nil && format.CheckpointKey(root.Lane, root.Next) != key {
		err = format.Damaged("is lane %d's checkpoint at %v", root.Lane, root.Next)
	}
	return root, format.InObject(key, err)
}

func joinFragments(ctx context.Context, client store.Client, class store.Class, keys []string) (root []byte, err error) {
	gets := make([]store.Pending, len(keys))
	for number, key := range keys {
		gets[number] = client.Start(ctx, store.Request{Op: store.Get, Class: class, Key: key})
	}
	for number, key := range keys {
		body, err := chain.Decode(gets[number].Wait(), func(object []byte) ([]byte, error) { return format.FragmentBody(object, number) })
		if err != nil {
			return nil, format.InObject(key, err)
		}
		root, gets[number] = append(root, body...), nil
	}
	return root, nil
}
