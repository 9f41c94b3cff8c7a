package batch_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/snappy"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

const noLimit = 1 << 30

// packings are all the ways in which clients pack records.
var packings = map[string]func(kmsg.RecordBatch) kmsg.RecordBatch{
	"none": with(batch.Uncompressed), "gzip": with(batch.Gzip), "snappy": with(batch.Snappy),
	"lz4": with(batch.LZ4), "zstd": with(batch.Zstd), "xerial": xerial,
}

func with(codec batch.Codec) func(kmsg.RecordBatch) kmsg.RecordBatch {
	return func(draft kmsg.RecordBatch) kmsg.RecordBatch { return batchtest.Compress(draft, codec) }
}

func xerial(draft kmsg.RecordBatch) kmsg.RecordBatch {
	framed := []byte("\x82SNAPPY\x00\x00\x00\x00\x01\x00\x00\x00\x01")
	for chunk := range slices.Chunk(draft.Records, 32<<10) {
		block := snappy.Encode(nil, chunk)
		framed = append(binary.BigEndian.AppendUint32(framed, uint32(len(block))), block...)
	}
	draft.Records, draft.Attributes = framed, draft.Attributes|int16(batch.Snappy)
	return draft
}

func varied() []kmsg.Record {
	return []kmsg.Record{
		{OffsetDelta: 0, Key: nil, Value: nil},
		{OffsetDelta: 1, TimestampDelta64: 30, Key: []byte{}, Value: bytes.Repeat([]byte("long "), 30_000)},
		{OffsetDelta: 2, TimestampDelta64: -5, Key: []byte("k"), Headers: []kmsg.Header{{Key: "a"}, {Value: []byte("b")}}},
		{OffsetDelta: 3, TimestampDelta64: 40, Value: []byte{}},
	}
}

func TestValidBatchesKeepTheirBytes(t *testing.T) {
	manySmall := batchtest.Events(slices.Repeat([][]byte{[]byte("x")}, 20_000)...)
	for name, pack := range packings {
		for _, records := range [][]kmsg.Record{varied(), manySmall} {
			sent := batchtest.Seal(pack(batchtest.Draft(records...)))
			got, _, err := batch.Validate(bytes.Clone(sent), len(sent))
			if err != nil || !bytes.Equal(got, sent) {
				t.Errorf("%s: changed or refused: %v", name, err)
			}
		}
	}
}

func TestADigestGoesByKeysValuesAndHeadersAlone(t *testing.T) {
	digestOf := func(draft kmsg.RecordBatch) uint32 {
		b, digest, err := batch.Validate(batchtest.Seal(draft), noLimit)
		if err != nil || digest != b.Digest() {
			t.Fatalf("Validate gives %x and %v, and Digest %x", digest, err, b.Digest())
		}
		return digest
	}
	original := digestOf(batchtest.Draft(varied()...))
	for name, pack := range packings {
		records := varied()
		records[1].TimestampDelta64 += 1000
		draft := batchtest.Draft(records...)
		if draft.FirstTimestamp++; digestOf(pack(draft)) != original {
			t.Errorf("a later retry with %s has another digest", name)
		}
	}
	for name, change := range map[string]func(r []kmsg.Record){
		"a value's last byte": func(r []kmsg.Record) { r[1].Value[len(r[1].Value)-1]++ },
		"null for empty":      func(r []kmsg.Record) { r[3].Value = nil },
		"a key for a value":   func(r []kmsg.Record) { r[2].Key, r[2].Value = nil, r[2].Key },
		"a header":            func(r []kmsg.Record) { r[2].Headers[0].Key = "c" },
	} {
		records := varied()
		if change(records); digestOf(batchtest.Draft(records...)) == original {
			t.Errorf("%s does not change it", name)
		}
	}
}

func TestDigestsTellApartEventsThatEndInTheirOwnChecksums(t *testing.T) {
	for _, polynomial := range []uint32{crc32.Castagnoli, crc32.IEEE} {
		seen := map[uint32]bool{}
		for i := range uint32(1000) {
			value := binary.BigEndian.AppendUint32([]byte("payment"), i)
			value = binary.LittleEndian.AppendUint32(value, crc32.Checksum(value, crc32.MakeTable(polynomial)))
			seen[batch.Batch(batchtest.Of(value)).Digest()] = true
		}
		if len(seen) != 1000 {
			t.Errorf("1,000 events have %d digests", len(seen))
		}
	}
}

