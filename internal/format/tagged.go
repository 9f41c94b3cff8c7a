package format

import "fmt"

// A tagged field is one that was added after format 1. A header ends with those that are set, each
// as a tag, a length and a value, in the order of their tags. An object that has none is in format 1.
//
// A reader skips an odd tag that it does not know, so those are for hints. An even one changes what
// the object means, and a reader that does not know it stops with [ErrTooNew]. Each field belongs to a
// [Feature], and may be set only once the write version has that. A new hint can join an old feature.
//
// Each kind of object lists its fields in one method, which serves both writing and reading.
type tagged struct {
	tag     uint64
	feature Feature
	set     bool
	encode  func(*Encoder)
	decode  func(*Decoder)
}

// taggedValue is a field that is left out when it has its zero value.
func taggedValue[T comparable](tag uint64, feature Feature, value *T, encode func(*Encoder, T), decode func(*Decoder) T) tagged {
	var zero T
	return tagged{tag, feature, *value != zero, func(e *Encoder) { encode(e, *value) }, func(d *Decoder) { *value = decode(d) }}
}

// taggedList is a field that is left out when it is empty.
func taggedList[T any](tag uint64, feature Feature, list *[]T, encode func(*Encoder, T), decode func(*Decoder) T) tagged {
	return tagged{tag, feature, len(*list) > 0, func(e *Encoder) { EncodeList(e, *list, encode) }, func(d *Decoder) { *list = DecodeList(d, decode) }}
}

// tagged must be the last that is written. The fields are in the order of their tags.
func (e *Encoder) tagged(fields []tagged) {
	for _, field := range fields {
		if field.set {
			var value Encoder
			field.encode(&value)
			e.Uint(field.tag)
			e.Bytes(value.Buf)
			e.needs = max(e.needs, value.needs, field.feature.Since())
		}
	}
}

// tagged reads all that is left.
func (d *Decoder) tagged(fields []tagged) {
	for d.More() {
		tag, value := d.Uint(), NewDecoder(d.Raw(d.Len()))
		for len(fields) > 0 && fields[0].tag < tag {
			fields = fields[1:]
		}
		switch {
		case d.err != nil:
		case len(fields) > 0 && fields[0].tag == tag:
			fields[0].decode(value)
			d.stop(value.Finish())
			fields = fields[1:]
		case tag%2 == 0:
			d.stop(fmt.Errorf("%w (field %d)", ErrTooNew, tag))
		}
	}
}

// nestedTagged is for tagged fields that something else may follow.
func (e *Encoder) nestedTagged(fields []tagged) {
	var all Encoder
	all.tagged(fields)
	e.Bytes(all.Buf)
}

func (d *Decoder) nestedTagged(fields []tagged) {
	all := NewDecoder(d.Raw(d.Len()))
	all.tagged(fields)
	d.stop(all.Finish())
}
