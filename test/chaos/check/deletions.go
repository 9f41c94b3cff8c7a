package check

import (
	"time"

	"driftlog/test/chaos/history"
)

// This file judges DeleteRecords. That readers get every event from the start on is judged in scans.go, as for any topic.

const (
	DeletesNoMore    Promise = "DeleteRecords removes nothing at or past its offset"
	StartNeverFalls  Promise = "a partition's start never goes back"
	DeletedIsNotRead Promise = "no deleted event is served"
)

const (
	DeletedWhileOpen Case = "DeleteRecords removed an event of an open transaction"
	OwnerRefused     Case = "an owner refused a fetch of what it had just deleted"
	StartOutlived    Case = "the audit found a start that DeleteRecords had moved"
)

var deletionPromises = []Promise{DeletesNoMore, StartNeverFalls, DeletedIsNotRead}

// deletionBound is the "few seconds" for which docs/failover.md lets a node that is not the owner serve deleted events.
// It runs from the ack's arrival until the fetch is sent, so a late client can only make it seem shorter.
const deletionBound = 5 * time.Second

// A logStart bounds where a partition starts at each moment.
type logStart struct {
	// asked has every deletion from just before it was sent, since one without an answer may take effect.
	asked highWater
	// told has the starts that DeleteRecords and ListOffsets have given.
	told highWater
}

func (f *features) startOf(place partitionKey) *logStart {
	if f.starts[place] == nil {
		f.starts[place] = &logStart{}
	}
	return f.starts[place]
}

// toldStart judges an answer of DeleteRecords or ListOffsets.
func (f *features) toldStart(e history.Entry) {
	place := placeOf(e)
	start := f.startOf(place)
	least, most := start.told.before(e.Asked), start.asked.before(forever)
	if e.Kind == history.Deleted {
		least = max(least, e.Value)
	}
	f.expect(DeletesNoMore, e.Offset <= most, e.At, "%s has %v start at %d, and no deletion has named more than %d", e.Node, place, e.Offset, most)
	f.expect(StartNeverFalls, e.Offset >= least, e.At, "%s has %v start at %d, and it was deleted up to %d", e.Node, place, e.Offset, least)
	f.met(StartOutlived, e.Final && e.Offset > 0)
	start.told.raise(e.At, e.Offset)
}

// probed judges a fetch, which was never past an end that ListOffsets had given.
func (f *features) probed(e history.Entry) {
	place := placeOf(e)
	start := f.startOf(place)
	switch gone := e.Asked - start.told.passed(e.Offset); {
	case e.Code != 0:
		f.expect(DeletesNoMore, e.Offset < start.asked.before(forever), e.At, "%s%s: %v@%d is out of range, and no deletion has covered it", e.Client, e.Node, place, e.Offset)
		if f.met(OwnerRefused, e.JustDeleted); e.JustDeleted || gone > 0 {
			f.kept(DeletedIsNotRead)
		}
	case e.JustDeleted:
		f.broken(DeletedIsNotRead, e.At, "%s served %v@%d, which it had just deleted as the owner", e.Node, place, e.Offset)
	case gone > deletionBound:
		f.broken(DeletedIsNotRead, e.At, "%s served %v@%d to a fetch that was sent at %.3fs, %v after the deletion's answer",
			e.Node, place, e.Offset, e.Asked.Seconds(), gone.Round(time.Millisecond))
	case gone > 0:
		f.noteMargin(DeletedIsNotRead, gone, deletionBound, e)
		f.report.Promises[DeletedIsNotRead].Unbound++
	}
}

// mayBeDeleted says that a deletion which covers an event had been sent by some time.
func (f *features) mayBeDeleted(w *write, at time.Duration) bool {
	return f.startOf(w.place).asked.passed(w.offset) <= at
}

// wasDeleted says that some node has also given a start past the event, at any time.
func (f *features) wasDeleted(w *write, at time.Duration) bool {
	return f.mayBeDeleted(w, at) && w.offset < f.startOf(w.place).told.before(forever)
}

func (f *features) noteDeletionsWhileOpen() {
	for _, w := range f.written {
		if t := w.transaction; t != nil && w.offset >= 0 && t.asked() {
			f.met(DeletedWhileOpen, f.startOf(w.place).told.passed(w.offset) < t.committing.At)
		}
	}
}
