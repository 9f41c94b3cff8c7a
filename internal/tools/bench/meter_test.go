package bench

import (
	"context"
	"testing"
)

type fixedMeter Usage

func (m fixedMeter) Read(context.Context) (Usage, error) { return Usage(m), nil }

// A starved run can reach the end of its warm-up with one sample, and sizes its bare puts by this rate.
func TestOneSampleGivesNoRateOfSegments(t *testing.T) {
	usage := newUsageLog([]Meter{fixedMeter{Segments: 500}})
	if err := usage.sample(t.Context()); err != nil {
		t.Fatal(err)
	}
	if rate := usage.segmentRate(); rate != 0 {
		t.Errorf("the rate is %g segments a second", rate)
	}
}
