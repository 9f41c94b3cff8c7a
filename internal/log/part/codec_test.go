package part

import (
	"bytes"
	"testing"

	"driftlog/internal/format"
)

func encoded(m Message) []byte {
	var e format.Encoder
	m.Encode(&e)
	return e.Buf
}

func TestEachKindsFlagTravelsInThePlaceThatEarlierBuildsRead(t *testing.T) {
	for _, m := range []Message{{Kind: Enlist, NeedsAdd: true}, {Kind: Inquire, NeedsAdd: true}, {Kind: Abort, Fenced: true}, {Kind: Unexpected, Fenced: true}} {
		m.Part.Group, m.Term, m.Nonce = "readers", 3, 7
		if got := DecodeMessage(format.NewDecoder(encoded(m))); got != m {
			t.Errorf("%+v arrives as %+v", m, got)
		}
		if data := encoded(m); !bytes.HasSuffix(data, []byte{3, 1, 7}) {
			t.Errorf("%+v is %v", m, data)
		}
	}
}
