package courier

import (
	"slices"
	"testing"
	"testing/synctest"

	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

var committed = format.LaneSlot{Lane: 3, At: format.Position{Epoch: 5, Slot: 70}}

func TestAMessageAndANoticeTellHowFarTheSendersLanesHaveCommitted(t *testing.T) {
	inPair(t, func(p *pair) {
		message, next := part.Message{Kind: part.Closed, Nonce: 2}, committed
		for _, tell := range []func(){func() { p.Send(message) }, func() { p.Notify(&format.Statement{ID: 2}) }} {
			next.At.Slot++
			p.sender.Committed(next)
			tell()
			if synctest.Wait(); !slices.Equal(p.receiver.Known(), format.Needs{next}) {
				t.Errorf("the peer knows %v, want %v", p.receiver.Known(), next)
			}
		}
		if !slices.Equal(p.got[2], []part.Message{message}) {
			t.Errorf("the peer's shards got %v", p.got[2])
		}
	})
}
