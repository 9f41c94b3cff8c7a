package compat

import (
	"bytes"
	"iter"
	"math"
	"strings"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/lane"
)

// Two clients mishandle markers, so their replies have neither those nor aborted batches. kafka-go would deliver both as events.
// librdkafka's close() drops the events in its queue, and commits the offset of any marker behind them. It needs a marker at the
// partition's last offset all the same, to reach the end. It gets one once its group's commit shows that no event is left in its queue.

const (
	// A consumer may wait for the end before it commits. So it gets the marker once its group's commits have stood still for commitPatience.
	// If the group has none in the topic, or cannot be asked, its own need only stand still for firstCommitPatience, which outlasts
	// auto.commit.interval.ms. It may never commit in that topic, so its other commits hold the marker for elsewherePatience at most.
	firstCommitPatience, commitPatience, elsewherePatience = 8 * time.Second, 30 * time.Second, 5 * time.Minute

	skipBytes = 192
	// kafkaGoFetchVersion is that of its Reader and its Conn. Its Client sends the next.
	kafkaGoFetchVersion = 10
)

// A Skip is offsets that have nothing for a client. It goes on asking for from, and is served from to.
// from never changes, so the reads of a fetch that names a partition twice can share one.
type Skip struct {
	from, to  int64
	committed bool
	// leaderEpoch is that of the batch before to.
	leaderEpoch int32
	// followsEvents says that this connection has brought the events up to from.
	followsEvents bool
	// held says that it has reached the partition's end, and cleared that the client has handled all the events before it.
	held, cleared bool
	// movedAt is when it was first held, or when the commits last changed. commits says that some of those are in its topic.
	movedAt instant
	commits bool
	// still is handed on to the partition's next skip, so that new transactions do not start the wait again.
	still standstill
	// replaysTo is how far the client had come when it went back. Until its commit has gone back too, that says nothing of its queue. It is handed on too.
	replaysTo int64
}

// A standstill is a mark of commits that were found to be behind, and when it was first seen. first is when any was.
type standstill struct {
	mark         int64
	since, first instant
}

// isKafkaGo must be true of no other client, since one that waits to pass a marker would wait for ever.
// Its Reader lists offsets before it fetches, whatever its client.id. Its Client has a session id that no other sends.
func (f *Fetch) isKafkaGo() bool {
	return f.greetingVersion() == 0 && f.Sessionless && (f.SessionID < 0 ||
		f.Version == kafkaGoFetchVersion && (f.listedAsKafkaGo.Load() || strings.HasSuffix(f.ClientID, "(github.com/segmentio/kafka-go)")))
}

// NoteListOffsets is told the version of each.
func (c *Conn) NoteListOffsets(version int16) { c.listedAsKafkaGo.Store(version == 1) }

// MayReadAlone is true of a client whose markers are held, unless it has shown itself a group's member.
func (c *Conn) MayReadAlone() bool { return c.Gets(HeldMarkers) && !c.IsMember() }

// HidesMarkers reports whether the fetch's reads have to go through Resume, Skip and Screen.
func (f *Fetch) HidesMarkers() bool { return f.hidesMarkers }

// Resume moves a read that is about to begin past what earlier fetches have skipped. It may return nil if that is nothing.
// anew says that a client whose markers are held begins to read here, and so may have joined a group.
func (f *Fetch) Resume(r *lane.Read) (_ *Skip, anew bool) {
	last := f.skips[r.Partition]
	switch {
	case last != nil && last.from == r.Offset && last.committed == r.Committed:
		r.Offset = last.to
		return last, false
	case !f.Gets(HeldMarkers):
		delete(f.skips, r.Partition)
		return nil, false
	}
	s := f.beginSkip(r, r.Offset)
	if last != nil {
		s.replaysTo = max(last.replaysTo, last.from)
	}
	return s, true
}

// Skip takes a read and its skip so far, which may be nil. again says that the read had nothing for the client, and has been given another offset.
func (f *Fetch) Skip(r *lane.Read, s *Skip, now instant) (_ *Skip, again bool) {
	if r.Err != nil {
		return s, false
	}
	if r.Bytes == 0 {
		if f.Gets(HeldMarkers) && s.reachesEnd(r) && s.mayEnd(f.InNoGroup, now) {
			marker := lane.MarkerAt(s.to-1, s.leaderEpoch) // the stored one may have expired
			r.Batches, r.Bytes = append(r.Batches, marker), len(marker)
		}
		return s, false
	}
	var leaderEpoch int32
	for b, hidden := range archive.Hidden(r.Batches, r.Aborts) {
		if leaderEpoch = b.LeaderEpoch(); !hidden {
			return s, false
		}
	}
	if s == nil {
		s = f.beginSkip(r, r.Offset)
	}
	s.to, s.leaderEpoch = NextOffset(r), leaderEpoch
	clear(r.Batches)
	r.Offset, r.Batches, r.Bytes, r.Aborts = s.to, r.Batches[:0], 0, nil
	return s, true
}

func (f *Fetch) beginSkip(r *lane.Read, from int64) *Skip {
	if f.skips == nil {
		f.skips = map[format.Partition]*Skip{}
	}
	s := &Skip{from: from, to: from, committed: r.Committed}
	f.skips[r.Partition] = s
	f.skipCount.Store(int32(len(f.skips)))
	return s
}

func (s *Skip) reachesEnd(r *lane.Read) bool {
	return s != nil && s.to > s.from && r.End >= 0 && s.to == r.Limit()
}

