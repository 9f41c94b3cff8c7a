package race_test

import (
	"context"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/race"
	"driftlog/internal/tools/localstore"
	"driftlog/test/gateway"
	"driftlog/test/known"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newStore(t *testing.T, latency time.Duration) http.Handler {
	server, err := localstore.New(localstore.Config{Latency: localstore.Span{Min: latency, Max: latency}})
	must(t, err)
	t.Cleanup(func() { server.Close() })
	return server
}

// overBoth runs a test over HTTP and over HTTPS.
func overBoth(t *testing.T, name string, handler http.Handler, test func(*testing.T, store.Bucket)) {
	for scheme, start := range map[string]func(http.Handler) *httptest.Server{"http": httptest.NewServer, "https": httptest.NewTLSServer} {
		t.Run(name+"/"+scheme, func(t *testing.T) {
			web := start(handler)
			defer web.Close()
			t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
			t.Setenv("AWS_ACCESS_KEY_ID", "test")
			t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
			if web.TLS != nil {
				bundle := filepath.Join(t.TempDir(), "ca.pem")
				must(t, os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: web.Certificate().Raw}), 0o600))
				t.Setenv("AWS_CA_BUNDLE", bundle)
			}
			bucket, err := driver.Open(t.Context(), "s3://bucket/log", driver.OpenOptions{S3Endpoint: web.URL})
			must(t, err)
			test(t, bucket)
		})
	}
}

// spaced lets requests in one at a time, a little apart, as dials and handshakes do. Puts that are not held then hardly ever overlap.
func spaced(next http.Handler) http.Handler {
	var turn sync.Mutex
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		turn.Lock()
		time.Sleep(3 * time.Millisecond)
		turn.Unlock()
		next.ServeHTTP(w, r)
	})
}

func balanced(gateways ...http.Handler) http.Handler {
	var requests atomic.Int64
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		gateways[int(requests.Add(1))%len(gateways)].ServeHTTP(w, r)
	})
}

func TestAStoreThatIsNotAtomicIsRefusedEveryTime(t *testing.T) {
	quick, slow := newStore(t, 0), newStore(t, 100*time.Millisecond)
	for name, handler := range map[string]http.Handler{
		"looks before the body": spaced(gateway.Gateway{Store: quick}),
		"looks after the body":  gateway.Gateway{Store: slow, Buffers: true},
		"two gateways behind one name": balanced(
			gateway.Gateway{Store: slow, Buffers: true, Locks: new(sync.Map)}, gateway.Gateway{Store: slow, Buffers: true, Locks: new(sync.Map)}),
	} {
		overBoth(t, name, handler, func(t *testing.T, bucket store.Bucket) {
			for range 3 {
				if err := driver.Prove(t.Context(), bucket); !errors.As(err, new(*race.Unsafe)) {
					t.Fatalf("got %v", err)
				}
			}
		})
	}
}

func TestEveryWayOfBeingAtomicPasses(t *testing.T) {
	local := newStore(t, time.Millisecond)
	for name, handler := range map[string]http.Handler{
		"decides at the end": local,
		"locks the key":      gateway.Gateway{Store: local, Locks: new(sync.Map)},
		"answers 409":        gateway.Gateway{Store: local, Locks: new(sync.Map), Conflicts: true},
		"buffers the body":   gateway.Gateway{Store: local, Locks: new(sync.Map), Buffers: true},
	} {
		overBoth(t, name, handler, func(t *testing.T, bucket store.Bucket) { must(t, driver.Prove(t.Context(), bucket)) })
	}
}

// hidesLosers answers only the first put to each key.
type hidesLosers struct{ store.Bucket }

func (b hidesLosers) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if b.Bucket.PutIfAbsent(ctx, key, body) != nil {
		return store.ErrThrottled
	}
	return nil
}

func TestARaceWithoutAKnownLoserIsNoVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := race.Alone(ctx, hidesLosers{driver.NewMemory()}); !errors.Is(err, race.ErrInconclusive) || errors.Is(err, store.ErrMisconfigured) {
			t.Errorf("got %v", err)
		}
	})
}

// silentUntil never answers a put that began before some time.
type silentUntil struct {
	store.Bucket
	back time.Time
}

func (b silentUntil) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if time.Now().Before(b.back) {
		_ = store.AwaitRelease(ctx)
		<-ctx.Done()
		return ctx.Err()
	}
	return b.Bucket.PutIfAbsent(ctx, key, body)
}

