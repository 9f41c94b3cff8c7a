package format

import (
	"reflect"
	"testing"
)

var sampleRefs = []Ref{
	{Level: 2, Checksum: 7, Pack: PackID{3, 2, 127}, At: 900, Length: 80, Base: 1 << 33, End: 1<<33 + 9, Bytes: 500, MaxTimestamp: -1, Stamp: 1e12},
	{Level: SectionLevel, Merges: 2, Pack: PackID{4, 0, 0}, Length: 60, Base: 1<<33 + 9, End: 1 << 34, Bytes: 1 << 40, MaxTimestamp: 1<<63 - 1},
}

func TestPackKeysNameTheirPack(t *testing.T) {
	id := PackID{Lane: 12, Epoch: 3, Number: 1<<32 + 11}
	if parsed, ok := ParsePackKey(id.Key()); !ok || parsed != id {
		t.Fatalf("%s is parsed as %v", id.Key(), parsed)
	}
	if _, ok := ParsePackKey(id.Key() + ".bak"); ok {
		t.Fatal("a stranger's key is taken for a pack")
	}
}

// enveloped gives the fuzzer's bytes a valid checksum, or it would never get past it.
func enveloped(kind Kind, header []byte) []byte {
	e := Begin(kind, 0)
	e.Raw(header)
	return e.Object()
}

func FuzzDecodePack(f *testing.F) {
	pack := Pack{ID: PackID{1, 2, 3}, Stamp: 4, Sections: []Section{{Partition{1, 0}, sampleRefs}, {Partition{1, 1}, sampleRefs[1:]}}}
	f.Add(pack.Head()[EnvelopeBytes:])
	f.Fuzz(func(t *testing.T, header []byte) {
		if pack, err := DecodePack(enveloped(KindPack, header)); err == nil {
			if _, err := DecodePack(pack.Head()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func FuzzDecodePage(f *testing.F) {
	f.Add(EncodePage(Section{Partition{1, 2}, sampleRefs})[EnvelopeBytes:])
	f.Fuzz(func(t *testing.T, header []byte) {
		if page, err := DecodePage(enveloped(KindIndexPage, header)); err == nil {
			if again, err := DecodePage(EncodePage(page)); err != nil || !reflect.DeepEqual(page, again) {
				t.Fatalf("%v became %v, %v", page, again, err)
			}
		}
	})
}

func TestRecordsAboutPacksSurviveEncoding(t *testing.T) {
	notice := PackNotice{PackID{1, 2, 3}, []PackEntry{{Partition{1, 0}, sampleRefs[1]}, {Partition{1, 1}, sampleRefs[0]}}}
	history := History{[]*KeptRoot{(&Root{Partition: Partition{1, 2}, KeptFrom: 5, Refs: sampleRefs}).Keep(1)}, PackID{1, 2, 4}}
	trim := Trim{Partition: Partition{1, 2}, Start: 9, KeptFrom: 5}
	var e Encoder
	e.PackNotice(notice)
	e.History(history)
	e.Trim(trim)
	d := NewDecoder(e.Buf)
	if got := []any{d.PackNotice(), d.History(), d.Trim(), d.Finish()}; !reflect.DeepEqual(got, []any{notice, history, trim, nil}) {
		t.Fatalf("got %+v", got)
	}
}
