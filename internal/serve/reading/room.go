package reading

import (
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// A coldReader fills in one lane's reads of packs, as [laneio.Config.ReadCold] does.
type coldReader func(id format.LaneID, reads []*lane.Read, maxBytes int, atLeastOne bool) (bytes int)

// shareRoom gives the cold ones among a fetch's reads the room that the live ones have left.
//
// Clients count on Kafka's rule (KIP-74): the first partition that has anything to give gets its first batch, however large.
// That goes by the fetch's order, and not by the order in which we read. So later reads make way for that batch.
func shareRoom(reads []lane.Read, cold map[format.LaneID][]*lane.Read, maxBytes int, read coldReader) {
	total := 0
	for i := range reads {
		total += reads[i].Bytes
	}
	for id, some := range cold { // in random order, so that each lane gets its turn
		total += read(id, some, max(0, maxBytes-total), noneServedBefore(reads, some[0]))
	}
	for i := len(reads) - 1; total > max(maxBytes, reads[i].Bytes); i-- {
		r := &reads[i]
		total -= r.Bytes
		clear(r.Batches)
		r.Batches, r.Bytes, r.Aborts = r.Batches[:0], 0, nil
	}
}

func noneServedBefore(reads []lane.Read, r *lane.Read) bool {
	for i := 0; &reads[i] != r; i++ {
		if reads[i].Bytes > 0 {
			return false
		}
	}
	return true
}