func TestAStartGoesOnSoonAfterAnOutageThatLeftItsPutsUnanswered(t *testing.T) {
	for _, outage := range []time.Duration{time.Millisecond, 4 * time.Second, 9 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			back := time.Now().Add(outage)
			if err := driver.Prove(t.Context(), silentUntil{driver.NewMemory(), back}); err != nil || time.Since(back) > 5*time.Second {
				t.Errorf("%v after an outage of %v, the proof ended with %v", time.Since(back), outage, err)
			}
			time.Sleep(time.Minute) // for the attempts that linger
		})
	}
}

func TestRoundsWithoutAVerdictBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		const keysPerRound = 5
		if keys, _ := race.Alone(ctx, hidesLosers{driver.NewMemory()}); len(keys) > 7*keysPerRound {
			t.Errorf("a store that throttles got %d rounds in five seconds", len(keys)/keysPerRound)
		}
	})
}

// slipsSeldom lets one in a thousand puts to a taken key win.
type slipsSeldom struct {
	store.Bucket
	refusals *atomic.Int64
}

func (b slipsSeldom) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	err := b.Bucket.PutIfAbsent(ctx, key, body)
	if errors.Is(err, store.ErrExists) && b.refusals.Add(1)%1000 == 0 {
		return b.Put(ctx, key, body)
	}
	return err
}

func TestAStoreThatSeldomLetsTwoPutsWinIsRefusedAtTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := race.Alone(t.Context(), slipsSeldom{driver.NewMemory(), new(atomic.Int64)}); err == nil {
			known.Shows(t, "seldom-unsafe-store", "it passed")
		} else if !errors.As(err, new(*race.Unsafe)) {
			t.Error(err)
		}
	})
}

type rateLimited struct {
	store.Bucket
	limit *rate.Limiter
}

func (b rateLimited) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if !b.limit.Allow() {
		return store.ErrThrottled
	}
	return b.Bucket.PutIfAbsent(ctx, key, body)
}

func TestAStoreWithFewRequestsToSpareIsSoonProved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := race.Alone(ctx, rateLimited{driver.NewMemory(), rate.NewLimiter(10, 2)}); err != nil {
			t.Error(err)
		}
	})
}

func TestAStoreWithNoTwoRequestsToSpareIsSoonProved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := race.Alone(ctx, rateLimited{driver.NewMemory(), rate.NewLimiter(10, 1)}); errors.Is(err, race.ErrInconclusive) {
			known.Shows(t, "join-while-throttled", "with ten puts a second there was no verdict in five seconds")
		} else if err != nil {
			t.Error(err)
		}
	})
}

// looksFirst checks a key as soon as a put begins, and not again once it has the body.
type looksFirst struct{ store.Bucket }

func (b looksFirst) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if _, err := b.Get(ctx, key, store.Range{}); err == nil {
		return store.ErrExists
	}
	if err := store.HoldIn(ctx)(); err != nil {
		return err
	}
	return b.Put(store.WithHold(ctx, func() error { return nil }), key, body)
}

func TestAnUnsafeStoreIsFoundOutThoughItThrottles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := race.Alone(ctx, rateLimited{looksFirst{driver.NewMemory()}, rate.NewLimiter(10, 2)}); !errors.As(err, new(*race.Unsafe)) {
			t.Errorf("the verdict is %v", err)
		}
	})
}

// newestFirst is looksFirst on a server that is behind: it comes to one request at a time, and takes the last that has arrived.
type newestFirst struct {
	store.Bucket
	mu      sync.Mutex
	waiting []chan struct{}
}

func (b *newestFirst) serve(ctx context.Context) {
	for sleep.For(ctx, 40*time.Millisecond) {
		b.mu.Lock()
		if last := len(b.waiting) - 1; last >= 0 {
			close(b.waiting[last])
			b.waiting = b.waiting[:last]
		}
		b.mu.Unlock()
	}
}

func (b *newestFirst) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	turn := make(chan struct{})
	b.mu.Lock()
	b.waiting = append(b.waiting, turn)
	b.mu.Unlock()
	select {
	case <-turn:
		return b.Bucket.Get(ctx, key, r)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// PutIfAbsent lets the client send all that it will, as the kernel's buffers do, while the request is still unread.
func (b *newestFirst) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	sent := make(chan error, 1)
	go func() { sent <- store.AwaitRelease(ctx) }()
	return looksFirst{b}.PutIfAbsent(store.WithHold(ctx, func() error { return <-sent }), key, body)
}

func TestAnUnsafeStoreIsFoundOutThoughItTakesTheNewestRequestsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := &newestFirst{Bucket: driver.NewMemory()}
		go bucket.serve(t.Context())
		if _, err := race.Alone(t.Context(), bucket); !errors.As(err, new(*race.Unsafe)) {
			t.Errorf("the verdict is %v", err)
		}
	})
}
