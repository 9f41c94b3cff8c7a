package group

import (
	"bytes"
	"encoding/hex"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
)

// Bounds on what clients can make a shard hold.
const (
	// maxShardBytes is of records, each counted with recordOverheadBytes. A full shard may still
	// double, as members take up their targets, and must then fit in one segment's head.
	maxShardBytes       = format.MaxHeadBytes / 3
	recordOverheadBytes = 64
	maxTimersBytes      = 24      // of the value in a watch's record
	maxMembers          = 10_000  // in a group, with those that were only offered an id
	maxMemberBytes      = 1 << 20 // of one member's subscriptions, and of its assignment
	maxNameBytes        = 1024    // of a group, member, instance, rack or protocol
	maxMetadataBytes    = 4096    // of a commit, as in Kafka
)

const never = time.Duration(math.MaxInt64)

// Catalog is this node's view of the topics, which may be behind but never goes back.
// A lookup returns nil for a topic that is deleted or not known yet.
type Catalog interface {
	TopicByName(name string) *catalog.Topic
	TopicByUUID(uuid [16]byte) *catalog.Topic
	TopicByID(id format.TopicID) *catalog.Topic
	AllTopics() []*catalog.Topic
	// TopicDeleted tells a deleted topic from one that this node has yet to hear of.
	TopicDeleted(id format.TopicID) bool
}

// A Ticket pairs a reply with its request. It is never zero.
type Ticket uint64

// A Request is one of this package's request types. The machine may keep its slices.
type Request interface {
	// apply replies to the ticket, or keeps it for a later step, or returns why it refuses.
	apply(m *Machine, ticket Ticket) error
}

// A Reply is an error, or the answer that the request's type names.
type Reply struct {
	Ticket Ticket
	Answer any
	Err    error
}

// Output is what one step asks of the shell. Steps go to the chain in their order.
type Output struct {
	// Records are to be written together.
	Records []format.GroupRecord
	// Held are to be sent once Records are written or, if there are none, after a Confirm.
	Held []Reply
	// Soft may be sent at once.
	Soft []Reply
}

// A Machine is one shard for one owner's term. It is thrown away when its chain fails.
type Machine struct {
	shard  format.Shard
	topics Catalog
	random *rand.ChaCha8
	groups map[string]*group
	// newestTopic is the highest id that has been seen in the catalog.
	newestTopic format.TopicID

	records map[string][]byte // as they will be once all output is committed
	bytes   int
	// maxBytes is less than maxShardBytes while the node is short of memory.
	maxBytes int
	// noRoomFor is a group that has been refused room, or made to wait for it. The shell clears it.
	noRoomFor string
	// version is the write version, as of the last tick.
	version format.Version

	clock
	noteDue   bool          // at the next tick, whether or not its turn has come
	wake      time.Duration // no group has a deadline before this
	nextSweep time.Duration
	storeTime time.Time // zero if unknown
	// awaitsSweep says that some group will be dropped if a later sweep agrees with the last.
	awaitsSweep bool

	out Output
}

// NewMachine loads a shard's committed records. It keeps the map. Member ids are drawn from
// the seed, which must differ for each owner.
func NewMachine(shard format.Shard, records map[string][]byte, topics Catalog, storeTime time.Time, seed [32]byte) (*Machine, error) {
	if records == nil {
		records = map[string][]byte{}
	}
	m := &Machine{
		shard: shard, topics: topics, random: rand.NewChaCha8(seed),
		groups: map[string]*group{}, records: records, storeTime: storeTime, noteDue: true, maxBytes: maxShardBytes,
		version: format.Newest,
	}
	if err := m.load(); err != nil {
		return nil, err
	}
	return m, nil
}

// Handle takes a request. Its reply is in this step's output or a later one's.
func (m *Machine) Handle(ticket Ticket, request Request) Output {
	if err := request.apply(m, ticket); err != nil {
		m.refuse(ticket, err)
	}
	return m.takeOutput()
}

