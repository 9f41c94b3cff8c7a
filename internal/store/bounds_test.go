package store

import (
	"errors"
	"testing"

	"driftlog/internal/format"
)

func TestAnObjectThatIsTooLargeToGetIsNotAskedForAgain(t *testing.T) {
	_, err := readBody(nil, new(int64(format.MaxObjectBytes+1)))
	call := Call{Request: Request{Op: Get, Key: "segment"}}
	if result, decided := call.Observe(Send, Answer{Err: err}); !decided || !errors.Is(result.Err, format.ErrTooLarge) {
		t.Fatalf("got %+v, decided: %v", result, decided)
	}
}
