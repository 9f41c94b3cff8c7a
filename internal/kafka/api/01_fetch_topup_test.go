package api

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/lane"
)

func TestAFetchOfScrapsIsToppedUp(t *testing.T) {
	const partitions, loadTime = minScraps + 1, time.Second
	for name, test := range map[string]struct {
		software string
		change   func(*kmsg.FetchRequest)
		waits    time.Duration
		whole    bool
	}{
		"until all has loaded":   {waits: loadTime, whole: true},
		"within its own wait":    {change: func(r *kmsg.FetchRequest) { r.MaxWaitMillis = 100 }, waits: 100 * time.Millisecond},
		"not if it is full":      {change: func(r *kmsg.FetchRequest) { r.MaxBytes = 1 }},
		"not if they are few":    {change: func(r *kmsg.FetchRequest) { r.Topics[0].Partitions = r.Topics[0].Partitions[:minScraps] }},
		"not for a known client": {software: "kgo"},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
				if err := s.fake.GrowTopic(t.Context(), events(0).Topic, partitions, false); err != nil {
					t.Fatal(err)
				}
				c, req := s.dial(), longPoll(make([]int64, partitions)...)
				if c.introduce(test.software, "v1.22.4"); test.change != nil {
					test.change(req)
				}
				for i := range int32(partitions) {
					s.fake.Append([]lane.Append{{Partition: events(i), Batch: eventOf(10), Waiter: ignored{}}})
					s.fake.change(func() { s.fake.loading[events(i)] = i > 0 })
				}
				// One partition grows meanwhile, so its end must be told anew.
				time.AfterFunc(loadTime, func() {
					s.fake.Append([]lane.Append{{Partition: events(1), Batch: eventOf(20), Waiter: ignored{}}})
					s.fake.change(func() { clear(s.fake.loading) })
				})
				began := time.Now()
				got := c.fetch(req)
				if waited := time.Since(began); waited != test.waits {
					t.Errorf("it waited %v", waited)
				}
				s.fake.mu.Lock()
				logs := maps.Clone(s.fake.logs)
				s.fake.mu.Unlock()
				for i, p := range got {
					var want []byte
					if log := logs[events(int32(i))]; i == 0 || test.whole {
						if want = slices.Concat(log...); p.HighWatermark != int64(len(log)) {
							t.Errorf("partition %d ends at %d", i, p.HighWatermark)
						}
					}
					if !bytes.Equal(p.RecordBatches, want) {
						t.Errorf("partition %d has %d bytes, want %d", i, len(p.RecordBatches), len(want))
					}
				}
				time.Sleep(loadTime)
			})
		})
	}
}

func TestAReaderThatKeepsAskingIsNotToppedUp(t *testing.T) {
	const partitions = minScraps + 1
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		if err := s.fake.GrowTopic(t.Context(), events(0).Topic, partitions, false); err != nil {
			t.Fatal(err)
		}
		for i := range int32(partitions) {
			s.fake.Append([]lane.Append{{Partition: events(i), Batch: eventOf(10), Waiter: ignored{}}})
			s.fake.change(func() { s.fake.loading[events(i)] = i > 0 })
		}
		c := s.dial()
		for _, want := range []time.Duration{compat.MaxTopUpWait, 0} {
			began := time.Now()
			if c.fetch(longPoll(make([]int64, partitions)...)); time.Since(began) != want {
				t.Errorf("it waited %v, want %v", time.Since(began), want)
			}
		}
	})
}

// The abort's marker may have been cleaned away. A client would then drop the producer's committed events in what was added.
func TestAReadThatListsAnAbortIsNotToppedUp(t *testing.T) {
	const partitions = minScraps + 1
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		if err := s.fake.GrowTopic(t.Context(), events(0).Topic, partitions, false); err != nil {
			t.Fatal(err)
		}
		for i := range int32(partitions) {
			s.fake.Append([]lane.Append{{Partition: events(i), Batch: eventOf(10), Waiter: ignored{}}})
			s.fake.change(func() { s.fake.loading[events(i)] = i > 0 })
		}
		s.fake.change(func() { s.fake.aborts = []format.Abort{{Producer: 7, First: 0, Marker: 1}} })
		c, req, began := s.dial(), longPoll(make([]int64, partitions)...), time.Now()
		req.IsolationLevel = 1
		if c.fetch(req); time.Since(began) != 0 {
			t.Errorf("it waited %v for more", time.Since(began))
		}
	})
}
