package recovery

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

// A lane is what is left of one chain. It is folded from a checkpoint that is older than the lag, and after each
// missing slot from the next checkpoint. Segments that no fold reaches still give their events, if they were committed.
type lane struct {
	id     format.LaneID
	client store.Client
	state  *fold.State
	// checkpoints are the ones after state that have not been tried, the oldest first.
	checkpoints []format.Position
	opens       map[format.Epoch]*format.Open
	signatures  map[format.Epoch]signature
	// committed has, for each epoch, a slot before which all are known to have been.
	committed map[format.Epoch]format.Slot
	lastEpoch format.Epoch
	unfolded  []slot

	// firstPack is the first that the lane wrote after the fold's beginning.
	firstPack format.PackID
	// offsetMillis turns the lane's clock into a time that has surely passed. It is 0 until an object gives a date.
	offsetMillis int64
	bounds       []bound
	// gaps counts the places at which something is known to be missing.
	gaps int
	// started says that some state of the lane is known, and setAside that its packs may have stand-ins.
	started, setAside bool
	// merges says that it has been seen to have a write version with merged batches.
	merges bool
	// short says that it is known to have got further than its fold.
	short bool

	partitions map[format.Partition]*sightings
	dropped    []format.TopicID
	// announced are the packs that are known to hold logs, and not compacted bases.
	announced    map[format.PackID]bool
	catalogSlots int64

	stays   []*stay
	hosting map[format.Shard]*stay
}

// A slot is a segment's head, without what a new cluster has no use for.
type slot struct {
	at        format.Position
	segment   *format.Segment
	headBytes int64
	size      int64
	storedBy  int64
}

// sightings are what one lane says of one partition.
type sightings struct {
	states []sighting
	runs   []piece
	// start and end are the greatest that are known to have been committed.
	start, end int64
	// rooted says that the lane may have packs of it.
	rooted        bool
	transactional bool
	// terms has that of the part which begins at each offset, and markers the segment of each marker, where those are known.
	terms   map[int64]int32
	markers map[int64]format.LaneSlot
	// gaps has the one before each start that has any.
	gaps map[int64]format.Gap
}

// A sighting is a committed state of a partition. It lacked nothing as of a time.
type sighting struct {
	format.PartitionState
	lane        format.LaneID
	root        *format.Root
	leaderEpoch int32
	at          int64
	// next is the lane's position after it. initial and last say that the lane's fold begins or ends with it.
	next          format.Position
	initial, last bool
}

// countLanes finds those that were made after the catalog's end too.
func (p *Plan) countLanes(ctx context.Context) (int, error) {
	count := p.catalog.Lanes()
	for _, folder := range []string{"epochs/", "segments/", "checkpoints/", "packs/"} {
		for {
			request := store.Request{Op: store.List, Class: store.Live, Key: folder + "0", After: fmt.Sprintf("%s%05d/", folder, count), Limit: 1}
			found, err := store.FirstWanted(ctx, p.source, request, store.Do(ctx, p.source, request), func(key string) bool {
				pack, isPack := format.ParsePackKey(key)
				return !isPack || pack.Epoch >= p.last.Epoch // an earlier cluster's says nothing of this one's lanes
			})
			if err != nil {
				return 0, err
			} else if found == nil {
				break
			}
			var id int
			if _, stray := fmt.Sscanf(strings.TrimPrefix(found.Key, folder), "%d/", &id); stray != nil || id < count || id >= format.MaxLanes {
				break
			}
			count = id + 1
		}
	}
	return count, nil
}

