package api

import (
	"maps"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/catalog"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/timing"
)

const (
	// maxHeldBack bounds the metric and the log, since clients choose their ids.
	maxHeldBack = 32
	// A producer is shown for heldShown after it was last found to be held back, and not logged again for heldKept, unless others need its place.
	heldShown, heldKept = 3 * compat.HeldFor, timing.MetadataAge
)

var heldBackSeconds = prometheus.NewDesc("driftlog_producer_held_back_seconds",
	"How long events wait in a producer whose requests in flight cannot carry its load, by their timestamps. A node shows one partition each of at most 32 producers, and a series of 0 with no labels.",
	[]string{"client_id", "address", "topic", "partition", "setting", "advice"}, nil)

// heldBack are the producers that their own windows hold back. It is a [prometheus.Collector].
type heldBack struct {
	mu        sync.Mutex
	producers map[uint64]heldProducer
}

type heldProducer struct {
	compat.Hindrance
	clientID, address, topic string
	at                       time.Time
}

// note keeps to a producer's first partition while that is held back, so that an alert does not start again. It reports whether the producer is news.
func (h *heldBack) note(client uint64, p heldProducer) (news bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	kept := heldKept
	if len(h.producers) == maxHeldBack {
		kept = heldShown
	}
	maps.DeleteFunc(h.producers, func(_ uint64, old heldProducer) bool { return p.at.Sub(old.at) > kept })
	old, known := h.producers[client]
	if !known && len(h.producers) == maxHeldBack || old.Partition != p.Partition && p.at.Sub(old.at) < heldShown-compat.HeldFor {
		return false
	} else if h.producers == nil {
		h.producers = map[uint64]heldProducer{}
	}
	h.producers[client] = p
	return old.Cure != p.Cure
}

func (h *heldBack) Describe(descs chan<- *prometheus.Desc) { descs <- heldBackSeconds }

func (h *heldBack) Collect(metrics chan<- prometheus.Metric) {
	h.mu.Lock()
	waits := map[[6]string]time.Duration{{}: 0} // two clients' ids may be alike once they are shortened
	for _, p := range h.producers {
		if time.Since(p.at) < heldShown {
			waits[[...]string{p.clientID, p.address, p.topic, strconv.Itoa(int(p.Partition.Index)), p.Cure.Setting, p.Cure.Advice}] = p.Waited
		}
	}
	h.mu.Unlock()
	for labels, waited := range waits {
		metrics <- prometheus.MustNewConstMetric(heldBackSeconds, prometheus.GaugeValue, waited.Seconds(), labels[:]...)
	}
}

func (p *produce) noteHeldBack(h compat.Hindrance) {
	s := p.conn.server
	var topic *catalog.Topic
	for try := range p.client.Attempts {
		if try.Partition == h.Partition {
			topic = s.cachedTopic(*try.Topic)
		}
	}
	if topic == nil {
		return
	}
	held := heldProducer{h, strings.ToValidUTF8(shorten(p.client.ClientID), "?"), strings.ToValidUTF8(p.conn.Host(), "?"), topic.Name, time.Now()}
	if s.heldBack.note(p.client.Client().Key, held) {
		s.config.Logger.Warn("a producer's requests in flight cannot carry its load", "client_id", held.clientID, "address", held.address,
			"topic", topic.Name, "partition", h.Partition.Index, "waited", h.Waited.Round(time.Millisecond), "batch_bytes", h.BatchBytes, "advice", h.Cure.Advice)
	}
}
