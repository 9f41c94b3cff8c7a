package api

import (
	"maps"
	"slices"
	"testing"

	"driftlog/internal/log/lane"
)

func TestAReaderThatIsBehindGetsMoreThanTheStockLimit(t *testing.T) {
	const mebibyte, perMebibyte = 1 << 20, 8
	event := eventOf(mebibyte/perMebibyte - 100)
	for name, test := range map[string]struct {
		software            string
		partitionMax, total int32
		offsets             []int64
		want                []int // MiB of each partition, in the second reply
	}{
		"one partition":         {"kgo", mebibyte, 50 * mebibyte, []int64{0}, []int{8}},
		"two share it":          {"librdkafka", mebibyte, 50 * mebibyte, []int64{0, 0}, []int{4, 4}},
		"the other is live":     {"apache-kafka-java", mebibyte, 50 * mebibyte, []int64{0, 10*perMebibyte - 1}, []int{8, 0}},
		"the whole has a limit": {"kgo", mebibyte, 3 * mebibyte, []int64{0}, []int{3}},
		"a chosen limit":        {"kgo", mebibyte + 1, 50 * mebibyte, []int64{0}, []int{1}},
		"an unknown client":     {"another", mebibyte, 50 * mebibyte, []int64{0}, []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
				for range 10 * perMebibyte {
					s.fake.Append([]lane.Append{{Partition: events(0), Batch: event, Waiter: ignored{}}, {Partition: events(1), Batch: event, Waiter: ignored{}}})
				}
				c := s.dialAs(test.software, "4.4.0")
				fetch := func(offsets ...int64) (mebibytes []int) {
					req := fetchRequestAt(12, offsets...)
					req.MaxBytes = test.total
					for i := range offsets {
						req.Topics[0].Partitions[i].PartitionMaxBytes = test.partitionMax
					}
					got := c.fetch(req)
					for _, index := range slices.Sorted(maps.Keys(got)) {
						mebibytes = append(mebibytes, len(got[index].RecordBatches)/len(event)/perMebibyte)
					}
					return mebibytes
				}
				if first := fetch(test.offsets...); slices.Max(first) != 1 {
					t.Errorf("the first reply has %v MiB", first)
				}
				if got := fetch(test.offsets...); !slices.Equal(got, test.want) {
					t.Errorf("the second reply has %v MiB, want %v", got, test.want)
				}
				fetch(10*perMebibyte-1, 10*perMebibyte-1)
				if again := fetch(test.offsets...); slices.Max(again) != 1 {
					t.Errorf("after it had caught up, a reply has %v MiB", again)
				}
			})
		})
	}
}
