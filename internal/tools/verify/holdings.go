package verify

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"driftlog/internal/format"
)

// While nodes run, the lanes' states are of different moments, and what one leads to may have been
// packed, merged, expired or moved since. So holdings are checked in rounds, each on newer states
// than the last and only where that one had doubts. Nodes delete only what a committed state calls dead.
// So an object is damage if it is missing, and a state that was read after that still leads to it.

// maxRounds is never reached on a bucket at rest, which takes two at most.
const maxRounds = 32

var errRestless = errors.New("the bucket changes faster than it can be read: audit from a machine that is nearer to the store")

// A subject is what is checked as one: a partition's events, or else a lane's outgoing release.
type subject struct {
	partition format.Partition
	releaseOf format.LaneID
	isRelease bool
}

// A suspicion is a problem unless the state that led to it was out of date.
type suspicion struct {
	key string
	err error
	// lost is empty if it costs no events. No offset from upTo on has anything to do with it.
	lost extent
	upTo int64
}

// A round is one look at the holdings of all lanes.
type round struct {
	// earlier has the subjects that the last round left open. It is nil in the first, which checks all.
	earlier, found map[subject][]suspicion
	// holders counts the places that each partition and shard is in: a lane, a release that has not
	// been adopted, or a catalog slot that its first lane has yet to take.
	partitions map[format.Partition]int
	shards     map[format.Shard]int
}

// checkHoldings checks the events of every partition, wherever it is, and that each is in one place.
func (a *audit) checkHoldings() {
	var open map[subject][]suspicion
	var misplaced []misplacement
	var layout string
	for number := 1; a.err == nil; number++ {
		a.followCatalog()
		r := &round{earlier: open, found: map[subject][]suspicion{}, partitions: map[format.Partition]int{}, shards: map[format.Shard]int{}}
		clear(a.asked)
		for _, c := range a.chains {
			c.checkHeld(r)
			c.checkOutgoing(r)
		}
		open = a.judge(r)
		earlier := layout
		layout, misplaced = a.layout(), a.stillMisplaced(r, misplaced, number == 1)
		// Any other damage may have hidden a move, and is the thing to repair first.
		if len(a.report.Problems) > 0 {
			misplaced = nil
		}
		// If nothing moved between two rounds, their states were all true at one moment.
		if len(open) == 0 && layout == earlier || number == maxRounds {
			for _, m := range misplaced {
				a.problem(format.SlotsPrefix(m.first), format.Damaged("%s began on this lane, and is now on %d lanes", m.name, m.places))
			}
			misplaced = nil
		}
		if len(open)+len(misplaced) == 0 {
			break
		} else if number == maxRounds {
			a.err = errRestless
			break
		}
		for _, m := range misplaced {
			if s := (subject{partition: m.partition}); !m.isShard && !a.counted[m.partition] && open[s] == nil {
				open[s] = []suspicion{} // it was between two lanes' states, and has yet to be checked
			}
		}
		for _, c := range a.chains {
			c.follow()
		}
	}
	for _, p := range a.packs {
		if !p.needed {
			a.report.DeadPacks++
		}
	}
}

// judge reports the subjects whose suspicions have all been borne out, and returns those that need another round.
func (a *audit) judge(r *round) (open map[subject][]suspicion) {
	open = map[subject][]suspicion{}
	for s, suspicions := range r.earlier {
		if _, seen := r.found[s]; !seen && len(suspicions) > 0 && !s.isRelease && !a.catalog.Deleted(s.partition.Topic) {
			open[s] = suspicions
		}
	}
	for _, s := range slices.SortedFunc(maps.Keys(r.found), subject.compare) {
		known := map[string]bool{}
		for _, earlier := range r.earlier[s] {
			known[earlier.key] = true
		}
		if slices.ContainsFunc(r.found[s], func(found suspicion) bool { return !known[found.key] }) {
			open[s] = r.found[s]
			continue
		}
		for _, found := range r.found[s] {
			a.lose(found.key, found.err, found.lost.partition, found.lost.base, found.lost.end)
		}
	}
	return open
}

func (s subject) compare(other subject) int {
	if s.releaseOf != other.releaseOf {
		return int(s.releaseOf) - int(other.releaseOf)
	}
	return s.partition.Compare(other.partition)
}

