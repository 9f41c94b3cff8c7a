package main

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A sample is counters and gauges at one "time". One that is missing is 0.
type sample map[string]float64

func (s sample) set(name, value string) {
	if number, err := strconv.ParseFloat(value, 64); err == nil {
		s[name] = number
	}
}

func (s sample) add(other sample) {
	for name, value := range other {
		s[name] += value
	}
}

// sum adds up those whose names have the prefix.
func (s sample) sum(prefix string) (sum float64) {
	for name, value := range s {
		if strings.HasPrefix(name, prefix) {
			sum += value
		}
	}
	return sum
}

// quantile interpolates in the histogram whose buckets' names have the prefix, and is NaN if that is empty.
// Past the last finite bucket it gives that bucket's bound.
func (s sample) quantile(prefix string, share float64) float64 {
	counts := map[float64]float64{}
	for name, count := range s {
		if rest, ok := strings.CutPrefix(name, prefix+`le="`); ok {
			bound, _ := strconv.ParseFloat(strings.TrimSuffix(rest, `"}`), 64)
			counts[bound] = count
		}
	}
	rank, lower, below := share*counts[math.Inf(1)], 0.0, 0.0
	for _, bound := range slices.Sorted(maps.Keys(counts)) {
		switch {
		case rank == 0:
		case math.IsInf(bound, 1):
			return lower
		case counts[bound] >= rank:
			return lower + (bound-lower)*(rank-below)/(counts[bound]-below)
		}
		lower, below = bound, counts[bound]
	}
	return math.NaN()
}

type series []sample

func (s series) within(during span) series {
	return slices.DeleteFunc(s, func(at sample) bool { return !during.has(time.UnixMilli(int64(at["time"] * 1000))) })
}

// growth is what the counters, and "time", gained between samples of one process. A step counts if keep accepts both of its ends.
func (s series) growth(keep func(sample) bool) sample {
	const born = "process_start_time_seconds"
	grown := sample{}
	for i := 1; i < len(s); i++ {
		if before, after := s[i-1], s[i]; before[born] == after[born] && keep(before) && keep(after) {
			for name, value := range after {
				grown[name] += value - before[name]
			}
		}
	}
	return grown
}

func always(sample) bool { return true }

func (s series) mean(name string) (sum float64) {
	for _, at := range s {
		sum += at[name]
	}
	return sum / float64(len(s))
}

// spread gives the value that half of the values reach, that 90% reach, and the greatest. It leaves out NaNs.
func spread(values []float64) (half, most, last float64) {
	values = slices.Sorted(slices.Values(slices.DeleteFunc(values, math.IsNaN)))
	if len(values) == 0 {
		return math.NaN(), math.NaN(), math.NaN()
	}
	at := func(share float64) float64 { return values[int(math.Ceil(share*float64(len(values))))-1] }
	return at(0.5), at(0.9), at(1)
}
