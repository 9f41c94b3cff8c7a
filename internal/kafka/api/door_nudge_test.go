package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/kafka/steer"
)

// A steadyProducer sends a refused batch again, and never asks for Metadata.
type steadyProducer struct {
	*rawClient
	sequences [2]int32
}

// nudgesIn appends ten times a second, and returns when each refusal came. The test fails if the connection ends.
func (c *steadyProducer) nudgesIn(span time.Duration, partitionOf func(nth int) int32) (nudges []time.Duration) {
	for nth, began := 0, time.Now(); time.Since(began) < span; nth++ {
		draft := batchtest.Draft(batchtest.Events([]byte("event"))...)
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 1, 0, c.sequences[partitionOf(nth)]
		req := produceRequest(13, "events", batchtest.Seal(draft))
		req.Topics[0].Partitions[0].Partition = partitionOf(nth)
		if c.send(req); c.produced(req)[0].ErrorCode == kerr.NotLeaderForPartition.Code {
			nudges = append(nudges, time.Since(began))
		} else {
			c.sequences[partitionOf(nth)]++
		}
		time.Sleep(100 * time.Millisecond)
	}
	return nudges
}

func always(int) int32 { return 0 }

// The older librdkafka would come back to the same broker. A client that does is nudged ever more seldom.
func TestAfterAMoveOnlyAProducerThatWouldChangeBrokersIsNudged(t *testing.T) {
	for _, test := range []struct {
		software, release string
		nudges            int
	}{{"librdkafka", "2.6.1", 0}, {"librdkafka", "2.8.0", 2}, {"kgo", "1.22.4", 2}, {"sarama", "1.45.0", 0}} {
		behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
			c := steadyProducer{rawClient: s.dialAs(test.software, test.release)}
			d.split.Store(true)
			if got := c.nudgesIn(time.Minute, always); len(got) != test.nudges || len(got) > 0 && got[0] < steer.StrayGrace {
				t.Errorf("%s %s is nudged at %v", test.software, test.release, got)
			}
		})
	}
}

func TestAProducerKeepsItsMapIfLittleOfItsLoadHasMoved(t *testing.T) {
	for oneIn, nudged := range map[int]bool{12: false, 3: true} {
		behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
			d.split.Store(true)
			d.staying.Store(1)
			c := steadyProducer{rawClient: s.dialAs("kgo", "1.22.4")}
			got := c.nudgesIn(time.Minute, func(nth int) int32 { return int32(min(nth%oneIn, 1)) })
			if len(got) > 0 != nudged {
				t.Errorf("with one batch in %d astray, it is nudged at %v", oneIn, got)
			}
		})
	}
}

// franz-go may have had Metadata just before the last move, and would then hold the partition for up to 5 s.
func TestNoProducerIsNudgedWhilePartitionsKeepMoving(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
		c := steadyProducer{rawClient: s.dialAs("kgo", "1.22.4")}
		d.split.Store(true)
		for range 10 {
			d.moves.Add(1)
			if got := c.nudgesIn(steer.StrayGrace, always); len(got) > 0 {
				t.Fatalf("it is nudged %v after a move", got)
			}
		}
		if len(c.nudgesIn(3*steer.StrayGrace, always)) == 0 {
			t.Error("it is not nudged afterwards")
		}
	})
}

func TestAWaitingFetchIsRefusedAMovedPartitionBeforeItIsRead(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
		reader, writer := s.dialAs("kgo", "1.22.4"), s.dial()
		d.staying.Store(1)
		answered := make(chan struct{})
		go func() {
			defer close(answered)
			got := reader.fetch(longPoll(0, 0))
			expectCode(t, "the one that moved", got[0].ErrorCode, kerr.NotLeaderForPartition)
			expectCode(t, "the other", got[1].ErrorCode, nil)
		}()
		synctest.Wait()
		d.split.Store(true)
		writer.append(eventOf(1))
		<-answered
	})
}

// This node may be the one that is out of date.
func TestAReaderThatKeepsComingBackIsSoonServed(t *testing.T) {
	for software, most := range map[string]time.Duration{"kgo": 3 * steer.StrayLookInterval, "sarama": 0} {
		behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
			const step = 100 * time.Millisecond
			c := s.dialAs(software, "1.22.4")
			s.dial().append(eventOf(1))
			d.split.Store(true)
			var refused, inARow time.Duration
			for range time.Minute / step {
				if c.fetch(fetchRequestAt(18, 0))[0].ErrorCode == 0 {
					inARow = 0
				} else if refused, inARow = refused+step, inARow+step; inARow > steer.StrayLookInterval {
					t.Fatalf("%s is refused for %v", software, inARow)
				}
				time.Sleep(step)
			}
			if refused != most {
				t.Errorf("%s is refused for %v in a minute", software, refused)
			}
		})
	}
}
