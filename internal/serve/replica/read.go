package replica

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
)

// readsPerLock bounds how long a fetch of many partitions keeps the feed waiting.
const readsPerLock = 64

// Admits reports whether a node that does not own a lane serves a reader of it. Outside the crew it refuses
// one whose leader epoch is older than a partition's, since a hint will take that one to the right node at once.
func Admits(view *routing.View, place routing.Place, leaderEpoch int32) bool {
	return Follows(view) && (leaderEpoch == lane.AnyLeaderEpoch || leaderEpoch >= place.LeaderEpoch || view.InCrew(place.Lane))
}

// Read is [lane.Log.Read] for reads that [Admits] has let in, or of a lane whose replica is [Set.Ahead].
// What is out of range must go to [Set.Overtake], and then be judged by [Set.Confirmed].
func (s *Set) Read(id format.LaneID, reads []lane.Read, maxBytes int, atLeastOne bool) (bytes int) {
	now, r, owned := s.shell.Now(), s.follow(id), false
	if s.shell.InspectOwned(id, func(*fold.State) { owned = true }); owned {
		r = s.use(id)
	}
	var stands standing
	var age, proved, outdated time.Duration
	unsure := true
	if r != nil {
		stands, age = r.stand(now, s.shell.View())
		proved, outdated = r.provedAge(now), r.outdatedBy(now)
		unsure = !r.reachedEnd.Load() || r.mayLackDeletions(now, s.shell.View())
	}
	if !stands.serves && !owned {
		for i := range reads {
			reads[i].Reset()
			reads[i].Err = lane.ErrNotOwner
		}
		return 0
	}
	for some := range slices.Chunk(reads, readsPerLock) {
		bytes += r.log.Read(some, maxBytes-bytes, atLeastOne && bytes == 0)
	}
	live := false
	for i := range reads {
		read := &reads[i]
		if read.Err == lane.ErrNotOwner || read.Err == lane.ErrNewLeaderEpoch {
			read.Err = lane.ErrOutOfRange
		}
		settle(read, proved, age, stands.stuck)
		live = live || !read.Cold()
		bytes -= withholdOutdated(read, outdated, unsure, stands.stuck)
	}
	if live && !r.hasReaders(now) {
		defer r.driver.Ask() // for bodies
	}
	if live {
		r.readAt.set(now)
	}
	if r.want(); age >= lateAge {
		r.consider()
	}
	return bytes
}

// mayLackDeletions reports whether the log may have events that were deleted more than DeletionAge ago.
func (r *Replica) mayLackDeletions(now time.Duration, view *routing.View) bool {
	return r.outdatedBy(now) > DeletionAge && !r.hasOwnersWord(now, view) && !r.isOwnAndLast(view)
}

// withholdOutdated takes back the events of a log that is unsure of what has been deleted, or older than the read allows, and returns their size.
// The read is then Loading, or is refused if the store is not mending that.
func withholdOutdated(read *lane.Read, age time.Duration, unsure, stuck bool) (bytes int) {
	tooOld := unsure || read.HasMaxAge() && age > max(MaxAge, read.MaxAge)
	if !tooOld || read.Err != nil || read.Offset >= read.Limit() {
		return 0
	}
	bytes = read.Bytes
	if read.Withhold(lane.ErrNotOwner); !stuck {
		read.Start, read.End, read.Loading, read.Err = -1, -1, true, nil
	}
	return bytes
}

// settle holds what a log has given to how old it is. Events are left to [withholdOutdated]. That there are no more is
// said only of a moment within MaxAge of when the reader asked. Until then the read is Loading, and its End is -1.
// However long a reader has waited, the forgiving age, which is that of [Replica.asOf], may be only a little older.
func settle(read *lane.Read, age, forgivingAge time.Duration, stuck bool) {
	sound := forgivingAge <= MaxAge+min(read.Waited, patience)
	switch beyond := read.Err == lane.ErrOutOfRange || read.Err == nil && read.Offset >= read.Limit(); {
	case age <= MaxAge:
	case !beyond && read.Err == nil:
	case !beyond: // it may have been collected: only a log that is current can call it damaged
		read.Err = lane.ErrNotOwner
	case sound && age <= MaxAge+read.Waited:
	case stuck && !sound:
		read.Err = lane.ErrNotOwner
	default:
		read.Undecided = sound && read.Err == nil
		read.Start, read.End, read.Unstable, read.Loading, read.Err = -1, -1, 0, true, nil
	}
}

