package compat

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// consumerState is what a connection's Fetch requests have shown. It belongs to the one whose turn has come.
type consumerState struct {
	// fetchedAt is for [Conn.FetchedAt].
	fetchedAt atomic.Int64
	// readAt is when its last fetch had done reading, for [Fetch.WantsTopUp].
	readAt instant
	// inVain is for [Fetch.RefusesWhole].
	inVain bool
	// backlogs are the partitions on which it is behind, for [Fetch.AllowForBacklogs].
	backlogs []format.Partition
	// skips are for [Fetch.Skip]. Anyone may read skipCount.
	skips     map[format.Partition]*Skip
	skipCount atomic.Int32
	// listedAsKafkaGo is for [Conn.NoteListOffsets].
	listedAsKafkaGo atomic.Bool
}

// FetchedAt is when the connection's last fetch was answered. It is 0 if there was none, or one is under way.
func (c *Conn) FetchedAt() instant { return instant(c.fetchedAt.Load()) }

// A Fetch decides what one Fetch request's client is told.
type Fetch struct {
	Request
	// Sessionless says that the client has no fetch session, and asks for none.
	Sessionless bool
	SessionID   int32
	// InNoGroup says that the client is known to be no group's member.
	InNoGroup bool

	hidesMarkers bool
}

// Begin is called when the fetch's turn has come.
func (f *Fetch) Begin() {
	f.fetchedAt.Store(0)
	f.hidesMarkers = f.Gets(HeldMarkers) || f.isKafkaGo()
}

// DoneReading is called when it has all the batches that it will answer with.
func (f *Fetch) DoneReading(now instant) { f.readAt = now }

// End is called when its reply has been encoded.
func (f *Fetch) End(now instant) { f.fetchedAt.Store(int64(now)) }

// LeavesEndOpen reports whether a partition can be answered with no end and no error. These clients would back off from it after an error, and read its next events late.
func (f *Fetch) LeavesEndOpen(read *lane.Read) bool {
	return read.Undecided && (f.Gets(OpenEnds) || f.mayBeKafkaJS())
}

// mayBeKafkaJS is for a client that takes no event from a reply in which any partition has an error, and joins its group anew.
// Java before 2.4 looks the same but for its sessions, and would take none from a reply that leaves a partition out.
func (f *Fetch) mayBeKafkaJS() bool {
	return f.LooksLikeKafkaJS() && f.InNoRow() && f.Sessionless
}

// OmitsOpenEnds reports whether a partition with no end and no error is to be left out of the reply.
func (f *Fetch) OmitsOpenEnds() bool { return f.Gets(UntoldEnds) || f.mayBeKafkaJS() }

// MaxTopUpWait is the longest that a fetch waits for the rest of its reads.
const MaxTopUpWait = 3 * time.Second

// WantsTopUp reports whether reads that stopped short are worth waiting for. KafkaJS commits after each, and waits a put for that.
// It does not say what it is, so this is for all clients that match no workaround. Only a reader that is new, or has been away
// for MaxTopUpWait, is topped up, so the wait is small beside its own pace.
func (f *Fetch) WantsTopUp() bool {
	return f.InNoRow() && !f.hidesMarkers && (f.readAt == 0 || f.Arrived-f.readAt >= MaxTopUpWait)
}

// RefusesWhole is told whether the fetch is in vain, and reports whether to refuse its whole session. That takes two such in a row.
//
// franz-go doubles its wait, up to 5 s, each time that a partition is refused. So it would sleep through the end of an outage.
// If its whole session is refused it looks at Metadata all the same, but comes straight back, and the node sets the pace.
func (f *Fetch) RefusesWhole(inVain bool) bool {
	again := f.inVain
	f.inVain = inVain
	return again && inVain && f.Gets(SteadyRetries)
}

// NextOffset is the first that a read does not have.
func NextOffset(r *lane.Read) int64 {
	if r.Bytes == 0 {
		return r.Offset
	}
	return batch.Next(r.Batches, r.Offset)
}

// AbortsInOrderMet sorts aborts, which come in the order of their markers, by where a reader of the batches first meets each.
// Most clients sort them anyway. KafkaJS takes one from the front of the list for each event at most, and would show the others' events.
func AbortsInOrderMet(aborts []format.Abort, batches [][]byte) []format.Abort {
	if len(aborts) < 2 {
		return aborts
	}
	unmet, met := map[int64][]format.Abort{}, make([]format.Abort, 0, len(aborts))
	for _, abort := range aborts {
		unmet[abort.Producer] = append(unmet[abort.Producer], abort)
	}
	for _, data := range batches {
		for b := batch.First(data); b != nil; b = batch.First(data) {
			data = data[len(b):]
			if own := unmet[b.ProducerID()]; len(own) > 0 && own[0].First <= b.BaseOffset() {
				met, unmet[b.ProducerID()] = append(met, own[0]), own[1:]
			}
		}
	}
	count := len(met)
	for _, own := range unmet {
		met = append(met, own...)
	}
	slices.SortFunc(met[count:], func(a, b format.Abort) int { return cmp.Compare(a.Marker, b.Marker) })
	return met
}
