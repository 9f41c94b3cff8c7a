package batch

import (
	"encoding/binary"
	"math"
)

// maxPreviewHeaders bounds how many of an event's headers a preview has.
const maxPreviewHeaders = 16

// A Preview is as much of an event as a person would look at.
type Preview struct {
	Offset, Timestamp int64
	Key, Value        Excerpt
	Headers           [][2]Excerpt // name and value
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
			for offset := b.BaseOffset(); offset < b.NextOffset() && len(previews) < maxEvents && r.err == nil; offset++ {
				if offset < from {
					r.skip(r.varint(), math.MaxInt64)
				} else if p := r.preview(maxBytes); r.err == nil {
					p.Offset, p.Timestamp = offset, b.timestampOf(p.Timestamp)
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

// preview reads one record. The key and the headers get an eighth of maxBytes each.
func (r *recordReader) preview(maxBytes int64) (p Preview) {
	length := r.varint()
	end := r.position + length
	r.skip(1, end) // attributes
	p.Timestamp = r.varlong(binary.MaxVarintLen64)
	r.varint() // offset delta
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
