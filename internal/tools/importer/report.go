package importer

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"driftlog/internal/sleep"
)

const progressInterval = 2 * time.Second

// Totals are what one run has done. Bytes are as stored, so compressed if the events are.
type Totals struct {
	CopiedEvents   int64 `json:"copied_events"`
	CopiedBytes    int64 `json:"copied_bytes"`
	ComparedEvents int64 `json:"compared_events"`
}

// Progress is shown every few seconds.
type Progress struct {
	Totals
	BytesPerSecond int64 `json:"bytes_per_second"`
	// These count offsets, up to the source's stable ends as last seen.
	ToCopy    int64 `json:"to_copy"`
	ToCompare int64 `json:"to_compare"`
}

// A Report is of an import that has ended with its cutover.
type Report struct {
	Totals
	Seconds float64 `json:"seconds"`
	Topics  []Topic `json:"topics"`
	Groups  []Group `json:"groups"`
}

// A Topic is one that is now open to producers.
type Topic struct {
	Name string `json:"topic"`
	// Ends has, for each partition, the offset after the last that was imported.
	Ends         []int64       `json:"ends"`
	LostSettings []LostSetting `json:"settings_not_carried,omitempty"`
	// Earlier says that another run has made its cutover.
	Earlier bool `json:"cut_over_earlier,omitempty"`
}

func (im *importer) totals() Totals {
	return Totals{im.copiedEvents.Load(), im.copiedBytes.Load(), im.comparedEvents.Load()}
}

func (im *importer) showProgress(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var showing sync.WaitGroup
	showing.Go(func() {
		for before, since := int64(0), time.Now(); ; {
			if sleep.For(ctx, progressInterval); ctx.Err() != nil {
				return
			}
			p := im.progress()
			p.BytesPerSecond = int64(float64(p.CopiedBytes-before) / time.Since(since).Seconds())
			before, since = p.CopiedBytes, time.Now()
			im.Show(p)
		}
	})
	return func() { cancel(); showing.Wait() }
}

func (im *importer) progress() Progress {
	progress := Progress{Totals: im.totals()}
	_, partitions := im.list(false)
	im.mu.Lock()
	defer im.mu.Unlock()
	for _, p := range partitions {
		progress.ToCopy += max(0, p.goal-max(p.first, p.copied.Load()))
		progress.ToCompare += max(0, p.goal-max(p.first, p.compared.Load()))
	}
	return progress
}

func (im *importer) report(groups []Group, took time.Duration) *Report {
	r := &Report{Totals: im.totals(), Seconds: took.Seconds(), Groups: append([]Group{}, groups...)}
	for _, t := range im.topics {
		described := Topic{Name: t.name, LostSettings: t.lost, Earlier: t.finished}
		for _, p := range t.partitions {
			described.Ends = append(described.Ends, p.goal)
		}
		r.Topics = append(r.Topics, described)
	}
	slices.SortFunc(r.Topics, func(a, b Topic) int { return strings.Compare(a.Name, b.Name) })
	return r
}
