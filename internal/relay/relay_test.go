package relay

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

const eventBytes = 1000

// batchAt has a real length, offset and count, which is all that a relay looks at.
func batchAt(offset int64) []byte {
	const lengthAt, lengthEnd, countAt = 8, 12, 57
	b := make(batch.Batch, eventBytes)
	binary.BigEndian.PutUint32(b[lengthAt:], eventBytes-lengthEnd)
	binary.BigEndian.PutUint32(b[countAt:], 1)
	b.Place(offset, 0)
	return b
}

// A pair is the owner of one partition and its relay, in virtual time.
type pair struct {
	*testing.T
	relay                      *Relay
	ownerChanged, relayChanged lane.Signal

	mu     sync.Mutex
	extent lane.Extent
	lost   bool
	thawed chan struct{} // nil unless the owner is frozen
}

func withPair(t *testing.T, test func(*pair)) {
	synctest.Test(t, func(t *testing.T) {
		p := &pair{T: t, extent: lane.Extent{LeaderEpoch: 3, ColdEnd: 10, End: 30, Root: &format.Root{KeptFrom: 20}}}
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(feedSilence)
		defer cancel()
		steering, self := NewSteering(0), &format.Member{ID: 2}
		steering.assign(0, &reader{}, self)
		source := NewSource(p, &p.ownerChanged, steering)
		p.relay = New(Config{MemoryBytes: 5 * (eventBytes + runOverheadBytes), Changed: &p.relayChanged,
			Dial: func(ctx context.Context, _ *format.Member) (net.Conn, error) {
				near, far := net.Pipe()
				go source.Serve(ctx, self.ID, far)
				return near, nil
			}})
		p.relay.mu.Lock()
		p.relay.startFeed(ctx, p.relay.copies.start(format.Partition{}, &format.Member{ID: 1, Broker: 7}))
		p.relay.mu.Unlock()
		synctest.Wait()
		test(p)
	})
}

func (p *pair) Excerpt(r *lane.Read, _ bool) lane.Extent {
	p.mu.Lock()
	extent, lost, thawed := p.extent, p.lost, p.thawed
	p.mu.Unlock()
	if thawed != nil {
		<-thawed
	}
	if lost {
		r.Err = lane.ErrNotOwner
		return lane.Extent{}
	}
	if r.Offset < extent.ColdEnd {
		r.Offset = extent.End
	}
	for offset := r.Offset; offset < extent.End; offset++ {
		r.Take(batchAt(offset), r.MaxBytes, false)
	}
	return extent
}

func (p *pair) change(edit func()) {
	p.mu.Lock()
	edit()
	p.mu.Unlock()
	p.ownerChanged.Raise()
	synctest.Wait()
}

func (p *pair) commit(events int) {
	for range events {
		p.change(func() { p.extent.End++ })
	}
}

func (p *pair) read(leaderEpoch int32, offset int64) *lane.Read {
	read := &lane.Read{LeaderEpoch: leaderEpoch, Offset: offset, MaxBytes: 1 << 20}
	p.relay.Read(read, read.MaxBytes, true)
	return read
}

func (p *pair) wantEvents(from, end int64) {
	p.Helper()
	read := p.read(3, from)
	if next, dense := follow(from, bytes.Join(read.Batches, nil)); read.Err != nil || !dense || next != end || read.End != end {
		p.Fatalf("from %d came up to %d of %d, and %v", from, next, read.End, read.Err)
	}
}

func (p *pair) wantSentBack(leaderEpoch int32, offset int64) {
	p.Helper()
	if read := p.read(leaderEpoch, offset); read.Err != lane.ErrNotOwner {
		p.Fatalf("offset %d in leader epoch %d gave %d bytes and %v", offset, leaderEpoch, read.Bytes, read.Err)
	}
}

func TestARelayServesWhatItHasAndSendsTheRestBack(t *testing.T) {
	withPair(t, func(p *pair) {
		p.commit(3)
		p.wantEvents(30, 33)
		p.wantEvents(33, 33)
		if !p.read(3, 9).Cold() {
			p.Error("what is only in packs is not read from them")
		}
		p.wantSentBack(3, 10) // packed, but the owner needs no get for it
		p.wantSentBack(3, 29)
		p.wantSentBack(3, 34) // only the owner may call it out of range
		p.wantSentBack(2, 30)
		p.wantSentBack(4, 30)
		if owner, ok := p.relay.SteeredFrom(format.Partition{}, 3); !ok || owner != 7 {
			p.Errorf("readers are sent back to %d, %v", owner, ok)
		}
	})
}

func TestARelayKeepsOnlyTheNewest(t *testing.T) {
	withPair(t, func(p *pair) {
		p.commit(20)
		p.wantEvents(45, 50)
		p.wantSentBack(3, 44)
	})
}

func TestARelayStartsAfreshAfterAGap(t *testing.T) {
	withPair(t, func(p *pair) {
		p.commit(2)
		p.change(func() { p.extent.ColdEnd, p.extent.End = 40, 40 })
		time.Sleep(2 * PollHold)
		p.commit(1)
		p.wantEvents(40, 41)
		p.wantSentBack(3, 35)
	})
}

func TestARelayOfAnIdlePartitionStaysCurrent(t *testing.T) {
	withPair(t, func(p *pair) {
		changed := p.relayChanged.Next()
		select {
		case <-changed:
			p.Fatal("its readers were woken")
		case <-time.After(time.Minute):
		}
		p.wantEvents(30, 30)
	})
}

func TestWaitingReadersAreSentBackWhenTheOwnerFallsSilent(t *testing.T) {
	withPair(t, func(p *pair) {
		changed := p.relayChanged.Next()
		p.change(func() { p.thawed = make(chan struct{}) })
		time.Sleep(maxStaleness)
		synctest.Wait()
		select {
		case <-changed:
		default:
			p.Error("they were not woken")
		}
		p.wantSentBack(3, 30)

		// The answer that comes now is as old as the pause.
		late := p.thawed
		p.change(func() { p.thawed = make(chan struct{}); close(late) })
		time.Sleep(time.Millisecond)
		p.wantSentBack(3, 30)
		p.change(func() { close(p.thawed) })
		time.Sleep(2 * PollHold)
		p.wantEvents(30, 30)
	})
}

func TestReadersAreSentBackAtOnceWhenTheOwnerLosesThePartition(t *testing.T) {
	withPair(t, func(p *pair) {
		p.commit(1)
		p.change(func() { p.lost = true })
		p.wantSentBack(3, 30)
	})
}

func FuzzWire(f *testing.F) {
	var answer bytes.Buffer
	extent := lane.Extent{End: 6, Root: &format.Root{KeptFrom: 2}}
	updates := []update{{held: true, extent: extent, newRoot: true, base: 5, next: 6, batches: [][]byte{batchAt(5)}, bytes: eventBytes}}
	if err := WriteAnswer(bufio.NewWriter(&answer), updates, format.Newest); err != nil {
		f.Fatal(err)
	}
	f.Add(answer.Bytes())
	f.Add(Poll{{first: noOffset, next: noOffset}}.Encode())
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = ReadPoll(bytes.NewReader(data))
		updates, _ := ReadAnswer(bytes.NewReader(data), format.Newest)
		copies := NewCopies(eventBytes)
		copies.Take(copies.start(format.Partition{}, &format.Member{}), updates, 0)
		copies.Read(0, &lane.Read{Offset: 5, MaxBytes: eventBytes}, eventBytes, true)
	})
}
