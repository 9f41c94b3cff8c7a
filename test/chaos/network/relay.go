// Package network cuts and spoils TCP connections in user space, so that a fault run needs no privileges.
package network

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	chunkBytes = 32 << 10
	// maxChunks is a direction's window: a sender blocks once that many are held.
	maxChunks = 64
	// maxHalfClosed is how long what one end sent is still on its way after the other end is gone.
	maxHalfClosed = time.Minute
)

// A hold is asked about each chunk that is read, in order, and returns when it may be passed on.
// The end of the stream is a chunk too, so a cut hides a process's death as a real one does.
type hold func(ctx context.Context, c chunk)

// relay joins two connections until both directions have ended, or ctx does.
func relay(ctx context.Context, caller, callee net.Conn, forth, back hold) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() {
		caller.Close()
		callee.Close()
	})
	var directions sync.WaitGroup
	for _, d := range []struct {
		from, to net.Conn
		hold     hold
	}{{caller, callee, forth}, {callee, caller, back}} {
		directions.Go(func() {
			pump(ctx, d.from, d.to, d.hold)
			time.AfterFunc(maxHalfClosed, cancel)
		})
	}
	directions.Wait()
}

// A Watcher is a connection that is told, before each write, how long the proxy has held those bytes.
type Watcher interface{ Held(time.Duration) }

type chunk struct {
	bytes  []byte
	readAt time.Time
}

func pump(ctx context.Context, from, to net.Conn, hold hold) {
	chunks := make(chan chunk, maxChunks)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, chunkBytes); ; {
			n, err := from.Read(buffer)
			chunks <- chunk{append([]byte(nil), buffer[:n]...), time.Now()}
			if err != nil {
				return
			}
		}
	}()
	var gone error // if that end is, the other direction says so
	for c := range chunks {
		if gone != nil {
			c.bytes = nil // its reset would have stopped the sender, so these take no bandwidth
		}
		hold(ctx, c)
		if len(c.bytes) > 0 && ctx.Err() == nil { // a reset ends the hold before it closes the connections
			if watcher, watches := to.(Watcher); watches {
				watcher.Held(time.Since(c.readAt))
			}
			_, gone = to.Write(c.bytes)
		}
	}
	to.Close()
}

func sleepUntil(ctx context.Context, t time.Time) {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(t)):
	}
}
