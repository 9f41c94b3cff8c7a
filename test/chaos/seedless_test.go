package chaos

import (
	"testing"
	"time"
)

func TestAScannerIsSeedlessOnlyIfItsLogShowsNothingButDeadAddresses(t *testing.T) {
	const (
		refused = "%3|2000.1|FAIL|scanner-3#consumer-1| [thrd:n/1]: n/1: Connect to ipv4#127.0.0.1:1 failed: Connection refused (after 0ms in state CONNECT)\n"
		unsent  = "%4|2001.1|REQTMOUT|scanner-3#consumer-1| [thrd:n/1]: n/1: Timed out 0 in-flight, 0 retry-queued, 2 out-queue, 0 partially-sent requests\n"
		ignored = "|REQTMOUT|scanner-3#consumer-1| [thrd:n/2]: n/2: Timed out ListOffsetsRequest in flight (after 3001ms, timeout #0)\n"
		seed    = "%3|2002.1|FAIL|scanner-3#consumer-1| [thrd:s/bootstrap]: s/bootstrap: Connect to ipv4#127.0.0.1:2 failed: Connection refused\n"
	)
	for log, want := range map[string]bool{
		refused + unsent:                true,
		"%5|999.9" + ignored + refused:  true,
		refused + "%5|2003.1" + ignored: false,
		refused + seed:                  false,
		unsent:                          false,
		"":                              false,
	} {
		if dialsOnlyTheDead(log, "scanner-3", time.Unix(1000, 0)) != want {
			t.Errorf("it is not %v of:\n%s", want, log)
		}
	}
	if dialsOnlyTheDead(refused, "scanner-", time.Unix(1000, 0)) {
		t.Error("another client's log counts")
	}
}
