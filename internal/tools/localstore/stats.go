package localstore

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"sync"
)

const (
	maxTallies        = 100_000
	maxListedPrefixes = 100_000
	// otherNames stands for the clients or prefixes that came after a bound was reached.
	otherNames = "(others)"
)

// An Outcome is what became of a request.
type Outcome string

// Outcomes of a healthy store.
const (
	OK                 Outcome = "ok"
	NotFound           Outcome = "not-found"
	PreconditionFailed Outcome = "precondition-failed"
	Invalid            Outcome = "invalid" // any other 4xx, a body that was cut short included
	Failed             Outcome = "failed"  // the disk failed, or the call is not served
)

// Outcomes that Faults cause.
const (
	Throttled   Outcome = "throttled"
	KeyBusy     Outcome = "key-busy"
	Conflict    Outcome = "conflict"
	ErrorBefore Outcome = "error-before"
	ErrorAfter  Outcome = "error-after"
	LostAnswer  Outcome = "lost-answer"
	Silent      Outcome = "silent"
	LateWrite   Outcome = "late-write"
	DamagedBody Outcome = "damaged-body"
	Unreachable Outcome = "unreachable"
)

func outcomeOf(status int) Outcome {
	switch {
	case status < http.StatusBadRequest:
		return OK
	case status == http.StatusNotFound:
		return NotFound
	case status == http.StatusPreconditionFailed:
		return PreconditionFailed
	case status < http.StatusInternalServerError:
		return Invalid
	}
	return Failed
}

// A Class is the requests that are counted together. In a query, an empty field matches anything.
type Class struct {
	Client  string  `json:"client"`
	Kind    Kind    `json:"kind"`
	Outcome Outcome `json:"outcome"`
}

// A Tally counts a class's requests, the bytes of their bodies, and the objects' bytes that they read.
type Tally struct {
	Class
	Requests int64 `json:"requests"`
	BytesIn  int64 `json:"bytes_in"`
	BytesOut int64 `json:"bytes_out"`
}

func (t *Tally) add(other Tally) {
	t.Requests += other.Requests
	t.BytesIn += other.BytesIn
	t.BytesOut += other.BytesOut
}

// Stats are the store's counters since it started. A request is counted before it is answered.
type Stats struct {
	Objects     int64            `json:"objects"`
	ObjectBytes int64            `json:"object_bytes"`
	Tallies     []Tally          `json:"tallies"`
	Listings    map[string]int64 `json:"listings"` // by the prefix asked for, without the bucket
}

// Sum adds up the tallies that match, as in Sum(Class{Kind: Put}).Requests.
func (s Stats) Sum(of Class) Tally {
	sum := Tally{Class: of}
	for _, t := range s.Tallies {
		if t.Class == (Class{cmp.Or(of.Client, t.Client), cmp.Or(of.Kind, t.Kind), cmp.Or(of.Outcome, t.Outcome)}) {
			sum.add(t)
		}
	}
	return sum
}

type counters struct {
	mu       sync.Mutex
	tallies  map[Class]Tally
	listings map[string]int64
}

func (c *counters) count(req *request, outcome Outcome, bytesIn, bytesOut int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	class := boundedKey(c.tallies, Class{req.client, req.kind, outcome}, Class{otherNames, req.kind, outcome}, maxTallies)
	tally := Tally{class, 1, bytesIn, bytesOut}
	tally.add(c.tallies[class])
	c.tallies[class] = tally
	if req.kind == List {
		c.listings[boundedKey(c.listings, req.subject(), otherNames, maxListedPrefixes)]++
	}
}

func (c *counters) snapshot() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	tallies := slices.SortedFunc(maps.Values(c.tallies), func(a, b Tally) int {
		return cmp.Or(cmp.Compare(a.Client, b.Client), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Outcome, b.Outcome))
	})
	return Stats{Tallies: tallies, Listings: maps.Clone(c.listings)}
}

// boundedKey returns key, or overflow if key would take m past its bound.
func boundedKey[K comparable, V any](m map[K]V, key, overflow K, bound int) K {
	if _, known := m[key]; known || len(m) < bound {
		return key
	}
	return overflow
}
