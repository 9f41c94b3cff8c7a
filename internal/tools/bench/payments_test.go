package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/batch"
)

func paymentsOf(bytes int, seed uint64) []byte {
	value := make([]byte, bytes)
	stamp{producer: 3, sequence: 4, due: 5}.fill(value, seed)
	makePayments(value)
	return value
}

func TestAPaymentIsJSONBehindItsStamp(t *testing.T) {
	for seed := range uint64(100) {
		value := paymentsOf(2000, seed)
		var fields map[string]any
		if err := json.NewDecoder(bytes.NewReader(value[stampBytes:])).Decode(&fields); err != nil || stampOf(value) != (stamp{3, 4, 5}) {
			t.Fatalf("%q: %v", value, err)
		}
	}
}

func TestPaymentsCompressOnlyTogether(t *testing.T) {
	var together []byte
	for seed := range uint64(60) {
		together = append(together, paymentsOf(1000, seed)...)
	}
	one, _ := compress("zstd", together[:1000])
	all, _ := compress("zstd", together)
	if len(one) < 700 || len(all) < len(together)*30/100 || len(all) > len(together)*38/100 {
		t.Errorf("1,000 bytes become %d alone, and %d among 60 events", len(one), len(all)/60)
	}
}

func TestLightProducersUseEveryCodec(t *testing.T) {
	value := paymentsOf(10000, 1)
	for name := range codecs {
		p := &lightProducer{lightClient: &lightClient{swarm: &swarm{compression: name}}, sequences: []int32{0}}
		b, _, err := batch.Validate(p.encode(&kgo.Record{Value: value}), 1<<20)
		if shrunk := len(b) < 3*len(value)/4; err != nil || shrunk != (name != "none") {
			t.Errorf("%s: a batch of %d bytes, with the error %v", name, len(b), err)
		}
	}
}

func BenchmarkPayments(b *testing.B) {
	value := make([]byte, 1000)
	for seed := uint64(0); b.Loop(); seed++ {
		stamp{}.fill(value, seed)
		makePayments(value)
	}
}

// BenchmarkMerging has so many one-event batches in each run of a flush.
func BenchmarkMerging(b *testing.B) {
	const events = 1200
	for _, kind := range []Events{Payments, Random} {
		var flush []byte
		for i := range events {
			value := make([]byte, 1000)
			if (stamp{sequence: uint32(i)}).fill(value, uint64(i)<<32); kind == Payments {
				makePayments(value)
			}
			one := batch.OfOne([]byte("12345"), value, 0)
			one.Place(int64(i), 0)
			flush = append(flush, one...)
		}
		for _, codec := range []string{"zstd", "lz4", "snappy", "gzip"} {
			for _, batches := range []int{1, 3, 10, 60} {
				b.Run(fmt.Sprint(kind, "/", codec, "/", batches), func(b *testing.B) {
					_, number := compress(codec, make([]byte, 100))
					m, body, stored := batch.Merging{Codec: batch.Codec(number), MaxBytes: 1 << 20}, make([]byte, len(flush)), 0
					for b.Loop() {
						copy(body, flush)
						stored = 0
						for run := range slices.Chunk(body, batches*len(flush)/events) {
							stored += len(m.Merge(run[:m.Next(run)]))
						}
					}
					b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*events), "ns/event")
					b.ReportMetric(float64(stored)/(events*1000), "stored/byte")
				})
			}
		}
	}
}