func TestBatchesThatBreakTheRulesAreRefusedInEveryCodec(t *testing.T) {
	type draft = kmsg.RecordBatch
	flaws := map[string]struct {
		spoil func(*draft)
		want  error
	}{
		"counts too many":               {func(d *draft) { d.NumRecords++; d.LastOffsetDelta++ }, batch.ErrInvalid},
		"counts too few":                {func(d *draft) { d.NumRecords--; d.LastOffsetDelta-- }, batch.ErrInvalid},
		"counts none":                   {func(d *draft) { *d = batchtest.Draft() }, batch.ErrInvalid},
		"last delta too high":           {func(d *draft) { d.LastOffsetDelta++ }, batch.ErrInvalid},
		"a gap in the deltas":           {func(d *draft) { *d = batchtest.Draft(kmsg.Record{}, kmsg.Record{OffsetDelta: 2}) }, batch.ErrInvalid},
		"a repeated delta":              {func(d *draft) { *d = batchtest.Draft(kmsg.Record{}, kmsg.Record{}) }, batch.ErrInvalid},
		"cut short":                     {func(d *draft) { d.Records = d.Records[:1000] }, batch.ErrInvalid},
		"a trailing byte":               {func(d *draft) { d.Records = append(d.Records, 0) }, batch.ErrInvalid},
		"a wrong length":                {func(d *draft) { d.Records[0] += 2 }, batch.ErrInvalid},
		"log append time":               {func(d *draft) { d.Attributes = 0x08 }, batch.ErrInvalid},
		"transactional, of no producer": {func(d *draft) { d.Attributes = 0x10 }, batch.ErrInvalid},
		"control":                       {func(d *draft) { d.Attributes = 0x20 }, batch.ErrInvalid},
		"negative id":                   {func(d *draft) { d.ProducerID = -2 }, batch.ErrInvalid},
		"no epoch":                      {func(d *draft) { d.ProducerID, d.FirstSequence = 1, 0 }, batch.ErrInvalid},
		"no sequence":                   {func(d *draft) { d.ProducerID, d.ProducerEpoch = 1, 0 }, batch.ErrInvalid},
		"old magic":                     {func(d *draft) { d.Magic = 1 }, batch.ErrOldFormat},
	}
	for packing, pack := range packings {
		for name, flaw := range flaws {
			d := batchtest.Draft(varied()...)
			flaw.spoil(&d)
			if _, _, err := batch.Validate(batchtest.Seal(pack(d)), noLimit); !errors.Is(err, flaw.want) {
				t.Errorf("%s, %s: got %v, want %v", packing, name, err, flaw.want)
			}
		}
	}
}

