package api

import (
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
)

// A fetchEncoder writes a reply whose batches stay where they are, in the lanes' memory.
type fetchEncoder struct {
	wire.Encoder
	version       int16
	barePositions bool
	splices       []transport.Splice
}

func (f *fetch) encodeReply(code int16, session *fetchSession, incremental bool) {
	const usualPartitionReplyBytes = 48
	told := f.partitions
	if code != 0 {
		told, session = nil, nil
	} else if session != nil {
		told = session.tell(incremental)
	}
	if f.client.OmitsOpenEnds() && slices.ContainsFunc(told, (*fetchPartition).hasOpenEnd) {
		told = slices.DeleteFunc(slices.Clone(told), (*fetchPartition).hasOpenEnd)
	}
	e := fetchEncoder{f.call.beginReply(), f.call.version, f.client.HidesLeaderEpochs(), f.splices}
	e.Buf = slices.Grow(e.Buf, (len(told)+1)*usualPartitionReplyBytes)
	f.chargeFor(told)
	e.Int32(f.call.throttleMillis())
	if e.version >= wire.FetchSessionVersion {
		e.Int16(code)
		e.Int32(session.idOrNone())
	}
	runs := runsOfOneTopic(told)
	e.Length(len(runs))
	for _, run := range runs {
		e.Topic(run[0].Topic)
		e.Length(len(run))
		for _, p := range run {
			e.partition(p)
		}
		e.NoTags()
	}
	e.NodeEndpoints(f.route.Endpoints(), f.client.SeesRacks())
	f.call.EndReply(e.Buf, e.splices)
	f.call.RaiseCharge(f.call.ReplyCost())
	f.splices = e.splices
	for i := range f.reads {
		if sent := f.reads[i].Sent; sent != nil {
			f.call.AfterReply(sent)
		}
	}
}

// runsOfOneTopic keeps the order, so a topic may come more than once, as it does from Kafka.
func runsOfOneTopic(partitions []*fetchPartition) (runs [][]*fetchPartition) {
	for len(partitions) > 0 {
		n := 1
		for n < len(partitions) && partitions[n].Topic == partitions[0].Topic {
			n++
		}
		runs, partitions = append(runs, partitions[:n]), partitions[n:]
	}
	return runs
}

func (e *fetchEncoder) partition(p *fetchPartition) {
	offsets, batches := p.outcome()
	e.Int32(p.Index)
	e.Int16(p.code)
	e.Int64(offsets.end) // high watermark
	e.Int64(offsets.stable)
	if e.version >= 5 {
		e.Int64(offsets.start)
	}
	var aborts []format.Abort
	if len(batches) > 0 {
		aborts = compat.AbortsInOrderMet(p.read.Aborts, batches)
	}
	e.Length(len(aborts))
	for _, abort := range aborts {
		e.Int64(abort.Producer)
		e.Int64(abort.First)
		e.NoTags()
	}
	if e.version >= wire.FetchRackVersion {
		e.Int32(p.preferred.id())
	}
	e.Length(totalBytes(batches))
	if e.barePositions {
		batches = batch.WithoutLeaderEpochs(batches)
	}
	if len(batches) > 0 {
		e.splices = append(e.splices, transport.Splice{At: len(e.Buf), Pieces: batches})
	}
	e.CurrentLeader(1, p.hint)
}

func totalBytes(pieces [][]byte) (total int) {
	for _, piece := range pieces {
		total += len(piece)
	}
	return total
}

// A preferredReplica sends a partition's reader to another node, as its preferred read replica (KIP-392).
type preferredReplica struct {
	taken   bool
	broker  int32
	offsets offsets // of the partition, since it is not read
}

func (d preferredReplica) id() int32 {
	if !d.taken {
		return -1
	}
	return d.broker
}
