package metadata

import (
	"fmt"

	"driftlog/internal/format"
)

// MeetOutdated is told of a peer that lacks a service which commit 5d572859 has. No node starts beside such a build,
// which may drop the settings of topics that it does not know. One that serves already goes on, or a single
// stray process would end the cluster.
func (t *Tracker) MeetOutdated(peer *format.Statement) {
	if t.WriteVersion() > format.OldestServed {
		return // the peer cannot read the catalog, let alone change it
	}
	err := fmt.Errorf("the node at %s runs a build from before commit 5d572859, which this one does not run beside: "+
		"stop all such nodes, or first replace them with that commit", peer.Address())
	if t.Serving() {
		t.Logger.Error("an outdated node has joined, and may drop topics' settings", "err", err)
	} else if t.admitted.Swap(false) {
		t.ShutOut <- err
	}
}
