package reading

import (
	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/log/lane"
)

// A Meter counts the bytes that a node sends to readers, as a lane's owner and from its replicas.
type Meter struct {
	Router            *Router
	AsOwner, AsMember prometheus.Counter
}

// Sent counts the reads of one reply.
func (m *Meter) Sent(reads []lane.Read) {
	var asOwner, asMember int
	for i := range reads {
		switch read := &reads[i]; {
		case read.Err != nil || read.Bytes == 0:
		case m.Router.Owner(read.Partition) != nil:
			asOwner += read.Bytes
		default:
			asMember += read.Bytes
		}
	}
	m.AsOwner.Add(float64(asOwner))
	m.AsMember.Add(float64(asMember))
}
