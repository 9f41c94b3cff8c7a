package sim

import "testing"

func TestSteeredClientsLeaveFailedNodesAndFindTheirOwn(t *testing.T) {
	eachSeed(t, max(minReplays, *seeds/replayShare), Steer)
}

func TestWhatAProducerBelievesOfItsBatchesIsTrue(t *testing.T) {
	eachSeed(t, max(minReplays, *seeds/replayShare), Believe)
}
