package presence

import (
	"testing"

	"driftlog/internal/cluster/links"
	"driftlog/internal/format"
)

func TestOnlyNewerHeartbeatsShowThatALostNodeLives(t *testing.T) {
	const lastVersion = 7
	for name, c := range map[string]struct {
		version       uint64
		beats         []uint64
		hungUp, alive bool
	}{
		"it goes on writing":                           {lastVersion, []uint64{50, 51, 52}, false, true},
		"an old put lands among its new ones":          {lastVersion, []uint64{50, 20, 51, 52}, false, true},
		"old puts land after its last":                 {lastVersion, []uint64{50, 20, 21, 22, 23}, false, false},
		"a slow read returns its last but one":         {lastVersion, []uint64{50, 51, 50, 51}, false, false},
		"old puts land, and its last was never read":   {lastVersion - 1, []uint64{20, 21, 22, 23}, false, false},
		"it was killed with several puts on their way": {lastVersion, []uint64{50, 51, 52, 53}, true, false},
		"it has outlived its connection":               {lastVersion + 1, []uint64{50}, true, true},
	} {
		table, hears := NewTable(format.Statement{ID: 1}, links.NewTable(0), 0), []format.NodeID{1}
		table.Received(2, links.Message{Statements: []*format.Statement{{ID: 2, Version: lastVersion, Hears: hears}}})
		table.State(format.Statement{ID: 1})
		table.Settle()
		if c.hungUp {
			table.Disconnected(2)
		}
		for now := links.TickInterval; now <= 2*links.Silence; now += links.TickInterval {
			table.Tick(now, 0, 0, false)
		}
		table.State(format.Statement{ID: 1})
		table.Settle()
		if c.version > lastVersion {
			hears = nil
		}
		for _, beat := range c.beats {
			table.ReadHeartbeat(format.Heartbeat{Statement: &format.Statement{ID: 2, Version: c.version, Hears: hears}, Beat: beat})
		}
		if alive := table.Alive(table.Node(2)); alive != c.alive {
			t.Errorf("%s: it counts as alive: %v", name, alive)
		}
	}
}
