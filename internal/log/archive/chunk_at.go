package archive

import (
	"context"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// ChunkAt returns the batches of the chunk that holds an offset. It returns none if all its events are older than a timestamp.
func (x Index) ChunkAt(ctx context.Context, root *format.Root, offset, timestamp int64) (batches []byte, err error) {
	err = x.run(ctx, store.Live, func(w *walk) {
		w.visit(root, offset, func(ref format.Ref) step {
			switch {
			case ref.MaxTimestamp < timestamp:
			case ref.Level > format.ChunkLevel:
				return enter
			default:
				if chunk := w.open(ref); chunk != nil {
					batches = chunk.batches
				}
			}
			return stop
		})
	})
	return batches, err
}
