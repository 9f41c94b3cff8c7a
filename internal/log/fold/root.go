package fold

import (
	"context"

	"driftlog/internal/admission"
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

// LoadCost is about what a root or an image of so many bytes takes while it is decoded and becomes a state.
func LoadCost(encodedBytes int) int64 { return 12 * int64(encodedBytes) }

// GetRoot reads what putRoot stored. Its error is ErrCollected if any of that has gone.
func GetRoot(ctx context.Context, client store.Client, class store.Class, key string) (root *format.Checkpoint, err error) {
	err = useRoot(ctx, client, class, key, func(got *format.Checkpoint) { root = got })
	return root, err
}

// GetOutline is GetRoot for one who needs only to know the checkpoint's parts.
func GetOutline(ctx context.Context, client store.Client, class store.Class, key string) (outline *format.Checkpoint, err error) {
	err = useDecoded(ctx, client, class, key, format.DecodeCheckpointOutline, func(got *format.Checkpoint) {
		outline = &format.Checkpoint{Lane: got.Lane, Next: got.Next, Parts: got.Parts, Earlier: got.Earlier}
	})
	return outline, err
}

// useRoot decodes a root and has it used, at the charge of the context's account. So a node that loads many wide lanes does one at a time.
func useRoot(ctx context.Context, client store.Client, class store.Class, key string, use func(*format.Checkpoint)) error {
	return useDecoded(ctx, client, class, key, format.DecodeCheckpoint, use)
}

func useDecoded(ctx context.Context, client store.Client, class store.Class, key string, decode func([]byte) (*format.Checkpoint, error), use func(*format.Checkpoint)) error {
	got := store.Do(ctx, client, store.Request{Op: store.Get, Class: class, Key: key})
	if kind, _ := got.Peek(); kind == format.KindFragments {
		fragments, err := store.Decode(got, format.DecodeFragments)
		if err != nil {
			return format.InObject(key, err)
		}
		joined, err := joinFragments(ctx, client, class, fragments.Keys())
		if err != nil {
			return err
		}
		got = store.Got(joined)
	}
	encoded, _ := got.Bytes() // decoding gives the same error
	return admission.Hold(ctx, LoadCost(len(encoded)), func() error {
		root, err := chain.Decode(got, decode)
		if err == nil && format.CheckpointKey(root.Lane, root.Next) != key {
			err = format.Damaged("is lane %d's checkpoint at %v", root.Lane, root.Next)
		} else if err == nil {
			use(root)
		}
		return format.InObject(key, err)
	})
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
