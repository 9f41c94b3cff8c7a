package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// A hindrance is why a node does not serve. Anyone may learn all of it but err.
type hindrance struct {
	reason string // a metric's label
	detail string
	since  time.Time
	err    error
}

// stopServing is for good.
func (n *Node) stopServing(reason, detail string) {
	n.hindrance.Store(&hindrance{reason: reason, detail: detail, since: time.Now()})
	n.serving.Store(false)
}

// waitFor does one step of the start, and sees that /readyz says what it waits for. So does the log, once clients are being turned away.
func (n *Node) waitFor(awaited string, do func() error) error {
	n.hindrance.Store(&hindrance{reason: "starting", detail: "starting: waiting for " + awaited, since: n.began})
	ctx, done := context.WithCancel(context.Background())
	var warnings sync.WaitGroup
	defer warnings.Wait()
	defer done()
	warnings.Go(func() {
		for wait := timing.Request; sleep.For(ctx, wait); wait = store.ComplaintInterval {
			n.logger.Warn("still starting", "waiting_for", awaited, "after", n.now().Round(time.Second), "why", n.storeTrouble(true))
		}
	})
	return do()
}

// stepFailed notes an error after which the step goes on.
func (n *Node) stepFailed(err error) {
	h := *n.hindrance.Load()
	h.err = err
	n.hindrance.Store(&h)
}

// storeTrouble names the urgent request that has waited the longest, or is empty. The store's
// errors name the bucket and its host, which is not for strangers.
func (n *Node) storeTrouble(withError bool) string {
	if h := n.hindrance.Load(); h.err != nil && withError {
		return h.err.Error()
	}
	if n.store == nil {
		return ""
	}
	oldest, _ := n.store.Oldest(store.Flush)
	oldest.Key = n.keys.InText(oldest.Key)
	switch {
	case oldest.Age < time.Second:
		return ""
	case withError:
		return fmt.Sprintf("%v: %v", oldest, oldest.Err)
	default:
		return oldest.String()
	}
}

var notServingDesc = prometheus.NewDesc("driftlog_not_serving_seconds",
	"For how long this node has been starting, stopping, shut out or without its bucket. It is 0 while the node serves.", []string{"reason"}, nil)

// A hindranceCollector needs no part of the node, and shows nothing of the cluster.
type hindranceCollector struct{ node *Node }

func (hindranceCollector) Describe(descs chan<- *prometheus.Desc) { descs <- notServingDesc }

func (c hindranceCollector) Collect(metrics chan<- prometheus.Metric) {
	reason, seconds := "none", 0.0
	if !c.node.serving.Load() {
		h := c.node.hindrance.Load()
		reason, seconds = h.reason, time.Since(h.since).Seconds()
	}
	metrics <- prometheus.MustNewConstMetric(notServingDesc, prometheus.GaugeValue, seconds, reason)
}

// watchForPauses keeps an idle process from looking like a paused one.
func (n *Node) watchForPauses() (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for known := (time.Time{}); sleep.For(ctx, timing.Tick); {
			if wokeAt := n.pauses.WokeAt(); wokeAt.After(known) {
				known = wokeAt
				n.logger.Warn("this process was paused, so requests from before now will change nothing")
			}
		}
	}()
	return stop
}