func (p *Plan) readLanes(ctx context.Context) error {
	count, err := p.countLanes(ctx)
	if err != nil {
		return err
	}
	p.addLanes(count)
	if err := each(p.lanes, lanesAtOnce, func(_ int, l *lane) error { return l.read(ctx, p.MaxLag.Milliseconds()+historyMargin) }); err != nil {
		return err
	}
	var needs format.Needs
	for _, l := range p.lanes {
		p.newest, needs = max(p.newest, l.now()), needs.With(l.state.Needs...)
		p.catalogShort = p.catalogShort || l.catalogSlots > p.catalog.Slots() || int(l.id) >= p.catalog.Lanes()
	}
	p.catalogShort = p.catalogShort || len(needs) > 0 && int(needs[len(needs)-1].Lane) >= len(p.lanes)
	return each(p.lanes, lanesAtOnce, func(_ int, l *lane) error { return l.finish(ctx, needs.Of(l.id)) })
}

func (p *Plan) addLanes(count int) {
	for id := format.LaneID(len(p.lanes)); int(id) < count; id++ {
		p.lanes = append(p.lanes, &lane{
			id: id, client: p.source, state: fold.NewState(id), opens: map[format.Epoch]*format.Open{}, committed: map[format.Epoch]format.Slot{},
			partitions: map[format.Partition]*sightings{}, announced: map[format.PackID]bool{}, hosting: map[format.Shard]*stay{}, signatures: map[format.Epoch]signature{},
		})
	}
}

// now is a time before which the fold has all that the lane committed. The lane's clock stops while it has no owner, so it errs early.
func (l *lane) now() int64 {
	if l.offsetMillis == 0 {
		return 0
	}
	return l.offsetMillis + l.state.ClockMillis
}

// date takes a time that had passed when the state was committed.
func (l *lane) date(millis int64) {
	if millis > 0 {
		l.offsetMillis = max(l.offsetMillis, millis-l.state.ClockMillis)
	}
}

func (l *lane) dateBy(ref format.Ref) { l.date(ref.Stamp - store.DateGrain.Milliseconds()) }

func (l *lane) of(p format.Partition) *sightings {
	if l.partitions[p] == nil {
		l.partitions[p] = &sightings{terms: map[int64]int32{}, markers: map[int64]format.LaneSlot{}, gaps: map[int64]format.Gap{}}
	}
	return l.partitions[p]
}

func (l *lane) proves(next format.Position) {
	l.committed[next.Epoch], l.lastEpoch = max(l.committed[next.Epoch], next.Slot), max(l.lastEpoch, next.Epoch)
}

func (l *lane) read(ctx context.Context, lagMillis int64) error {
	if err := l.begin(ctx, lagMillis); err != nil {
		return err
	}
	from, after := l.state.OldestUnpacked(), ""
	if release := l.state.Moves().Outgoing; release != nil && release.At.Before(from) {
		from = release.At
	}
	if from.Slot > 0 {
		after = format.SlotKey(l.id, format.Position{Epoch: from.Epoch, Slot: from.Slot - 1})
	} else if from.Epoch > 0 {
		after = format.EpochSlotsPrefix(l.id, from.Epoch)
	}
	for more := true; more; {
		listed, err := listPage(ctx, l.client, format.SlotsPrefix(l.id), after, store.MaxListKeys)
		if err == nil {
			err = l.foldPage(ctx, listed)
		}
		if err != nil {
			return err
		}
		if more = len(listed) == store.MaxListKeys; more {
			after = listed[len(listed)-1].Key
		}
	}
	if err := l.advance(ctx, format.Position{Epoch: math.MaxInt32}); err != nil {
		return err
	}
	l.sight(sighting{last: true})
	return nil
}

// finish heeds what is said elsewhere of how far the lane had committed: by its milestones, and by what other lanes need of it.
func (l *lane) finish(ctx context.Context, needed format.Position) error {
	milestone, err := chain.FindMilestone(ctx, l.client, l.id)()
	if err != nil {
		return err
	}
	for _, reached := range []format.Position{milestone, needed} {
		if reached.Epoch >= 0 {
			l.proves(reached)
		}
	}
	next := l.state.Next
	if err := l.salvageUnfolded(ctx); err != nil {
		return err
	}
	if l.short = l.lastEpoch > max(next.Epoch, 0) || l.committed[max(next.Epoch, 0)] > next.Slot; l.short {
		l.gaps++
	}
	l.sortBounds()
	return nil
}

