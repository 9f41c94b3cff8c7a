//go:build synctests

package virtual_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/virtual"
)

const tooManyBytes = 2 << 20

// aiokafka commits whatever has become of its batches.
func TestATransactionThatHasLostABatchDoesNotCommit(t *testing.T) {
	withAndWithoutRestarts(t, func(p *scriptedPayer, mayRestart func()) {
		p.add(0, 1)
		p.write(0, 0, nil)
		p.eventBytes = tooManyBytes
		p.write(1, 0, kerr.MessageTooLarge)
		for range 2 {
			mayRestart()
			p.end(kgo.TryCommit, kerr.InvalidTxnState)
		}
		p.end(kgo.TryAbort, nil)

		p.add(1)
		p.write(1, 0, kerr.MessageTooLarge)
		p.end(kgo.TryCommit, kerr.InvalidTxnState)

		p.eventBytes = 0
		p.add(1)
		p.write(1, 0, nil)
		p.end(kgo.TryCommit, nil)
	})
}

func TestALateBatchThatIsRefusedDoomsNoLaterTransaction(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		p := startPayer(t, c)
		p.add(0)
		p.write(0, 0, nil)
		p.end(kgo.TryAbort, nil)
		p.add(0)
		p.eventBytes = tooManyBytes
		if code, err := p.produce(0, 1); err == nil && !kerr.IsRetriable(kerr.ErrorForCode(code())) {
			t.Errorf("on a connection from before the abort, it gets the final code %d", code())
		}
		p.eventBytes = 0
		p.write(0, 1, nil)
		p.end(kgo.TryCommit, nil)
	})
}
