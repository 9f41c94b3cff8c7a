package sim

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// truth is what the log holds, as one who sees every put land and forgets nothing would say.
//
// A slot belongs to the first object that was ever put there. A lane is its unbroken run of
// segments up to a seal, and then the next epoch's. Nothing that a node tells a client may be
// ahead of this, or differ from it.
type truth struct {
	*world
	catalog *catalog.Snapshot
	// first is the first content of every slot and open record, even if that has been deleted.
	first  map[string][]byte
	chains map[format.LaneID]*trueChain
	logs   map[format.Partition]*log
	topics map[format.TopicID]*topicHistory
	// sent is every batch that a producer has made.
	sent map[batchID]*sentBatch
	// unadopted has the lanes that have yet to adopt each release, by its key.
	unadopted map[string][]format.LaneID
	// unserved has each key whose get has met a blight or a blind spot, and setAside those of them that a lane has set aside.
	unserved, setAside map[string]bool
}

type trueChain struct {
	trash format.Trash
	next  format.Position
	// closingSeals has the key of each.
	closingSeals map[string]bool
	openedAt     map[format.Epoch]time.Duration
}

// A log is one partition.
type log struct {
	// lane is noLane before the partition is placed, and between a release and its adoption.
	lane    format.LaneID
	release format.LaneSlot

	batches    []storedBatch
	base       trueBase
	start, end int64
	// toldStart and toldEnd are the greatest that any node has given away in an answer.
	toldStart, toldEnd int64
	toldStable         int64
	toldLeaderEpoch    int32
	// acks are those that nodes have given, in order.
	acks []ack
	// deletable is the furthest that DeleteRecords has been asked to go.
	deletable int64
	// leaders has the ownership that has each leader epoch.
	leaders map[int32]ownerID
}

const noLane = -1

type ownerID struct {
	lane  format.LaneID
	epoch format.Epoch
}

type storedBatch struct {
	batch.Batch
	// rows follow it in the store if it is merged, and sent is the batches that it was made of.
	rows, sent []byte
	at         time.Duration
	// bytesBefore is the size of all earlier batches.
	bytesBefore int64
}

type topicHistory struct {
	name       string
	nameReused bool
	// settings has each retention that the topic has had, in order.
	settings []setting
}

type setting struct {
	catalog.Settings
	until time.Duration
}

func newTruth(w *world) *truth {
	return &truth{
		world: w, catalog: &catalog.Snapshot{}, first: map[string][]byte{}, chains: map[format.LaneID]*trueChain{},
		logs: map[format.Partition]*log{}, topics: map[format.TopicID]*topicHistory{}, sent: map[batchID]*sentBatch{},
		unadopted: map[string][]format.LaneID{}, unserved: map[string]bool{}, setAside: map[string]bool{},
	}
}

func (t *truth) chain(id format.LaneID) *trueChain {
	if t.chains[id] == nil {
		t.chains[id] = &trueChain{next: format.Position{Epoch: format.NoEpoch}, closingSeals: map[string]bool{}, openedAt: map[format.Epoch]time.Duration{}}
	}
	return t.chains[id]
}

func (t *truth) log(p format.Partition) *log {
	if t.logs[p] == nil {
		t.logs[p] = &log{lane: noLane, leaders: map[int32]ownerID{}}
	}
	return t.logs[p]
}

// from returns the batches that hold offset or later ones.
func (l *log) from(offset int64) []storedBatch {
	return l.batches[sort.Search(len(l.batches), func(i int) bool { return l.batches[i].NextOffset() > offset }):]
}

func (l *log) bytesFrom(offset int64) int64 {
	rest := l.from(offset)
	if len(rest) == 0 {
		return 0
	}
	last := rest[len(rest)-1]
	return last.bytesBefore + int64(len(last.Batch)+len(last.rows)) - rest[0].bytesBefore
}

// partitions returns those that exist, in order.
func (t *truth) partitions() []format.Partition { return partitionsOf(t.catalog.Topics()) }

func partitionsOf(topics []*catalog.Topic) (all []format.Partition) {
	for _, topic := range topics {
		for index := range topic.Partitions() {
			all = append(all, format.Partition{Topic: topic.ID, Index: index})
		}
	}
	return all
}

func must[T any](decoded T, err error) T {
	if err != nil {
		panic(violation("an object does not decode: " + err.Error()))
	}
	return decoded
}

