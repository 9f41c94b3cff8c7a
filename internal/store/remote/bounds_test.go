package remote

import (
	"errors"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

func TestAnObjectThatIsTooLargeToGetIsNotAskedForAgain(t *testing.T) {
	_, err := ReadBody(nil, new(int64(format.MaxObjectBytes+1)))
	call := store.Call{Request: store.Request{Op: store.Get, Key: "segment"}}
	if result, decided := call.Observe(store.Send, store.Answer{Err: err}); !decided || !errors.Is(result.Err, format.ErrTooLarge) {
		t.Fatalf("got %+v, decided: %v", result, decided)
	}
}
