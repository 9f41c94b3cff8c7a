package importer

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// events takes one word for each offset: KEY=VALUE, KEY for a tombstone, or - for none.
func events(words string) (r reading) {
	for word := range strings.FieldsSeq(words) {
		if key, value, has := strings.Cut(word, "="); has {
			r.events = append(r.events, &kgo.Record{Offset: r.next, Key: []byte(key), Value: []byte(value)})
		} else if word != "-" {
			r.events = append(r.events, &kgo.Record{Offset: r.next, Key: []byte(key)})
		}
		r.next++
	}
	return r
}

func TestAComparisonExcusesOnlyWhatCompactionExplains(t *testing.T) {
	for _, c := range []struct {
		source, target string
		compacted      bool
		change         func(*kgo.Record)
		want           string
	}{
		{source: "a=1 - b", target: "a=1 - b"},
		{source: "a=1 b=2", target: "a=1 -", want: "offset 1: only the source"},
		{source: "a=1 b=2", target: "- b=2", compacted: true, want: "offset 0: only the source"},
		{source: "- a=2", target: "a=1 a=2", want: "offset 0: only the target"},
		{source: "a=1 b=2", target: "a=1 c=2", want: "offset 1: the events' keys"},
		{source: "a=", target: "a", want: "values"},
		{source: "a=1", target: "a=1", change: func(r *kgo.Record) { r.Timestamp = time.UnixMilli(1) }, want: "timestamps"},
		{source: "a=1", target: "a=1", change: func(r *kgo.Record) { r.Headers = make([]kgo.RecordHeader, 1) }, want: "headers"},
		{source: "- - - a=3", target: "a=1 b=2 b a=3", compacted: true},
		{source: "- - - a=3", target: "a=1 b=2 - a=3", compacted: true, want: "offset 1: the source has deleted"},
	} {
		p, source, target := &partition{}, events(c.source), events(c.target)
		if c.change != nil {
			c.change(target.events[0])
		}
		one := &topic{compacted: c.compacted, partitions: []*partition{p}}
		p.copied.Store(target.next)
		p.reached.Store(target.next)
		comparison := p.nextComparison(one, new(atomic.Int64))
		comparison.source, comparison.target = source, target
		err := comparison.match()
		if err == nil {
			err = (&importer{topics: map[string]*topic{"": one}}).checkOrphans()
		}
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q against %q: got %v, want %q", c.source, c.target, err, c.want)
		}
		if (p.settled == target.next) != (err == nil) {
			t.Errorf("%q against %q: another run would go on from %d", c.source, c.target, p.settled)
		}
	}
}

func TestAPartitionIsComparedAfreshIfAnOffsetWasCompactedAwayBeforeItWasCopied(t *testing.T) {
	for _, c := range []struct {
		source, target string
		full           []span
		afresh         bool
	}{
		{source: "a=1 b=1 b=2 b=3", target: "a=1 b=1 b=2 b=3"},
		{source: "a=1 - - b=3", target: "a=1 b=1 b=2 b=3"},
		{source: "a=1 - - b=3", target: "a=1 - - b=3", full: []span{{1, 2}, {2, 3}}},
		{source: "a=1 - - b=3", target: "a=1 - - b=3", full: []span{{1, 2}}, afresh: true},
		{source: "a=1 b=1 - -", target: "a=1 b=1 - -", full: []span{{0, 3}}, afresh: true},
	} {
		p, compacted := &partition{}, &topic{compacted: true}
		p.compared.Store(1)
		p.reached.Store(4)
		comparison := p.nextComparison(compacted, new(atomic.Int64))
		comparison.source, comparison.target = events(c.source), events(c.target)
		comparison.source.full = c.full
		if err := comparison.match(); err != nil || p.vouched == c.afresh || (p.nextComparison(compacted, new(atomic.Int64)).from == 0) != c.afresh {
			t.Errorf("%+v: got %v, and it goes on from %d", c, err, p.compared.Load())
		}
	}
}

func TestARangeInPiecesCountsAsComparedOnlyUpToItsFirstGap(t *testing.T) {
	p, events := &partition{}, new(atomic.Int64)
	p.compared.Store(10)
	p.copied.Store(42)
	pieces := p.nextComparison(&topic{}, events).split(3)
	for _, step := range []struct{ piece, to, want int64 }{{2, 35, 10}, {0, 15, 15}, {0, 20, 20}, {1, 29, 29}, {1, 30, 35}, {2, 42, 42}} {
		piece := pieces[step.piece]
		if piece.advance(step.to, int(step.to-piece.from)); p.compared.Load() != step.want || p.settled != step.want || piece.from > piece.to {
			t.Fatalf("after %+v it is compared up to %d", step, p.compared.Load())
		}
	}
	if sparse := (&comparison{to: 100, sparse: true}).split(3); events.Load() != 32 || len(sparse) != 1 {
		t.Errorf("%d events were compared, and a compacted range has %d pieces", events.Load(), len(sparse))
	}
}
