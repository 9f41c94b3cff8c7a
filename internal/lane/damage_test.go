package lane

import (
	"testing"
	"time"

	"driftlog/internal/archive"
	"driftlog/internal/chores"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

func TestAPackThatIsWrittenWhileTheTimeIsInDoubtHasTheLatestStamp(t *testing.T) {
	s, latest := newStage(t), time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	owner := s.found()
	owner.commit(0)
	host := owner.host(nil)
	host.Index.Client, host.Latest = store.Dated(s, func() time.Time { return time.Time{} }), func() time.Time { return latest }
	_, err := chores.New(host).Pack(t.Context(), archive.PackBytes, archive.PackBytes)
	s.must(err)
	pack, err := format.DecodePack(store.Do(t.Context(), s, store.Request{Op: store.Get, Key: format.PackID{}.Key()}).Data)
	if s.must(err); pack.Stamp < latest.UnixMilli() {
		t.Errorf("its stamp is %v", time.UnixMilli(pack.Stamp))
	}
}

func TestKeysThatAreNotOursAmongTheCheckpointsStopNoTakeover(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.checkpoint()
	owner.commit(0)
	prefix := format.CheckpointsPrefix(0)
	for _, key := range []string{prefix, prefix + ".DS_Store", prefix + "1/2", format.CheckpointKey(0, format.Position{Epoch: 1}) + ".bak"} {
		s.must(s.bucket.Put(t.Context(), key, nil))
	}
	s.wantEnd(s.successor(), 1)
}
