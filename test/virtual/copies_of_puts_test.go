//go:build synctests

package virtual_test

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"driftlog/internal/store"
	"driftlog/test/virtual"
)

// strayCopies spoils only the puts of slots and open records that follow another to their key. Some fail, some
// land and then fail, and some land up to a minute later, when their slot may have been sealed or collected.
type strayCopies struct {
	mu     sync.Mutex
	put    map[string]bool
	copies int
}

func (s *strayCopies) spoil(r virtual.Request, fate *virtual.Fate) {
	if r.Op != store.Claim || !strings.HasPrefix(r.Key, "segments/") && !strings.HasPrefix(r.Key, "epochs/") {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.put[r.Key] {
		s.put[r.Key] = true
		return
	}
	switch s.copies++; rand.N(10) {
	case 0:
		fate.Err = virtual.ErrInternal
	case 1:
		fate.Err, fate.Lands = virtual.ErrInternal, true
	case 2:
		fate.Latency = rand.N(2 * time.Minute)
	}
}

// hurry commits again and again, so that the group's owner puts copies of each flush.
func hurry(ctx context.Context, client virtual.Client) {
	for offset := int64(0); ctx.Err() == nil; offset++ {
		offsets := kadm.Offsets{}
		offsets.AddOffset(virtual.Topic, 0, offset, -1)
		if _, err := client.Admin().CommitOffsets(ctx, "hurried", offsets); err != nil {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func TestPromisesAreKeptWhileCopiesOfPutsFailOrLandLate(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3, shapes["one-lane"])
		load, strays := c.StartLoad(), &strayCopies{put: map[string]bool{}}
		heal := c.Store.Fault(strays.spoil)
		hurrying, stop := context.WithCancel(t.Context())
		go hurry(hurrying, c.Client())
		for _, name := range []string{"freeze", "kill"} {
			time.Sleep(10 * time.Second)
			faults[name](c, c.Owner(virtual.Topic, 0))
			load.AwaitProgress()
		}
		stop()
		virtual.For(time.Second, heal)
		strays.mu.Lock()
		if t.Logf("%d keys had %d copies", len(strays.put), strays.copies); strays.copies < len(strays.put)/2 {
			t.Error("too few flushes had copies")
		}
		strays.mu.Unlock()
		time.Sleep(time.Minute) // for the last to land
		load.Check()
	})
}
