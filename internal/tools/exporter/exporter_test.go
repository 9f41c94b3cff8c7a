package exporter

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
)

func TestAColumnGetsTheNarrowestTypeThatTakesItsSample(t *testing.T) {
	s := sample{}
	for _, value := range []string{
		`{"id":1,"rate":1,"ok":true,"mixed":1,"never":null,"huge":18446744073709551615,"card":{"a":1}}`,
		`{"id":null,"rate":0.5,"mixed":"x","":1}`,
	} {
		fields, err := fieldsOf(t.Context(), nil, []byte(value))
		if s.add(fields); err != nil {
			t.Fatal(err)
		}
	}
	columns, err := s.columns()
	if got, want := FormatColumns(columns), "card:string,huge:string,id:int64,mixed:string,ok:boolean,rate:double"; got != want || err != nil {
		t.Errorf("got %s (%v), want %s", got, err, want)
	}
}

func TestATimestampInMicrosecondsIsKeptAsItIs(t *testing.T) {
	const micros = 1_800_000_000_000_000
	overflowed := time.Unix(0, *new(int64(micros))*1e6)
	e := stamp([]*kgo.Record{{Timestamp: overflowed}}, batch.OfOne(nil, nil, micros))[0]
	if day := time.UnixMilli(e.day() * dayMillis).UTC().Format(time.DateOnly); e.millis != micros || day != "9999-12-31" {
		t.Errorf("it is %d, on %s", e.millis, day)
	}
}

func TestOfTwoFieldsWithOneNameTheLastCounts(t *testing.T) {
	fields, err := fieldsOf(t.Context(), nil, []byte(`{"a":1,"a":null,"b":1,"b":2}`))
	if len(fields) != 1 || fields["b"] != "2" || err != nil {
		t.Errorf("got %v (%v)", fields, err)
	}
}

func TestAFetchThatCompressesWellIsInflatedOnlyInPart(t *testing.T) {
	const batches, eventBytes, producer = 60, 1 << 20, 7
	var draft kmsg.RecordBatch
	compressor, err := kgo.DefaultCompressor(kgo.ZstdCompression())
	if err != nil || draft.ReadFrom(batch.OfOne(nil, make([]byte, eventBytes), 1)) != nil {
		t.Fatal("no batch can be made", err)
	}
	records, codec := compressor.Compress(new(bytes.Buffer), draft.Records)
	draft.Length += int32(len(records) - len(draft.Records))
	draft.Records, draft.ProducerID = records, producer

	// The first half is an aborted transaction, so that one part has no event.
	answer := &kmsg.FetchResponseTopicPartition{AbortedTransactions: []kmsg.FetchResponseTopicPartitionAbortedTransaction{{ProducerID: producer}}}
	for offset := range int64(batches) {
		if draft.FirstOffset, draft.Attributes = offset, int16(codec); offset < batches/2 {
			draft.Attributes |= 0x10
		}
		b := draft.AppendTo(nil)
		binary.BigEndian.PutUint32(b[17:], crc32.Checksum(b[21:], crc32.MakeTable(crc32.Castagnoli)))
		answer.RecordBatches = append(answer.RecordBatches, b...)
	}
	want := int64(batches / 2)
	for offset := int64(0); offset < batches; {
		events, next, err := unpack(answer, offset)
		if err != nil || len(events) > inflatedBytes/eventBytes {
			t.Fatalf("from offset %d there are %d events (%v)", offset, len(events), err)
		}
		for _, e := range events {
			if want++; e.Offset != want-1 {
				t.Fatalf("got offset %d, want %d", e.Offset, want-1)
			}
		}
		offset = next
	}
	if want != batches {
		t.Errorf("the events end at offset %d", want)
	}
}

func TestNoNumberIsRounded(t *testing.T) {
	for number, fits := range map[string]bool{
		"10.25": true, "-0.0": true, "0.30000000000000004": true, "1250.000000000000000000": true, "-1.5E300": true, "0.000000000000000001": true,
		"90071992547409.93": false, "1.000000000000000001": false, "9007199254740993": false, "1e-400": false, "1e400": false,
	} {
		if _, ok := Double.parse(number); ok != fits {
			t.Errorf("a double takes %s: %v", number, ok)
		}
	}
	s := sample{}
	s.add(map[string]string{"amount": "10.25", "id": "9007199254740993", "total": "9007199254740993"})
	s.add(map[string]string{"amount": "90071992547409.93", "id": "1", "total": "0.5"})
	if columns, _ := s.columns(); FormatColumns(columns) != "amount:string,id:int64,total:string" {
		t.Errorf("the columns are %v", columns)
	}
}
