package batch_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

var zstdMerging = batch.Merging{Codec: batch.Zstd, MaxBytes: 1 << 20}

// runOf returns batches as a run, from offset 100.
func runOf(batches ...batch.Batch) (run []byte) {
	next := int64(100)
	for _, b := range batches {
		b.Place(next, 3)
		run, next = append(run, b...), b.NextOffset()
	}
	return run
}

func merged(m batch.Merging, run []byte) (stored []byte) {
	for run = slices.Clone(run); len(run) > 0; {
		size := m.Next(run)
		stored, run = append(stored, m.Merge(run[:size:size])...), run[size:]
	}
	return stored
}

// sentBy is a batch of one event.
func sentBy(producer int64, change func(*kmsg.RecordBatch)) batch.Batch {
	draft := batchtest.Draft(kmsg.Record{Value: fmt.Append(nil, "paid by ", producer)})
	if draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = producer, 2, 40; change != nil {
		change(&draft)
	}
	return batchtest.Seal(draft)
}

// someBatch has any mixture of producer, times, keys, headers and sizes, and values that compress or do not.
func someBatch(random *rand.Rand) batch.Batch {
	records := make([]kmsg.Record, 1+random.IntN([]int{1, 3, 200}[random.IntN(3)]))
	for i := range records {
		value := make([]byte, random.IntN([]int{2, 200, 3000}[random.IntN(3)]))
		for j, letters := 0, []int{4, 256}[random.IntN(2)]; j < len(value); j++ {
			value[j] = byte(random.IntN(letters))
		}
		records[i] = kmsg.Record{OffsetDelta: int32(i), TimestampDelta64: int64(i) * random.Int64N(5000) * int64(1-random.IntN(3)), Value: value}
		if random.IntN(3) == 0 {
			records[i].Key, records[i].Value, records[i].Headers = value, nil, []kmsg.Header{{Key: "why"}}
		}
	}
	draft := batchtest.Draft(records...)
	if shift := []int64{0, 0, 100, -100, 1 << 29, -1 << 29, 1 << 33}[random.IntN(7)]; random.IntN(4) > 0 {
		draft.FirstTimestamp, draft.MaxTimestamp = draft.FirstTimestamp+shift, draft.MaxTimestamp+shift
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = random.Int64()>>random.IntN(63), int16(random.IntN(math.MaxInt16)), random.Int32()
	}
	return batchtest.Seal(draft)
}

// eventsIn is what franz-go makes of a fetch.
func eventsIn(t *testing.T, fetched []byte) (events []string) {
	partition, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{}, &kmsg.FetchResponseTopicPartition{RecordBatches: fetched}, kgo.DefaultDecompressor(), nil)
	if partition.Err != nil {
		t.Fatal(partition.Err)
	}
	for _, r := range partition.Records {
		events = append(events, fmt.Sprint(r.Offset, r.LeaderEpoch, r.Timestamp.UnixMilli(), r.Attrs.TimestampType(), r.Key == nil, r.Value == nil, string(r.Key), string(r.Value), r.Headers))
	}
	return events
}

func fetched(stored []byte) []byte {
	pieces, _, _ := batch.Take(nil, stored, len(stored), false)
	return slices.Concat(pieces...)
}

func TestMergingChangesNoEventAndEveryBatchCanBeHadBack(t *testing.T) {
	for seed := range uint64(80) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := batch.Merging{Codec: batch.Gzip + batch.Codec(seed%4), MaxBytes: []int{1 << 20, 1 << 20, 2000}[seed%3]}
		if m.Codec != batch.Snappy {
			m.Level = int32(seed / 4 % 2 * 5)
		}
		var sent []batch.Batch
		for range 1 + random.IntN(30) {
			sent = append(sent, someBatch(random))
		}
		run := runOf(sent...)
		stored := merged(m, run)
		if len(stored) > len(run) || !slices.Equal(eventsIn(t, fetched(stored)), eventsIn(t, run)) {
			t.Fatalf("seed %d: %d bytes have become %d, with other events", seed, len(run), len(stored))
		}
		for b, rows := range batch.All(stored) {
			if _, _, contents, err := batch.Examine(slices.Clone(b), math.MaxInt); err != nil || rows != nil && contents.PlainBytes > min(m.MaxBytes, batch.MergedBytes) {
				t.Fatalf("seed %d: a batch has %d bytes uncompressed: %v", seed, contents.PlainBytes, err)
			}
		}
		parts, err := batch.AsSent(stored)
		for b := range batch.All(parts) {
			if b.Codec() != batch.Uncompressed {
				b, _ = batch.Recompress(b, batch.Uncompressed, batch.Levels{}, math.MaxInt)
			}
			if !bytes.Equal(b, sent[0]) {
				t.Fatalf("seed %d: the batch at offset %d is not what was sent", seed, b.BaseOffset())
			}
			sent = sent[1:]
		}
		if err != nil || len(sent) > 0 {
			t.Fatalf("seed %d: %d batches are missing: %v", seed, len(sent), err)
		}
	}
}

