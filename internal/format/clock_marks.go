package format

import (
	"slices"
	"time"
)

// A lane's clock falls behind the store's whenever the lane is quiet or has no owner, and producers' entries are dated by it.

// A ClockMark has both clocks as of one segment. They ran together from there to the next mark.
type ClockMark struct {
	ClockMillis int64
	Date        Date
}

// ClockMarks are a lane's latest, in order. They are hints, and are never changed in place.
type ClockMarks []ClockMark

const (
	// maxClockMarks cover over 20 minutes of a lane that is so quiet that each segment needs one.
	maxClockMarks = 128
	// markSlackMillis is how far the clocks may part before that gets a mark. A store's time has no finer grain.
	markSlackMillis = 1000
)

func (m ClockMark) lag() int64 { return m.Date.Millis + m.Date.BehindMillis - m.ClockMillis }

// After returns the marks once a segment has been folded.
func (marks ClockMarks) After(s *Segment) ClockMarks {
	mark := ClockMark{s.ClockMillis, s.Date}
	if s.Date.Millis == 0 {
		return marks
	} else if len(marks) > 0 {
		last := marks[len(marks)-1]
		parted, surer := max(mark.lag()-last.lag(), last.lag()-mark.lag()), last.Date.BehindMillis-mark.Date.BehindMillis
		if parted <= markSlackMillis && surer <= 2*markSlackMillis {
			return marks
		}
	}
	return append(slices.Clip(marks[max(0, len(marks)+1-maxClockMarks):]), mark)
}

// Dates bounds the store's time of the segments in one second of the lane's clock. There must be a mark.
// A second that is before them all may have been earlier still.
func (marks ClockMarks) Dates(second uint32) (from, to time.Time) {
	mark := marks[0]
	for _, later := range marks[1:] {
		if later.ClockMillis/1000 <= int64(second) {
			mark = later
		}
	}
	millis := mark.Date.Millis + int64(second)*1000 - mark.ClockMillis
	return time.UnixMilli(millis), time.UnixMilli(millis + 1000 + mark.Date.BehindMillis)
}

func taggedClockMarks(tag uint64, marks *ClockMarks) tagged {
	return taggedList(tag, Compaction, (*[]ClockMark)(marks),
		func(e *Encoder, m ClockMark) {
			e.Uint(uint64(m.ClockMillis))
			e.date(m.Date)
		},
		func(d *Decoder) ClockMark { return ClockMark{d.Uint62(), d.date()} })
}
