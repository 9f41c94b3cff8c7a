package api

import (
	"fmt"
	"testing"
	"time"

	"driftlog/internal/kafka/transport"
	"driftlog/internal/timing"
)

// A fakeLine is a connection with no bytes under way. Its machine answers each keep-alive until cutAt, if that is set.
type fakeLine struct {
	host           string
	client         uint64
	heardAt, cutAt instant

	now   *instant
	asked bool
}

func (l *fakeLine) Host() string        { return l.host }
func (l *fakeLine) KeepInTouch(on bool) { l.asked = on }
func (l *fakeLine) Gone() bool          { return false }
func (l *fakeLine) HungUp() bool        { return false }

func (l *fakeLine) Contact() transport.Contact {
	owed := l.asked && *l.now-l.heardAt >= time.Second
	if owed && (l.cutAt == 0 || *l.now < l.cutAt) {
		l.heardAt, owed = *l.now, false
	}
	return transport.Contact{Quiet: *l.now - l.heardAt, Owed: owed}
}

func TestARollCallFindsSilenceOnlyIfSeveralClientsFallSilentTogetherAndNoneAnswers(t *testing.T) {
	const last = time.Minute // request
	cut := func(host string, client uint64) fakeLine {
		return fakeLine{host: host, client: client, heardAt: last, cutAt: last}
	}
	idle := func(host string, client uint64) fakeLine {
		return fakeLine{host: host, client: client, heardAt: last - 10*time.Second}
	}
	var manyIDs, manyConnections, manyMachines []fakeLine
	for i := range uint64(1000) {
		manyIDs, manyConnections, manyMachines = append(manyIDs, cut("a", i)), append(manyConnections, cut("a", i%2)), append(manyMachines, cut(fmt.Sprint(i), i))
	}
	for name, c := range map[string]struct {
		lines  []fakeLine
		silent int
	}{
		"two machines":                        {[]fakeLine{cut("a", 1), cut("b", 2)}, 2},
		"two clients on one machine":          {[]fakeLine{cut("a", 1), cut("a", 2)}, 1},
		"a crowd":                             {manyMachines, 3 * witnessesPerKind},
		"clients that pause":                  {[]fakeLine{idle("a", 1), idle("b", 2)}, 0},
		"one client":                          {[]fakeLine{cut("a", 1), cut("a", 1)}, 0},
		"two machines of three":               {[]fakeLine{cut("a", 1), cut("b", 2), idle("c", 3)}, 0},
		"one machine after another":           {[]fakeLine{cut("a", 1), {host: "b", client: 2, heardAt: last, cutAt: last + 3*time.Second}}, 0},
		"one that died long before":           {[]fakeLine{cut("a", 1), {host: "b", client: 2, heardAt: last - 10*time.Second, cutAt: 1}}, 0},
		"a machine with many ids and another": {append(manyIDs, idle("b", 1000)), 0},
		"many connections beside a client":    {append(manyConnections, idle("a", 2)), 0},
	} {
		t.Run(name, func(t *testing.T) {
			now := last
			var visitors []visitor
			for i := range c.lines {
				l := &c.lines[i]
				l.now, visitors = &now, append(visitors, visitor{line: l, client: l.client, servedAt: l.heardAt})
			}
			roll := rollCall{visitors: func() []visitor { return visitors }}
			for roll.look(true, now); now < last+20*time.Second; {
				now += timing.Tick
				if got := roll.look(false, now).Silent; got != c.silent && (got != 0 || now-last >= 1500*time.Millisecond) {
					t.Fatalf("after %v it finds %d machines silent, want %d", now-last, got, c.silent)
				}
			}
			if c.silent > 0 {
				for i := range c.lines {
					c.lines[i].cutAt = 0
				}
				if found := roll.look(false, now+timing.Tick); !found.Answered || found.Silent != 0 {
					t.Errorf("after the cut it finds %+v", found)
				}
			}
		})
	}
}
