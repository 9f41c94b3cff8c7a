package budget

import (
	"math/rand/v2"
	"testing"
	"time"
)

var nearby = independent(func(r *rand.Rand) float64 { return 3 + 6*r.Float64() })

func TestAmazonsPriceGivesTheDefaultPaceOnAnyStore(t *testing.T) {
	for name, habit := range map[string]habit{"slow": uniform, "fast": nearby, "tailed": tailed} {
		fixed, priced := trial{habit: habit, shares: 2}.run(), trial{habit: habit, shares: 2, price: new(AmazonPutPrice)}.run()
		if priced != fixed {
			t.Errorf("on a %s store: %v, and with a fixed interval %v", name, priced, fixed)
		}
	}
}

// Run with -v, this prints the table in journal/put-price.md.
func TestCheaperPutsMakeAcksQuickerAndNeverTheBillLarger(t *testing.T) {
	for _, c := range []struct {
		name  string
		habit habit
		// With free puts, the 99th percentile and the puts a second are under these.
		high time.Duration
		puts float64
	}{{"3 to 9 ms", nearby, 11 * time.Millisecond, 1100}, {"30 to 150 ms", uniform, 130 * time.Millisecond, 270}} {
		last := outcome{median: never}
		for _, price := range []float64{20, AmazonPutPrice, 1, 0} {
			got := trial{habit: c.habit, shares: 1, price: &price}.run()
			t.Logf("%s at $%v: %v", c.name, price, got)
			if bill := (got.putsPerSecond - otherPutsPerSecond) * price; got.median > last.median || bill > AmazonPutPrice/interval.Seconds() {
				t.Errorf("%s at $%v: %v, after %v", c.name, price, got, last)
			}
			last = got
		}
		if last.high > c.high || last.putsPerSecond > c.puts {
			t.Errorf("%s, free: %v", c.name, last)
		}
	}
}
