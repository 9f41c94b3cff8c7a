package batch

import "encoding/binary"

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
	data = From(data, from)
	for b := First(data); b != nil && len(previews) < maxEvents; b = First(data) {
		data = data[len(b):]
		earlier := len(previews)
		read := func(r *recordReader) error {
			previews = previews[:earlier]
			for left := b.Count(); left > 0 && len(previews) < maxEvents && r.err == nil; left-- {
				if p := r.preview(from-b.BaseOffset(), maxBytes); r.err == nil && b.BaseOffset()+p.Offset >= from {
					p.Offset, p.Timestamp = b.BaseOffset()+p.Offset, b.timestampOf(p.Timestamp)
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

// preview reads one record, or only its deltas if it is before one. The key and the headers get an eighth of maxBytes each.
func (r *recordReader) preview(fromDelta, maxBytes int64) (p Preview) {
	length := r.varint()
	end := r.position + length
	r.skip(1, end) // attributes
	p.Timestamp = r.varlong(binary.MaxVarintLen64)
	if p.Offset = r.varint(); p.Offset < fromDelta {
		r.skip(end-r.position, end)
		return p
	}
	p.Key, p.Value = r.excerpt(maxBytes/8, end), r.excerpt(maxBytes*3/4, end)
	headerBytes := maxBytes / 8 / maxPreviewHeaders
	for range min(r.varint(), maxPreviewHeaders) {
		p.Headers = append(p.Headers, [2]Excerpt{r.excerpt(headerBytes, end), r.excerpt(headerBytes, end)})
	}
	r.skip(end-r.position, end)
	return p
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
