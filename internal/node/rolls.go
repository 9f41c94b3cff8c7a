package node

import (
	"context"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
	"driftlog/internal/serve/forward"
)

// rollService is DescribeProducers, from a node that does not own the partitions.
const rollService mesh.Service = "driftlog-roll"

// A roll is a [lane.ProducerListing] between nodes.
type roll struct {
	Partition format.Partition
	MaxOthers int
	Producers []lane.Enrolled
	Failure   forward.Failure
}

// DescribeProducers asks each owner for its share, side by side.
func (n *Node) DescribeProducers(ctx context.Context, rolls []lane.ProducerListing) {
	atOwners(ctx, n, pointers(rolls), func(r *lane.ProducerListing) format.Partition { return r.Partition }, n.describeProducersAt, n.describeProducersHere)
}

func (n *Node) describeProducersHere(ctx context.Context, rolls []*lane.ProducerListing) {
	atOwnLanes(ctx, n, rolls, func(r *lane.ProducerListing) (format.Partition, *error) { return r.Partition, &r.Err }, (*laneio.Lane).DescribeProducers)
}

func (n *Node) describeProducersAt(ctx context.Context, owner *format.Statement, rolls []*lane.ProducerListing) {
	var question, answer []roll
	for _, r := range rolls {
		question = append(question, roll{Partition: r.Partition, MaxOthers: r.MaxOthers})
	}
	err := n.cluster.Mesh.Ask(ctx, owner, rollService, question, &answer)
	for i, r := range rolls {
		if r.Err = lane.ErrNotOwner; err == nil && len(answer) == len(rolls) {
			r.Producers, r.Err = answer[i].Producers, answer[i].Failure.Err()
		}
	}
}

// describeProducersForPeer answers describeProducersAt.
func (n *Node) describeProducersForPeer(ctx context.Context, asked []roll) ([]roll, error) {
	rolls := make([]lane.ProducerListing, len(asked))
	for i, r := range asked {
		rolls[i] = lane.ProducerListing{Partition: r.Partition, MaxOthers: r.MaxOthers}
	}
	n.describeProducersHere(ctx, pointers(rolls))
	for i, r := range rolls {
		asked[i].Producers, asked[i].Failure = r.Producers, forward.FailureOf(r.Err)
	}
	return asked, nil
}
