package transaction

import (
	"fmt"
	"math"
	"time"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// A key begins with its kind. The numbers are stored, and never change.
//
//	key             value, after recordVersion
//	16 id           epochs, last outcome, serial, timeout, last use, whether it is tainted, is doomed or has moved on; its maker, if that is known
//	17 id, part     epoch, serial, term, when it was enlisted and how long it has run, its outcome if that is an abort
//	17 id, place    the same, under a placeholder's name: the place has been added
//	18 id, place    nothing: the place has been swept
const (
	idRecord    = 16
	partRecord  = 17
	sweptRecord = format.LastTransactionKind

	// The kinds that are kept for this tenant.
	firstKind, lastKind = 16, 31
)

// recordVersion is the newest that this build reads, and the one that it writes.
const recordVersion = 1

// How long a part has run is kept above the bits of its date, since earlier builds refuse a record with more fields.
// They take the two for a date to come, and so start the timeout again, as they did while the time was unknown.
const dateBits, ranGrain = 43, 10 * time.Millisecond

// These are bits above an id's last use, for the same reason. Earlier builds take that for a date to come, and clear them when they next save the id.
const recordsAdds, isDoomed, hasMovedOn = 1 << 40, 1 << 41, 1 << 42

// placeholder names the record of an added place. Earlier builds take it for a part that never landed, and drop it with its transaction.
func placeholder(p part.Place) part.Name { return part.Name{Place: p, First: 1<<62 - 1} }

// idOverheadBytes and partOverheadBytes are charged in place of a value's length, and cover the machine's memory too.
// So only a new id or part needs room, and a transaction can always end.
const idOverheadBytes, partOverheadBytes = 448, 256

var sweptValue = []byte{recordVersion}

func recordBytes(key string, value []byte) int {
	switch key[0] {
	case idRecord:
		return len(key) + idOverheadBytes
	case partRecord:
		return len(key) + partOverheadBytes
	}
	return shard.RecordBytes(key, value)
}

func (t *id) beginKey(kind uint64) *format.Encoder {
	const usualBytes = 16
	e := &format.Encoder{Buf: make([]byte, 0, len(t.name)+usualBytes)}
	e.Uint(kind)
	e.Text(t.name)
	return e
}

func (t *id) partKey(name part.Name) string {
	e := t.beginKey(partRecord)
	name.Encode(e)
	return string(e.Buf)
}

func (t *id) sweptKey(p part.Place) string {
	e := t.beginKey(sweptRecord)
	p.Encode(e)
	return string(e.Buf)
}

func beginValue() *format.Encoder {
	const usualBytes = 32
	return &format.Encoder{Buf: append(make([]byte, 0, usualBytes), recordVersion)}
}

func (m *machine) add(name string) *id {
	t := &id{machine: m, name: name, previous: NoEpoch, lastEpoch: NoEpoch, stored: NoEpoch, nonce: m.random.Uint64()}
	m.ids[name] = t
	return t
}

// save records the id's own fields, if they have changed.
func (t *id) save() {
	t.usedAt = minutes(t.machine.latest)
	e := beginValue()
	encodeEpoch(e, t.current)
	encodeEpoch(e, t.previous)
	encodeEpoch(e, t.lastEpoch)
	e.Uint(uint64(t.last))
	e.Uint(uint64(t.serial))
	e.Uint(uint64(t.timeout.Milliseconds()))
	use := uint64(t.usedAt)
	if !t.addsUnknown {
		use |= recordsAdds
	}
	if t.doomed {
		use |= isDoomed
	}
	if t.movedOn {
		use |= hasMovedOn
	}
	e.Uint(use)
	e.Bool(t.tainted)
	if t.maker != "" {
		e.Text(t.maker)
	}
	t.put(e.Buf)
}

func (t *id) put(value []byte) {
	m, key := t.machine, string(t.beginKey(idRecord).Buf)
	m.idBytes += m.state.Growth(key, value)
	m.state.Put(key, value)
}

func (t *id) load(d *format.Decoder) {
	t.current, t.previous, t.lastEpoch = decodeEpoch(d), decodeEpoch(d), decodeEpoch(d)
	t.last, t.serial = outcome(d.UintUpTo(uint64(fenced))), d.Uint62()
	t.timeout, t.usedAt, t.tainted = time.Duration(d.Uint31())*time.Millisecond, d.Uint62(), d.Bool()
	t.addsUnknown, t.doomed, t.movedOn = t.usedAt&recordsAdds == 0, t.usedAt&isDoomed != 0, t.usedAt&hasMovedOn != 0
	t.usedAt &^= recordsAdds | isDoomed | hasMovedOn
	if d.More() {
		t.maker = d.Text()
	}
}

func (t *id) savePart(e *enlistment) { t.machine.state.Put(t.partKey(e.name), encodePart(e)) }

func encodePart(p *enlistment) []byte {
	e := beginValue()
	encodeEpoch(e, p.epoch)
	e.Uint(uint64(p.serial))
	e.Uint(uint64(p.term))
	e.Uint(uint64(p.ran/ranGrain)<<dateBits | uint64(p.since))
	e.Uint(uint64(p.outcome))
	return e.Buf
}

func decodePart(name part.Name, d *format.Decoder) *enlistment {
	e := &enlistment{
		name: name, epoch: decodeEpoch(d), serial: d.Uint62(), term: part.Term(d.Uint31()), since: d.Uint62(),
		outcome: outcome(d.UintUpTo(uint64(fenced))), stored: true,
	}
	e.since, e.ran = e.since&(1<<dateBits-1), time.Duration(e.since>>dateBits)*ranGrain
	return e
}

// loadPart gives an open part what is left of its time by the store's clock, or else by its owners' count.
func (t *id) loadPart(name part.Name, d *format.Decoder) {
	e := decodePart(name, d)
	switch m := t.machine; {
	case e.outcome != undecided:
	case e.serial < t.serial:
		e.outcome = committed
	case name == placeholder(name.Place):
		t.markAdded(name.Place)
		return
	case e.since == 0 || m.storeTime.IsZero():
		e.due, e.undated, m.undated = max(t.timeout-e.ran, 0), true, true
	default:
		e.due = t.timeLeft(e)
	}
	if t.parts == nil {
		t.parts = map[part.Name]*enlistment{}
	}
	t.parts[name], e.maybeMarked = e, e.outcome != undecided
	t.wakeAt(e.due)
}

func encodeEpoch(e *format.Encoder, epoch Epoch) {
	e.Int(epoch.ProducerID)
	e.Uint(uint64(uint16(epoch.Number)))
}

func decodeEpoch(d *format.Decoder) Epoch { return Epoch{d.Int(), int16(d.UintUpTo(math.MaxUint16))} }

// load distrusts every connection that exists, since it cannot know which of them the last owner did.
func (m *machine) load() error {
	gate := part.Gate{At: m.config.Now()}
	for _, key := range m.state.Keys() {
		if err := m.loadRecord(key, m.state.Get(key), gate); err != nil {
			return fmt.Errorf("record %q: %w", key, err)
		}
	}
	return nil
}

func (m *machine) loadRecord(rawKey string, rawValue []byte, gate part.Gate) error {
	key, value := format.NewDecoder([]byte(rawKey)), format.NewDecoder(rawValue)
	if value.Uint() > recordVersion {
		return format.ErrTooNew
	}
	kind, name := key.Uint(), key.Text()
	switch t := m.ids[name]; {
	case kind == idRecord:
		t = m.add(name)
		t.load(value)
		t.gate, t.initGate, t.inherited, m.idBytes = gate, gate, true, m.idBytes+recordBytes(rawKey, rawValue)
	case t == nil:
		key.Fail("no such id")
	case kind == partRecord:
		t.loadPart(part.DecodeName(key), value)
	case kind == sweptRecord:
		t.markSwept(part.DecodePlace(key))
	default:
		return format.ErrTooNew
	}
	if err := key.Finish(); err != nil {
		return err
	}
	return value.Finish()
}
