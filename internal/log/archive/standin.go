package archive

import (
	"context"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A Resolver follows stand-ins to their segments. It reads each of those once, and keeps it, so it
// is for one piece of work.
type Resolver struct {
	client   store.Client
	class    store.Class
	segments map[string]store.Result
}

func NewResolver(client store.Client, class store.Class) *Resolver {
	return &Resolver{client, class, map[string]store.Result{}}
}

// open checks a chunk and returns its batches, which are nearly always the chunk itself.
func (r *Resolver) open(ctx context.Context, chunk format.Ref, got store.Result) ([]byte, error) {
	data, err := checked(chunk, got)
	if err != nil {
		return nil, err
	}
	if !format.IsStandIn(data) {
		return data, nil
	}
	standIn, err := format.DecodeStandIn(data)
	if err != nil {
		return nil, format.InObject(chunk.Pack.Key(), err)
	}
	return r.Follow(ctx, standIn)
}

// Follow returns the batches that a stand-in stands for, or an error that names their segment.
func (r *Resolver) Follow(ctx context.Context, standIn format.StandIn) ([]byte, error) {
	key := standIn.Key()
	got, known := r.segments[key]
	if !known {
		got = store.Do(ctx, r.client, store.Request{Op: store.Get, Class: r.class, Key: key})
		r.segments[key] = got
	}
	return batchesIn(standIn.Segment, got)(standIn)
}

// batchesIn returns what finds stand-ins' batches in the answer to a get of their segment.
func batchesIn(segment format.LaneSlot, got store.Result) func(format.StandIn) ([]byte, error) {
	key := format.SlotKey(segment.Lane, segment.At)
	var aside format.Aside
	data, err := got.Bytes()
	if got.Absent() {
		err = format.InObject(key, ErrMissing)
	} else if err == nil {
		aside, err = format.OpenAside(data, segment)
		err = format.InObject(key, err)
	}
	return func(s format.StandIn) ([]byte, error) {
		if err != nil {
			return nil, err
		}
		batches, err := aside.BatchesOf(s)
		return batches, format.InObject(key, err)
	}
}

// standInChunk describes the chunk that a stand-in has to itself.
func standInChunk(data []byte) format.Ref {
	s, err := format.DecodeStandIn(data)
	if err != nil {
		panic("archive: a checked stand-in does not decode: " + err.Error())
	}
	return format.Ref{
		Base: s.Base, End: s.End, MaxTimestamp: s.MaxTimestamp,
		Length: int64(len(data)), Bytes: int64(len(data)), Checksum: format.Checksum(data),
	}
}
