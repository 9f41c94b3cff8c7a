package kafka

import (
	"fmt"
	"slices"
	"strings"
)

const javaSoftware = "apache-kafka-java"

// homing is whether a client returns to the leader when its preferred replica refuses it or dies.
type homing int32

const (
	homingUnknown homing = iota
	returns
	// strands stays for as long as its lease lasts: 5 minutes in Java, 30 in franz-go.
	strands
)

// firstToReturn has, by the start of the name that a client gives its software, the first version
// that is known to return. journal/relays.md says how each is known.
var firstToReturn = []struct {
	name    string
	version []int
	older   homing
}{
	{javaSoftware, []int{3, 4, 0}, strands},
	{"kgo", []int{1, 22, 4}, strands},
	{"librdkafka", []int{2, 5, 0}, homingUnknown},
	{"confluent-kafka", []int{2, 5, 0}, homingUnknown},
}

func homingOf(software, version string) homing {
	numbers := make([]int, 3)
	if _, err := fmt.Sscanf(strings.TrimPrefix(version, "v"), "%d.%d.%d", &numbers[0], &numbers[1], &numbers[2]); err != nil {
		return homingUnknown
	}
	for _, known := range firstToReturn {
		if !strings.HasPrefix(software, known.name) {
			continue
		} else if slices.Compare(numbers, known.version) < 0 {
			return known.older
		}
		return returns
	}
	return homingUnknown
}

// isSteerable takes a rack as the consent of a client that is not known either way.
func (f *fetch) isSteerable() bool {
	h := homing(f.call.conn.homing.Load())
	return f.call.version >= fetchSteeringVersion && (h == returns || h == homingUnknown && f.zone != "")
}

// A detour sends a partition's reader to another node, as its preferred read replica (KIP-392).
type detour struct {
	taken      bool
	broker     int32
	start, end int64 // of the partition, since it is not read
}

func (d detour) preferredReplica() int32 {
	if !d.taken {
		return -1
	}
	return d.broker
}

// steer takes back the read that was just added, if a relay is to serve it. The fetch then has
// fewer reads than partitions, and so does not wait.
func (f *fetch) steer(p *fetchPartition) {
	if !f.isSteerable() {
		return
	}
	if relay, steered := f.server.backend.Steer(f.zone, p.read); steered {
		p.detour = detour{true, relay, p.read.Start, p.read.End}
		p.read, f.reads = nil, f.reads[:len(f.reads)-1]
	}
}

// sendBack names the owner as the preferred replica, beside the error. Each client heeds one of
// the two: Java's returns on the error, but franz-go stays until the leader changes or it is told to go.
func (f *fetch) sendBack(p *fetchPartition) {
	if f.call.version >= fetchSteeringVersion {
		p.detour.broker, p.detour.taken = f.server.backend.SteeredFrom(p.read)
	}
}
