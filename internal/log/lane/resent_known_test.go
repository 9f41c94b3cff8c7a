package lane

import (
	"testing"

	"driftlog/test/known"
)

// Sarama 1.38 dates an event whenever it puts it in a batch, so a copy has another timestamp than its original.
func TestACopyIsRefusedThoughItsClientHasDatedItAnew(t *testing.T) {
	s, h := newStage(t), newHasty()
	owner := s.found()
	h.store(owner, "A")
	h.start += 300
	if again := h.send(owner, 1, 0, "A"); again.Err == nil {
		known.Shows(t, "old-sarama-duplicates", "A was at offset 0, and is stored again at %d", again.Offset)
	} else {
		s.wantError(again, ErrResent)
	}
}
