package forward

import (
	"context"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
)

// ProducersService is DescribeProducers, from a node that does not own the partitions.
const ProducersService mesh.Service = "driftlog-roll"

// A producerListing is a [lane.ProducerListing] between nodes.
type producerListing struct {
	Partition format.Partition
	MaxOthers int
	Only      *int64 `json:",omitempty"`
	Producers []lane.Enrolled
	Failure   Failure
}

// DescribeProducers asks each owner for its share, side by side.
func (o *Owners) DescribeProducers(ctx context.Context, listings []lane.ProducerListing) {
	atOwners(ctx, o, pointers(listings), func(r *lane.ProducerListing) format.Partition { return r.Partition }, o.describeProducersAt, o.describeProducersHere)
}

func (o *Owners) describeProducersHere(ctx context.Context, listings []*lane.ProducerListing) {
	atOwnLanes(ctx, o, listings, func(r *lane.ProducerListing) (format.Partition, *error) { return r.Partition, &r.Err }, (*laneio.Lane).DescribeProducers)
}

func (o *Owners) describeProducersAt(ctx context.Context, owner *format.Statement, listings []*lane.ProducerListing) {
	var question, answer []producerListing
	for _, r := range listings {
		question = append(question, producerListing{Partition: r.Partition, MaxOthers: r.MaxOthers, Only: r.Only})
	}
	err := o.Mesh.Ask(ctx, owner, ProducersService, question, &answer)
	for i, r := range listings {
		if r.Err = lane.ErrNotOwner; err == nil && len(answer) == len(listings) {
			r.Producers, r.Err = answer[i].Producers, answer[i].Failure.Err()
		}
	}
}

// DescribeProducersForPeer answers describeProducersAt.
func (o *Owners) DescribeProducersForPeer(ctx context.Context, asked []producerListing) ([]producerListing, error) {
	listings := make([]lane.ProducerListing, len(asked))
	for i, r := range asked {
		listings[i] = lane.ProducerListing{Partition: r.Partition, MaxOthers: r.MaxOthers, Only: r.Only}
	}
	o.describeProducersHere(ctx, pointers(listings))
	for i, r := range listings {
		asked[i].Producers, asked[i].Failure = r.Producers, FailureOf(r.Err)
	}
	return asked, nil
}
