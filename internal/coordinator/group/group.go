package group

import (
	"log/slog"
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// An Identity is who a request says that it comes from.
type Identity struct {
	Member   string
	Instance string // of a static member; otherwise empty
	// Generation is the member's epoch under the consumer protocol, and NoGeneration from a
	// client that is not a member.
	Generation int32
}

// NoGeneration marks a request from outside the group.
const NoGeneration = -1

// A roster is a group's members, under either protocol.
type roster[Member any] struct {
	members   map[string]*Member
	instances map[string]string // the member id of each static member
}

func newRoster[Member any]() roster[Member] {
	return roster[Member]{members: map[string]*Member{}, instances: map[string]string{}}
}

func (r roster[Member]) empty() bool { return len(r.members) == 0 }

// member finds who sent a request, of whatever generation.
func (r roster[Member]) member(from Identity) (*Member, error) {
	id, static := r.instances[from.Instance]
	switch {
	case from.Member == "": // it has given up its session, and nobody has taken its place
		return nil, kerr.UnknownMemberID
	case static && id != from.Member:
		return nil, kerr.FencedInstanceID
	case r.members[from.Member] == nil, from.Instance != "" && !static:
		return nil, kerr.UnknownMemberID
	}
	return r.members[from.Member], nil
}

// leaver is member for LeaveGroup, which may name a static one by its instance alone.
func (r roster[Member]) leaver(who Identity) (*Member, error) {
	if who.Member == "" {
		who.Member = r.instances[who.Instance]
	}
	return r.member(who)
}

// static returns the member that is this instance, or nil.
func (r roster[Member]) static(instance string) *Member {
	if id, ok := r.instances[instance]; ok {
		return r.members[id]
	}
	return nil
}

func (r roster[Member]) enrol(id, instance string, member *Member) {
	r.members[id] = member
	if instance != "" {
		r.instances[instance] = id
	}
}

func (r roster[Member]) strike(id, instance string) {
	delete(r.members, id)
	delete(r.instances, instance)
}

// mostVoted breaks ties by name.
func mostVoted(votes map[string]int, otherwise string) string {
	winner, most := otherwise, 0
	for _, name := range sortedKeys(votes) {
		if votes[name] > most {
			winner, most = name, votes[name]
		}
	}
	return winner
}

// A Client is where a member runs, for operators to see.
type Client struct{ ID, Host string }

// A group is what outlasts its members: the commits, and a generation that only rises.
type group struct {
	machine    *machine
	name       string
	maker      string // the user who first used it, if that is known
	generation int32  // the consumer protocol calls it the group epoch
	commits    map[format.Partition]keptCommit
	// doubtedAt is for [group.hasRivals].
	doubtedAt  time.Time
	membership membership
	// pending has, for each partition, the offsets that wait for an outcome, oldest first. parts are those that they are in.
	pending map[format.Partition][]*pendingCommit
	parts   map[part.Producer]*openPart
	// idleSince is the store's time, in Unix seconds, of the last use of a group with no members.
	// It is zero while there are members, or if that time was not known.
	idleSince int64
	wake      time.Duration // no deadline comes before this

	// committedAt is the store's time of the last commit by a non-member. It is finer than idleSince, and is not stored.
	committedAt time.Time

	watches map[string]*watch // by member id
	// overdue says that a member is kept only until someone asks, and asked that someone is asking.
	overdue, asked bool
	nextExtension  time.Duration
}

// A membership is the part of a group that depends on its protocol.
type membership interface {
	// empty means that there is no member. An id that was only offered is none.
	empty() bool
	// tick acts on the deadlines that have passed. It must show the rest to group.passed.
	tick()
	// waiting means that a member's request is being kept until the others have done their part.
	waiting() bool
	// admitMember is the part of [group.admitCommits] that depends on the protocol.
	admitMember(kind commitKind, from Identity, commits []Commit) error
	admitFetch(from Identity) error
	// removeMembers returns an error, or nil, for each.
	removeMembers([]Identity) []error
	// subscribedTopics is the set of names, or an error if it cannot be told.
	subscribedTopics() (map[string]bool, error)
	listing() Listing
	size() int
	extent() Extent
	// bytes is what the shard is charged for the members.
	bytes() int

	// encode writes its share of the group's record.
	encode(e *format.Encoder)
	// load reads one of its own records.
	load(kind recordKind, member string, d *format.Decoder, marked bool)
	// resume follows the last load.
	resume()
}

// group returns the group of that name. If it is new, it exists only once it is saved.
func (m *machine) group(name string) *group {
	if g := m.groups[name]; g != nil {
		return g
	}
	g := &group{machine: m, name: name, maker: m.caller, commits: map[format.Partition]keptCommit{}, watches: map[string]*watch{}}
	g.membership = newClassic(g)
	return g
}

// ValidName reports whether a group can have members, or offsets in a transaction.
func ValidName(name string) bool { return name != "" && !anyTooLong(name) }

// save records the group's own fields, if they have changed.
func (g *group) save() {
	if !g.membership.empty() {
		g.idleSince = 0
	} else if g.idleSince == 0 {
		g.noteUse()
	}
	g.machine.groups[g.name] = g
	g.machine.state.Put(groupKey(g.name), encodeGroup(g))
}

func (g *group) nextGeneration() { g.generation = generationAfter(g.generation) }

// generationAfter goes from the largest back to 1. A negative one would be stored and never load.
func generationAfter(generation int32) int32 { return generation%math.MaxInt32 + 1 }

// noteUse restarts the time for which an empty group is kept. It is coarse, so that a client
// that commits the same offsets again and again writes next to nothing.
func (g *group) noteUse() {
	if now := g.machine.skew.Latest(g.machine.storeTime); now.Unix() > 0 {
		g.idleSince = max(g.idleSince, now.Truncate(time.Minute).Unix())
	} else {
		g.idleSince = 0
	}
}

// need ranks the group's claim on room. The last of it is for the members of groups that have a place to resume from.
func (g *group) need() shard.Need {
	switch {
	case g.machine.groups[g.name] == nil:
		return shard.Start
	case len(g.commits) == 0:
		return shard.Grow
	}
	return shard.Resume
}

// hasRoom says whether the shard can take so many more bytes, and the group itself if it is new.
func (g *group) hasRoom(growth int) bool { return g.hasRoomTo(g.need(), growth) }

// hasRoomToKeep is hasRoom for bytes that will outlast the members.
func (g *group) hasRoomToKeep(growth int) bool { return g.hasRoomTo(max(g.need(), shard.Grow), growth) }

func (g *group) hasRoomTo(need shard.Need, growth int) bool {
	if need == shard.Start {
		growth += len(g.name) + len(g.maker) + shard.RecordOverheadBytes
	}
	room := g.machine.state.HasRoomTo(need, growth) || g.hasRoomBesideGreedy(need, growth) || g.machine.state.HasRoomBesideLargest(g.maker, need, growth)
	if !room {
		g.noteNoRoom()
	}
	return room && g.machine.state.MayGrowNow(growth)
}

// noRoom is the answer to a request that has lacked room: a refusal, unless it has only to wait for other nodes to hear of it.
func (g *group) noRoom(refusal error) error {
	if g.machine.state.PutOff() {
		return kerr.CoordinatorLoadInProgress
	}
	return refusal
}

func (g *group) noteNoRoom() { g.machine.state.NoteNoRoom(slog.String("group", g.name)) }

// hasRoomFor says whether the shard can take a record in place of the one with that key.
func (g *group) hasRoomFor(key string, value []byte) bool {
	return g.hasRoom(g.machine.state.Growth(key, value))
}

// after returns a deadline, and sees to it that the group gets a tick then.
func (g *group) after(wait time.Duration) time.Duration {
	deadline := g.machine.now + wait
	g.wakeAt(deadline)
	return deadline
}

// passed says whether a deadline has. If not, the group gets a tick when it does.
func (g *group) passed(deadline time.Duration) bool {
	if deadline <= g.machine.now {
		return true
	}
	g.wakeAt(deadline)
	return false
}

func (g *group) wakeAt(deadline time.Duration) {
	g.wake = min(g.wake, deadline)
	g.machine.wake = min(g.machine.wake, deadline)
}

// drop deletes an empty group with its commits.
func (g *group) drop() {
	g.withdrawOffers()
	g.dropCommits(func(format.Partition) bool { return true })
	g.machine.state.Put(groupKey(g.name), nil)
	delete(g.machine.groups, g.name)
}
