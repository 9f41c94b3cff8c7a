package courier

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/part"
	"driftlog/test/known"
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

func TestAShardHearsOfABatchThoughItsFirstNoticeIsLost(t *testing.T) {
	inPair(t, func(p *pair) {
		p.locked(func() { p.frozen = true })
		p.sender.Committed(committed)
		p.Notify(&format.Statement{ID: 2})
		synctest.Wait()
		p.locked(func() { p.frozen = false })
		if time.Sleep(time.Minute); p.receiver.Known().Of(committed.Lane) != committed.At {
			known.Shows(t, "live-copy", "a commit would need only %v", p.receiver.Known())
		}
	})
}
