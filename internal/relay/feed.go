package relay

import (
	"bufio"
	"context"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
)

const (
	// feedSilence is how long either end waits for the other before it hangs up.
	feedSilence    = 2 * time.Second
	redialInterval = 200 * time.Millisecond
	// bufferBytes is a few TLS records.
	bufferBytes = 64 << 10
)

// A feed is a relay's connection to one owner, with one poll in flight.
//
// The relay asks, rather than being told, because then its own clock bounds an answer's age. What
// an owner pushed could have lain in a socket for as long as the relay was paused.
type feed struct {
	owner  *format.Member
	copies map[format.Partition]*partitionCopy // guarded by the Relay's lock
	stop   context.CancelFunc
}

// usage is what a copy's readers have had since the last poll.
type usage struct{ reads, bytes atomic.Int64 }

func (r *Relay) startFeed(ctx context.Context, owner *format.Member) *feed {
	ctx, cancel := context.WithCancel(ctx)
	f := &feed{owner: owner, copies: map[format.Partition]*partitionCopy{}, stop: cancel}
	go func() {
		for ctx.Err() == nil {
			r.pollUntilBroken(ctx, f)
			r.doubt(f)
			time.Sleep(redialInterval)
		}
	}()
	return f
}

func (r *Relay) pollUntilBroken(ctx context.Context, f *feed) {
	conn, err := r.config.Dial(ctx, f.owner)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	// Readers that are waiting here must hear of it if the owner falls silent.
	stale := time.AfterFunc(maxStaleness, r.config.Changed.Raise)
	defer stale.Stop()
	for answers := bufio.NewReaderSize(conn, bufferBytes); ; {
		polledAt := time.Now()
		conn.SetDeadline(polledAt.Add(feedSilence))
		if _, err := conn.Write(encodePoll(r.wants(f))); err != nil {
			return
		}
		updates, err := readUpdates(answers, cluster.Spoken(conn))
		if err != nil {
			return
		}
		if r.apply(f, updates, polledAt) {
			r.config.Changed.Raise()
		}
		stale.Reset(maxStaleness - time.Since(polledAt))
	}
}

// wants are in random order, so that a full answer does not always leave out the same partitions.
func (r *Relay) wants(f *feed) (wants []want) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for p, c := range f.copies {
		wants = append(wants, want{
			partition: p, first: c.first, next: c.next, current: c.isCurrent(),
			reads: c.usage.reads.Swap(0), sentBytes: c.usage.bytes.Swap(0),
		})
	}
	return wants
}

// apply reports whether a waiting reader should look again.
func (r *Relay) apply(f *feed, updates []update, polledAt time.Time) (changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range updates {
		switch u, c := &updates[i], f.copies[updates[i].partition]; {
		case c == nil:
		case !u.held:
			changed = changed || !c.currentAt.IsZero()
			c.currentAt = time.Time{}
		default:
			changed = changed || u.next != c.next || u.next < u.extent.End || u.extent.LeaderEpoch != c.extent.LeaderEpoch
			r.extend(c, u, polledAt)
		}
	}
	return changed
}

func (r *Relay) doubt(f *feed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range f.copies {
		c.currentAt = time.Time{}
	}
	r.config.Changed.Raise()
}
