//go:build synctests

package virtual_test

import (
	"context"
	"errors"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/test/known"
	"driftlog/test/virtual"
)

// In these tests a loader takes each file away as soon as it can.

type folder struct{ *driver.Memory }

func (f folder) Rename(ctx context.Context, from, to string) error {
	file, err := f.Get(ctx, from, store.Range{})
	if errors.Is(err, store.ErrNotFound) {
		return nil
	}
	return errors.Join(err, f.Delete(ctx, []string{from}), f.PutIfAbsent(ctx, to, [][]byte{file}))
}

// startLoading has a step with one file to export.
func startLoading(t *testing.T, c *virtual.Cluster, inFolder bool) (l *lake, load func() (files int)) {
	c.Start(1)
	c.CreateTopic(orders, 1)
	appendTo(t, c.Client(), orders, "0")
	l = &lake{t: t, c: c, objects: driver.NewMemory(), stepBytes: 1 << 20}
	if inFolder {
		l.folder = folder{l.objects}
	}
	return l, func() int {
		files := l.files()
		operator{t: t}.did(nil, l.objects.Delete(t.Context(), files))
		return len(files)
	}
}

func (l *lake) exportUntilKilledBefore(record string) {
	defer l.c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
		fate.Lost = fate.Lost || r.Node == nil && strings.HasSuffix(r.Key, record)
	})()
	life, kill := context.WithTimeout(l.t.Context(), 10*time.Second)
	defer kill()
	if _, err := l.export(life, 0); err == nil {
		l.t.Fatalf("an export has finished without its %s", record)
	}
}

func TestAFileAppearsInAFolderOnceThoughItsExportersAreKilled(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		l, load := startLoading(t, c, true)
		l.exportUntilKilledBefore(".ready")
		loaded := load()
		l.exportUntilKilledBefore(".done")
		loaded += load()
		l.exportAll()
		if loaded += load(); loaded != 1 {
			t.Errorf("the file was loaded %d times", loaded)
		}
		if records, _ := l.objects.List(t.Context(), orders+"/_export/0/", "", math.MaxInt); len(records) != 3 {
			t.Errorf("it has left %v", records)
		}
	})
}

func TestAFileAppearsInABucketOnceThoughItsExporterIsKilled(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		known.Expect(t, "export-repeats-moved-files")
		l, load := startLoading(t, c, false)
		l.exportUntilKilledBefore(".done")
		loaded := load()
		l.exportAll()
		if loaded += load(); loaded == 2 {
			known.Shows(t, "export-repeats-moved-files", "the file was loaded twice")
		} else if loaded != 1 {
			t.Errorf("the file was loaded %d times", loaded)
		}
	})
}

// pausedAfterClaim pauses before the request that follows a step's claim.
type pausedAfterClaim struct {
	store.Client
	claimed atomic.Bool
	pause   func()
}

func (p *pausedAfterClaim) Start(ctx context.Context, r store.Request) store.Pending {
	if p.claimed.Swap(r.Op == store.Claim && strings.HasSuffix(r.Key, ".plan")) {
		p.pause()
	}
	return p.Client.Start(ctx, r)
}

func TestAnExporterThatWakesAfterItsClaimRepeatsNoFile(t *testing.T) {
	for name, inFolder := range map[string]bool{"folder": true, "bucket": false} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				other, load := startLoading(t, c, inFolder)
				paused, woken, ended := make(chan struct{}), make(chan struct{}), make(chan error)
				sleeper := &lake{t: t, c: c, objects: other.objects, stepBytes: other.stepBytes, folder: other.folder}
				sleeper.through = &pausedAfterClaim{Client: other.client(), pause: func() { close(paused); <-woken }}
				go func() {
					_, err := sleeper.export(t.Context(), 0)
					ended <- err
				}()
				<-paused
				other.exportAll()
				loaded := load()
				close(woken)
				if err := <-ended; err != nil || loaded != 1 || load() != 0 {
					t.Errorf("it ends with %v, and the file was not loaded just once", err)
				}
			})
		})
	}
}
