package relay

import (
	"bufio"
	"context"
	"time"

	"driftlog/internal/cluster"
)

const (
	// feedSilence is how long either end waits for the other before it hangs up.
	feedSilence    = 2 * time.Second
	redialInterval = 200 * time.Millisecond
	// bufferBytes is a few TLS records.
	bufferBytes = 64 << 10
)

func (r *Relay) startFeed(ctx context.Context, f *Feed) {
	ctx, r.stops[f] = context.WithCancel(ctx)
	go func() {
		for ctx.Err() == nil {
			r.pollUntilBroken(ctx, f)
			r.mu.Lock()
			f.Broke()
			r.mu.Unlock()
			r.config.Changed.Raise()
			time.Sleep(redialInterval)
		}
	}()
}

func (r *Relay) pollUntilBroken(ctx context.Context, f *Feed) {
	conn, err := r.config.Dial(ctx, f.Owner)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	// Readers that are waiting here must hear of it if the owner falls silent.
	stale := time.AfterFunc(maxStaleness, r.config.Changed.Raise)
	defer stale.Stop()
	for answers := bufio.NewReaderSize(conn, bufferBytes); ; {
		polledAt := r.now()
		conn.SetDeadline(time.Now().Add(feedSilence))
		if _, err := conn.Write(r.poll(f, polledAt).Encode()); err != nil {
			return
		}
		updates, err := ReadAnswer(answers, cluster.Spoken(conn))
		if err != nil {
			return
		}
		if r.take(f, updates, polledAt) {
			r.config.Changed.Raise()
		}
		stale.Reset(maxStaleness - (r.now() - polledAt))
	}
}

func (r *Relay) poll(f *Feed, now time.Duration) Poll {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return f.Poll(now)
}

func (r *Relay) take(f *Feed, answer Answer, polledAt time.Duration) (changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.copies.Take(f, answer, polledAt)
}