// These bytes are format 4.
func TestAMergedBatchIsStoredAsItAlwaysWas(t *testing.T) {
	const want = "0000000000000064000000660000000302ef3564710000000000030000018bcfe568460000018bcfe56846ffffffffffffffffffffffffffff00000004" +
		"22000000011670616964206279203930300020008b010201127061696420627920370010008b010401026100100089010601026200" +
		"801a" + "01880e04504e4371c1" + "01f90d0450f53c69fb" + "020f0101f0eedd55"
	later := func(d *kmsg.RecordBatch) { d.FirstTimestamp, d.MaxTimestamp = d.FirstTimestamp+70, d.MaxTimestamp+70 }
	if got := hex.EncodeToString(merged(zstdMerging, runOf(sentBy(900, later), sentBy(7, nil), batchtest.Of([]byte("a"), []byte("b"))))); got != want {
		t.Errorf("it is now %s", got)
	}
}

func TestSomeBatchesAreNeverMerged(t *testing.T) {
	imported, _ := batch.Position(batchtest.Of(make([]byte, 500)), 0)
	imported.Settle()
	stamped := sentBy(8, nil)
	stamped.AskForAppendTime()
	late := batchtest.Draft(kmsg.Record{TimestampDelta64: 1})
	for name, b := range map[string]batch.Batch{
		"transactional":        sentBy(8, func(d *kmsg.RecordBatch) { d.Attributes = 0x10 }),
		"a marker":             batch.Marker(8, 0, true, batchtest.FirstTimestamp),
		"imported":             imported,
		"compressed":           batchtest.Seal(batchtest.Compress(batchtest.Draft(kmsg.Record{Value: make([]byte, 500)}), batch.LZ4)),
		"large":                batchtest.Of(make([]byte, 20<<10)),
		"another kind of time": stamped,
		"weeks later": sentBy(8, func(d *kmsg.RecordBatch) {
			d.FirstTimestamp, d.MaxTimestamp = d.FirstTimestamp+1<<31, d.MaxTimestamp+1<<31
		}),
		"weeks long":             batchtest.Seal(batchtest.Draft(kmsg.Record{}, kmsg.Record{OffsetDelta: 1, TimestampDelta64: 1 << 31})),
		"dated before its first": batchtest.Seal(late),
	} {
		if run := runOf(sentBy(7, nil), b, sentBy(9, nil)); !bytes.Equal(merged(zstdMerging, run), run) {
			t.Errorf("a batch that is %s has been changed", name)
		}
	}
}

func TestALoneBatchKeepsItsProducerAndIsCompressedOnlyIfThatPays(t *testing.T) {
	noise := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for want, value := range map[batch.Codec][]byte{batch.Zstd: make([]byte, 1000), batch.Uncompressed: append(noise, make([]byte, 80)...)} {
		draft := batchtest.Draft(kmsg.Record{Value: value})
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, 0
		if b, rows, rest := batch.Cut(merged(zstdMerging, runOf(batchtest.Seal(draft)))); b.Codec() != want || b.ProducerID() != 7 || rows != nil || len(rest) > 0 || !b.Intact() {
			t.Errorf("it has codec %d and producer %d, and should have codec %d", b.Codec(), b.ProducerID(), want)
		}
	}
}

func TestEventsThatAreOnlyPartlyRandomAreCompressed(t *testing.T) {
	noise := rand.NewChaCha8([32]byte{})
	for size := 900; size < 1100; size++ {
		var armored, padded []batch.Batch
		for range 1 + size%60 {
			value := make([]byte, size)
			_, _ = noise.Read(value[:size*3/4])
			armored, padded = append(armored, batchtest.Of(base64.StdEncoding.AppendEncode(nil, value[:size*3/4]))), append(padded, batchtest.Of(value))
		}
		for _, batches := range [][]batch.Batch{armored, padded} {
			if b := batch.First(merged(zstdMerging, runOf(batches...))); b.Codec() != batch.Zstd {
				t.Fatalf("%d events of %d bytes are not compressed", len(batches), size)
			}
		}
	}
}

