package api

import (
	"testing"
	"time"
)

func TestAMemberWaitsOnItsCommitsIfEachComesSoonAfterTheLastIsAnswered(t *testing.T) {
	var c committing
	now := time.Millisecond
	for _, step := range []struct {
		name             string
		after            time.Duration
		answered, serial bool
	}{
		{"the first", 0, true, false},
		{"after a poll", 130 * time.Millisecond, true, true},
		{"by a timer", 500 * time.Millisecond, false, false},
		{"without waiting", 10 * time.Millisecond, false, false},
	} {
		if now += step.after; c.begin(now) != step.serial {
			t.Errorf("%s: want serial %v", step.name, step.serial)
		}
		if step.answered {
			c.end()
		}
	}
}
