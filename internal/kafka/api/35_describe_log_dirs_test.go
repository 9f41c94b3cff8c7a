package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

func (b *fakeBackend) JustLeft(p format.Partition) (moved bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.moved[p] && p == justLeft
}

// justLeft is the one partition whose move the fake takes for a recent one.
var justLeft = events(2)

func TestLogDirsAwaitAPartitionThatHasNoOwnerOrFail(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		req := &kmsg.DescribeLogDirsRequest{Version: 4}
		s.fake.change(func() { s.fake.ownerless = map[format.Partition]bool{events(1): true} })
		expectCode(t, "with no owner", ask[*kmsg.DescribeLogDirsResponse](s.dial(), req).Dirs[0].ErrorCode, kerr.KafkaStorageError)

		time.AfterFunc(time.Second, func() { s.fake.change(func() { clear(s.fake.ownerless) }) })
		if dir := ask[*kmsg.DescribeLogDirsResponse](s.dial(), req).Dirs[0]; dir.ErrorCode != 0 || len(dir.Topics[0].Partitions) != 4 {
			t.Errorf("once it has one: %+v", dir)
		}
	})
}

func TestLogDirsFailIfAnAwaitedPartitionGoesToAnotherNode(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.moved[events(1)] = true })
		time.AfterFunc(time.Second, func() { s.fake.change(func() { s.fake.settled = true }) })
		dir := ask[*kmsg.DescribeLogDirsResponse](s.dial(), &kmsg.DescribeLogDirsRequest{Version: 4}).Dirs[0]
		expectCode(t, "after the move", dir.ErrorCode, kerr.KafkaStorageError)
	})
}

// The partition's new owner may have answered already, or have joined since the client listed the brokers.
func TestLogDirsHaveAPartitionThatMovesWhileTheyAreAskedFor(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.moved[justLeft] = true })
		s.fake.change(func() { s.fake.settled = true })
		dir := ask[*kmsg.DescribeLogDirsResponse](s.dial(), &kmsg.DescribeLogDirsRequest{Version: 4}).Dirs[0]
		if dir.ErrorCode == 0 && len(dir.Topics[0].Partitions) < 4 {
			t.Errorf("it has %d of 4", len(dir.Topics[0].Partitions))
		}
	})
}

// Its last owner may have answered while this node awaited another partition.
func TestLogDirsFailIfAPartitionComesFromAnotherNodeMeanwhile(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() {
			s.fake.moved[events(0)], s.fake.settled = true, true
			s.fake.ownerless = map[format.Partition]bool{events(1): true}
		})
		time.AfterFunc(time.Second, func() { s.fake.change(func() { clear(s.fake.ownerless); clear(s.fake.moved) }) })
		dir := ask[*kmsg.DescribeLogDirsResponse](s.dial(), &kmsg.DescribeLogDirsRequest{Version: 4}).Dirs[0]
		expectCode(t, "after the move", dir.ErrorCode, kerr.KafkaStorageError)
	})
}