// ReadUnowned takes a read that has been refused, and serves it from whichever lane has its partition now, unless
// its reader is better off at an owner. It ignores the client's leader epoch, which guards against a log that was cut.
// First is the lane on which the catalog put the partition. What is out of range must be judged by [Set.Traced].
func (s *Set) ReadUnowned(read *lane.Read, first format.LaneID, maxBytes int, atLeastOne bool) (from format.LaneID) {
	now, view := s.shell.Now(), s.shell.View()
	from, unowned := view.Unowned(read.Partition, first)
	if !unowned && !s.insistence.insists(read, now) {
		return from
	}
	s.ReadTraced(read, from, maxBytes, atLeastOne)
	if !unowned && read.Bytes == 0 && !read.Loading && !read.Cold() {
		read.Err = lane.ErrNotOwner // waiting for more is done at the owner
	} else if !unowned && !read.Loading && s.Age(from) > DeletionAge {
		read.Withhold(lane.ErrNotOwner) // which knows what has been deleted
	}
	return from
}

// ReadTraced serves a partition that has been on some lane. It is as old as the oldest replica on the way.
func (s *Set) ReadTraced(read *lane.Read, from format.LaneID, maxBytes int, atLeastOne bool) {
	now, view := s.shell.Now(), s.shell.View()
	var oldest, oldestProved, outdated time.Duration
	var stuck, unsure bool
	var unfinishedLanes []format.LaneID
	trail := func(id format.LaneID) (fold.Trail, bool) {
		r := s.use(id)
		stands, age := r.stand(now, view)
		oldest, oldestProved, stuck = max(oldest, age), max(oldestProved, r.provedAge(now)), stuck || stands.stuck && !stands.current
		unsure = unsure || r.mayLackDeletions(now, view)
		if outdated = max(outdated, r.outdatedBy(now)); !r.reachedEnd.Load() {
			unfinishedLanes = append(unfinishedLanes, id)
		}
		r.want()
		r.consider()
		return r.log.Trail(read.Partition)
	}
	// A release can outlast its adoption by any time, and knows nothing of what has been deleted since.
	p, found := fold.Trace(from, fold.NoOffset, trail)
	if !found && !read.HasMaxAge() {
		p, found = fold.Trace(from, read.Offset, trail)
	}
	read.Reset()
	switch read.JudgeRange(&p.PartitionState); {
	case !found || read.Err != nil:
		read.Err = lane.ErrOutOfRange
	case read.Offset < read.Limit():
		if lane.ReadSighted(s.memory, read, &p, min(maxBytes, read.MaxBytes), atLeastOne); read.Err != nil {
			read.Err = lane.ErrNotOwner
		}
	}
	settle(read, oldestProved, oldest, stuck)
	withholdOutdated(read, outdated, unsure || slices.Contains(unfinishedLanes, p.Lane), stuck)
}

// Overtake settles the reads that were out of range only for being just ahead of the log, as one is that has come from another
// node. It waits for the log to have the present, which is quicker than a confirmation, and returns those that need one.
func (s *Set) Overtake(ctx context.Context, id format.LaneID, reads []*lane.Read) (unsettled []*lane.Read) {
	r, asked := s.follow(id), s.shell.Now()
	if r == nil {
		return reads
	}
	if r.driver.Ask(); !r.await(ctx, MaxAge, func() bool { return max(r.asOf, r.feed.echoed) >= asked }) {
		return reads
	}
	proved := r.provedAge(s.shell.Now())
	lane.Finder(r.log.Sight).JudgeRanges(reads)
	for _, read := range reads {
		if read.Err == nil && read.Offset >= read.Limit() && proved > MaxAge {
			read.Err = lane.ErrOutOfRange // the owner's undecided puts may have more
		}
	}
	return slices.DeleteFunc(reads, func(read *lane.Read) bool { return read.Err != lane.ErrOutOfRange })
}

