package relay

import (
	"bufio"
	"io"
	"math"

	"driftlog/internal/batch"
	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

const (
	noOffset = -1
	// maxAnswerBytes bounds the batches in one answer, but for a first one that is larger.
	maxAnswerBytes = 8 << 20
	// maxUpdateBytes is more than any batch that a topic can accept.
	maxUpdateBytes = 256 << 20
	// updatesPerFrame keeps a frame within its bound if each has a full root. The last of an answer has fewer.
	updatesPerFrame = 512
)

// A Poll is what a relay asks of an owner, and an Answer what it is sent.
type (
	Poll   []want
	Answer []update
)

// A want is one partition's part of a poll.
type want struct {
	partition format.Partition
	// The relay has the offsets from first up to next, and current says that it serves them.
	first, next int64
	current     bool
	// reads and sentBytes are since the last poll.
	reads, sentBytes int64
}

// An update is one partition's part of an answer. The batches follow the frames, as they are.
type update struct {
	partition format.Partition
	held      bool
	// The extent's Root is sent only if it is new on this connection.
	extent  lane.Extent
	newRoot bool
	// batches have the offsets from base up to next. A relay reads them in one piece.
	base, next int64
	batches    [][]byte
	bytes      int
}

func (wants Poll) Encode() []byte {
	return cluster.Frame(func(e *format.Encoder) {
		format.EncodeList(e, wants, func(e *format.Encoder, w want) {
			e.Partition(w.partition)
			e.Int(w.first)
			e.Int(w.next)
			e.Bool(w.current)
			e.Uint(uint64(w.reads))
			e.Uint(uint64(w.sentBytes))
		})
	})
}

func ReadPoll(r io.Reader) (Poll, error) {
	return cluster.ReadFrame(r, func(d *format.Decoder) []want {
		return format.DecodeList(d, func(d *format.Decoder) want {
			return want{d.Partition(), d.Int(), d.Int(), d.Bool(), d.Uint62(), d.Uint62()}
		})
	})
}

// frameLength is how many updates a frame has if another follows.
func frameLength(spoken format.Version) int {
	if spoken.Has(format.LongFeeds) {
		return updatesPerFrame
	}
	return math.MaxInt32
}

func WriteAnswer(w *bufio.Writer, updates Answer, spoken format.Version) error {
	for from, full := 0, frameLength(spoken); from <= len(updates); from += full {
		some := updates[from:min(len(updates), from+full)]
		w.Write(cluster.Frame(func(e *format.Encoder) { format.EncodeList(e, some, encodeUpdate) }))
	}
	for i := range updates {
		for _, batches := range updates[i].batches {
			w.Write(batches)
		}
	}
	return w.Flush() // which has the first error
}

func encodeUpdate(e *format.Encoder, u update) {
	e.Partition(u.partition)
	e.Bool(u.held)
	e.Uint(uint64(u.extent.LeaderEpoch))
	for _, offset := range []int64{u.extent.Start, u.extent.ColdEnd, u.extent.End, u.base, u.next} {
		e.Uint(uint64(offset))
	}
	e.Len(u.bytes)
	if e.Bool(u.newRoot); u.newRoot {
		e.Root(u.extent.Root)
	}
}

func decodeUpdate(d *format.Decoder) update {
	u := update{
		partition: d.Partition(), held: d.Bool(),
		extent: lane.Extent{LeaderEpoch: d.Uint31(), Start: d.Uint62(), ColdEnd: d.Uint62(), End: d.Uint62()},
		base:   d.Uint62(), next: d.Uint62(), bytes: int(d.UintUpTo(maxUpdateBytes)), newRoot: d.Bool(),
	}
	if u.newRoot {
		u.extent.Root = d.Root()
	}
	return u
}

// ReadAnswer gives each partition memory of its own, so that none keeps another's alive.
func ReadAnswer(r io.Reader, spoken format.Version) (updates Answer, err error) {
	for more := true; more; {
		some, err := cluster.ReadFrame(r, func(d *format.Decoder) []update { return format.DecodeList(d, decodeUpdate) })
		if err != nil {
			return nil, err
		}
		updates, more = append(updates, some...), len(some) == frameLength(spoken)
	}
	for i := range updates {
		u := &updates[i]
		batches := make([]byte, u.bytes)
		if _, err := io.ReadFull(r, batches); err != nil {
			return nil, err
		}
		if next, dense := follow(u.base, batches); !dense || next != u.next {
			return nil, format.Damaged("batches that are not offsets %d to %d of %v", u.base, u.next-1, u.partition)
		}
		if u.bytes > 0 {
			u.batches = [][]byte{batches}
		}
	}
	return updates, nil
}

// follow returns the offset after some batches, and whether they are whole and go on from next without a gap.
func follow(next int64, batches []byte) (after int64, dense bool) {
	for len(batches) > 0 {
		b := batch.First(batches)
		if b == nil || b.BaseOffset() != next || b.Count() <= 0 {
			return next, false
		}
		next, batches = b.NextOffset(), batches[len(b):]
	}
	return next, true
}
