package console

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/monitor"
	"driftlog/internal/serve/lanes"
)

const hottestShown, takeoversShown, heldBackShown = 5, 6, 50

// An Overview is all that the page shows, but for events. Nodes go by their broker ids.
type Overview struct {
	Cluster, User string
	Nodes         []Node
	Doors         []format.DoorStatus
	Lanes         []Lane
	Takeovers     []Takeover
	Points        []Point
	Topics        []Topic
	Trash         []format.TrashedTopic
	Groups        []Group
	HeldBack      []monitor.HeldProducer
	// Omitted counts the topics and groups for which there was no room.
	Omitted int
	Bill    Bill
}

// A Node has figures only if it answered the survey.
type Node struct {
	Broker                   int32
	Address, Zone, Condition string
	Answered                 bool
	UptimeSeconds            float64
	Connections              float64
	Memory, MemoryLimit      float64
	// Forwarding is the bytes a second that it passes on to owners.
	Forwarding float64
}

// A Lane's Owner and Standby are nil if it has none. Members are the rest of its crew, as far as they serve.
type Lane struct {
	ID                 format.LaneID
	Epoch              format.Epoch
	Owner, Standby     *int32
	Members            []int32
	Partitions, Shards int
	Rate               float64
}

// A Takeover is known for as long as the node that made it lives.
type Takeover struct {
	lanes.Takeover
	By int32
}

// A Topic's Events and Bytes are those retained, and its Rate is in events a second.
type Topic struct {
	Name                            string
	Partitions                      int32
	Events, Bytes                   int64
	RetentionMillis, RetentionBytes int64
	Rate                            float64
	Protected                       bool
	Hottest                         []HotPartition
}

// A HotPartition is one of a topic's busiest.
type HotPartition struct {
	Index int32
	Rate  float64
}

// A Group is listed once for each topic in which its lag is known, or else once with no Topic.
type Group struct {
	Name, State, Topic string
	Members            int
	Lag                int64
	// LagSeconds is -1 if it is not known.
	LagSeconds int64
}

func (s *survey) overview(view *routing.View, topics *catalog.Snapshot) *Overview {
	o := &Overview{Points: s.points, Nodes: s.nodes(view), Lanes: s.lanes(view), Takeovers: s.takeovers(view), Groups: s.groups(view, topics)}
	for _, topic := range topics.Topics() {
		o.Topics = append(o.Topics, s.topic(topic))
	}
	slices.SortStableFunc(o.Topics, func(a, b Topic) int { return cmp.Compare(magnitude(b.Rate), magnitude(a.Rate)) })
	o.Trash = topics.ListTrash(func(string) bool { return true })
	o.Bill, o.HeldBack = project(s.points, o.Topics, countZones(view.Nodes)), s.heldBack()
	return o
}

func (s *survey) heldBack() (all []monitor.HeldProducer) {
	for _, report := range s.reports {
		all = append(all, report.HeldBack...)
	}
	slices.SortFunc(all, func(a, b monitor.HeldProducer) int {
		return cmp.Or(cmp.Compare(a.ClientID, b.ClientID), cmp.Compare(a.Address, b.Address), cmp.Compare(a.Topic, b.Topic), cmp.Compare(a.Partition, b.Partition))
	})
	return all[:min(len(all), heldBackShown)]
}

// magnitude orders rows without making neighbours swap places every second.
func magnitude[N int64 | float64](n N) int { return bits.Len64(uint64(n)) / 3 }

// nodes leaves out those that have left, or whose address another has now.
func (s *survey) nodes(view *routing.View) (nodes []Node) {
	listed := map[int32]bool{}
	for i, m := range slices.Concat(view.Nodes, view.Unreachable) {
		reachable := i < len(view.Nodes)
		if listed[m.Broker] || !reachable && m.Condition == format.Leaving {
			continue
		}
		listed[m.Broker] = true
		report, answered := s.reports[m.ID]
		n := Node{
			Broker: m.Broker, Address: m.Address(), Zone: m.Zone, Condition: m.Condition.String(),
			Answered: answered, UptimeSeconds: report.Uptime.Round(time.Second).Seconds(), Connections: report.Figures["driftlog_kafka_connections"],
			Memory: report.Figures["process_resident_memory_bytes"], MemoryLimit: report.Figures["driftlog_memory_limit_bytes"],
			Forwarding: s.forwarding[m.ID],
		}
		if !reachable {
			n.Condition = "out of reach"
		}
		nodes = append(nodes, n)
	}
	slices.SortFunc(nodes, func(a, b Node) int { return cmp.Compare(a.Address, b.Address) })
	return nodes
}