func TestNoDamageToRowsGoesUnnoticedButInAProducersNumbers(t *testing.T) {
	stored := merged(zstdMerging, runOf(sentBy(7, nil), sentBy(8, nil)))
	b, rows, _ := batch.Cut(stored)
	for at := len(stored) - len(rows); at < len(stored); at++ {
		for bit := range 8 {
			damaged := slices.Clone(stored)
			damaged[at] ^= 1 << bit
			// A row has 8 bytes here. The checksum of its run or chunk covers the rest.
			if _, err := batch.AsSent(damaged); !errors.Is(err, batch.ErrRows) && !slices.Contains([]int{1, 2, 3}, (at-len(b)-2)%8) {
				t.Errorf("with bit %d of byte %d changed, the error is %v", bit, at, err)
			}
		}
	}
	for size := len(b) + 1; size < len(stored); size++ {
		if b, _, _ := batch.Cut(stored[:size]); b != nil {
			t.Errorf("%d of %d bytes are taken for a whole batch", size, len(stored))
		}
	}
}

func TestAProducerCannotSendRows(t *testing.T) {
	if _, _, err := batch.Validate(merged(zstdMerging, runOf(sentBy(7, nil), sentBy(8, nil))), 1<<20); !errors.Is(err, batch.ErrInvalid) {
		t.Errorf("the error is %v", err)
	}
}

func TestAReaderIsGivenWholeBatchesWithoutRows(t *testing.T) {
	marker := batch.Marker(8, 0, true, 0)
	stored := merged(zstdMerging, runOf(sentBy(1, nil), sentBy(2, nil), marker, slices.Clone(marker), sentBy(3, nil), sentBy(4, nil)))
	first, all := batch.First(stored), fetched(stored)
	for maxBytes, want := range map[int]int{-1: len(first), len(first) + len(marker): len(first) + len(marker), len(all) - 1: len(first) + 2*len(marker), len(all): len(all)} {
		if pieces, size, whole := batch.Take(nil, stored, maxBytes, true); size != want || whole != (want == len(all)) || !bytes.Equal(slices.Concat(pieces...), all[:want]) {
			t.Errorf("within %d bytes it gets %d, and should get %d", maxBytes, size, want)
		}
	}
	if pieces, _, whole := batch.Take(nil, stored, len(first)-1, false); len(pieces) > 0 || whole {
		t.Error("it gets a batch that does not fit")
	}
	if rest := batch.From(stored, 102); batch.First(rest).BaseOffset() != 102 || len(batch.Before(stored, 102))+len(rest) != len(stored) || batch.Next([][]byte{stored}, 0) != 106 {
		t.Error("rows do not stay with their batch")
	}
	if event, found, err := batch.Search(stored, 105, 0); !found || event.Offset != 105 {
		t.Errorf("a search finds %+v, %v", event, err)
	}
}

func TestAnInflatedBatchIsWhatItsProducerCompressed(t *testing.T) {
	draft := batchtest.Draft(batchtest.Events(make([]byte, 300), []byte("paid"))...)
	for codec := batch.Gzip; codec <= batch.Zstd; codec++ {
		b, _, contents, _ := batch.Examine(batchtest.Seal(batchtest.Compress(draft, codec)), 1<<20)
		if plain, err := batch.Inflate(b, contents.PlainBytes); !bytes.Equal(plain, batchtest.Seal(draft)) {
			t.Errorf("codec %d gives %x, %v", codec, plain, err)
		}
	}
}

func FuzzRows(f *testing.F) {
	f.Add(merged(zstdMerging, runOf(sentBy(7, nil), sentBy(8, nil))))
	f.Fuzz(func(t *testing.T, stored []byte) {
		if sent, err := batch.AsSent(stored); err == nil && batch.HasMerged(stored) && binary.BigEndian.Uint64(sent) != binary.BigEndian.Uint64(stored) {
			t.Error("the parts begin at another offset")
		}
	})
}

func TestMergingLeavesATransactionAlone(t *testing.T) {
	inPart := func(d *kmsg.RecordBatch) { d.Attributes = 0x10 }
	if run := runOf(sentBy(7, inPart), sentBy(8, inPart)); !bytes.Equal(merged(zstdMerging, run), run) {
		t.Error("its batches have been changed")
	}
}
