package chaos

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/chaos/history"
)

const (
	usualValueBytes, largeValueBytes = 512, 64 << 10
	oneLargeValueIn                  = 1000
	// Timestamps are spread over a century, since nothing may depend on what producers claim.
	timestampSpan = 100 * 365 * 24 * time.Hour
	// foreignProducer marks the producers whose drivers send only a key and a value.
	foreignProducer = 1 << 31
	// clockedProducer marks those that stamp each event with the time of sending, as clients do unless they are told otherwise.
	clockedProducer = 1 << 28
	// nearProducer marks those whose timestamps are spread over a week in the century's middle. Batches that are weeks apart are not merged.
	nearProducer, nearSpan = 1 << 27, 7 * 24 * time.Hour
)

// eventOf makes an event from its id alone, so that any reader can check every byte and a history
// need hold none. Keys and values are printable, which the drivers of other clients need.
func eventOf(id history.EventID) *kgo.Record {
	random := rand.NewPCG(uint64(id), 0)
	size := uint64(usualValueBytes)
	if random.Uint64()%oneLargeValueIn == 0 {
		size = largeValueBytes
	}
	value := make([]byte, 1+random.Uint64()%size)
	for i := range value {
		value[i] = '0' + byte(random.Uint64()%64)
	}
	millis := int64(random.Uint64() % uint64(timestampSpan.Milliseconds()))
	if id.Producer()&nearProducer != 0 {
		millis = ((timestampSpan - nearSpan) / 2).Milliseconds() + millis%nearSpan.Milliseconds()
	}
	return &kgo.Record{
		Key: []byte(id.String()), Value: value, Headers: []kgo.RecordHeader{{Key: "opening", Value: value[:1]}},
		Timestamp: time.UnixMilli(1 + millis),
	}
}

// showsMerging reports whether an event that was sent with idempotence is in a batch with no producer.
func showsMerging(record *kgo.Record) bool {
	return record.ProducerID < 0 && idOfKey(record.Key).Producer()&(foreignProducer|history.PlainProducer) == 0
}

// idOf returns history.Torn unless key and value are exactly an event's.
func idOf(key, value []byte) history.EventID {
	id := idOfKey(key)
	if want := eventOf(id); !bytes.Equal(key, want.Key) || !bytes.Equal(value, want.Value) {
		return history.Torn
	}
	return id
}

// idOfRecord also holds the headers and the timestamp to the event's, if its producer set them.
func idOfRecord(record *kgo.Record) history.EventID {
	id := idOf(record.Key, record.Value)
	if id.Producer()&foreignProducer != 0 {
		return id
	}
	want := eventOf(id)
	if id.Producer()&clockedProducer == 0 && !record.Timestamp.Equal(want.Timestamp) || !reflect.DeepEqual(record.Headers, want.Headers) {
		return history.Torn
	}
	return id
}

func idOfKey(key []byte) history.EventID {
	before, after, _ := bytes.Cut(key, []byte("-"))
	producer, badProducer := strconv.ParseUint(string(before), 10, 32)
	number, badNumber := strconv.ParseUint(string(after), 10, 32)
	if badProducer != nil || badNumber != nil {
		return history.Torn
	}
	return history.NewEventID(uint32(producer), uint32(number))
}

// recordReads records what a reader got from one partition, as one entry for each run of offsets.
func recordReads(recorder *history.Recorder, e history.Entry, records []*kgo.Record) {
	for len(records) > 0 {
		e.Offset, e.Events = records[0].Offset, nil
		for len(records) > 0 && records[0].Offset == e.Offset+int64(len(e.Events)) {
			e.Events, records = append(e.Events, idOfRecord(records[0])), records[1:]
		}
		recorder.Record(e)
	}
}

// A series numbers one producer's events. It is for one goroutine.
type series struct {
	recorder       *history.Recorder
	producer, sent uint32
}

func (s *series) name(kind string) string {
	return fmt.Sprintf("%s%s-%d", ownClientPrefix, kind, s.producer)
}

// next records an event as sent, and returns it.
func (s *series) next(topic string) (history.EventID, *kgo.Record) {
	id := history.NewEventID(s.producer, s.sent)
	s.sent++
	s.recorder.Record(history.Entry{Kind: history.Sent, Topic: topic, Event: id})
	record := eventOf(id)
	if s.producer&clockedProducer != 0 {
		record.Timestamp = time.Now()
	}
	return id, record
}
