package chaos

import (
	"testing"
	"time"
)

func TestOnlyASecondRefusalInARowIsHiddenFromAMember(t *testing.T) {
	r, began := &refusals{last: map[string]time.Time{}}, time.Now()
	for _, refusal := range []struct {
		node   string
		millis time.Duration
		hidden bool
	}{{"a", 0, false}, {"a", 25, false}, {"a", 75, false}, {"a", 76, true}, {"b", 300, true}, {"c", 5000, false}} {
		if hidden := r.isSecond(refusal.node, began.Add(refusal.millis*time.Millisecond)); hidden != refusal.hidden {
			t.Errorf("%+v was hidden: %t", refusal, hidden)
		}
	}
}
