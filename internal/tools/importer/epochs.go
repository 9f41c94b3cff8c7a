package importer

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// This file finds out whether the source still has what has been compared. After an unclean election it may have lost
// its last events, and given their offsets to others. As for a consumer, the leader epochs of its batches tell.

// An epochEnd says that one of the source's leader epochs goes on up to an offset.
type epochEnd struct {
	epoch int32
	end   int64
}

// noteEpoch is told of each batch of the source that is compared.
func (p *partition) noteEpoch(read epochEnd) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.epochs == nil {
		p.epochs = map[int32]int64{}
	}
	if read.epoch >= 0 {
		p.epochs[read.epoch] = max(p.epochs[read.epoch], read.end)
	}
}

// epochsRead has the oldest first.
func (p *partition) epochsRead() (read []epochEnd) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, epoch := range slices.Sorted(maps.Keys(p.epochs)) {
		read = append(read, epochEnd{epoch, p.epochs[epoch]})
	}
	return read
}

// checkEpochs asks the source about each epoch that has been read. It returns the newest of each partition for which that was answered.
// That one stands for the rest from then on, since a log loses its end first.
func (l *link) checkEpochs(ctx context.Context, partitions []*partition) (newest map[place]epochEnd, _ error) {
	left, newest := map[*partition][]epochEnd{}, map[place]epochEnd{}
	for _, p := range partitions {
		if read := p.epochsRead(); len(read) > 0 {
			left[p] = read
		}
	}
	for len(left) > 0 {
		asked := map[place]int32{}
		for p, read := range left {
			asked[p.place] = read[0].epoch
		}
		answers, err := l.epochEnds(ctx, asked)
		if err != nil {
			return nil, err
		}
		for p, read := range left {
			delete(newest, p.place)
			if answer, has := answers[p.place]; has {
				if err := p.judgeEpoch(read[0], answer); err != nil {
					return nil, err
				}
				newest[p.place] = read[0]
			}
			if left[p] = read[1:]; len(read) == 1 {
				delete(left, p)
			} else {
				p.dropEpoch(read[0])
			}
		}
	}
	return newest, nil
}

// judgeEpoch takes the source's answer about an epoch that has been read.
func (p *partition) judgeEpoch(read, answer epochEnd) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if answer.end < read.end {
		return refusal{Mismatch{position{p.place, answer.end}, "the source has lost the events that were copied from there on, as in an unclean election"}}
	}
	// A leader that does not know the epoch has other events in its place, or has only ever had the log with those compacted away.
	if answer.epoch != read.epoch && !slices.Contains(p.doubted, read.epoch) {
		p.doubted = append(p.doubted, read.epoch)
		p.lapsed, p.vouched, p.settled = true, false, 0
	}
	return nil
}

// dropEpoch leaves one of which more has been read since.
func (p *partition) dropEpoch(read epochEnd) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.epochs[read.epoch] == read.end {
		delete(p.epochs, read.epoch)
	}
}

// epochEnds leaves out the places of which the source does not say, as Kafka before 2.3 does not to a consumer.
func (l *link) epochEnds(ctx context.Context, epochs map[place]int32) (map[place]epochEnd, error) {
	const firstForConsumers, perRequest = 3, 5000
	if can, err := l.speaks(ctx, kmsg.OffsetForLeaderEpoch, firstForConsumers); !can {
		return nil, err
	}
	places, found := slices.SortedFunc(maps.Keys(epochs), place.compare), map[place]epochEnd{}
	for some := range slices.Chunk(places, perRequest) {
		req := kmsg.NewPtrOffsetForLeaderEpochRequest()
		req.ReplicaID = -1
		for _, p := range some {
			if n := len(req.Topics); n == 0 || req.Topics[n-1].Topic != p.topic {
				req.Topics = append(req.Topics, kmsg.OffsetForLeaderEpochRequestTopic{Topic: p.topic})
			}
			asked, topic := kmsg.NewOffsetForLeaderEpochRequestTopicPartition(), &req.Topics[len(req.Topics)-1]
			asked.Partition, asked.LeaderEpoch = p.index, epochs[p]
			topic.Partitions = append(topic.Partitions, asked)
		}
		resp, err := req.RequestWith(ctx, l)
		if err != nil {
			return nil, l.wrap(err)
		}
		answered := 0
		for _, topic := range resp.Topics {
			for _, answer := range topic.Partitions {
				p := place{topic.Topic, answer.Partition}
				if err := l.failure(p, answer.ErrorCode, nil); err != nil && !errors.Is(err, kerr.UnsupportedForMessageFormat) {
					return nil, err
				} else if answered++; err == nil && answer.EndOffset >= 0 {
					found[p] = epochEnd{answer.LeaderEpoch, answer.EndOffset}
				}
			}
		}
		if answered < len(some) {
			return nil, l.wrap(errors.New("OffsetForLeaderEpoch has left a partition out"))
		}
	}
	return found, l.confirm(ctx, l, places)
}
