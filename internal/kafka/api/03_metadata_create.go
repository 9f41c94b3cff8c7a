package api

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/audit"
	"driftlog/internal/catalog"
	"driftlog/internal/pause"
)

// Topics are created on first use. However many clients ask for a name, a node makes one attempt at a time,
// which outlives their requests. Kafka answers at once, with an error. Here creating takes as long as some
// clients go on retrying, so the first few requests wait, and are answered with the topic.

const (
	// optionalCreationVersion is the first in which a client can ask for no topic to be created.
	optionalCreationVersion = 4

	// maxCreations is the names that a node is creating at once, and maxCreationWaiters the requests that wait
	// for them. Any more are told to try again.
	maxCreations, maxCreationWaiters = 256, 256
	// creationWait leaves the rest of timing.Request to the reply.
	creationWait = 2 * time.Second
)

// internalTopics are Kafka's. Tools ask about them, and a plain topic under such a name would mislead them.
var internalTopics = []string{"__consumer_offsets", "__transaction_state", "__share_group_state", "__cluster_metadata"}

// firstUses are the topics that are being created.
type firstUses struct {
	mu      sync.Mutex
	byName  map[string]*creation
	running sync.WaitGroup
	waiters atomic.Int32
}

type creation struct {
	done chan struct{}
	// refused says that asking again would not help. It may be read once done is closed.
	refused bool
}

// createMissing creates those of a request's topics that a fresh catalog lacks, and corrects what was found of them.
func (s *Server) createMissing(ctx context.Context, topics []foundTopic) {
	missing := func(f foundTopic) bool {
		return f.code == kerr.UnknownTopicOrPartition.Code && !slices.Contains(internalTopics, f.ref.Name)
	}
	if !slices.ContainsFunc(topics, missing) || !s.backend.Topics.ClusterSettings().CreateOnFirstUse {
		return
	}
	begun := map[*foundTopic]*creation{}
	for i := range topics {
		switch found := &topics[i]; {
		case !missing(*found):
		case !mayCreate(callerOf(ctx), found.ref.Name):
			found.code = codeTopicDenied
		default:
			found.code = kerr.LeaderNotAvailable.Code
			if c := s.beginCreating(found.ref.Name, pause.PermitOf(ctx), audit.ActorOf(ctx)); c != nil {
				begun[found] = c
			}
		}
	}
	defer s.firstUses.waiters.Add(-1)
	if s.firstUses.waiters.Add(1) > maxCreationWaiters {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, creationWait)
	defer cancel()
	for found, c := range begun {
		select {
		case <-c.done:
			if c.refused {
				found.code = kerr.UnknownTopicOrPartition.Code
			}
		case <-ctx.Done():
		}
		if found.topic = s.cachedTopic(found.ref); found.topic != nil {
			found.code = 0
		}
	}
}

// beginCreating joins the attempt that is under way, if there is one. It returns nil if there is no room for another.
func (s *Server) beginCreating(name string, permit *pause.Permit, actor audit.Actor) *creation {
	u := &s.firstUses
	u.mu.Lock()
	defer u.mu.Unlock()
	if c := u.byName[name]; c != nil || len(u.byName) == maxCreations || s.ctx.Err() != nil {
		return c
	}
	if u.byName == nil {
		u.byName = map[string]*creation{}
	}
	c := &creation{done: make(chan struct{})}
	u.byName[name] = c
	u.running.Go(func() {
		c.refused = s.createOnFirstUse(audit.By(pause.With(s.ctx, permit), actor), name)
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.byName, name)
		close(c.done)
	})
	return c
}

func (s *Server) createOnFirstUse(ctx context.Context, name string) (refused bool) {
	if s.backend.Topics.TopicByName(name) != nil { // by the attempt before
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, defaultAdminTimeout)
	defer cancel()
	err := s.backend.Admin.CreateOnFirstUse(ctx, name)
	switch code, _ := adminOutcome(err); {
	case err == nil:
		s.config.Logger.Info("created a topic on first use", "topic", name)
	case errors.Is(err, catalog.ErrUnknownTopic): // it has just been turned off
		return true
	case code != kerr.TopicAlreadyExists.Code && code != kerr.RequestTimedOut.Code:
		s.transport.Warn("cannot create a topic on first use", "topic", name, "err", err)
		return true
	}
	return false
}

// wait is for when the server's context has ended. Once it has had the lock, no creation begins.
func (u *firstUses) wait() {
	u.mu.Lock()
	begun := len(u.byName) > 0
	u.mu.Unlock()
	if begun {
		u.running.Wait()
	}
}
