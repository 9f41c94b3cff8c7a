// Package traffic counts a node's clients' bytes by topic and by user, and those of readers in no zone. However many of those there are, the series are bounded.
package traffic

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// MaxTopics, MaxUsers and MaxZoneless have series of their own. The rest are counted together, as Others.
	MaxTopics, MaxUsers, MaxZoneless = 512, 128, 32
	Others                           = "(others)"

	// A tally that is full is reviewed so often, if another name wants a place. The quietest names, up to one in reviewDivisor,
	// then make way if the others have moved more than they have.
	reviewInterval = time.Minute
	reviewDivisor  = 16
)

// Counts are one topic's or one user's. Throttled is in nanoseconds.
type Counts struct {
	Produced, Consumed, Throttled atomic.Int64
	// reviewed is its bytes at the last review.
	reviewed int64
}

// review returns the bytes since the last.
func (c *Counts) review() int64 {
	before := c.reviewed
	c.reviewed = c.Produced.Load() + c.Consumed.Load()
	return c.reviewed - before
}

// A Tally has the counts of some names.
type Tally struct {
	most int
	// named is replaced, and never changed.
	named  atomic.Pointer[map[string]*Counts]
	others Counts

	// fullAt is when it filled up, or was last reviewed.
	fullAt atomic.Pointer[time.Time]
	mu     sync.Mutex // held to replace named

	produced, consumed, throttled *prometheus.Desc
}

// New returns tallies that are registered, unless the registerer is nil.
func New(registerer prometheus.Registerer) (topics, users *Tally) {
	byTopic, byUser := []string{"topic"}, []string{"user"}
	topics = &Tally{
		most:     MaxTopics,
		produced: prometheus.NewDesc("driftlog_topic_produced_bytes_total", "Bytes of the batches that this node's clients have sent to a topic.", byTopic, nil),
		consumed: prometheus.NewDesc("driftlog_topic_consumed_bytes_total", "Bytes of the batches that this node's clients have fetched from a topic.", byTopic, nil),
	}
	users = &Tally{
		most:      MaxUsers,
		produced:  prometheus.NewDesc("driftlog_user_produced_bytes_total", "Bytes of a user's Produce requests to this node.", byUser, nil),
		consumed:  prometheus.NewDesc("driftlog_user_consumed_bytes_total", "Bytes of the batches that a user has fetched from this node.", byUser, nil),
		throttled: prometheus.NewDesc("driftlog_user_throttled_seconds_total", "How long quotas have made a user's connections wait, in all.", byUser, nil),
	}
	return topics.open(registerer), users.open(registerer)
}

// NewZoneless is New for the readers that name no zone, by client id.
func NewZoneless(registerer prometheus.Registerer) *Tally {
	t := &Tally{most: MaxZoneless, consumed: prometheus.NewDesc("driftlog_zoneless_consumed_bytes_total",
		"Bytes that a client has fetched from this node's zone without saying which zone it is in, itself or by its door.", []string{"client_id"}, nil)}
	return t.open(registerer)
}

func (t *Tally) open(registerer prometheus.Registerer) *Tally {
	if t.named.Store(&map[string]*Counts{}); registerer != nil {
		registerer.MustRegister(t)
	}
	return t
}

// Of returns where to count for a name just now. It takes a lock only if it may give the name a place.
func (t *Tally) Of(name string) *Counts {
	if c := t.find(name); c != nil {
		return c
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if c := t.find(name); c != nil {
		return c
	}
	next := maps.Clone(*t.named.Load())
	if len(next) == t.most {
		t.review(next)
	}
	if len(next) < t.most {
		next[strings.Clone(name)] = new(Counts)
	}
	t.fullAt.Store(new(time.Now()))
	t.named.Store(&next)
	return cmp.Or(next[name], &t.others)
}

func (t *Tally) find(name string) *Counts {
	named := *t.named.Load()
	if c := named[name]; c != nil {
		return c
	}
	if len(named) == t.most && time.Since(*t.fullAt.Load()) < reviewInterval || name == Others || !utf8.ValidString(name) {
		return &t.others
	}
	return nil
}

func (t *Tally) review(named map[string]*Counts) {
	moved, others := make(map[string]int64, len(named)), t.others.review()
	for name, c := range named {
		moved[name] = c.review()
	}
	for i, name := range slices.SortedFunc(maps.Keys(named), func(a, b string) int { return cmp.Compare(moved[a], moved[b]) }) {
		if others -= moved[name]; moved[name] == 0 || i < t.most/reviewDivisor && others > 0 {
			delete(named, name)
		}
	}
}

func (t *Tally) Describe(to chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{t.produced, t.consumed, t.throttled} {
		if desc != nil {
			to <- desc
		}
	}
}

func (t *Tally) Collect(to chan<- prometheus.Metric) {
	collect := func(name string, c *Counts) {
		if t.produced != nil {
			to <- prometheus.MustNewConstMetric(t.produced, prometheus.CounterValue, float64(c.Produced.Load()), name)
		}
		to <- prometheus.MustNewConstMetric(t.consumed, prometheus.CounterValue, float64(c.Consumed.Load()), name)
		if t.throttled != nil {
			to <- prometheus.MustNewConstMetric(t.throttled, prometheus.CounterValue, time.Duration(c.Throttled.Load()).Seconds(), name)
		}
	}
	for name, c := range *t.named.Load() {
		collect(name, c)
	}
	collect(Others, &t.others)
}
