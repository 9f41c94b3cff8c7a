package chaos

import (
	"strings"
	"testing"
	"time"
)

func TestOneTrialPastATargetFailsAFailoverRun(t *testing.T) {
	const target = time.Second
	for name, c := range map[string]struct {
		doctor func(*FailoverReport)
		fails  bool
	}{
		"all is at its target":          {func(*FailoverReport) {}, false},
		"a stock client is slow":        {func(r *FailoverReport) { r.Failures[0].Gaps[1][2] = time.Minute }, false},
		"the second client is late":     {func(r *FailoverReport) { r.Failures[0].Gaps[1][1]++ }, true},
		"a cut takes a lane":            {func(r *FailoverReport) { r.Nuisances[0].During[0]++ }, true},
		"a lone node's lane goes twice": {func(r *FailoverReport) { r.Nuisances[0].After[1]++ }, true},
	} {
		report := FailoverReport{
			Clients:   []string{"franz-go", "java", "java" + stockSuffix},
			Failures:  []Stalls{{Name: "sigkill", Target: target, Gaps: [][]time.Duration{{0, 0, 0}, {target, target, target}}}},
			Nuisances: []Takeovers{{Name: "full-cut", During: []int64{0, 1}, After: []int64{0, 1}, Allowed: []int64{0, 1}}},
		}
		if c.doctor(&report); (report.Err() != nil) != c.fails {
			t.Errorf("%s, and the verdict is %v", name, report.Err())
		}
	}
}

func TestAMissOfAnOpenBugIsNamedAndStillFailsAFailoverRun(t *testing.T) {
	for client, named := range map[string]bool{"librdkafka": true, "java": false} {
		report := FailoverReport{Clients: []string{client}, Failures: []Stalls{{Target: time.Second, Gaps: [][]time.Duration{{time.Minute}}}}}
		if err := report.Err(); err == nil || strings.Contains(err.Error(), "open bug") != named {
			t.Errorf("for %s the verdict is %v", client, err)
		}
	}
}
