package chaos

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"time"

	"driftlog/test/chaos/history"
	"driftlog/test/chaos/network"
	"driftlog/test/clients"
)

// seekerID is the client whose dials and requests are all recorded: stock librdkafka's consumer, which a silent seed can cost its session.
var seekerID = clients.Librdkafka.Name + "-consumer"

// openSeeds gives clients a way to find the cluster when every node that they knew is gone. The first
// seed stands for a name that lists every running node, whatever its state.
func (r *rig) openSeeds() {
	r.anySeed = r.openSeed(func() string { return anyBroker(r.targets()) })
	r.guardedSeed = r.openSeed(func() string {
		return anyBroker(slices.DeleteFunc(r.targets(), func(t target) bool { return t.silent }))
	})
	// This is the first again. A seed cannot tell who dials it, so it has only one client.
	r.seekersSeed = r.openSeed(func() string {
		address := anyBroker(r.targets())
		r.Record(history.Entry{Kind: history.Dialled, Client: seekerID, Node: r.nodeAt(address)})
		return address
	})
}

func (r *rig) openSeed(pick func() string) (address string) {
	address, err := r.FreeAddress()
	if !r.must(err) {
		return ""
	}
	note := func(caller, callee net.Conn) (net.Conn, net.Conn) {
		r.ledTo.Store(caller.RemoteAddr().String(), callee.RemoteAddr().String())
		return caller, callee
	}
	if seed, err := r.network.Listen(r.life, network.Proxy{Party: "seed", Address: address, Target: pick, Caller: someClient, Wrap: note}); r.must(err) {
		context.AfterFunc(r.life, func() { seed.Close() })
	}
	return address
}

// A logWatch reads a consumer's log for what it tells its application nothing of.
type logWatch struct {
	record        func(history.Entry) time.Duration
	client, group string
	unfinished    []byte
}

func (w *logWatch) Write(log []byte) (int, error) {
	w.unfinished = append(w.unfinished, log...)
	for {
		line, rest, whole := bytes.Cut(w.unfinished, []byte("\n"))
		if !whole {
			return len(log), nil
		}
		w.read(string(line))
		w.unfinished = rest
	}
}

func (w *logWatch) read(line string) {
	switch {
	case strings.Contains(line, "Rebootstrapping"):
		// When Java starts again from its seeds it forgets the topic's partitions, takes that for a change, and asks for a rebalance.
		w.record(history.Entry{Kind: history.Stranded, Group: w.group, Text: "every node that it knew is gone"})
	case strings.Contains(line, "/bootstrap: Timed out ApiVersionRequest"):
		w.record(history.Entry{Kind: history.SeedSilent, Client: w.client})
	case strings.Contains(line, "|SESSTMOUT|"):
		w.record(history.Entry{Kind: history.Lapsed, Client: w.client, Group: w.group, Text: line})
	}
}
