package lane

import (
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
)

// A Merge is a flush whose small batches are to be merged and compressed before it is put. That takes milliseconds, so a [Shell] does
// it without the lock: [Merge.Divide], then [Merge.Work] for each share, side by side if it likes, and then [Merge.Finish].
//
// It is done once, and nothing has been sent to the slot before. So every put of the slot has the same bytes.
type Merge struct {
	request chain.Request
	// segment is a copy, and body belongs to the Merge until it is finished.
	segment format.Segment
	head    []byte
	body    []byte
	// ways has one for each run.
	ways      []batch.Merging
	stretches []stretch
	// shares are consecutive stretches, each of about [batch.MergedBytes].
	shares [][]stretch
}

// A stretch is batches of one run that become one, or stay as they are.
type stretch struct {
	run   int
	bytes []byte
}

// mergingOf is the zero value until the lane has the write version for merged batches.
func (o *Owner) mergingOf(topic format.TopicID) batch.Merging {
	if o.Merging == nil || !o.state.Version.Has(format.MergedBatches) {
		return batch.Merging{}
	}
	return o.Merging(topic)
}

// mergeOf returns nil unless the request puts a run of a topic that merges.
func (o *Owner) mergeOf(r chain.Request) (m *Merge) {
	segment, way := r.Segment, batch.Merging{}
	if segment == nil {
		return nil
	}
	for i, run := range segment.Runs {
		if i == 0 || run.Partition.Topic != segment.Runs[i-1].Partition.Topic {
			way = o.mergingOf(run.Partition.Topic)
		}
		if way == (batch.Merging{}) {
			continue
		}
		if m == nil {
			m = &Merge{request: r, segment: *segment, body: r.Body[1], ways: make([]batch.Merging, len(segment.Runs))}
			m.request.Body = nil
		}
		m.ways[i] = way
	}
	return m
}

// Divide returns how many shares of work there are.
func (m *Merge) Divide() (shares int) {
	body := m.body
	for i, run := range m.segment.Runs {
		for rest := body[:run.Bytes]; len(rest) > 0; {
			size := len(rest)
			if m.ways[i] != (batch.Merging{}) {
				size = m.ways[i].Next(rest)
			}
			m.stretches, rest = append(m.stretches, stretch{i, rest[:size:size]}), rest[size:]
		}
		body = body[run.Bytes:]
	}
	from, bytes := 0, 0
	for i, s := range m.stretches {
		if bytes += len(s.bytes); bytes >= batch.MergedBytes/2 || i == len(m.stretches)-1 {
			m.shares, from, bytes = append(m.shares, m.stretches[from:i+1]), i+1, 0
		}
	}
	return len(m.shares)
}

// Work touches nothing that another share has.
func (m *Merge) Work(share int) {
	for i := range m.shares[share] {
		s := &m.shares[share][i]
		s.bytes = m.ways[s.run].Merge(s.bytes)
	}
}

// Finish makes the body and the head that are to be put.
func (m *Merge) Finish() {
	runs, size := slices.Clone(m.segment.Runs), 0
	for _, s := range m.stretches {
		size += len(s.bytes)
	}
	body := m.body[:0]
	if size < len(m.body)-len(m.body)/8 { // or the tail would hold much more than it counts
		body = make([]byte, 0, size)
	}
	for i, rest := 0, m.stretches; i < len(runs); i++ {
		from, run := len(body), &runs[i]
		for ; len(rest) > 0 && rest[0].run == i; rest = rest[1:] {
			body = append(body, rest[0].bytes...)
		}
		if bytes := int32(len(body) - from); bytes != run.Bytes { // a stretch is changed only if it shrinks
			run.SavedBytes, run.Bytes, run.Checksum = run.Bytes-bytes, bytes, format.Checksum(body[from:])
		}
	}
	m.segment.Runs, m.body, m.stretches, m.shares = runs, body, nil, nil
	m.head = m.segment.Head()
}

// A shrinking foretells what merging will save of a flush, from the last few that have landed.
type shrinking struct{ received, stored int64 }

func (s *shrinking) note(received, stored int64) {
	const flushes = 8
	s.received, s.stored = s.received-s.received/flushes+received, s.stored-s.stored/flushes+stored
}

func (s *shrinking) saved() float64 {
	if s.stored >= s.received {
		return 0
	}
	return 1 - float64(s.stored)/float64(s.received)
}

// receivedBytes is the size of a segment's batches before any were merged. An owner's window and cuts count in those.
func receivedBytes(segment *format.Segment) (bytes int64) {
	for i := range segment.Runs {
		bytes += segment.Runs[i].ReceivedBytes()
	}
	return bytes
}
