package group

import (
	"maps"

	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/format"
)

// A loner is a consumer that chooses its own partitions, and commits as no member. A shard knows one from when it asks for its commits,
// or makes one, until that connection ends. So it knows none that is connected to a deputy.
type loner struct {
	gone   <-chan struct{}
	client Client
	group  string
	topic  format.TopicID
}

// A shard remembers so many, each with a client.id and a group of up to so many bytes together.
const maxLoners, maxLonerBytes = 256, 512

func (l loner) isGone() bool {
	select {
	case <-l.gone:
		return true
	default:
		return l.gone == nil
	}
}

// ForLoner is [Coordinator.For], for a client that is no member and whose progress may be asked for.
func (c *Coordinator) ForLoner(origin *deputy.Origin, client Client) *Coordinator {
	return &Coordinator{c.config, c.machines, origin, &client}
}

// noteLoner is told of such a client's requests. An admin client does not ask for stable commits.
func (m *machine) noteLoner(request Request, client Client, gone <-chan struct{}) {
	switch r := request.(type) {
	case FetchRequest:
		for i := 0; r.Stable && i < len(r.Partitions); i++ {
			m.addLoner(loner{gone, client, r.Group, r.Partitions[i].Topic}, i == 0)
		}
	case datedCommit:
		for i := 0; r.From.Generation == NoGeneration && i < len(r.Commits); i++ {
			m.addLoner(loner{gone, client, r.Group, r.Commits[i].Partition.Topic}, i == 0)
		}
	}
}

func (m *machine) addLoner(l loner, makeRoom bool) {
	if m.loners == nil {
		m.loners = map[loner]bool{}
	} else if makeRoom && !m.loners[l] {
		maps.DeleteFunc(m.loners, func(other loner, _ bool) bool { return other.isGone() })
	}
	if !l.isGone() && len(m.loners) < maxLoners && len(l.client.ID)+len(l.group) <= maxLonerBytes {
		m.loners[l] = true
	}
}

// lonersTopics has, by group, those of the loners with a client's id and host. A group that has members would refuse their commits.
func (m *machine) lonersTopics(client Client) map[string]map[string]bool {
	all := map[string]map[string]bool{}
	for l := range m.loners {
		topic := m.topics.TopicByID(l.topic)
		if l.client != client || l.isGone() || topic == nil || !m.group(l.group).membership.empty() {
			continue
		}
		if all[l.group] == nil {
			all[l.group] = map[string]bool{}
		}
		all[l.group][topic.Name] = true
	}
	return all
}