func (s *survey) lanes(view *routing.View) (lanes []Lane) {
	brokers := map[format.NodeID]*int32{}
	for _, m := range view.Nodes {
		brokers[m.ID] = &m.Broker
	}
	for id, route := range view.Lanes {
		l := Lane{ID: format.LaneID(id), Epoch: route.Epoch, Partitions: len(route.Holdings.Partitions), Shards: bits.OnesCount64(route.Holdings.Shards)}
		for _, p := range route.Holdings.Partitions {
			l.Rate += s.rates[p.Partition]
		}
		for _, m := range route.Crew {
			l.Members = append(l.Members, m.Broker)
		}
		slices.Sort(l.Members)
		if owner := route.Owner; owner != nil {
			l.Owner = &owner.Broker
			if i := slices.IndexFunc(owner.Claims, func(c format.Claim) bool { return c.Lane == l.ID }); i >= 0 {
				l.Standby = brokers[owner.Claims[i].Standby]
			}
		}
		lanes = append(lanes, l)
	}
	return lanes
}

func (s *survey) takeovers(view *routing.View) (all []Takeover) {
	for _, m := range view.Nodes {
		for _, takeover := range s.reports[m.ID].Takeovers {
			all = append(all, Takeover{takeover, m.Broker})
		}
	}
	slices.SortFunc(all, func(a, b Takeover) int { return b.At.Compare(a.At) })
	return all[:min(len(all), takeoversShown)]
}

func (s *survey) topic(topic *catalog.Topic) Topic {
	t := Topic{Name: topic.Name, Partitions: topic.Partitions(), RetentionMillis: topic.Settings.RetentionMillis, RetentionBytes: topic.Settings.RetentionBytes}
	t.Protected = topic.Settings.Protected
	for index := range t.Partitions {
		p := format.Partition{Topic: topic.ID, Index: index}
		span, rate := s.spans[p], s.rates[p]
		t.Events, t.Bytes, t.Rate = t.Events+span.End-span.Start, t.Bytes+span.Bytes, t.Rate+rate
		if rate > 0 {
			t.Hottest = append(t.Hottest, HotPartition{index, rate})
		}
	}
	slices.SortStableFunc(t.Hottest, func(a, b HotPartition) int { return cmp.Compare(b.Rate, a.Rate) })
	t.Hottest = t.Hottest[:min(len(t.Hottest), hottestShown)]
	return t
}

// groups believes only a group's coordinator, for a zombie may speak of it too.
func (s *survey) groups(view *routing.View, topics *catalog.Snapshot) (rows []Group) {
	for id, report := range s.reports {
		for _, g := range report.Groups {
			if coordinator := view.ShardOwner(format.ShardOf(g.Group)); coordinator == nil || coordinator.ID != id {
				continue
			}
			row := Group{Name: g.Group, State: g.State, Members: g.Members}
			longest := s.waits.Longest(g)
			for topicID, lag := range s.spans.Lag(g) {
				if topic := topics.TopicByID(topicID); topic != nil {
					seconds, known := longest[topicID]
					if row.Topic, row.Lag, row.LagSeconds = topic.Name, lag, seconds; lag > 0 && !known {
						row.LagSeconds = -1
					}
					rows = append(rows, row)
				}
			}
			if row.Topic == "" {
				rows = append(rows, row)
			}
		}
	}
	slices.SortFunc(rows, func(a, b Group) int {
		// Groups with members come first, or abandoned ones would fill the page.
		return cmp.Or(cmp.Compare(min(b.Members, 1), min(a.Members, 1)), cmp.Compare(b.LagSeconds/60, a.LagSeconds/60),
			cmp.Compare(magnitude(b.Lag), magnitude(a.Lag)), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Topic, b.Topic))
	})
	return rows
}
