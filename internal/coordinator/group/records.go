package group

import (
	"fmt"
	"math"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// A recordKind is the first field of a key. The numbers are stored, and never change.
//
//	key                          value, after recordVersion
//	1 group                      generation, idle since, protocol, that protocol's fields; its maker, if that is known
//	2 group, topic id, index     offset, leader epoch, metadata; its origin, if that is known
//	3 group, member              session timeout
//	4 group, member              instance, client, timeouts, protocols, assignment; marked if it may have a revocation half done
//	5 group, member              instance, rack, client, timeout, subscription, epochs, assignments; while it is settling beside a task, the end of that
//	6 group, member              the deadlines of its session and its task, while they run, marked if a join or a claim is open; while it is settling, the end of that
//	7                            the shard's clock, while anything depends on it
//	8 group, part                the producer whose transaction it is
//	9 group, part, partition     its place among the partition's pending offsets, and then as 2, with no origin
//	10                           the shard's term, once it has had a part
//
// Each commit and member has a record of its own, so that a change costs what it changes.
// A group's own record sorts, and so loads, before its others.
type recordKind uint8

const (
	groupRecord          recordKind = 1
	commitRecord         recordKind = 2
	offerRecord          recordKind = 3
	classicMemberRecord  recordKind = 4
	consumerMemberRecord recordKind = 5
	watchRecord          recordKind = format.WatchRecordKind
	clockRecord          recordKind = format.ClockRecordKind
	partRecord           recordKind = format.FirstTransactionKind
	pendingRecord        recordKind = 9
	termRecord           recordKind = 10
)

// The kinds that are kept for groups. A shard's other tenants have other first bytes in their keys.
const firstKind, lastKind = 1, 15

const clockKey, termKey = string(rune(clockRecord)), string(rune(termRecord))

// recordVersion is the newest that this build reads, and the one that it writes.
const recordVersion = 1

// The protocols, as a group's record names them.
const (
	classicProtocol  = 1
	consumerProtocol = 2
)

func beginKey(kind recordKind, group string) *format.Encoder {
	e := &format.Encoder{}
	e.Uint(uint64(kind))
	e.Text(group)
	return e
}

func groupKey(group string) string { return string(beginKey(groupRecord, group).Buf) }

func commitKey(group string, p format.Partition) string {
	e := beginKey(commitRecord, group)
	e.Partition(p)
	return string(e.Buf)
}

func memberKey(kind recordKind, group, member string) string {
	e := beginKey(kind, group)
	e.Text(member)
	return string(e.Buf)
}

func beginValue() *format.Encoder {
	e := &format.Encoder{}
	e.Uint(recordVersion)
	return e
}

func beginMarkedValue() *format.Encoder {
	e := &format.Encoder{}
	e.Uint(markedVersion)
	return e
}

// load builds the groups from the records. A deadline that is not among them starts afresh.
func (m *machine) load() error {
	keys := m.state.Keys()
	if i := slices.Index(keys, clockKey); i >= 0 {
		keys = slices.Insert(slices.Delete(keys, i, i+1), 0, clockKey) // every deadline needs it
	}
	for _, key := range keys {
		if err := m.loadRecord(key, m.state.Get(key)); err != nil {
			return fmt.Errorf("record %q: %w", key, err)
		}
	}
	for _, g := range m.groups {
		g.membership.resume()
		for _, w := range g.watches {
			w.unheard = true
		}
	}
	return nil
}

func (m *machine) loadRecord(rawKey string, rawValue []byte) error {
	key, value := format.NewDecoder([]byte(rawKey)), format.NewDecoder(rawValue)
	version := value.Uint()
	if version > recordVersion {
		return format.ErrTooNew
	}
	if rawKey == clockKey {
		m.clock = decodeClock(value)
		m.clock.resume(m.storeTime)
		return value.Finish()
	}
	if rawKey == termKey {
		m.parts.term = part.Term(value.UintUpTo(math.MaxInt32 - 1))
		return value.Finish()
	}
	kind, name := recordKind(key.UintUpTo(math.MaxUint8)), key.Text()
	g := m.groups[name]
	switch {
	case kind == groupRecord:
		g = m.group(name)
		decodeGroup(value, g)
		m.groups[name] = g
	case g == nil:
		key.Fail("no such group")
	case kind == commitRecord:
		p := key.Partition()
		g.commits[p] = keptCommit{decodeCommit(value, p), m.inherit(decodeOrigin(value))}
	case kind == partRecord:
		g.loadPart(key, value)
	case kind == pendingRecord:
		g.loadPending(key, value)
	case kind == watchRecord:
		if w := g.watches[key.Text()]; w != nil {
			w.load(value, version == markedVersion)
		} else {
			key.Fail("no such member")
		}
	default:
		g.membership.load(kind, key.Text(), value, version == markedVersion)
	}
	if err := key.Finish(); err != nil {
		return err
	}
	return value.Finish()
}

func encodeGroup(g *group) []byte {
	e := beginValue()
	e.Uint(uint64(g.generation))
	e.Uint(uint64(g.idleSince))
	g.membership.encode(e)
	if g.maker != "" {
		e.Text(g.maker)
	}
	return e.Buf
}

func decodeGroup(d *format.Decoder, g *group) {
	g.generation, g.idleSince = d.Uint31(), d.Uint62()
	switch protocol := d.Uint(); protocol {
	case classicProtocol:
		g.membership = decodeClassic(d, g)
	case consumerProtocol:
		g.membership = decodeConsumer(d, g)
	default:
		d.Fail("unknown protocol %d", protocol)
	}
	if d.More() {
		g.maker = d.Text()
	}
}

func encodeCommit(commit Commit) []byte {
	return appendCommit(beginValue(), commit)
}

func appendCommit(e *format.Encoder, commit Commit) []byte {
	e.Int(commit.Offset)
	e.Int(int64(commit.LeaderEpoch))
	e.Text(commit.Metadata)
	return e.Buf
}

func decodeCommit(d *format.Decoder, p format.Partition) Commit {
	return Commit{Partition: p, Offset: d.Int(), LeaderEpoch: int32(d.Int()), Metadata: d.Text()}
}

func (m *machine) encodeKept(commit keptCommit) []byte {
	e := beginValue()
	appendCommit(e, commit.Commit)
	if o := commit.origin; o != nil && m.writeVersion != nil && m.writeVersion().Has(format.CommitOrigins) {
		e.Uint(o.ID)
		e.Checksum(o.member)
		e.Int(int64(o.generation))
		e.Bool(o.settled)
	}
	return e.Buf
}

// decodeOrigin reads what follows a commit, and returns nil if nothing does.
func decodeOrigin(d *format.Decoder) *commitOrigin {
	if !d.More() {
		return nil
	}
	return &commitOrigin{Connection: part.Connection{ID: d.Uint()}, member: d.Checksum(), generation: int32(d.Int()), settled: d.Bool()}
}

func (c *classic) encode(e *format.Encoder) {
	e.Uint(classicProtocol)
	e.Uint(uint64(c.phase))
	e.Text(c.protocolType)
	e.Text(c.protocol)
	e.Text(c.leader)
}

func decodeClassic(d *format.Decoder, g *group) *classic {
	c := newClassic(g)
	c.phase = phase(d.UintUpTo(uint64(stable)))
	c.protocolType, c.protocol, c.leader = d.Text(), d.Text(), d.Text()
	return c
}

func (c *classic) load(kind recordKind, id string, d *format.Decoder, marked bool) {
	switch kind {
	case offerRecord:
		c.offers[id] = offer{watch: c.watch(id, decodeTimeout(d))}
	case classicMemberRecord:
		member := decodeClassicMember(d, id)
		if c.members[id] != nil || c.static(member.instance) != nil {
			d.Fail("a second member with one name")
		}
		member.halfDone = marked
		c.add(member)
	default:
		d.Fail("kind %d in a classic group", kind)
	}
}

// resume asks every member to join or sync, since any that had done so was waiting on the last
// owner. One that had not keeps the deadline that it had. See also [classic.joinedElsewhere].
func (c *classic) resume() {
	c.recallRevocations()
	for _, member := range c.members {
		member.expectQuestions(member.partitions())
	}
	if c.phase != joining && c.phase != syncing {
		return
	}
	timeout := c.enter(c.phase)
	for _, member := range c.members {
		if !member.task.running() {
			member.startTask(timeout)
		}
	}
}

func encodeOffer(sessionTimeout time.Duration) []byte {
	e := beginValue()
	encodeTimeout(e, sessionTimeout)
	return e.Buf
}

func encodeClassicMember(member *classicMember) []byte {
	e := beginValue()
	if member.halfDone {
		e = beginMarkedValue()
	}
	e.Text(member.instance)
	encodeClient(e, member.client)
	encodeTimeout(e, member.sessionTimeout)
	encodeTimeout(e, member.rebalanceTimeout)
	format.EncodeList(e, member.protocols, func(e *format.Encoder, p Protocol) {
		e.Text(p.Name)
		e.Bytes(p.Metadata)
	})
	e.Bytes(member.assignment)
	return e.Buf
}

func decodeClassicMember(d *format.Decoder, id string) *classicMember {
	return &classicMember{
		id: id, instance: d.Text(), client: decodeClient(d),
		sessionTimeout: decodeTimeout(d), rebalanceTimeout: decodeTimeout(d),
		protocols:  format.DecodeList(d, func(d *format.Decoder) Protocol { return Protocol{d.Text(), d.Bytes()} }),
		assignment: d.Bytes(),
	}
}

func encodeClient(e *format.Encoder, client Client) {
	e.Text(client.ID)
	e.Text(client.Host)
}

func decodeClient(d *format.Decoder) Client { return Client{d.Text(), d.Text()} }

func encodeTimeout(e *format.Encoder, timeout time.Duration) { e.Uint(uint64(timeout.Milliseconds())) }

func decodeTimeout(d *format.Decoder) time.Duration {
	return time.Duration(d.Uint31()) * time.Millisecond
}
