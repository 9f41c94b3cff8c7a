package file

import (
	"context"
	"errors"
	"os"
	"runtime"
	"syscall"
	"testing"

	"driftlog/internal/store"
)

// Opening a pipe that has no writer hangs as a call to a dead mount does.
func TestCallsToAMountThatHangsAreBounded(t *testing.T) {
	b := newBucket(t.TempDir())
	b.calls = make(chan struct{}, 1)
	if err := errors.Join(os.Mkdir(b.path(draftsDir), 0o755), syscall.Mkfifo(b.path("hangs"), 0o644)); err != nil {
		t.Fatal(err)
	}
	hung := make(chan struct{})
	go func() {
		defer close(hung)
		_, _ = b.Get(t.Context(), "hangs", store.Range{})
	}()
	for len(b.calls) == 0 {
		runtime.Gosched()
	}

	givenUp, cancel := context.WithCancel(t.Context())
	cancel()
	_, getErr := b.Get(givenUp, "other", store.Range{})
	_, listErr := b.List(givenUp, "other", "", 1)
	for op, err := range map[store.Op]error{
		store.Get: getErr, store.List: listErr, store.Delete: b.Delete(givenUp, []string{"other"}),
		store.Put: b.Put(givenUp, "other", nil), store.Claim: b.PutIfAbsent(givenUp, "other", nil),
	} {
		if !errors.Is(err, context.Canceled) {
			t.Errorf("%v went to the mount, and gave %v", op, err)
		}
	}

	writer, err := os.OpenFile(b.path("hangs"), os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	<-hung
	if err := b.Put(t.Context(), "other", nil); err != nil {
		t.Errorf("once the mount is back: %v", err)
	}
}

func TestARenameHappensOnceAndReplacesNothing(t *testing.T) {
	opened, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	b, ctx := opened.(*bucket), t.Context()
	err = errors.Join(b.Put(ctx, "a/first", [][]byte{{1}}), b.Put(ctx, "a/second", [][]byte{{2}}), b.Rename(ctx, "a/first", "b/c"), b.Rename(ctx, "a/second", "b/c"))
	if kept, _ := b.Get(ctx, "b/c", store.Range{}); err != nil || string(kept) != "\x01" {
		t.Errorf("it has %v (%v)", kept, err)
	}
	err = errors.Join(b.Delete(ctx, []string{"b/c"}), b.Rename(ctx, "a/first", "b/c"), b.Rename(ctx, "a/second", "b/c"))
	if left, _ := b.List(ctx, "", "", 10); err != nil || len(left) > 0 {
		t.Errorf("it has %v (%v)", left, err)
	}
}
