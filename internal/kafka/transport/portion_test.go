package transport

import "testing"

func TestRepliesGrowOnlyWhileTheyAreFullAndLeaveQuickly(t *testing.T) {
	var p portion
	want := func(bytes int) {
		t.Helper()
		if got := p.next(true); got != bytes {
			t.Fatalf("a portion of %d bytes, want %d", got, bytes)
		}
	}
	want(firstPortionBytes)
	want(firstPortionBytes)
	for bytes := firstPortionBytes; bytes <= maxPortionBytes; bytes *= 2 {
		p.lastBytes = bytes
		want(min(2*bytes, maxPortionBytes))
	}
	for bytes := maxPortionBytes; bytes >= minPortionBytes; bytes /= 2 {
		p.slow.Store(true)
		want(max(bytes/2, minPortionBytes))
	}
}