// mayEnd reports whether a marker can now do no harm, or has been held for long enough.
func (s *Skip) mayEnd(inNoGroup bool, now instant) bool {
	if !s.held {
		s.held, s.movedAt = true, now
	}
	patience := commitPatience
	if !s.commits {
		patience = firstCommitPatience
	}
	s.cleared = s.cleared || inNoGroup || s.from == 0 || now-s.movedAt >= patience
	return s.cleared
}

// Screen leaves in a finished read what the client is to get.
func (f *Fetch) Screen(r *lane.Read, s *Skip) {
	switch next := NextOffset(r); {
	case r.Err != nil:
	case r.Bytes == 0:
		// kafka-go's Reader takes an empty reply for a broken one, unless the partition ends where it stands.
		if f.isKafkaGo() && s != nil && r.End >= 0 && (s.reachesEnd(r) || f.Version == kafkaGoFetchVersion) {
			endAt(r, s.from)
		}
	case !keepEvents(r): // it has the last marker
		f.beginSkip(r, next).cleared = true
	case f.isKafkaGo():
		if next == r.End {
			endAt(r, NextOffset(r)) // so that its lag falls to zero
		}
	default: // a marker may follow any batch, and a cleaned one does not say that it was a transaction's
		after := f.beginSkip(r, NextOffset(r))
		if after.followsEvents = true; s != nil {
			after.still, after.replaysTo = s.still, s.replaysTo
		}
	}
}

func endAt(r *lane.Read, end int64) { r.End, r.Unstable = end, max(end-r.Stable(), 0) }

// AwaitsCommit reports whether a partition's last marker is being held.
func (f *Fetch) AwaitsCommit(p format.Partition) bool {
	s := f.skips[p]
	return s != nil && s.held && !s.cleared && s.to > s.from
}

// NoteCommits takes a partition's commit in each group that the client may be a member of, with a mark that changes
// as that group goes on, and is above zero if it has commits in the topic. whole says that there can be no other such group.
func (f *Fetch) NoteCommits(p format.Partition, groups iter.Seq2[int64, int64], whole bool, now instant) {
	s := f.skips[p]
	if s == nil {
		return
	}
	behind, stale, commits, marks := false, false, false, int64(0)
	for commit, mark := range groups {
		inTopic := mark > 0
		if !s.followsEvents {
			mark = commit + 2 // there may be no event between the two, and then other partitions' commits must not hold it for ever
		}
		if commit < s.from {
			behind, commits, marks = true, commits || inTopic, marks+mark
		}
		stale = stale || s.followsEvents && s.from <= s.replaysTo && commit != math.MaxInt64
	}
	if s.cleared = s.cleared || whole && !behind && !stale; !behind {
		return
	}
	s.replaysTo = 0
	if s.still.since == 0 {
		s.still = standstill{marks, now, now}
	} else if s.still.mark != marks && (commits || now-s.still.first < elsewherePatience) {
		s.still.mark, s.still.since = marks, now
	}
	s.commits, s.movedAt = commits, s.still.since
}

// keepEvents takes markers and aborted batches out of a read. If nothing would be left, it leaves the read alone and reports false.
func keepEvents(r *lane.Read) bool {
	var kept, all int
	for _, hidden := range archive.Hidden(r.Batches, r.Aborts) {
		if all++; !hidden {
			kept++
		}
	}
	if kept == 0 {
		return false
	}
	if kept < all {
		pieces, bytes := make([][]byte, 0, kept), 0
		for b, hidden := range archive.Hidden(r.Batches, r.Aborts) {
			if !hidden {
				pieces, bytes = append(pieces, b), bytes+len(b)
			}
		}
		r.Batches, r.Bytes = pieces, bytes
	}
	r.Aborts = nil // without their markers, they would take in their producers' later batches
	return true
}

// MisreadsAborts is true of KafkaJS. It takes any event with the key 00 00 00 00 for an abort's marker, and delivers the rest of that transaction.
func (f *Fetch) MisreadsAborts() bool { return f.mayBeKafkaJS() }

// BlankAborts puts one marker in the place of each run of aborted batches and markers, so that a read needs no list of aborts.
// Other clients can pass for KafkaJS, so it leaves a read as it is stored unless an aborted batch may have that key.
func BlankAborts(r *lane.Read) {
	if r.Err != nil || len(r.Aborts) == 0 {
		return
	}
	var pieces [][]byte
	var inRun, misread bool
	for b, hidden := range archive.Hidden(r.Batches, r.Aborts) {
		if hidden && inRun {
			batch.Batch(pieces[len(pieces)-1]).Place(b.NextOffset()-1, b.LeaderEpoch())
		} else if hidden {
			pieces = append(pieces, lane.MarkerAt(b.NextOffset()-1, b.LeaderEpoch()))
		} else {
			pieces = append(pieces, b)
		}
		inRun, misread = hidden, misread || hidden && !b.Control() && mayHaveZeroKey(b)
	}
	if !misread {
		return
	}
	r.Batches, r.Bytes, r.Aborts = pieces, 0, nil
	for _, piece := range pieces {
		r.Bytes += len(piece)
	}
}

// mayHaveZeroKey decompresses nothing, since that would cost a fetch more than its size warrants.
func mayHaveZeroKey(b batch.Batch) bool {
	const lengthAndKey = "\x08\x00\x00\x00\x00"
	return b.Codec() != batch.Uncompressed || bytes.Contains(b[batch.HeaderBytes:], []byte(lengthAndKey))
}
