package driver

import (
	"bytes"
	"sync/atomic"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// winners counts the puts that are known to have created a Claim's key. It also hears the answers that come after the decision.
type winners struct {
	count   atomic.Int32
	foreign atomic.Bool
}

// note reports whether an answer shows a second one: another 200, or a 200 beside a read-back of someone else's bytes.
func (w *winners) note(claim store.Request, kind store.Attempt, a store.Answer) (second bool) {
	if claim.Op != store.Claim || a.Err != nil {
		return false
	}
	if kind == store.ReadBack && (bytes.HasPrefix(a.Data, claim.Body[0]) || !isWhole(a.Data) || w.foreign.Swap(true)) {
		return false
	}
	return w.count.Add(1) == 2
}

// isWhole tells another node's object from this one's that was damaged on its way back.
func isWhole(object []byte) bool {
	kind, _, err := format.Peek(object)
	if err == nil {
		_, err = format.Unwrap(object, kind)
	}
	return err == nil
}
