package network

import (
	"context"
	"net"
	"slices"
	"time"
)

// maxLateWrites is how many writes can be on their way before the next one blocks.
const maxLateWrites = 1024

// Late returns a connection that delivers what is written to it after a delay, in order, until ctx ends.
func Late(ctx context.Context, conn net.Conn, delay time.Duration) net.Conn {
	l := late{conn, ctx, make(chan chunk, maxLateWrites)}
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case c := <-l.chunks:
				if sleepUntil(ctx, c.readAt.Add(delay)); ctx.Err() == nil {
					_, _ = conn.Write(c.bytes) // if the other end is gone, a read says so
				}
			}
		}
	}()
	return l
}

type late struct {
	net.Conn
	ctx    context.Context
	chunks chan chunk
}

func (l late) Write(bytes []byte) (int, error) {
	select {
	case <-l.ctx.Done():
		return 0, net.ErrClosed
	case l.chunks <- chunk{slices.Clone(bytes), time.Now()}:
		return len(bytes), nil
	}
}
