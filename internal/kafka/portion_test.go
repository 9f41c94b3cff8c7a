package kafka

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
	for bytes := firstPortionBytes; bytes <= maxFetchBytes; bytes *= 2 {
		p.lastBytes = bytes
		want(min(2*bytes, maxFetchBytes))
	}
	for bytes := maxFetchBytes; bytes >= minPortionBytes; bytes /= 2 {
		p.slow.Store(true)
		want(max(bytes/2, minPortionBytes))
	}
}