// checkPartition checks a partition if the round has to, and no further than the last round's suspicions.
func (c *laneAudit) checkPartition(r *round, p *format.PartitionState, root *format.Root) {
	s, upTo := subject{partition: p.Partition}, int64(math.MaxInt64)
	earlier, open := r.earlier[s]
	if r.earlier != nil && !open {
		return
	}
	if len(earlier) > 0 {
		upTo = slices.MaxFunc(earlier, func(a, b suspicion) int { return cmp.Compare(a.upTo, b.upTo) }).upTo
	}
	trail := c.checkEvents(p, root, upTo)
	if !c.counted[p.Partition] {
		c.counted[p.Partition] = true
		c.report.Partitions++
		c.report.OpenParts += len(p.Parts.Open)
		c.report.Events += p.End - p.Start - trail.skipped
	}
	r.found[s] = slices.Concat(r.found[s], trail.suspicions, c.checkSpills(p, earlier))
}

func (c *laneAudit) checkHeld(r *round) {
	history := c.state.History()
	partitions := slices.Values(c.state.Partitions())
	if r.earlier == nil { // a later round checks only a few
		partitions = c.withPages(history, c.state.Partitions())
	}
	for p := range partitions {
		// Another lane may have dropped a deleted topic already, with its share of the packs.
		if r.partitions[p]++; !c.catalog.Deleted(p.Topic) {
			c.checkPartition(r, c.state.Partition(p), history.Root(p))
		} else if r.earlier == nil {
			c.spare(history.Root(p))
		}
	}
	for _, departure := range c.state.Departures() {
		if r.earlier == nil {
			c.spare(history.Root(departure.Partition))
		}
	}
	untaken := c.catalog.Placement(c.id, c.state.CatalogSlots)
	for _, p := range untaken.Partitions {
		r.partitions[p]++
	}
	for _, shard := range slices.Concat(c.state.Shards(), untaken.Shards) {
		r.shards[shard]++
	}
}

// checkOutgoing checks a release, which until it is adopted is the only copy of what it carries.
func (c *laneAudit) checkOutgoing(r *round) {
	outgoing := c.state.Holdings().Moves.Outgoing
	if outgoing == nil {
		return
	}
	c.fetchSlots(outgoing.At)
	segment := c.slots[outgoing.At].segment
	if segment == nil || segment.Upkeep.Release == nil {
		r.found[subject{releaseOf: c.id, isRelease: true}] = []suspicion{{
			key: format.SlotKey(c.id, outgoing.At), err: errors.New("missing: the release of an unfinished move"),
		}}
		return
	}
	for _, id := range segment.Upkeep.Release.Destinations() {
		if int(id) >= len(c.chains) || c.chains[id].whole && c.state.Moves().Awaits(c.id, id, c.chains[id].state.Moves()) {
			c.checkInTransit(r, segment.Upkeep.Release.For(id))
		}
	}
}

func (c *laneAudit) checkInTransit(r *round, parcel format.Parcel) {
	for _, moved := range parcel.Partitions {
		if p := moved.State.Partition; !c.catalog.Deleted(p.Topic) {
			r.partitions[p]++
			c.checkPartition(r, &moved.State, moved.Root)
		}
	}
	for _, shard := range parcel.Shards {
		r.shards[shard.Shard]++
	}
}

// layout describes what each lane holds, and its part in moves.
func (a *audit) layout() (text string) {
	for _, c := range a.chains {
		moves := c.state.Holdings().Moves
		text += fmt.Sprintln(c.state.Partitions(), c.state.Shards(), moves.Outgoing, moves.Adopted)
	}
	return text
}

// A misplacement is a partition or a shard that is not in exactly one place. Only its first lane
// can be named: which chain has lost its end is not known.
type misplacement struct {
	partition format.Partition
	isShard   bool
	name      string
	first     format.LaneID
	places    int
}

// stillMisplaced returns those that every round has found.
func (a *audit) stillMisplaced(r *round, earlier []misplacement, isFirst bool) (found []misplacement) {
	for _, topic := range a.catalog.AllKept() {
		for index, first := range topic.Lanes {
			if p := (format.Partition{Topic: topic.ID, Index: int32(index)}); r.partitions[p] != 1 {
				found = append(found, misplacement{p, false, fmt.Sprintf("partition %d of %s", index, topic.Label()), first, r.partitions[p]})
			}
		}
	}
	for first := range format.LaneID(a.catalog.Lanes()) {
		for _, shard := range a.catalog.Placement(first, 0).Shards {
			if r.shards[shard] != 1 {
				found = append(found, misplacement{isShard: true, name: fmt.Sprint("group shard ", shard), first: first, places: r.shards[shard]})
			}
		}
	}
	before := map[string]bool{}
	for _, m := range earlier {
		before[m.name] = true
	}
	return slices.DeleteFunc(found, func(m misplacement) bool { return !isFirst && !before[m.name] })
}