// begin starts the fold at a checkpoint that is older than the lag, or else as early as it can.
func (l *lane) begin(ctx context.Context, lagMillis int64) error {
	var all []format.Position // the newest first
	newestClock, after := int64(-1), ""
	for more, probe := true, 0; more; {
		listed, err := listPage(ctx, l.client, format.CheckpointsPrefix(l.id), after, store.MaxListKeys)
		if err != nil {
			return err
		}
		for _, object := range listed {
			if next, stray := format.ParseCheckpointKey(l.id, object.Key); stray == nil {
				all, l.bounds = append(all, next), append(l.bounds, bound{next, storedBy(object)})
				l.proves(next)
			}
			after = object.Key
		}
		for more = len(listed) == store.MaxListKeys; probe < len(all); probe += probe/2 + 1 {
			root, err := l.checkpoint(ctx, all[probe])
			if unusable(err) {
				continue
			} else if err != nil {
				return err
			}
			if newestClock = max(newestClock, root.ClockMillis); newestClock-root.ClockMillis >= lagMillis && probe > 0 {
				l.checkpoints = oldestFirst(all[:probe])
				return l.jump(root)
			}
		}
	}
	l.checkpoints = oldestFirst(all)
	if whole, err := l.hasFirstSegment(ctx); whole || err != nil {
		return err
	}
	_, err := l.jumpUpTo(ctx, format.Position{Epoch: math.MaxInt32})
	l.gaps = 0
	return err
}

// hasFirstSegment looks past the epochs that were sealed before they had any.
func (l *lane) hasFirstSegment(ctx context.Context) (bool, error) {
	for at := (format.Position{}); ; at.Epoch++ {
		got := get(ctx, l.client, format.SlotKey(l.id, at), store.Range{Length: format.EnvelopeBytes})
		if kind, _ := got.Peek(); kind != format.KindSeal {
			return kind == format.KindSegment, got.Err
		}
		if open, err := l.open(ctx, at.Epoch+1); open == nil || open.ClosingSeal > 0 {
			return false, err
		}
	}
}

func oldestFirst(positions []format.Position) []format.Position {
	return slices.SortedFunc(slices.Values(positions), format.Position.Compare)
}

// jumpUpTo goes to the next checkpoint that can be read, unless that is past a position.
func (l *lane) jumpUpTo(ctx context.Context, limit format.Position) (jumped bool, err error) {
	for len(l.checkpoints) > 0 && !limit.Before(l.checkpoints[0]) {
		next := l.checkpoints[0]
		if l.checkpoints = l.checkpoints[1:]; !l.state.Next.Before(next) {
			continue
		}
		root, err := l.checkpoint(ctx, next)
		if err == nil {
			l.gaps++
			return true, l.jump(root)
		} else if !unusable(err) {
			return false, err
		}
	}
	return false, nil
}

func (l *lane) checkpoint(ctx context.Context, next format.Position) (*format.Checkpoint, error) {
	key := format.CheckpointKey(l.id, next)
	root, err := fold.GetRoot(ctx, l.client, store.Live, key)
	if err != nil {
		return nil, err
	}
	return root, l.vouch(ctx, key, root.Nonce, next)
}

func (l *lane) jump(root *format.Checkpoint) error {
	l.sight(sighting{})
	initial := !l.started
	if initial {
		l.firstPack = root.History.NextPack
	}
	root.Producers, l.merges = nil, l.merges || root.Version.Has(format.MergedBatches)
	l.state, l.started = fold.FromRoot(root), true
	for _, r := range root.History.Roots {
		for _, ref := range r.Root().Refs {
			l.dateBy(ref)
		}
	}
	clear(l.hosting)
	for _, shard := range l.state.Shards() {
		if err := l.host(shard, l.state.Records(shard), nil); err != nil {
			return err
		}
	}
	l.sight(sighting{initial: initial})
	return nil
}

