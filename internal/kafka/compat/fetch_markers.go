package compat

import (
	"iter"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// Two clients mishandle markers, so their replies have neither those nor aborted batches. kafka-go would deliver both as events.
// librdkafka's close() drops the events in its queue, and commits the offset of any marker behind them. It needs a partition's
// last marker all the same, to reach the end. It gets that once its group's commit shows that no event is left in its queue.

const (
	// A consumer may never commit, and wait for its position to reach the end. If its group has no commit in the topic, or cannot be asked, it gets the marker
	// after firstCommitPatience, which outlasts auto.commit.interval.ms. Otherwise the commits must stand still for commitPatience, which is max.poll.interval.ms.
	firstCommitPatience, commitPatience = 8 * time.Second, 5 * time.Minute

	skipBytes = 192
	// kafkaGoFetchVersion is that of its Reader and its Conn. Its Client sends the next.
	kafkaGoFetchVersion = 10
)

// A skip is offsets that have nothing for a client. It goes on asking for from, and is served from to.
type skip struct {
	from, to  int64
	committed bool
	// last is where the last batch among them begins, and isMarker says what that is.
	last     int64
	isMarker bool
	// held says that the skip has reached the partition's end, and waiting that the groups have been asked since, in vain.
	held, waiting bool
	// movedAt is when it was first held, or when mark last changed.
	movedAt instant
	mark    int64
	// cleared says that the client has handled all the events before from.
	cleared bool
	// shown says that the client is to get such batches, from last on.
	shown bool
}

// isKafkaGo goes by its greeting, which aiokafka shares, and by what no other client puts into a Fetch.
func (f *Fetch) isKafkaGo() bool {
	return f.greetingVersion() == 0 && f.Sessionless && (f.Version == kafkaGoFetchVersion || f.SessionID < 0)
}

// HidesMarkers reports whether the fetch's reads have to go through Resume, Skip and Screen.
func (f *Fetch) HidesMarkers() bool { return f.hidesMarkers }

// Resume moves a read that is about to begin past what earlier fetches have skipped.
func (f *Fetch) Resume(r *lane.Read) {
	switch s := f.skips[r.Partition]; {
	case s == nil:
	case s.from != r.Offset || s.committed != r.Committed:
		delete(f.skips, r.Partition)
	case s.shown:
		r.Offset = s.last
	default:
		r.Offset = s.to
	}
}

// Skip reports true if a read has nothing for the client, and should be made again at the offset that it has been given.
func (f *Fetch) Skip(r *lane.Read, now instant) (again bool) {
	s := f.skips[r.Partition]
	switch {
	case r.Err != nil:
		return false
	case r.Bytes == 0:
		return s != nil && !s.shown && f.Gets(HeldMarkers) && s.rewind(r, f.InNoGroup, now)
	}
	var last batch.Batch
	var hasMarker bool
	for b, hidden := range hiddenIn(r) {
		if last, hasMarker = b, hasMarker || b.Control(); !hidden {
			return false
		}
	}
	if s == nil {
		s = f.beginSkip(r)
	}
	if s.shown = s.cleared || s.shown && !hasMarker; s.shown {
		s.last = r.Offset
		return false
	}
	s.to, s.last, s.isMarker = last.NextOffset(), max(last.BaseOffset(), r.Offset), last.Control()
	clear(r.Batches)
	r.Offset, r.Batches, r.Bytes, r.Aborts = s.to, r.Batches[:0], 0, nil
	return true
}

func (f *Fetch) beginSkip(r *lane.Read) *skip {
	if f.skips == nil {
		f.skips = map[format.Partition]*skip{}
	}
	s := &skip{from: r.Offset, committed: r.Committed}
	f.skips[r.Partition] = s
	f.skipCount.Store(int32(len(f.skips)))
	return s
}

// rewind takes a read that has found the partition's end back to the last batch, once that can do no harm.
func (s *skip) rewind(r *lane.Read, inNoGroup bool, now instant) bool {
	if !s.reachesEnd(r) {
		return false
	}
	if !s.held {
		s.held, s.movedAt = true, now
	}
	patience := commitPatience
	if s.mark == 0 {
		patience = firstCommitPatience
	}
	s.cleared = s.cleared || inNoGroup || s.from == 0 || now-s.movedAt >= patience
	if s.shown = (s.cleared || !s.isMarker) && s.last >= r.Start; s.shown {
		r.Offset = s.last
	}
	return s.shown
}

func (s *skip) reachesEnd(r *lane.Read) bool { return s.to > s.from && r.End >= 0 && s.to == r.Limit() }

// Screen leaves in a finished read what the client is to get.
func (f *Fetch) Screen(r *lane.Read, now instant) {
	switch s := f.skips[r.Partition]; {
	case r.Err != nil:
		if s != nil {
			s.shown = false
		}
	case r.Bytes > 0:
		next := NextOffset(r)
		if !keepEvents(r) {
			s.from, s.to, s.shown = next, next, false // it was shown, or it would have been skipped
			return
		}
		if delete(f.skips, r.Partition); f.isKafkaGo() && next == r.End {
			endAt(r, NextOffset(r)) // so that its lag falls to zero
		}
	case s == nil || !f.endsEarly(s, r):
	case r.Limit() < r.End && !f.isKafkaGo():
		r.Unstable = r.End - s.from
	default:
		endAt(r, s.from)
	}
}

func endAt(r *lane.Read, end int64) { r.End, r.Unstable = end, max(end-r.Stable(), 0) }

// endsEarly reports whether a client that gets no batch is told that the partition ends where it stands. kafka-go's Reader
// takes any other such reply for a broken one. A program on librdkafka may go on, or commit, only once it is at the end.
func (f *Fetch) endsEarly(s *skip, r *lane.Read) bool {
	if f.isKafkaGo() {
		return s.reachesEnd(r) || f.Version == kafkaGoFetchVersion && r.End >= 0
	}
	return s.reachesEnd(r) && !s.shown && s.waiting
}

// AwaitsCommit reports whether a partition's last marker is being held.
func (f *Fetch) AwaitsCommit(p format.Partition) bool {
	s := f.skips[p]
	return s != nil && s.held && !s.cleared && s.to > s.from
}

// NoteCommits takes a partition's commit in each group that the client may be a member of, with a mark that changes
// as any of that group's commits do. whole says that there can be no other such group.
func (f *Fetch) NoteCommits(p format.Partition, groups iter.Seq2[int64, int64], whole bool, now instant) {
	s := f.skips[p]
	if s == nil {
		return
	}
	s.waiting = s.held
	behind, marks := false, int64(0)
	for commit, mark := range groups {
		if commit < s.from {
			behind, marks = true, marks+mark
		}
	}
	if s.cleared = s.cleared || whole && !behind; behind && marks != s.mark {
		s.mark, s.movedAt = marks, now
	}
}

// hiddenIn yields a read's batches, and whether each is a marker or aborted.
func hiddenIn(r *lane.Read) iter.Seq2[batch.Batch, bool] {
	return func(yield func(batch.Batch, bool) bool) {
		aborts := map[int64][]format.Abort{}
		for _, abort := range r.Aborts {
			aborts[abort.Producer] = append(aborts[abort.Producer], abort)
		}
		for _, data := range r.Batches {
			for b := batch.First(data); b != nil; b = batch.First(data) {
				data = data[len(b):]
				own := aborts[b.ProducerID()]
				for len(own) > 0 && own[0].Marker < b.BaseOffset() {
					own = own[1:]
					aborts[b.ProducerID()] = own
				}
				if !yield(b, b.Control() || b.Transactional() && len(own) > 0 && own[0].First <= b.BaseOffset()) {
					return
				}
			}
		}
	}
}

// keepEvents takes markers and aborted batches out of a read. If nothing would be left, it leaves the read alone and reports false.
func keepEvents(r *lane.Read) bool {
	var kept, all int
	for _, hidden := range hiddenIn(r) {
		if all++; !hidden {
			kept++
		}
	}
	if kept == 0 {
		return false
	}
	if kept < all {
		pieces, bytes := make([][]byte, 0, kept), 0
		for b, hidden := range hiddenIn(r) {
			if !hidden {
				pieces, bytes = append(pieces, b), bytes+len(b)
			}
		}
		r.Batches, r.Bytes = pieces, bytes
	}
	r.Aborts = nil // without their markers, they would take in their producers' later batches
	return true
}