// landed is told of every put that takes effect.
func (t *truth) landed(key string, object []byte) {
	switch kind, _, _ := format.Peek(object); {
	case kind == format.KindCatalog && key != format.OriginalOf(key):
		if string(object) != string(t.first[format.OriginalOf(key)]) {
			t.failf("%s is not a copy of its slot", key)
		}
	case kind == format.KindCatalog:
		t.first[key] = object
		t.catalogGrew(must(format.DecodeCatalogSlot(object)))
	case kind == format.KindSpill:
		t.count(producersSpilled, true)
	case kind == format.KindCheckpoint:
		t.count(partsBuiltOn, len(must(format.DecodeCheckpoint(object)).Earlier) > 0)
	case kind == format.KindOpen:
		t.opened(must(format.DecodeOpen(object)))
	case !strings.HasPrefix(key, "segments/") || strings.HasPrefix(key, format.TrialsPrefix):
	case t.first[key] != nil:
		t.count(collectedSlotRefilled, true)
	case kind == format.KindSeal:
		t.first[key] = object
	default:
		t.first[key] = object
		t.advance(must(format.DecodeSegment(object)).Lane)
	}
}

// deleted is told of every object that goes. A destination that has been sent its release would not miss it.
func (t *truth) deleted(key string) {
	if len(t.unadopted[key]) > 0 {
		t.failf("deleted early: %s is a release that has not been adopted", key)
	}
}

func (t *truth) catalogGrew(slot *format.CatalogSlot) {
	t.catalog = must(t.catalog.With(slot))
	for _, change := range slot.Changes {
		t.tracef("truth: catalog slot %d has action %d on topic %d %v %v", slot.Slot, change.Action, change.Topic, change.Lanes, change.Overrides)
		switch change.Action {
		case format.TrashTopic:
			t.trash.count(topicTrashed, true)
		case format.PurgeTopic:
			t.trash.count(topicPurged, true)
		case format.RestoreTopic:
			t.restored(change.Topic)
		case format.CreateTopic:
			t.topics[change.Topic] = &topicHistory{name: change.Name}
			t.giveName(change.Topic)
			fallthrough
		case format.ConfigureTopic:
			t.topics[change.Topic].configure(must(catalog.ParseSettings(change.Overrides)), t.now)
		}
	}
}

func (h *topicHistory) configure(settings catalog.Settings, now time.Duration) {
	if n := len(h.settings); n > 0 {
		h.settings[n-1].until = now
	}
	h.settings = append(h.settings, setting{settings, lane.Never})
}

func (t *truth) opened(open format.Open) {
	c := t.chain(open.Lane)
	if open.Epoch != c.next.Epoch+1 || open.ClosingSeal != c.next.Slot {
		t.failf("lost events: epoch %d of lane %d follows slot %d, but the chain runs to %v", open.Epoch, open.Lane, open.ClosingSeal, c.next)
	}
	if open.Epoch > 0 {
		c.closingSeals[format.SlotKey(open.Lane, c.next)] = true
	}
	c.next, c.openedAt[open.Epoch] = format.Position{Epoch: open.Epoch}, t.now
	t.advance(open.Lane)
}

func (t *truth) advance(id format.LaneID) {
	for c := t.chain(id); ; c.next.Slot++ {
		object := t.first[format.SlotKey(id, c.next)]
		kind, headBytes, _ := format.Peek(object)
		if kind != format.KindSegment {
			return
		}
		t.fold(must(format.DecodeSegment(object)), object[headBytes:])
	}
}

func (t *truth) fold(segment *format.Segment, body []byte) {
	t.checkTrash(segment, body)
	for _, run := range segment.Runs {
		for data := body[:run.Bytes]; len(data) > 0; {
			b, _, rest := batch.Cut(data)
			t.store(run.Partition, b, data[:len(data)-len(rest)], ownerID{segment.Lane, segment.At.Epoch})
			data = rest
		}
		body = body[run.Bytes:]
	}
	t.foldBases(segment)
	for _, trim := range segment.Upkeep.Trims {
		if t.log(trim.Partition).lane == segment.Lane {
			t.trim(trim.Partition, trim.Start)
		}
	}
	for _, notice := range segment.Upkeep.Packs {
		if t.count(indexPageWritten, slices.ContainsFunc(notice.Entries, func(e format.PackEntry) bool { return e.Ref.Level > format.SectionLevel })) {
			t.blightPage(notice.Pack)
		}
	}
	for _, at := range segment.Upkeep.SetAside {
		key := format.SlotKey(segment.Lane, at)
		t.setAside[key] = t.count(segmentSetAside, t.unserved[key])
	}
	t.count(leaderEpochsRaised, segment.Upkeep.Raise)
	t.move(segment)
	for _, p := range segment.Placement.Partitions {
		t.arrive(p, segment.Lane)
	}
	for p, l := range t.logs {
		if l.lane == segment.Lane && slices.Contains(segment.Placement.Dropped, p.Topic) {
			l.lane, l.release = noLane, format.LaneSlot{Lane: noLane}
		}
	}
}

