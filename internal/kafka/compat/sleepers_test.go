package compat

import (
	"testing"
	"time"
)

func TestANodeThatHasStoodStillTakesEveryClientForASleeperForAWhile(t *testing.T) {
	var sleepers Sleepers
	client, now := ClientOf("10.0.0.1", "ledger"), time.Minute
	for _, step := range []struct {
		gap    time.Duration
		asleep bool
	}{{0, false}, {SilencePatience, false}, {2 * SilencePatience, true}, {SilencePatience, true}, {SilencePatience, true}, {SilencePatience, true}, {SilencePatience, false}} {
		now += step.gap
		if sleepers.Hear(0, now); sleepers.Has(client, now) != step.asleep || sleepers.Stated(now) != 0 {
			t.Errorf("at %v: asleep is %v, and it states %b", now, !step.asleep, sleepers.Stated(now))
		}
	}
}
