package group

import (
	"hash/fnv"
	"slices"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
)

// An Asker stands for a [Client]. That is all that a node knows of who asks it where a partition starts.
type Asker uint64

// Asker is the same on every node.
func (c Client) Asker() Asker {
	hash := fnv.New64a()
	hash.Write([]byte(c.Host + " " + c.ID))
	return Asker(hash.Sum64())
}

// An AskingRequest says that some node is keeping these clients waiting for offsets, so that any of them that
// is [settling] needs longer. Its answer is a struct{}.
type AskingRequest struct {
	Askers []Asker // in order
}

func (r AskingRequest) apply(m *machine, ticket shard.Ticket) error {
	hear := func(w *watch, client Client) {
		if m.now >= w.giveUpAt {
			return
		}
		if _, asks := slices.BinarySearch(r.Askers, client.Asker()); asks {
			w.settleFor(settlingTime)
		}
	}
	for _, g := range m.groups {
		switch c := g.membership.(type) {
		case *classic:
			for _, member := range c.members {
				hear(member.watch, member.client)
			}
		case *consumer:
			for _, member := range c.members {
				hear(member.watch, member.client)
			}
		}
	}
	m.state.ReplySoftly(shard.Reply{Ticket: ticket, Answer: struct{}{}})
	return nil
}

// ReportAskers tells every shard, since a question names no group. Nobody waits for the answers: drop ends whatever is still under way.
func (c *Coordinator) ReportAskers(askers []Asker) (drop func()) {
	origin := &deputy.Origin{Caller: auth.Unrestricted}
	request := AskingRequest{slices.Sorted(slices.Values(askers))}
	for id := range format.Shard(format.Shards) {
		askShard[struct{}](c.For(origin), id, request)
	}
	return origin.Close
}