// retainsAnyOf reports whether any event of a committed segment is still in its partition.
func (t *truth) retainsAnyOf(key string) bool {
	return slices.ContainsFunc(must(format.DecodeSegment(t.first[key])).Runs, func(run format.Run) bool {
		return !t.catalog.Deleted(run.Partition.Topic) && t.log(run.Partition).asSent() < run.Base+run.Count
	})
}

func (t *truth) arrive(p format.Partition, on format.LaneID) {
	trashed := t.chain(on).trash.Has(p.Topic)
	t.trash.count(movedInTrash, trashed)
	if t.log(p).lane = on; t.topics[p.Topic].nameReused && !trashed {
		t.failf("resurrected: %v comes to lane %d after another topic has taken its name", p, on)
	}
}

// giveName checks that no lane could put what is meant for a topic into another that has had its name.
func (t *truth) giveName(to format.TopicID) {
	for id, topic := range t.topics {
		if topic.name == t.topics[to].name {
			topic.nameReused = id != to
		}
	}
	for _, p := range slices.SortedFunc(maps.Keys(t.logs), format.Partition.Compare) {
		if l := t.logs[p]; l.lane != noLane && t.topics[p.Topic].nameReused && !t.chain(l.lane).trash.Has(p.Topic) {
			t.failf("resurrected: the name of %v is taken while lane %d still holds it", p, l.lane)
		}
	}
}

// move takes a partition off its lane at a release, and onto another at the first adoption of that.
func (t *truth) move(segment *format.Segment) {
	if release := segment.Upkeep.Release; release != nil {
		t.unadopted[format.SlotKey(segment.Lane, segment.At)] = release.Destinations()
		for _, moved := range release.Parcel.Partitions {
			t.tracef("truth: lane %d releases %v at %v", segment.Lane, moved.State.Partition, segment.At)
			t.noteRelease(&moved.State)
			l := t.log(moved.State.Partition)
			l.lane, l.release = noLane, format.LaneSlot{Lane: segment.Lane, At: segment.At}
		}
	}
	for _, adoption := range segment.Upkeep.Adoptions {
		key := format.SlotKey(adoption.From.Lane, adoption.From.At)
		t.unadopted[key] = slices.DeleteFunc(t.unadopted[key], func(lane format.LaneID) bool { return lane == segment.Lane })
		for _, moved := range adoption.Parcel.Partitions {
			if l := t.log(moved.State.Partition); l.lane == noLane && l.release == adoption.From {
				t.tracef("truth: lane %d adopts %v at %v", segment.Lane, moved.State.Partition, segment.At)
				t.arrive(moved.State.Partition, segment.Lane)
			}
		}
	}
}

// store takes a batch, and the same with its rows.
func (t *truth) store(p format.Partition, b batch.Batch, stored []byte, by ownerID) {
	l, sent := t.log(p), t.sentIn(t.topics[p.Topic], b, stored)
	for part := range batch.All(sent) {
		t.append(p, part, by)
	}
	l.batches = append(l.batches, storedBatch{b, stored[len(b):], sent, t.now, l.bytesFrom(0)})
}

