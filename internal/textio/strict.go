package textio

import (
	"bytes"
	"encoding/binary"
	"errors"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

var (
	markUTF8, markUTF16LE, markUTF16BE = []byte("\xef\xbb\xbf"), []byte("\xff\xfe"), []byte("\xfe\xff")
	markUTF32LE                        = []byte("\xff\xfe\x00\x00")

	errNotUTF16 = errors.New("the input begins with the byte order mark of UTF-16, but is not valid UTF-16")
)

// HasMark reports whether text begins with a byte order mark.
func HasMark(text []byte) bool { return bytes.HasPrefix(text, markUTF8) || utf16Order(text) != nil }

func utf16Order(text []byte) binary.ByteOrder {
	switch {
	case bytes.HasPrefix(text, markUTF16LE):
		return binary.LittleEndian
	case bytes.HasPrefix(text, markUTF16BE):
		return binary.BigEndian
	}
	return nil
}

// A strict decoder fails at malformed UTF-16, where BOMOverride would put U+FFFD and go on.
type strict struct {
	transform.Transformer
	begun bool
	order binary.ByteOrder // nil unless the input is UTF-16
}

func (t *strict) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	if !t.begun {
		if t.order = utf16Order(src); bytes.HasPrefix(src, markUTF32LE) {
			return 0, 0, errNotUTF16
		}
	}
	valid, malformed := t.validPrefix(src, atEOF)
	written, read, err = t.Transformer.Transform(dst, valid, atEOF || malformed)
	if t.begun = t.begun || read > 0; err == nil && malformed {
		err = errNotUTF16
	}
	return written, read, err
}

// validPrefix keeps an unfinished character at the end, if more input may follow.
func (t *strict) validPrefix(src []byte, atEOF bool) (valid []byte, malformed bool) {
	for rest := src; t.order != nil && len(rest) > 0; {
		switch {
		case len(rest) >= 2 && !utf16.IsSurrogate(rune(t.order.Uint16(rest))):
			rest = rest[2:]
		case len(rest) >= 4 && utf16.DecodeRune(rune(t.order.Uint16(rest)), rune(t.order.Uint16(rest[2:]))) != utf8.RuneError:
			rest = rest[4:]
		case len(rest) < 4 && !atEOF:
			return src, false
		default:
			return src[:len(src)-len(rest)], true
		}
	}
	return src, false
}
