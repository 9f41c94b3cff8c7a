package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

type metrics struct {
	takeovers        *prometheus.CounterVec
	transactions     *prometheus.CounterVec
	moves            prometheus.Counter
	unreadableWrites prometheus.Counter
	forwardedBytes   prometheus.Counter
	crossZone        *prometheus.CounterVec

	sentAsOwner, sentAsMember prometheus.Counter
}

func newMetrics(n *Node) (*prometheus.Registry, metrics) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(n.machine.Metrics...)
	registry.MustRegister(hindranceCollector{n})
	factory := promauto.With(registry)
	n.addGauges(factory)
	n.addAppendCounts(factory)
	n.addTransactionCounts(factory)
	counters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	sent := counters("driftlog_read_bytes_total", "Batches sent to readers, as a lane's owner or from a copy of it.", "as")
	takeovers := counters("driftlog_takeovers_total",
		"Lanes taken over, by this node's role at the time: watch if the owner was lost, follow or take if it gave the lane up.", "role")
	for _, role := range []routing.Action{routing.Follow, routing.Watch, routing.Take} {
		takeovers.WithLabelValues(role.String()) // an alert on a rise needs the zero before it
	}
	return registry, metrics{
		sentAsOwner: sent.WithLabelValues("owner"), sentAsMember: sent.WithLabelValues("member"),
		crossZone: counters("driftlog_cross_zone_bytes_total",
			"Bytes that this node has sent to nodes in other zones (append, feed, other), and that clients in other zones have sent it or fetched (produce, fetch).", "kind"),
		forwardedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "driftlog_forwarded_bytes_total", Help: "Bytes that this node has sent to owners, with its clients' appends.",
		}),
		moves: factory.NewCounter(prometheus.CounterOpts{
			Name: "driftlog_moved_partitions_total", Help: "Partitions that this node has released to other lanes.",
		}),
		unreadableWrites: factory.NewCounter(prometheus.CounterOpts{
			Name: "driftlog_unreadable_writes_total", Help: "Objects that were not written, because they could not have been read back.",
		}),
		transactions: counters("driftlog_transactions_total",
			"Transactions that have ended in this node's shards: committed, aborted by their producer, or fenced by a timeout or a new producer.", "outcome"),
		takeovers: takeovers,
	}
}

func (n *Node) addGauges(factory promauto.Factory) {
	gauge := func(name, help string, value func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if !n.serving.Load() { // its parts may not exist yet
				return 0
			}
			return float64(value())
		})
	}
	gauge("driftlog_lanes_owned", "Lanes that this node owns.", func() int { return len(n.owned.All()) })
	gauge("driftlog_producer_entries", "Pairs of a producer and a partition that are in memory, in the lanes that this node owns.", n.owned.ProducerEntries)
	gauge("driftlog_write_version", "The cluster's write version, which \"driftlog upgrade\" raises.", func() int { return int(n.metadata.ShownVersion()) })
	gauge("driftlog_newest_version", "The newest version that this node's build reads.", func() int { return int(format.Newest) })
	gauge("driftlog_lanes", "Lanes in the cluster.", func() int { return n.catalog.Snapshot().Lanes() })
	gauge("driftlog_lanes_busy", "Lanes that have partitions. The bill for requests follows their number.", func() int { return n.cluster.View().BusyLanes })
	gauge("driftlog_members", "Nodes that this one can reach, itself included.", func() int { return len(n.cluster.View().Nodes) })
	gauge("driftlog_lanes_without_owner", "Lanes for which this node knows no live owner.", n.lanesWithoutOwner)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "driftlog_undecided_slot_seconds", Help: "For how long one of this node's lanes has committed nothing while a slot was undecided.",
	}, n.ofView(func(v *routing.View) float64 { return v.Fitness.Lag.Seconds() }))
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "driftlog_advertised_address_answers", Help: "Whether this node got through when it last called its own --advertise address.",
	}, n.ofView(func(v *routing.View) float64 { return oneIf(v.Fitness.Answers) }))
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "driftlog_unvisited", Help: "Whether Metadata no longer names this node as a leader, because its clients have stopped coming and other nodes' have not. They may only have finished.",
	}, n.ofView(func(v *routing.View) float64 { return oneIf(v.Self.Unvisited) }))
	for why, holds := range map[string]func(*routing.View) bool{
		"stuck":    func(v *routing.View) bool { return v.Fitness.Stuck },
		"deserted": func(v *routing.View) bool { return v.Self.Shut },
		"slow":     func(v *routing.View) bool { return v.Self.Condition == format.Slow },
		"small":    func(v *routing.View) bool { return v.LacksRoom },
	} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "driftlog_unfit", ConstLabels: prometheus.Labels{"why": why},
			Help: "Whether this node is stuck (its segments do not land), deserted (its clients have vanished, and their machines or its own address have stopped answering), slow (it is late, and other nodes could do its work on time) or small (the groups or the catalog do not fit its memory, and other nodes can hold them).",
		}, n.ofView(func(v *routing.View) float64 { return oneIf(holds(v)) }))
	}
	for of, delay := range map[string]func(fitness.Delays) time.Duration{
		"stalled": func(d fitness.Delays) time.Duration { return d.Stalled },
		"link":    func(d fitness.Delays) time.Duration { return d.Link },
		"put":     func(d fitness.Delays) time.Duration { return d.Put },
		"append":  func(d fitness.Delays) time.Duration { return d.Append },
	} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "driftlog_delay_seconds", ConstLabels: prometheus.Labels{"of": of},
			Help: "What this node compares with its neighbours to tell whether it is slow, over the last second.",
		}, n.ofView(func(v *routing.View) float64 { return delay(v.Fitness.Delays).Seconds() }))
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "driftlog_stolen_cpu_ratio", Help: "The part of the time that this machine's processors wanted and their host kept from them, in steps of 0.1 from 0.2 up.",
	}, n.ofView(func(v *routing.View) float64 { return float64(v.Self.Stolen) / 100 }))
	gauge("driftlog_full_shards", "Shards that have lately had no room for a group member, a commit, a new partition or a transaction.", func() int { return n.shards.FullShards() })
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "driftlog_memory_limit_bytes", Help: "The --memory that process_resident_memory_bytes is to stay under.",
	}).Set(float64(n.config.MemoryBytes))
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}

func (n *Node) ofView(value func(*routing.View) float64) func() float64 {
	return func() float64 {
		if !n.serving.Load() {
			return 0
		}
		return value(n.cluster.View())
	}
}

func (n *Node) lanesWithoutOwner() (count int) {
	for _, route := range n.cluster.View().Lanes {
		if route.Owner == nil {
			count++
		}
	}
	return count
}
