package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/kafka/compat"
	"driftlog/internal/timing"
)

// refuseWhole returns the code for a fetch whose whole session is to be refused, or 0. It waits first, to set the pace of the client's retries.
func (f *fetch) refuseWhole() int16 {
	c := f.call.conn
	if !f.client.RefusesWhole(f.isInVain()) || c.session == nil || !f.namesTopicsByID() {
		return 0
	}
	f.dropBatches()
	c.Hold(context.Background(), func(held context.Context) {
		for began := f.server.now(); f.await(held, nil, began+timing.Brief-f.server.now()); {
		}
	})
	c.endSession()
	return kerr.FetchSessionTopicIDError.Code
}

// isInVain reports whether the reply would refuse some partitions, and have no events and nowhere to send the client.
func (f *fetch) isInVain() (refused bool) {
	for _, p := range f.partitions {
		leads := p.preferred.taken || p.hint.Known && p.hint.LeaderEpoch > p.LeaderEpoch
		if p.read == nil || p.read.Bytes > 0 || leads || p.code != 0 && p.code != compat.CodeRetry {
			return false
		}
		refused = refused || p.code != 0
	}
	return refused
}
