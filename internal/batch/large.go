package batch

import (
	"io"
	"slices"
)

// largeRecordBytes is as much of a compressed record as a pass holds, unless its key is longer. Such a record may be
// many times the pass's room, so the rest is decompressed again if it is wanted, and goes straight into the codec.
const largeRecordBytes = 2 << 20

// A remainder is the part of a record that was not kept: so many bytes from a position in its reader.
type remainder struct {
	reader      *recordReader
	from, bytes int64
}

// read takes the next record, which has a length, and reports whether it is sound.
func (r *Record) read(b Batch, from *recordReader, length int64, scratch *[]byte) (ok bool) {
	if r.rest = (remainder{}); length > largeRecordBytes && from.inflater != nil {
		start := from.position
		if r.parse(b, from.take(largeRecordBytes, scratch)) {
			r.rest = remainder{from, from.position, length - largeRecordBytes}
			return from.copyTo(io.Discard, r.rest.bytes)
		}
		if length > int64(from.inflater.maxBytes)+deltasGrowth {
			from.fail(ErrInflatesTooFar)
		}
		if from.err != nil || !from.seek(start) {
			return false
		}
	}
	return r.parse(b, from.take(length, scratch))
}

func (r *Record) contentBytes() int { return len(r.content) + int(r.rest.bytes) }

// writeContent is for a writer that cannot fail.
func (r *Record) writeContent(w io.Writer) {
	for some := range slices.Chunk(r.content, inflateBufferBytes) {
		_, _ = w.Write(some)
	}
	if rest := r.rest; rest.bytes > 0 && !(rest.reader.seek(rest.from) && rest.reader.copyTo(w, rest.bytes)) {
		panic("batch: a record does not decompress a second time")
	}
}

// seek goes back to a position, by decompressing all that is before it again.
func (r *recordReader) seek(position int64) (ok bool) {
	return r.inflater.begin() == nil && r.copyTo(io.Discard, position)
}

// copyTo gives the next n bytes to a writer that cannot fail, and reports whether there were so many.
// It reads no further, so it cannot fail on bytes that have been read once.
func (r *recordReader) copyTo(w io.Writer, n int64) (ok bool) {
	for end := r.position + n; r.position < end; {
		if len(r.window) == 0 && r.source != nil {
			r.window = r.buffer[:min(int64(len(r.buffer)), end-r.position)]
			if _, err := io.ReadFull(r.source, r.window); err != nil {
				r.fail(inflateError(err))
			}
		}
		if len(r.window) == 0 {
			return false
		}
		some := min(int64(len(r.window)), end-r.position)
		_, _ = w.Write(r.window[:some])
		r.window, r.position = r.window[some:], r.position+some
	}
	return true
}

// putLarge gives a record a batch of its own, and leaves any gap to an empty one.
func (g *Gatherer) putLarge(from Batch, r *Record) {
	g.close()
	g.skipTo(r.Offset, from.LeaderEpoch())
	g.large = r
	g.put(from, r)
	g.close()
	g.large = nil
}
