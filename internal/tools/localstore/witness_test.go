package localstore

import (
	"bytes"
	"testing"
	"time"
)

func TestOnlyPutsThatAreStoredLeaveACopy(t *testing.T) {
	dir, body := t.TempDir(), noise(3*blockBytes+1)
	f := start(t, Config{CopyDir: dir, CopyKeys: "segments/"})
	before := MachineClock()
	must(t, f.putIfAbsent("segments/1", body))
	after := MachineClock()
	wantCode(t, f.putIfAbsent("segments/1", noise(1)), "PreconditionFailed")
	f.put("packs/1", noise(2))
	must(t, f.SetFaults(Everyone, Faults{ErrorBeforeShare: 1}))
	wantCode(t, f.putIfAbsent("segments/2", noise(3)), "InternalError")

	copies := 0
	for range 2 {
		must(t, TakeCopies(dir, func(at time.Duration, object []byte) {
			if copies++; at < before || at > after || !bytes.Equal(object, body) {
				t.Errorf("a copy of %d bytes at %v, for a put of %d between %v and %v", len(object), at, len(body), before, after)
			}
		}))
	}
	if copies != 1 {
		t.Errorf("took %d copies of one object", copies)
	}
}
