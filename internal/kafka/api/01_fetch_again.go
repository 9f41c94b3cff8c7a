package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/kafka/compat"
	"driftlog/internal/timing"
)

// franz-go doubles its wait, up to 5 s, each time that a partition is refused. So it would sleep through the end of an outage.
// If its whole session is refused it looks at Metadata all the same, but comes straight back, and the node sets the pace.

// refuseWhole returns the code for a fetch that is to be refused so, or 0. That is one which is in vain, as the last was.
func (f *fetch) refuseWhole() int16 {
	c := f.call.conn
	again := c.course.inVain
	if c.course.inVain = f.isInVain(); !again || !c.course.inVain || !c.gets(compat.SteadyRetries) || c.session == nil || !f.namesTopicsByID() {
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
		if p.read == nil || p.read.Bytes > 0 || leads || p.code != 0 && p.code != CodeRetry {
			return false
		}
		refused = refused || p.code != 0
	}
	return refused
}