func TestBytesThatAreNotOneWholeBatchAreRefused(t *testing.T) {
	good := batchtest.Of([]byte("value"))
	flipped := bytes.Clone(good)
	flipped[len(flipped)-2] ^= 1
	for name, c := range map[string]struct {
		data     []byte
		maxBytes int
		want     error
	}{
		"nothing":       {nil, noLimit, batch.ErrInvalid},
		"two batches":   {slices.Concat(good, good), noLimit, batch.ErrInvalid},
		"cut short":     {good[:len(good)-1], noLimit, batch.ErrCorrupt},
		"a flipped bit": {flipped, noLimit, batch.ErrCorrupt},
		"too large":     {good, len(good) - 1, batch.ErrTooLarge},
	} {
		if _, _, err := batch.Validate(c.data, c.maxBytes); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestWhatOtherClientsCouldNotDecompressIsRefused(t *testing.T) {
	for codec := int16(1); codec <= 7; codec++ {
		draft := batchtest.Draft(varied()...)
		draft.Attributes = codec
		if _, _, err := batch.Validate(batchtest.Seal(draft), noLimit); !errors.Is(err, batch.ErrInvalid) {
			t.Errorf("plain records marked as codec %d: got %v", codec, err)
		}
	}
	draft := batchtest.Draft(varied()...)
	draft.Attributes, draft.Records = int16(batch.Snappy), s2.Encode(nil, draft.Records)
	if _, _, err := batch.Validate(batchtest.Seal(draft), noLimit); !errors.Is(err, batch.ErrInvalid) {
		t.Errorf("S2 marked as snappy: got %v", err)
	}
}

func TestBombsAreRefusedButLargeBatchesAreNot(t *testing.T) {
	zeros := make([]byte, 4<<20)
	for eventsOf4MiB, want := range map[int]error{3: nil, 17: batch.ErrInflatesTooFar} {
		draft := batchtest.Draft(batchtest.Events(slices.Repeat([][]byte{zeros}, eventsOf4MiB)...)...)
		for name, pack := range packings {
			if name == "none" {
				continue
			}
			if _, _, err := batch.Validate(batchtest.Seal(pack(draft)), noLimit); !errors.Is(err, want) {
				t.Errorf("%s, %d events: got %v, want %v", name, eventsOf4MiB, err, want)
			}
		}
	}
}

func TestAWrongMaxTimestampIsCorrected(t *testing.T) {
	for name, pack := range packings {
		right := pack(batchtest.Draft(varied()...))
		for _, claimed := range []int64{-1, batchtest.FirstTimestamp + 1000} {
			wrong := right
			wrong.MaxTimestamp = claimed
			if got, _, err := batch.Validate(batchtest.Seal(wrong), noLimit); err != nil || !bytes.Equal(got, batchtest.Seal(right)) {
				t.Errorf("%s, claiming %d: not corrected: %v", name, claimed, err)
			}
		}
	}
}

func TestSearchGoesByOffsetNotByTime(t *testing.T) {
	const first = batchtest.FirstTimestamp
	for name, pack := range packings {
		b := batchtest.Seal(pack(batchtest.Draft(varied()...)))
		b.Place(100, 0)
		for _, c := range []struct{ asked, offset, at int64 }{
			{first - 5, 100, first}, {first + 1, 101, first + 30}, {first + 40, 103, first + 40},
		} {
			if e, found, err := batch.Search(b, 0, c.asked); err != nil || !found || e.Offset != c.offset || e.Timestamp != c.at {
				t.Errorf("%s: at %d got offset %d at %d (%v), want %+v", name, c.asked, e.Offset, e.Timestamp, found, c)
			}
		}
		if _, found, err := batch.Search(b, 0, first+41); err != nil || found {
			t.Errorf("%s: found an event after the newest", name)
		}
	}
}

// FuzzValidate seals what it is given, or the checksum would stop nearly every input at the door.
func TestOnlyBatchesThatDecompressToLittleAreExaminedAtOnce(t *testing.T) {
	for name, pack := range packings {
		for valueBytes, small := range map[int]bool{1000: true, 60_000: true, 70_000: false, 4 << 20: false} {
			sent := batchtest.Seal(pack(batchtest.Draft(batchtest.Events(make([]byte, valueBytes))...)))
			_, digest, contents, err := batch.Examine(sent, noLimit)
			got, ok := batch.ExamineSmall(sent)
			if err != nil || ok != (small || name == "none") || ok && (got.Digest != digest || got.Contents != contents) {
				t.Errorf("%s, %d bytes: examined at once is %v, with digest %x for %x; error %v", name, valueBytes, ok, got.Digest, digest, err)
			}
		}
	}
}

func FuzzValidate(f *testing.F) {
	for _, pack := range packings {
		draft := pack(batchtest.Draft(varied()[0], kmsg.Record{OffsetDelta: 1, Headers: varied()[2].Headers}))
		f.Add(draft.Records, draft.Attributes, draft.NumRecords)
	}
	f.Fuzz(func(t *testing.T, records []byte, attributes int16, count int32) {
		_, _, _ = batch.Validate(bytes.Clone(records), noLimit)

		draft := batchtest.Draft()
		draft.Records, draft.Attributes, draft.NumRecords, draft.LastOffsetDelta = records, attributes, count, count-1
		b, digest, err := batch.Validate(batchtest.Seal(draft), noLimit)
		if small, ok := batch.ExamineSmall(batchtest.Seal(draft)); ok && (err != nil || small.Digest != digest) {
			t.Fatalf("examined at once, it is valid with digest %x; otherwise it has %x and the error %v", small.Digest, digest, err)
		}
		if err != nil {
			return
		}
		if e, found, err := batch.Search(b, 0, b.MaxTimestamp()); err != nil || !found || e.Timestamp != b.MaxTimestamp() {
			t.Fatalf("no event has the max timestamp")
		}
		if b.Codec() == batch.Uncompressed {
			if err := readWithKmsg(records, count); err != nil {
				t.Fatalf("accepted what a consumer cannot read: %v", err)
			}
		}
	})
}

func readWithKmsg(records []byte, count int32) error {
	for i := range count {
		length, n := binary.Varint(records)
		var record kmsg.Record
		if err := record.ReadFrom(records[:n+int(length)]); err != nil || record.OffsetDelta != i {
			return fmt.Errorf("record %d has delta %d: %v", i, record.OffsetDelta, err)
		}
		records = records[n+int(length):]
	}
	return nil
}

func BenchmarkValidate(b *testing.B) {
	var values [][]byte
	for i := range 100 {
		values = append(values, bytes.Repeat(fmt.Appendf(nil, "%09d,", i*7919), 100))
	}
	for name, pack := range packings {
		draft := batchtest.Draft(batchtest.Events(values...)...)
		sealed := batchtest.Seal(pack(draft))
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(draft.Records)))
			b.ReportAllocs()
			for b.Loop() {
				if _, _, err := batch.Validate(sealed, noLimit); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// A node with more memory may have taken a batch that this one cannot decompress.
func TestSearchPassesOverNoBatchThatItCannotOpen(t *testing.T) {
	const first = batchtest.FirstTimestamp
	draft := batchtest.Draft(batchtest.Events(make([]byte, batch.MaxInflatedBytes), []byte("next"))...)
	b := batchtest.Seal(batchtest.Compress(draft, batch.Zstd))
	b.Place(100, 0)
	if e, found, err := batch.Search(b, 101, first); !errors.Is(err, batch.ErrInflatesTooFar) || found {
		t.Errorf("found %v: %+v, %v", found, e, err)
	}
	if greatest := batch.MaxTimestampFrom(b, 101); greatest != b.MaxTimestamp() {
		t.Errorf("the greatest timestamp is %d", greatest)
	}
}

func TestAnUncompressedBatchIsExaminedWithoutGarbage(t *testing.T) {
	sent := batchtest.Seal(batchtest.Draft(varied()...))
	if allocations := testing.AllocsPerRun(100, func() {
		if _, _, _, err := batch.Examine(sent, len(sent)); err != nil {
			t.Fatal(err)
		}
	}); allocations > 0 {
		t.Errorf("it takes %v allocations", allocations)
	}
}