// sight notes all that the state holds, in sightings like the one that it is given.
func (l *lane) sight(like sighting) {
	like.at, like.next = l.now(), l.state.Next
	for _, name := range l.state.Partitions() {
		like.PartitionState, like.root, like.leaderEpoch = *l.state.Partition(name), l.state.History().Root(name), l.state.LeaderEpoch(name)
		l.note(like)
	}
	for _, root := range l.state.History().Roots() {
		l.of(root.Partition).rooted = true
	}
	for _, s := range l.hosting {
		s.until, s.last = l.now(), like.last
	}
	l.catalogSlots, l.setAside = max(l.catalogSlots, l.state.CatalogSlots), l.setAside || len(l.state.SetAside()) > 0
}

func (l *lane) note(s sighting) {
	s.lane = l.id
	seen := l.of(s.Partition)
	seen.noteParts(s.Parts.Open)
	seen.noteStart(s.Start, s.Parts.Gap)
	seen.transactional = seen.transactional || len(s.Parts.Open) > 0 || s.Parts.HasAborts()
	seen.states, seen.end = append(seen.states, s), max(seen.end, s.End)
}

func (s *sightings) noteStart(start int64, gap format.Gap) {
	if s.start = max(s.start, start); gap != (format.Gap{}) {
		s.gaps[start] = gap
	}
}

func (s *sightings) noteParts(parts []format.OpenPart) {
	for _, p := range parts {
		s.terms[p.First] = p.LeaderEpoch
	}
}

func (l *lane) foldPage(ctx context.Context, listed []store.Object) error {
	slots := make([]slot, len(listed))
	err := each(listed, requestsAtOnce, func(i int, object store.Object) error {
		at, stray := format.ParseSlotKey(l.id, object.Key)
		if stray != nil {
			return nil
		}
		got := getHead(ctx, l.client, object.Key)
		segment, err := store.Decode(got, format.DecodeSegment) // a seal is as good as nothing
		if _, headBytes := got.Peek(); err == nil && segment.Lane == l.id && segment.At == at {
			records := segment.ShardRecords
			fold.Strip(segment)
			segment.ShardRecords, slots[i] = records, slot{at, segment, int64(headBytes), object.Size, storedBy(object)}
		}
		return format.InObject(object.Key, unlessUnusable(err))
	})
	for _, s := range slots {
		if err != nil || s.segment == nil {
			continue
		}
		reached := format.Position{Epoch: s.at.Epoch, Slot: s.segment.Committed}
		if err = l.vouch(ctx, format.SlotKey(l.id, s.at), s.segment.Nonce, reached); err != nil {
			break
		}
		l.proves(reached)
		if err = l.advance(ctx, s.at); err == nil && l.state.Next == s.at {
			err = format.InObject(format.SlotKey(l.id, s.at), l.apply(s))
		} else {
			l.unfolded = append(l.unfolded, s)
		}
	}
	return err
}

// advance takes the fold towards a position, before which there are no more segments: through open records, or else checkpoints.
func (l *lane) advance(ctx context.Context, to format.Position) error {
	for moved := true; moved && l.state.Next.Before(to); {
		if next := l.state.Next; next.Epoch < to.Epoch {
			open, err := l.open(ctx, next.Epoch+1)
			if err != nil {
				return err
			} else if open != nil && l.state.Open(*open) == nil {
				continue
			}
		}
		var err error
		if moved, err = l.jumpUpTo(ctx, to); err != nil {
			return err
		}
	}
	return nil
}

