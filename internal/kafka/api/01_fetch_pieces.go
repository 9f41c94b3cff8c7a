package api

import "driftlog/internal/batch"

// A reply's batches stay in the lanes' memory, but each piece of them needs a pointer. With tiny batches those take
// more than the batches do. A fetch need not wait for that memory as other requests must: it can bring less.

// pieceBytes is a piece's place in a read, in the reply, and in the connection's outbox.
const pieceBytes = 3 * 24

// chargeForPieces charges for the reads so far, beyond base. If there is no memory for them, it drops
// them, lowers the fetch's limits so that reading again will make fewer, and reports false.
func (f *fetch) chargeForPieces(base, foundBytes int) bool {
	c, pieces := f.call, 0
	bare := f.client.HidesLeaderEpochs()
	for i := range f.reads {
		// An abort takes no more than a piece does.
		if pieces += cap(f.reads[i].Batches) + len(f.reads[i].Aborts); bare {
			pieces += 2 * batch.CountIn(f.reads[i].Batches)
		}
	}
	// Each partition has been charged for a few.
	beyond := (pieces - 4*len(f.reads)) * pieceBytes
	if !f.server.transport.Heavy(beyond) || c.RaiseCharge(base+beyond) {
		return true
	}
	c.LowerCharge(base)
	for i := range f.reads {
		f.reads[i].Batches, f.reads[i].Aborts = nil, nil
	}
	if foundBytes > 0 {
		f.MaxBytes = foundBytes / 4
		f.MinBytes = min(f.MinBytes, f.MaxBytes)
	}
	return false
}
