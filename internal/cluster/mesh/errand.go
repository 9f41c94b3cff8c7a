package mesh

import (
	"slices"

	"driftlog/internal/cluster/links"
	"driftlog/internal/format"
)

// SendErrand takes a few bytes to one of some nodes, which are in the order of their ids. It goes by the links that their
// statements show, so it gets to any node that counts as alive, even one that cannot be called. It never blocks, and may be lost.
func (m *Mesh) SendErrand(nodes []*format.Statement, to format.NodeID, errand []byte) {
	if path := shortestPath(nodes, m.config.Self, to); len(path) > 0 {
		m.passErrand(path, errand)
	}
}

func (m *Mesh) passErrand(path []format.NodeID, errand []byte) {
	if len(path) > 0 {
		m.Send(links.Envelope{To: path[0], Message: links.Message{Path: path, Errand: errand}})
	} else if m.TakeErrand != nil {
		m.TakeErrand(errand)
	}
}

// shortestPath leaves out its start. As in package presence, it has only links that work both ways, and leads through no slow node.
func shortestPath(nodes []*format.Statement, from, to format.NodeID) (path []format.NodeID) {
	find := func(id format.NodeID) *format.Statement {
		if i, found := slices.BinarySearchFunc(nodes, id, format.CompareID); found {
			return nodes[i]
		}
		return &format.Statement{ID: id}
	}
	before := map[format.NodeID]format.NodeID{from: from}
	for queue := []*format.Statement{find(from)}; len(queue) > 0 && before[to] == 0; queue = queue[1:] {
		for _, id := range queue[0].Hears {
			if next := find(id); before[id] == 0 && slices.Contains(next.Hears, queue[0].ID) {
				if before[id] = queue[0].ID; next.Condition != format.Slow {
					queue = append(queue, next)
				}
			}
		}
	}
	for id := to; id != from && before[id] != 0; id = before[id] {
		path = append(path, id)
	}
	slices.Reverse(path)
	return path
}
