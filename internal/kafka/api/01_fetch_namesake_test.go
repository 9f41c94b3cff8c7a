package api

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
)

func TestAFetchByNameWithTheLeaderEpochOfADeletedTopicIsFenced(t *testing.T) {
	const firstEpoch = 20_000
	s := startTCP(t)
	s.fake.change(func() { s.fake.raises = firstEpoch })
	for leaderEpoch, fenced := range map[int32]bool{-1: false, 0: true, firstEpoch - 1: true, firstEpoch: false} {
		req := fetchRequestAt(12, 0)
		req.Topics[0].Partitions[0].CurrentLeaderEpoch = leaderEpoch
		if code := s.dial().fetch(req)[0].ErrorCode; (code == kerr.FencedLeaderEpoch.Code) != fenced {
			t.Errorf("epoch %d gets %v", leaderEpoch, kerr.ErrorForCode(code))
		}
	}
}
