package localstore

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestALogNormalSpanNamesItsMedianAndP99(t *testing.T) {
	const text = "60ms~400ms"
	var span Span
	if err := span.Set(text); err != nil || span.String() != text {
		t.Fatalf("%s was read as %v: %v", text, span, err)
	}
	random, drawn := rand.New(rand.NewPCG(1, 1)), make([]time.Duration, 100_000)
	for i := range drawn {
		drawn[i] = span.draw(random)
	}
	slices.Sort(drawn)
	if median, p99 := drawn[50_000], drawn[99_000]; (median-span.Min).Abs() > span.Min/20 || (p99-span.Max).Abs() > span.Max/20 {
		t.Errorf("the median is %v and the p99 %v", median, p99)
	}
}
