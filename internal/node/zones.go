package node

import (
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/kafka/api"
	"driftlog/internal/serve/forward"
)

func (n *Node) zone() api.Zone {
	kind := n.metrics.crossZone.WithLabelValues
	return api.Zone{Name: n.self.Zone, Produced: kind("produce"), Fetched: kind("fetch")}
}

// countCrossing returns [cluster.Config.Crossed].
func (n *Node) countCrossing() func(mesh.Service, int) {
	kind := n.metrics.crossZone.WithLabelValues
	appends, feeds, others := kind("append"), kind("feed"), kind("other")
	return func(service mesh.Service, bytes int) {
		switch service {
		case forward.Service:
			appends.Add(float64(bytes))
		case mesh.Feed:
			feeds.Add(float64(bytes))
		default:
			others.Add(float64(bytes))
		}
	}
}
