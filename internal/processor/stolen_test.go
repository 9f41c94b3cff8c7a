package processor

import (
	"fmt"
	"testing"
	"testing/fstest"
	"time"
)

func TestTheftIsOfTheTimeThatTheProcesssOwnProcessorsWanted(t *testing.T) {
	for name, c := range map[string]struct {
		allowed      string
		busy, stolen int // in each second, of the first processor. The second is busy, and loses nothing.
		want         uint8
	}{
		"half":                 {"0", 30, 30, 50},
		"another's":            {"1", 30, 30, 0},
		"of two":               {"0-1", 20, 40, 25},
		"of a list":            {"0,1,8-9", 20, 40, 25},
		"of an idle machine":   {"0", 1, 2, 10},
		"where it is not said": {"", 30, 30, 0},
	} {
		var theft Theft
		var got uint8
		for s := 100; s < 110; s++ {
			stat := fmt.Sprintf("cpu  1 1 1 1 1 1 1 1 0 0\ncpu0 %d 0 0 %d 0 0 0 %d 0 0\ncpu1 0 0 %d 0 0 0 0 0 0 0\nintr 1\n", s*c.busy, s*(100-c.busy-c.stolen), s*c.stolen, s*100)
			root := fstest.MapFS{"proc/stat": {Data: []byte(stat)}, "proc/self/status": {Data: []byte("Name:\tx\nCpus_allowed_list:\t" + c.allowed + "\nMems_allowed:\t1\n")}}
			got = theft.percentIn(root, time.Unix(int64(s), 0))
		}
		if got != c.want && got != c.want-1 {
			t.Errorf("%s: %d%% is stolen, want %d", name, got, c.want)
		}
	}
}