// append holds the log to its promises: dense offsets, and each batch whole, once and in order.
func (t *truth) append(p format.Partition, b batch.Batch, by ownerID) {
	const placedBytes = 16 // the part of a batch that a node may change
	if b.Transactional() {
		t.appendTransactional(p, b, by)
		return
	}
	l, sent := t.log(p), t.sent[idOf(b)]
	t.tracef("truth: %v is at offset %d of %v, by %v", sent, b.BaseOffset(), p, by)
	switch {
	case sent == nil || !bytes.Equal(b[placedBytes:], sent.bytes[placedBytes:]):
		t.failf("torn: offset %d of %v holds what nobody sent", b.BaseOffset(), p)
	case sent.producer.partition != p:
		t.failf("misplaced: %v, meant for %v, is in %v", sent, sent.producer.partition, p)
	case l.lane != by.lane:
		t.failf("two owners: lane %d appends to %v, which is on lane %d", by.lane, p, l.lane)
	case b.BaseOffset() != l.end:
		t.failf("offsets not dense: %v ends at %d, and is given a batch at %d", p, l.end, b.BaseOffset())
	case sent.stored():
		t.failf("duplicate: %v is at offsets %d and %d of %v", sent, sent.offset, l.end, p)
	case sent.previous != nil && !sent.previous.stored():
		t.failf("reordered: %v is stored before %v", sent, sent.previous)
	case sent.via != nil && sent.via.newestStored > b.BaseSequence():
		t.failf("reordered: %v is stored after a later one of its connection", sent)
	case sent.producer.routed && sent.overtaken():
		t.failf("reordered: %v is stored after a later one that went another way", sent)
	case sent.denials == sent.tries:
		t.failf("false denial: %v is stored, and its producer has been told that it is not", sent)
	case len(l.batches) > 0 && b.LeaderEpoch() < l.batches[len(l.batches)-1].LeaderEpoch():
		t.failf("leader epoch falls: to %d at offset %d of %v", b.LeaderEpoch(), l.end, p)
	}
	t.leads(p, b.LeaderEpoch(), by)
	sent.producer.storedBatches++
	if sent.offset, sent.storedAs = l.end, sent.producer.storedBatches; sent.via != nil {
		sent.via.newestStored, sent.producer.stored = b.BaseSequence(), append(sent.producer.stored, sent)
	}
	l.end = b.NextOffset()
}

// leads checks that a leader epoch is never that of two ownerships.
func (t *truth) leads(p format.Partition, leaderEpoch int32, by ownerID) {
	leaders := t.log(p).leaders
	if other, known := leaders[leaderEpoch]; known && other != by {
		t.failf("leader epoch shared: %d of %v belongs to %v and to %v", leaderEpoch, p, other, by)
	}
	leaders[leaderEpoch] = by
}

// trim checks that DeleteRecords, or some retention while it was in force, lets the events go.
func (t *truth) trim(p format.Partition, start int64) {
	l := t.log(p)
	if start <= l.start {
		return
	}
	t.tracef("truth: %v starts at %d", p, start)
	if l.start = start; start <= l.deletable {
		return
	}
	newest := l.from(start - 1)[0]
	for _, s := range t.topics[p.Topic].settings {
		age := min(s.until, t.now) - newest.at
		if !s.Deletes {
			continue
		}
		if t.count(trimmedByAge, s.RetentionMillis >= 0 && age.Milliseconds() >= s.RetentionMillis) ||
			t.count(trimmedBySize, s.RetentionBytes >= 0 && l.bytesFrom(start) >= s.RetentionBytes) {
			return
		}
	}
	t.failf("deleted early: %v is trimmed to %d, past an event that is %v old, under %v", p, start, t.now-newest.at, t.topics[p.Topic].settings)
}

// shown checks batches that a client is given from an offset, and returns the next.
func (t *truth) shown(p format.Partition, offset int64, data []byte) (next int64) {
	return t.matches(p, offset, data, false)
}

// kept is [truth.shown] for what has been read from the store, where each merged batch must have its rows.
func (t *truth) kept(p format.Partition, offset int64, data []byte) (next int64) {
	return t.matches(p, offset, data, true)
}

func (t *truth) matches(p format.Partition, offset int64, data []byte, withRows bool) (next int64) {
	l := t.log(p)
	offset, data = t.shownOfBase(l, offset, batch.From(data, offset))
	for _, stored := range l.from(offset) {
		if !bytes.HasPrefix(data, stored.Batch) {
			break
		}
		if data = data[len(stored.Batch):]; withRows {
			if !bytes.HasPrefix(data, stored.rows) {
				t.failf("lost rows: the merged batch at offset %d of %v is kept without them", stored.BaseOffset(), p)
			}
			data = bytes.TrimPrefix(data, stored.rows)
		}
		offset = stored.NextOffset()
	}
	if len(data) > 0 {
		t.failf("wrong read: what is shown at offset %d of %v is not what is durable there", offset, p)
	}
	return offset
}

// told checks that the bounds in an answer are durable, and notes that clients may know of them.
func (t *truth) told(p format.Partition, start, end int64) {
	l := t.log(p)
	if start > l.start || end > l.end {
		t.failf("not durable: %v is said to hold offsets %d to %d, but holds %d to %d", p, start, end, l.start, l.end)
	}
	l.toldStart, l.toldEnd = max(l.toldStart, start), max(l.toldEnd, end)
}