// ownersTime is how long an owner has to confirm its lane before the store is asked too. It confirms nothing until its puts are
// decided, which may be never while the store serves gets. One that is behind already has none: a client may wait only 750 ms.
func (s *Set) ownersTime(behind time.Duration) time.Duration {
	if behind >= lateAge {
		return 0
	}
	return max(MaxAge, confirmRoundTrips*s.shell.StoreLatency())
}

// Confirmed finds a lane's partitions as they are at some moment after this call.
func (s *Set) Confirmed(ctx context.Context, id format.LaneID) lane.Finder {
	r := s.follow(id)
	if r == nil {
		return s.Traced(ctx, id)
	}
	if r.confirm(ctx, s.ownersTime(s.shell.Now()-r.vouchedAt())) {
		return r.log.Sight
	}
	return func(format.Partition, int32) (fold.Sighting, error) {
		return fold.Sighting{}, cmp.Or(ctx.Err(), lane.ErrNotOwner)
	}
}

// Traced finds partitions that have been on a lane, as they were at some moment after this call.
// It has the store confirm each lane on the way, once.
func (s *Set) Traced(ctx context.Context, from format.LaneID) lane.Finder {
	confirmed := map[format.LaneID]*Replica{}
	return func(p format.Partition, _ int32) (fold.Sighting, error) {
		sighting, found := fold.Trace(from, fold.NoOffset, func(id format.LaneID) (fold.Trail, bool) {
			r, asked := confirmed[id]
			if !asked {
				if r = s.use(id); !r.confirm(ctx, 0) {
					r = nil
				}
				confirmed[id] = r
			}
			if r == nil {
				return fold.Trail{}, false
			}
			return r.log.Trail(p)
		})
		if !found {
			return sighting, lane.ErrNotOwner
		}
		return sighting, nil
	}
}

// Sight finds a partition in a replica that is [Set.Current]. It may be late.
func (s *Set) Sight(id format.LaneID, p format.Partition, leaderEpoch int32) (fold.Sighting, error) {
	if r := s.get(id); r != nil && s.Current(id) {
		return r.log.Sight(p, leaderEpoch)
	}
	return fold.Sighting{}, lane.ErrNotOwner
}

// Current reports whether a lane's replica is in touch with its owner, and no older than MaxAge.
func (s *Set) Current(id format.LaneID) bool {
	r := s.get(id)
	if r == nil {
		return false
	}
	stands, _ := r.stand(s.shell.Now(), s.shell.View())
	return stands.fed && stands.current
}

const (
	// A reader insists if it is back, for the same event, between these times after it was turned away.
	insistAfter, insistWithin = 150 * time.Millisecond, 5 * time.Second
	maxRefusals               = 1 << 14
)

// An insistence tells a reader that cannot reach an owner from one that has not tried. The first
// comes back for the same event, and is served. It is turned away again at the next, so no reader
// settles at the wrong node.
type insistence struct {
	mu        sync.Mutex
	refusedAt map[refusal]time.Duration
	prunedAt  time.Duration
}

type refusal struct {
	partition format.Partition
	offset    int64
}

// insists is false of a reader that gives a leader epoch: that one goes where Metadata says.
func (i *insistence) insists(r *lane.Read, now time.Duration) bool {
	if r.LeaderEpoch != lane.AnyLeaderEpoch {
		return false
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.refusedAt == nil {
		i.refusedAt = map[refusal]time.Duration{}
	} else if now-i.prunedAt > time.Second {
		i.prunedAt = now
		maps.DeleteFunc(i.refusedAt, func(_ refusal, at time.Duration) bool { return now-at > insistWithin })
	}
	at, refused := i.refusedAt[refusal{r.Partition, r.Offset}]
	if !refused && len(i.refusedAt) < maxRefusals {
		i.refusedAt[refusal{r.Partition, r.Offset}] = now
	}
	return refused && now-at >= insistAfter
}
