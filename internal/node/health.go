package node

import (
	"context"
	"crypto/tls"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/kafka/api"
	"driftlog/internal/processor"
	"driftlog/internal/store"
)

const (
	// computeTime spans several periods of a container's CPU quota, and a wait of throttled is the rest of one.
	computeTime, throttled = 300 * time.Millisecond, 50 * time.Millisecond
	// computeShare is low, since a machine that is crowded for all its nodes is no reason to keep one out.
	computeShare = 6
)

// compute keeps two threads busy, and reports whether they got their share of the time, and were not stopped for half of it.
// A node that can count on less than that is held to its own share.
func compute() (keptPace bool) {
	threads, began, before := min(2, runtime.GOMAXPROCS(0)), time.Now(), processor.Used()
	var spinning sync.WaitGroup
	var stopped atomic.Int64
	for range threads {
		spinning.Go(func() {
			for last := time.Duration(0); last < computeTime; runtime.Gosched() {
				now := time.Since(began)
				if now-last >= throttled {
					stopped.Add(int64(now - last))
				}
				last = now
			}
		})
	}
	spinning.Wait()
	asked := time.Duration(threads) * time.Since(began)
	due := min(asked, time.Duration(processor.Share()*float64(time.Since(began))))
	return computeShare*(processor.Used()-before) >= due && time.Duration(stopped.Load()) < asked-due/2
}

// shedClients hangs up on them once in each spell of being slow, when its lanes are gone. Its refusals, and the news
// that it has given up, may be queued behind seconds of replies. A client that is reset asks another node for Metadata at once.
func (n *Node) shedClients(ctx context.Context, server *api.Server) {
	for n.cluster.Await(ctx, func(v *routing.View) bool { return v.Self.Condition == format.Slow && len(v.Self.Claims) == 0 }) {
		if server.HangUp(); !n.cluster.Await(ctx, func(v *routing.View) bool { return v.Self.Condition == format.Ready }) {
			return
		}
	}
}

func (n *Node) clientBytes() int64 {
	if server := n.server.Load(); server != nil {
		return server.Bytes()
	}
	return 0
}

// readingFor is the age of the oldest get of a class.
func (n *Node) readingFor(class store.Class) time.Duration {
	if oldest, waiting := n.store.Oldest(class); waiting && oldest.Op == store.Get {
		return oldest.Age
	}
	return 0
}

// flushingFor is the age of the oldest request that waits for no other.
func (n *Node) flushingFor() time.Duration {
	oldest, _ := n.store.Oldest(store.Flush)
	return oldest.Age
}

// callSelf reports whether anything answers at the address that clients are told.
func (n *Node) callSelf(ctx context.Context) (answered bool) {
	ctx, cancel := context.WithTimeout(ctx, fitness.CallTimeout)
	defer cancel()
	conn, err := n.machine.Dial(ctx, "tcp", n.self.Address())
	if err != nil {
		return false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if n.config.Security.TLS.Cert != "" {
		// Any certificate is an answer, even if we have none to show in return. Nothing is sent under it.
		seen := func(tls.ConnectionState) error { answered = true; return nil }
		_ = tls.Client(conn, &tls.Config{ServerName: n.self.Host, InsecureSkipVerify: true, VerifyConnection: seen}).Handshake()
		return answered
	}
	if _, err = conn.Write(new(kmsg.RequestFormatter).AppendRequest(nil, kmsg.NewPtrApiVersionsRequest(), 0)); err == nil {
		_, err = conn.Read(make([]byte, 4<<10))
	}
	return err == nil
}
