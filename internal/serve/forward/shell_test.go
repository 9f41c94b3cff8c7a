package forward

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"driftlog/internal/admission"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/cluster/links"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// A slowLane commits what it has whenever it is told to.
type slowLane struct {
	mu      sync.Mutex
	drafted []*lane.Append
	next    int64
}

func (l *slowLane) append(_ format.LaneID, appends []*lane.Append) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range appends {
		a.Offset, l.next, l.drafted = l.next, l.next+1, append(l.drafted, a)
	}
	return true
}

func (l *slowLane) commit() (bytes int) {
	l.mu.Lock()
	drafted := l.drafted
	l.drafted = make([]*lane.Append, 0, len(drafted))
	l.mu.Unlock()
	for _, a := range drafted {
		bytes += len(a.Batch)
		a.Waiter.Done()
	}
	return bytes
}

// connected returns a forwarder whose appends all go to a lane: its own, or one that it reaches over TLS.
func connected(t testing.TB, owner *format.Statement, l *slowLane, memoryBytes int64) *Forwarder {
	_, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, _ := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	secured := &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, InsecureSkipVerify: true, DynamicRecordSizingDisabled: true,
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", secured)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	server := NewServer(l.append, admission.NewLedger(1<<30).Open("test", memoryBytes))
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go server.Serve(t.Context(), self.ID, conn)
		}
	}()
	var always Routes = &routes{owner: owner}
	f := New(Config{
		Members: func() int { return 1 },
		Routes:  func() Routes { return always }, Lanes: l.append, Sent: func(*format.Statement, int) {}, Stranded: func(bool) {},
		Dial: func(ctx context.Context, _ *format.Statement) (net.Conn, error) {
			return (&tls.Dialer{Config: secured}).DialContext(ctx, "tcp", listener.Addr().String())
		},
	})
	go f.Run(t.Context(), new(lane.Signal))
	return f
}

type countdown struct{ atomic.Int64 }

func (c *countdown) Done() { c.Add(-1) }

func TestEachCallersAppendsKeepTheirOrderWithinTheOwnersMemory(t *testing.T) {
	const callers, each, memoryBytes = 4, 2000, 1 << 20
	event := batchtest.Of(make([]byte, 1000))
	for _, owner := range []*format.Statement{self, alice} {
		var l slowLane
		var left countdown
		left.Store(callers * each)
		f, appends := connected(t, owner, &l, memoryBytes), [callers][each]lane.Append{}
		var calls sync.WaitGroup
		for c := range callers {
			calls.Go(func() {
				for i := range each {
					appends[c][i] = lane.Append{Partition: payments, Batch: event, Waiter: &left}
					f.Append(appends[c][i : i+1])
				}
			})
		}
		for calls.Wait(); left.Load() > 0; time.Sleep(5 * time.Millisecond) {
			if bytes := l.commit(); owner != self && bytes > memoryBytes {
				t.Fatalf("the owner held %d bytes", bytes)
			}
		}
		for c := range callers {
			for i := range each {
				if a := &appends[c][i]; a.Err != nil || i > 0 && a.Offset <= appends[c][i-1].Offset {
					t.Fatalf("append %d got offset %d and %v", i, a.Offset, a.Err)
				}
			}
		}
	}
}

func TestAnOwnerWithNoRoomKeepsItsLinks(t *testing.T) {
	var l slowLane
	var left countdown
	left.Store(3)
	f, appends := connected(t, alice, &l, 1), make([]lane.Append, left.Load())
	for i := range appends {
		appends[i] = lane.Append{Partition: payments, Batch: batchtest.Of(make([]byte, GatherBytes)), Waiter: &left}
	}
	f.Append(appends)
	for time.Sleep(lostAfter + links.PingInterval); left.Load() > 0; time.Sleep(time.Millisecond) {
		l.commit()
	}
	if counts := f.Counts(); counts.Refused > 0 {
		t.Errorf("%+v", counts)
	}
}

// The figure is the CPU of both ends, for one-event appends that come at the rate of Kestrel's hottest lane.
// The bare case is that of the load and the lane alone.
func BenchmarkAppend(b *testing.B) {
	const perSecond, flushInterval = 40_000, 23 * time.Millisecond
	event := batchtest.Of(make([]byte, 1000))
	for name, owner := range map[string]*format.Statement{"bare": nil, "local": self, "forwarded": alice} {
		b.Run(name, func(b *testing.B) {
			var l slowLane
			var left countdown
			left.Store(int64(b.N))
			f, appends, one := connected(b, owner, &l, 64<<20), make([]lane.Append, b.N), make([]*lane.Append, 1)
			go func() {
				for ; left.Load() > 0; time.Sleep(flushInterval) {
					l.commit()
				}
			}()
			b.ReportAllocs()
			b.ResetTimer()
			began, used := time.Now(), cpuTime()
			for i := range appends {
				time.Sleep(time.Duration(i)*time.Second/perSecond - time.Since(began))
				if appends[i] = (lane.Append{Partition: payments, Batch: event, Waiter: &left}); owner != nil {
					f.Append(appends[i : i+1])
				} else {
					one[0] = &appends[i]
					l.append(0, one)
				}
			}
			for left.Load() > 0 {
				time.Sleep(time.Millisecond)
			}
			b.ReportMetric(float64(cpuTime()-used)/float64(b.N), "cpu-ns/op")
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // which cannot fail for this process
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