// open returns nil for a record that is missing.
func (l *lane) open(ctx context.Context, epoch format.Epoch) (*format.Open, error) {
	if open, asked := l.opens[epoch]; asked {
		return open, nil
	}
	key := format.OpenKey(l.id, epoch)
	open, err := chain.Decode(get(ctx, l.client, key, store.Range{}), format.DecodeOpen)
	if l.opens[epoch] = nil; err == nil && open.Lane == l.id && open.Epoch == epoch {
		l.opens[epoch] = &open
		l.proves(format.Position{Epoch: epoch - 1, Slot: open.ClosingSeal})
		l.proves(format.Position{Epoch: epoch})
	}
	return l.opens[epoch], format.InObject(key, unlessUnusable(err))
}

func (l *lane) apply(s slot) error {
	if err := l.state.Apply(s.segment); err != nil {
		return err
	}
	l.started = true
	l.proves(l.state.Next)
	u := &s.segment.Upkeep
	for _, notice := range u.Packs {
		for _, entry := range notice.Entries {
			l.dateBy(entry.Ref)
		}
	}
	if err := l.followShards(s.segment); err != nil {
		return err
	}
	l.salvage(s, l.now())
	return nil
}

// salvage notes what a committed segment says of partitions. Its time is 0 if it is not known.
func (l *lane) salvage(s slot, at int64) {
	from, u := s.headBytes, &s.segment.Upkeep
	l.bounds = append(l.bounds, bound{slotAfter(s.at), s.storedBy})
	l.merges = l.merges || s.segment.Placement.Version.Has(format.MergedBatches)
	for _, run := range s.segment.Runs {
		l.merges = l.merges || run.SavedBytes > 0
		seen, ref := l.of(run.Partition), format.Ref{At: from, Length: int64(run.Bytes), Checksum: run.Checksum, Base: run.Base, End: run.Base + run.Count}
		seen.transactional = seen.transactional || run.ChangesParts()
		seen.noteParts(run.Opened)
		for _, marker := range run.Markers {
			seen.markers[marker.Offset] = format.LaneSlot{Lane: l.id, At: s.at}
		}
		if from, seen.end = from+ref.Length, max(seen.end, ref.End); from <= s.size {
			seen.runs = append(seen.runs, piece{Ref: ref, segment: &format.LaneSlot{Lane: l.id, At: s.at}, at: at})
		}
	}
	for _, trim := range u.Trims {
		l.of(trim.Partition).noteStart(trim.Start, trim.Gap)
	}
	for _, notice := range u.Packs {
		for _, entry := range notice.Entries {
			l.announced[notice.Pack], l.of(entry.Partition).rooted = true, true
		}
	}
	parcels := []format.Parcel{}
	if u.Release != nil {
		parcels = append(parcels, u.Release.Parcel)
	}
	for _, adoption := range u.Adoptions {
		parcels = append(parcels, adoption.Parcel)
	}
	for i, parcel := range parcels {
		for _, moved := range parcel.Partitions {
			seen := sighting{PartitionState: moved.State, root: moved.Root, leaderEpoch: moved.LeaderEpoch, next: slotAfter(s.at)}
			if i == 0 && u.Release != nil {
				seen.at = at
			}
			l.note(seen)
		}
	}
	l.dropped, l.setAside = append(l.dropped, s.segment.Placement.Dropped...), l.setAside || len(u.SetAside) > 0
	l.catalogSlots = max(l.catalogSlots, s.segment.Placement.CatalogSlots)
}

// salvageUnfolded takes the segments that are known to be committed. One that follows such a slot is too, since only a seal ends
// an epoch. Any other may be a zombie's, with offsets that were given to other events.
func (l *lane) salvageUnfolded(ctx context.Context) error {
	for _, s := range l.unfolded {
		if _, err := l.open(ctx, s.at.Epoch+1); err != nil {
			return err
		}
		if s.at.Slot <= l.committed[s.at.Epoch] {
			l.proves(slotAfter(s.at))
			l.salvage(s, 0)
			if err := l.hostReleased(s.segment); err != nil {
				return err
			}
		}
	}
	l.unfolded = nil
	return nil
}
