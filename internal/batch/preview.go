package batch

import (
	"bytes"
	"encoding/binary"
)

// maxPreviewHeaders bounds how many of an event's headers a preview has.
const maxPreviewHeaders = 16

// A Preview is as much of an event as a person would look at.
type Preview struct {
	Offset, Timestamp int64
	Key, Value        Excerpt
	Headers           [][2]Excerpt // name and value
	// Producer is set for an event of a transaction, and for a marker. Standing then says which it is.
	Producer int64    `json:",omitempty"`
	Standing Standing `json:",omitempty"`
}

// A Standing is where an event is in its transaction. [Previews] calls every event Unstable, since a batch does not say.
type Standing string

const (
	Unstable     Standing = "not yet stable"
	Committed    Standing = "committed"
	Aborted      Standing = "aborted"
	CommitMarker Standing = "commit marker"
	AbortMarker  Standing = "abort marker"
)

func (b Batch) standing() Standing {
	switch {
	case !b.Control():
		return Unstable
	case b.Commits():
		return CommitMarker
	}
	return AbortMarker
}

// An Excerpt is the start of some bytes. Their Length is -1 if they are null.
type Excerpt struct {
	Start  []byte
	Length int64
}

// Previews adds the events of valid batches, from an offset on, until there are maxEvents. It keeps
// maxBytes of each, and holds no more in memory however far a batch inflates.
func Previews(previews []Preview, data []byte, from int64, maxEvents int, maxBytes int64) []Preview {
	return Filter{}.Previews(previews, data, from, maxEvents, maxBytes)
}

// MaxFilterBytes bounds each part of a Filter.
const MaxFilterBytes = 1 << 10

// A Filter lets the events pass that have all that it names.
type Filter struct {
	Key []byte
	// Header is a name and a value.
	Header *[2][]byte
	// Until is a timestamp that they are before.
	Until *int64
}

// Empty reports whether all events pass.
func (f Filter) Empty() bool { return f.Key == nil && f.Header == nil && f.Until == nil }

// Previews is [Previews] of the events that pass. A marker passes only an empty Filter.
func (f Filter) Previews(previews []Preview, data []byte, from int64, maxEvents int, maxBytes int64) []Preview {
	data = From(data, from)
	for b, _, rest := Cut(data); b != nil && len(previews) < maxEvents; b, _, rest = Cut(rest) {
		if b.Control() && !f.Empty() {
			continue
		}
		earlier := len(previews)
		read := func(r *recordReader) error {
			previews = previews[:earlier]
			for left := b.Count(); left > 0 && len(previews) < maxEvents && r.err == nil; left-- {
				p, passes := r.preview(f, from-b.BaseOffset(), maxBytes)
				if p.Offset, p.Timestamp = b.BaseOffset()+p.Offset, b.timestampOf(p.Timestamp); r.err == nil && passes && (f.Until == nil || p.Timestamp < *f.Until) {
					if b.Transactional() {
						p.Producer, p.Standing = b.ProducerID(), b.standing()
					}
					previews = append(previews, p)
				}
			}
			return r.err
		}
		if b.Codec() == Uncompressed { // a valid batch cannot fail
			_ = read(&recordReader{window: b[HeaderBytes:]})
		} else {
			_ = readCompressed(b, read)
		}
	}
	return previews
}

// preview reads one record, or only its deltas if it is before one or has another key. The key and the headers get an eighth of maxBytes each.
func (r *recordReader) preview(f Filter, fromDelta, maxBytes int64) (p Preview, passes bool) {
	length := r.varint()
	end := r.position + length
	defer func() { r.skip(end-r.position, end) }()
	r.skip(1, end) // attributes
	p.Timestamp = r.varlong(binary.MaxVarintLen64)
	if p.Offset = r.varint(); p.Offset < fromDelta {
		return p, false
	}
	if p.Key = r.excerpt(max(maxBytes/8, int64(len(f.Key))), end); f.Key != nil && !p.Key.is(f.Key) {
		return p, false
	}
	p.Value = r.excerpt(maxBytes*3/4, end)
	nameBytes, valueBytes := maxBytes/8/maxPreviewHeaders, maxBytes/8/maxPreviewHeaders
	if passes = f.Header == nil; !passes {
		nameBytes, valueBytes = max(nameBytes, int64(len(f.Header[0]))), max(valueBytes, int64(len(f.Header[1])))
	}
	for left := r.varint(); left > 0 && r.err == nil && (len(p.Headers) < maxPreviewHeaders || !passes); left-- {
		header := [2]Excerpt{r.excerpt(nameBytes, end), r.excerpt(valueBytes, end)}
		if passes = passes || header[0].is(f.Header[0]) && header[1].is(f.Header[1]); len(p.Headers) < maxPreviewHeaders {
			p.Headers = append(p.Headers, header)
		}
	}
	return p, passes
}

// is takes null for empty.
func (e Excerpt) is(whole []byte) bool {
	return max(e.Length, 0) == int64(len(whole)) && bytes.Equal(e.Start, whole)
}

func (r *recordReader) excerpt(maxBytes, end int64) Excerpt {
	e := Excerpt{Length: r.varint()}
	if e.Length > 0 {
		r.refill()
		e.Start = append(e.Start, r.window[:min(e.Length, maxBytes, int64(len(r.window)))]...)
		r.skip(e.Length, end)
	}
	return e
}
