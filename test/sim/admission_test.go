package sim

import "testing"

func TestAdmissionHoldsClientsBackOnlyInAFlood(t *testing.T) {
	eachSeed(t, max(minReplays, *seeds/replayShare), Rush)
}