// Tick lets time pass. The caller sets note once in each noteInterval, for all its shards at once
// so that they share a put.
//
// The first tick does all that is periodic, since a term may end before its turn would come.
func (m *Machine) Tick(elapsed time.Duration, storeTime time.Time, note bool) Output {
	m.clock.tick(elapsed, storeTime)
	m.storeTime = storeTime
	if m.now >= m.wake {
		m.wakeGroups()
	}
	if m.now >= m.nextSweep {
		m.nextSweep = m.now + sweepInterval
		m.sweep()
	}
	if note || m.noteDue {
		m.noteDue = false
		m.note()
	}
	return m.takeOutput()
}

func (m *Machine) wakeGroups() {
	m.wake = never
	var due []string
	for name, g := range m.groups {
		if g.wake <= m.now {
			due = append(due, name)
		} else {
			m.wake = min(m.wake, g.wake)
		}
	}
	slices.Sort(due)
	for _, name := range due {
		g := m.groups[name]
		g.wake = never
		g.membership.tick()
	}
}

func (m *Machine) takeOutput() Output {
	out := m.out
	m.out, out.Records = Output{}, lastOfEachKey(out.Records)
	return out
}

// lastOfEachKey bounds a step by the size of the shard, however often a request repeats itself.
// A step is committed whole, so nobody could have seen the earlier values.
func lastOfEachKey(records []format.GroupRecord) []format.GroupRecord {
	if len(records) < 2 {
		return records
	}
	places, kept := make(map[string]int, len(records)), records[:0]
	for _, record := range records {
		if place, repeated := places[record.Key]; repeated {
			kept[place] = record
		} else {
			places[record.Key], kept = len(kept), append(kept, record)
		}
	}
	clear(records[len(kept):])
	return kept
}

func (m *Machine) answer(ticket Ticket, answer any) {
	m.out.Held = append(m.out.Held, Reply{Ticket: ticket, Answer: answer})
}

func (m *Machine) refuse(ticket Ticket, err error) {
	m.out.Held = append(m.out.Held, Reply{Ticket: ticket, Err: err})
}

// replySoftly is only for replies that would be harmless coming from a zombie. It still holds one
// whose request has made records.
func (m *Machine) replySoftly(reply Reply) {
	if len(m.out.Records) > 0 {
		m.out.Held = append(m.out.Held, reply)
	} else {
		m.out.Soft = append(m.out.Soft, reply)
	}
}

// put makes a record, unless the key has that value already. An empty value deletes the key.
func (m *Machine) put(key string, value []byte) {
	old := m.records[key]
	if bytes.Equal(old, value) {
		return
	}
	m.bytes += recordBytes(key, value) - recordBytes(key, old)
	if len(value) == 0 {
		delete(m.records, key)
	} else {
		m.records[key] = value
	}
	m.out.Records = append(m.out.Records, format.GroupRecord{Shard: m.shard, Key: key, Value: value})
}

// recordBytes charges a member for its watch in advance, so that a full shard can still store that.
func recordBytes(key string, value []byte) int {
	if len(value) == 0 {
		return 0
	}
	size := len(key) + len(value) + recordOverheadBytes
	switch recordKind(key[0]) {
	case watchRecord, clockRecord:
		return 0
	case offerRecord, classicMemberRecord, consumerMemberRecord:
		return size + len(key) + maxTimersBytes + recordOverheadBytes
	}
	return size
}

// hasRoom says whether the shard may grow by so many bytes. A full shard still takes whatever
// does not grow it, so that the groups it has go on working.
func (m *Machine) hasRoom(growth int) bool {
	return growth <= 0 || m.bytes+growth <= m.maxBytes
}

func (m *Machine) noteNewestTopic() {
	for _, topic := range m.topics.AllTopics() {
		m.newestTopic = max(m.newestTopic, topic.ID)
	}
}

// newMemberID starts with a name that an operator will recognise, as Kafka's do.
func (m *Machine) newMemberID(name string) string {
	var unique [16]byte
	_, _ = m.random.Read(unique[:]) // never fails
	suffix := "-" + hex.EncodeToString(unique[:])
	if len(name)+len(suffix) > maxNameBytes {
		name = "member"
	}
	return name + suffix
}

func sortedKeys[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }

// sortedValues is a snapshot in the order of the keys, so the map may change during the loop.
func sortedValues[V any](m map[string]V) []V {
	values := make([]V, 0, len(m))
	for _, key := range sortedKeys(m) {
		values = append(values, m[key])
	}
	return values
}

func anyTooLong(names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return len(name) > maxNameBytes })
}
