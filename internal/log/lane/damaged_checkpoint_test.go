package lane

import (
	"slices"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
)

func (s *stage) spoil(key string) {
	s.must(s.bucket.Put(s.Context(), key, [][]byte{[]byte("damaged")}))
}

func TestReadersPassOverADamagedCheckpoint(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	early := s.leap(newShared(0))
	owner.commit(0)
	owner.checkpoint()
	owner.commit(1)
	between := s.leap(newShared(0))
	owner.commit(2)
	owner.checkpoint()
	owner.commit(3)
	s.spoil(s.keys(format.CheckpointsPrefix(0))[0])

	for _, log := range []*SharedLog{newShared(0), early, between} {
		s.wantShared(s.leap(log), 4)
	}
	if state, err := fold.ReadBare(t.Context(), s, 0); err != nil || state.Next != owner.State().Next {
		t.Errorf("a bare state reaches %v: %v", state.Next, err)
	}
}

func TestASweepKeepsASoundCheckpointUntilTwoNewerOnesAreSound(t *testing.T) {
	for _, damaged := range []string{"nothing", "root", "part", "lost part"} {
		t.Run(damaged, func(t *testing.T) {
			s := newStage(t)
			first := s.found()
			first.limits.Bounds.RootProducers = 0
			for sequence := range int32(3) {
				if first.commit(sequence); sequence < 2 {
					first.checkpoint()
				}
			}
			keys := s.keys(format.CheckpointsPrefix(0))
			newer, older := keys[0], keys[1]
			switch parts := s.keys(format.CheckpointPartsPrefix(0)); damaged {
			case "root":
				s.spoil(newer)
			case "part":
				s.spoil(parts[len(parts)-1])
			case "lost part":
				s.must(s.bucket.Delete(t.Context(), parts[len(parts)-1:]))
			}
			work := s.successor().newChores(nil)
			sweep := func() (left []string, err error) {
				s.must(work.Checkpoint(t.Context()))
				_, err = work.SweepChain(t.Context())
				return s.keys(format.CheckpointsPrefix(0)), err
			}
			if left, err := sweep(); slices.Contains(left, older) != (damaged != "nothing") || (err != nil) != (damaged == "root" || damaged == "part") {
				t.Errorf("the first sweep leaves %v: %v", left, err)
			}
			if left, err := sweep(); err != nil || len(left) != 2 || slices.Contains(left, newer) {
				t.Errorf("the second sweep leaves %v: %v", left, err)
			}
			s.wantEnd(s.successor(), 3)
		})
	}
}
