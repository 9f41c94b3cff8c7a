// Package textio decodes the text that commands read. A byte order mark at the start, as Windows tools write, is not
// part of the text: it says whether the rest is UTF-8 or UTF-16. Input without a mark passes through byte for byte.
package textio

import (
	"bytes"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader decodes what it reads from r. Malformed UTF-16 is an error.
func NewReader(r io.Reader) io.Reader {
	return transform.NewReader(r, &interactive{Transformer: &strict{Transformer: unicode.BOMOverride(transform.Nop)}})
}

// An interactive decoder passes on a first line of one or two bytes at once.
// BOMOverride would wait for a third byte, while whoever typed the line waits for an answer.
type interactive struct {
	transform.Transformer
	begun bool
}

func (t *interactive) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	shortLine := !t.begun && len(src) < 3 && bytes.HasSuffix(src, []byte("\n"))
	written, read, err = t.Transformer.Transform(dst, src, atEOF || shortLine)
	t.begun = t.begun || read > 0
	return written, read, err
}

// ReadFile returns a file's decoded text.
func ReadFile(name string) ([]byte, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(NewReader(file))
}
