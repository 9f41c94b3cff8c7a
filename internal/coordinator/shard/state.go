package shard

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"

	"driftlog/internal/format"
)

const (
	// MaxBytes bounds what one shard's tenants are charged together. A tenant may go beyond it for
	// what it cannot refuse, up to twice as much, for the shard must fit in one segment's head. See also [State.HasRoomBeside].
	MaxBytes = format.MaxHeadBytes / 3
	// RecordOverheadBytes is what a record takes in memory beside its key and value.
	RecordOverheadBytes = 64

	maxAwaited = 4096
)

// RecordBytes is the usual [Tenant.Charge].
func RecordBytes(key string, value []byte) int { return len(key) + len(value) + RecordOverheadBytes }

// A Ticket pairs a reply with its request. It is never zero.
type Ticket uint64

// A Reply is an error, or an answer of the type that was asked for.
type Reply struct {
	Ticket Ticket
	Answer any
	Err    error
}

// A State is a machine's records and its way to reply. It may be used only while the machine is
// being loaded, asked, told or ticked.
type State struct {
	tenant   *Tenant[Machine]
	contents *contents
}

// Keys are the tenant's own, sorted.
func (s *State) Keys() (keys []string) {
	for key := range s.contents.records {
		if s.tenant.owns(key) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// Get returns the value that a key will have once all is committed, or nil. It must not be modified.
func (s *State) Get(key string) []byte {
	if !s.tenant.owns(key) {
		panic(fmt.Sprintf("shard: key %q is not this tenant's", key))
	}
	return s.contents.records[key]
}

// Put makes a record, unless the key has that value already. An empty value deletes the key.
// It never refuses: a machine asks HasRoom before it changes anything.
func (s *State) Put(key string, value []byte) {
	c, old := s.contents, s.Get(key)
	if bytes.Equal(old, value) {
		return
	}
	c.growRecord(s.tenant, key, s.charge(key, value)-s.charge(key, old))
	if len(value) == 0 {
		delete(c.records, key)
	} else {
		c.records[key] = value
	}
	c.out.records = append(c.out.records, format.ShardRecord{Shard: c.id, Key: key, Value: value})
}

// Growth is how much more the shard would be charged after that Put.
func (s *State) Growth(key string, value []byte) int {
	return s.charge(key, value) - s.charge(key, s.Get(key))
}

func (s *State) charge(key string, value []byte) int {
	if len(value) == 0 {
		return 0
	}
	return s.tenant.Charge(key, value)
}

// Bytes is what all the shard's tenants are charged.
func (s *State) Bytes() int { return s.contents.bytes }

// HasShare is HasRoom if the other shards all grow by as much. It is for what is spread evenly over them, and is to leave room for others.
func (s *State) HasShare(growth int) bool { return s.contents.bytes+growth <= s.contents.shareBytes }

// Backlogged says that the host has many records that are not committed yet. Room bounds only a key's newest
// value, so a machine must then put off whatever a client could rewrite without end, and is not charged for.
func (s *State) Backlogged() bool { return s.contents.backlog > 1.0/backlogDivisor }

// Swamped says that there are more such records than requests could be charged for. A request's charge ends when it
// times out, and its records wait on for the store. So a machine must then put off the rest of its clients' changes too.
func (s *State) Swamped() bool { return s.contents.backlog > 1 }

// NoteNoRoom sees that the operator is told who was refused room, or made to wait for it.
// Nothing else shows that a shard is full.
func (s *State) NoteNoRoom(who slog.Attr) { s.contents.noRoomFor = who }

// Reply is held under the package's one rule.
func (s *State) Reply(reply Reply) { s.contents.out.held = append(s.contents.out.held, reply) }

// ReplySoftly does not wait for the store, and is only for replies that would be harmless coming
// from a zombie. It still holds one whose request has made records.
func (s *State) ReplySoftly(reply Reply) {
	if out := &s.contents.out; len(out.records) > 0 {
		s.Reply(reply)
	} else {
		out.soft = append(out.soft, reply)
	}
}

// ReplyNow is for a reply that rests only on what [State.Afterwards] has shown to be committed.
func (s *State) ReplyNow(reply Reply) { s.contents.out.soft = append(s.contents.out.soft, reply) }

// Afterwards calls do when a reply that was made now could leave, or never if the shard closes first.
// It is how a machine learns what it may tell other nodes. do has the shard's turn, and may use only ReplyNow of the State.
func (s *State) Afterwards(do func()) {
	s.contents.out.afterwards = append(s.contents.out.afterwards, do)
	s.contents.awaited++
}

// Congested says that many calls of Afterwards wait for the store. A machine must then ignore what will be asked again.
func (s *State) Congested() bool { return s.contents.awaited >= maxAwaited }

// contents is one shard's records and machines. It has no lock or clock, and is thrown away when
// its chain fails.
type contents struct {
	id       format.Shard
	machines []Machine // in the order of the host's tenants

	records map[string][]byte // as they will be once all output is committed
	bytes   int
	// lastingBytes is the part of that in records of [Tenant.Lasting] kinds.
	lastingBytes int
	// room is the host's, and counts bytes for as long as the shard is open.
	room *room
	// baseBytes is what bytes was when room.openings was baseOpenings.
	baseBytes    int
	baseOpenings int64
	// shareBytes is how far it may grow with an even share of what the node has to spare.
	shareBytes int
	largest    largest
	// backlog is the host's uncommitted records, as a part of [Config.MaxBytes] and as of the request at hand.
	backlog float64
	// putOff says that [State.MayGrowNow] has said no, during the request at hand.
	putOff bool
	// noRoomFor has no key unless someone has lacked room. The host clears it.
	noRoomFor slog.Attr
	// awaited counts the calls of [State.Afterwards] that are still to be carried out.
	awaited int

	out output
}

// An output is what one request or tick asks of the chain.
type output struct {
	// records are to be written together.
	records []format.ShardRecord
	// held are to be sent once records are written or, if there are none, after a Confirm.
	held []Reply
	// afterwards are to be called as held are sent.
	afterwards []func()
	// soft may be sent at once.
	soft []Reply
}

func (out output) bytes() (bytes int64) {
	for _, record := range out.records {
		bytes += int64(RecordBytes(record.Key, record.Value))
	}
	return bytes
}

// load keeps the map. It refuses a key that no tenant has, as a tenant does a record that it cannot read.
func load(id format.Shard, records map[string][]byte, tenants []*Tenant[Machine], room *room, now Time) (*contents, error) {
	if records == nil {
		records = map[string][]byte{}
	}
	c := &contents{id: id, records: records, room: room, shareBytes: MaxBytes}
	for key, value := range records {
		i := slices.IndexFunc(tenants, func(t *Tenant[Machine]) bool { return t.owns(key) })
		if i < 0 {
			c.release()
			return nil, fmt.Errorf("record %q is of no kind that this build knows", key)
		}
		c.growRecord(tenants[i], key, tenants[i].Charge(key, value))
	}
	for _, tenant := range tenants {
		machine, err := tenant.Load(&State{tenant, c}, now)
		if err != nil {
			c.release()
			return nil, err
		}
		c.machines = append(c.machines, machine)
	}
	room.openings.Add(1)
	room.opened(id, c.bytes)
	return c, nil
}

func (c *contents) takeOutput() output {
	out := c.out
	c.out, out.records = output{}, lastOfEachKey(out.records)
	return out
}

// lastOfEachKey bounds a step by the size of the shard, however often a request repeats itself.
// A step is committed whole, so nobody could have seen the earlier values.
func lastOfEachKey(records []format.ShardRecord) []format.ShardRecord {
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
