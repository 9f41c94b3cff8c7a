package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

// This file times how long an acknowledged event takes to be readable.

const (
	// readablePatience is well past the bound, to show by how much that was missed.
	readablePatience = 6 * time.Second
	// directAfter is how long a reader goes only where Metadata says, whatever the faults.
	directAfter = 300 * time.Millisecond
	// maxWaiting is how many of one event's readers may wait at one node. Each costs a connection and, with --secure, a login.
	// Without a limit a short stall starts so many that they keep the machine stalled, which no client would do.
	maxWaiting = 3
)

var errCrowded = errors.New("enough readers are waiting there")

// A readerCrowd counts the readers of one event that wait for each kind of answer from each node.
type readerCrowd struct {
	mu      sync.Mutex
	waiting map[string]int
}

// ask puts a question, unless too many of its kind are unanswered.
func (c *readerCrowd) ask(kind string, question func() error) error {
	if !c.add(kind, 1) {
		return errCrowded
	}
	defer c.add(kind, -1)
	return question()
}

func (c *readerCrowd) add(kind string, change int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	fits := c.waiting[kind]+change <= maxWaiting
	if fits {
		c.waiting[kind] += change
	}
	return fits
}

// knockAndRead times the first ack of two knocks. One has a single partition, so that no other lane holds its ack back.
func (s *session) knockAndRead(ctx context.Context, t target) {
	var first atomic.Bool
	together([]int{1, knockPartitions}, func(partitions int) {
		if acks := s.knock(ctx, t, somePartitions(partitions)); len(acks) > 0 && !first.Swap(true) {
			s.readAfter(acks[0])
		}
	})
}

func (s *session) readAfter(a ack) {
	entries := s.healthyTargets()
	if len(entries) == 0 {
		return
	}
	entry := entries[rand.N(len(entries))]
	if veteran, found := s.veteran(a); found && entry.isYoung(a) {
		s.probes.Go(func() { s.timeUntilReadable(veteran, a) }) // since less is promised of a young one
	}
	s.timeUntilReadable(entry, a)
}

func (t target) isYoung(a ack) bool { return t.readyAt > 0 && t.readyAt > a.at-history.Recovery }

// isSound reports whether a node has had no fault since well before an ack.
func (t target) isSound(a ack) bool {
	return t.healthy && (t.wellSince == 0 || t.wellSince < a.at-history.Recovery)
}

// veteran is any node of which it is promised that it leads to the event.
func (s *session) veteran(a ack) (_ target, found bool) {
	veterans := slices.DeleteFunc(s.targets(), func(t target) bool { return !t.isSound(a) || t.isYoung(a) })
	if len(veterans) == 0 {
		return target{}, false
	}
	return veterans[rand.N(len(veterans))], true
}

// soundEntry replaces an entry that has met a fault, so that the event is timed as long as any node is healthy.
func (s *session) soundEntry(entry target, a ack) target {
	if slices.ContainsFunc(s.targets(), func(t target) bool { return t.name == entry.name && t.isSound(a) }) {
		return entry
	} else if veteran, found := s.veteran(a); found {
		return veteran
	}
	return entry
}

// timeUntilReadable is a new reader every 100 ms, until one gets the event. None waits for the one
// before it, which may have been sent to a frozen node, but only so many wait at one node. All have one client id, and so one map:
// that some other member could have served the event is of no use to a client.
func (s *session) timeUntilReadable(entry target, a ack) {
	ctx, cancel := context.WithTimeout(context.Background(), readablePatience)
	defer cancel()
	var readers sync.WaitGroup
	var served sync.Once
	var obstacle atomic.Value
	var direct atomic.Int64
	var named sync.Map
	var lastEntry atomic.Pointer[target]
	client, waiting := newProbeID(), &readerCrowd{waiting: map[string]int{}}
	obstacle.Store("no answer")
	record := func(by target, r route, code int16, text string) {
		if s.Now() > a.at+history.ReadableBound {
			by = *lastEntry.Load() // or one that had failed could excuse the miss, by answering first
		}
		var names []string
		for name := range named.Range {
			names = append(names, name.(string))
		}
		s.Record(history.Entry{
			Kind: history.Readable, Node: by.name, Young: by.isYoung(a), Named: names, Server: s.nodeAt(r.leader), ByMember: r.byMember(),
			Asked: a.at, Direct: time.Duration(direct.Load()),
			Topic: history.Main, Partition: a.partition, Offset: a.offset, Code: code, Text: fmt.Sprint(text, obstacle.Load()),
		})
	}
	for more := true; more; more = sleep(ctx, retryPause) {
		if s.Now() < a.at+history.ReadableBound {
			entry = s.soundEntry(entry, a)
		}
		by := entry
		lastEntry.Store(&by)
		readers.Go(func() {
			if r, err := s.readBy(ctx, client, by, a, &named, waiting); err == nil {
				served.Do(func() { record(by, r, 0, "The last obstacle: ") })
				cancel()
			} else if ctx.Err() == nil && !errors.Is(err, errCrowded) {
				obstacle.Store(err.Error())
			}
		})
		if s.hiding.Load() > 0 && s.Now() > a.at+directAfter && direct.Load() == 0 {
			readers.Go(func() {
				if waiting.ask("directly "+by.advertised, func() error { return s.readFrom(ctx, client, by.advertised, a) }) == nil {
					direct.CompareAndSwap(0, int64(s.Now()))
				}
			})
		}
	}
	readers.Wait()
	served.Do(func() { record(entry, route{}, history.NoAnswer, "It was never served: ") })
}

// readBy asks one node who has an event, and asks that one for it. If that is in time, it adds it to named.
func (s *session) readBy(ctx context.Context, client string, entry target, a ack, named *sync.Map, waiting *readerCrowd) (route, error) {
	var routes []route
	err := waiting.ask("routes of "+entry.advertised, func() (err error) {
		routes, err = s.routes(ctx, client, entry.advertised, history.Main)
		return err
	})
	if err != nil {
		return route{}, err
	}
	r := routes[a.partition]
	if r.leader == "" {
		return r, errors.New("no node is named")
	} else if s.Now() < a.at+history.ReadableBound {
		named.Store(s.nodeAt(r.leader), true)
	}
	if err := waiting.ask(r.leader, func() error { return s.readFrom(ctx, client, r.leader, a) }); err != nil {
		return r, fmt.Errorf("%s was named: %w", s.nodeAt(r.leader), err)
	}
	return r, nil
}

func (s *session) readFrom(ctx context.Context, client, address string, a ack) (err error) {
	about := history.Entry{Node: s.nodeAt(address), Topic: history.Main, Asked: s.Now()}
	unanswered := s.exchangeAs(ctx, client, address, func(response kmsg.Response) {
		err = s.recordFetched(about, response.(*kmsg.FetchResponse), a.offset)
	}, fetchRequest(s.nameOf(history.Main), a.partition, a.offset))
	return errors.Join(unanswered, err)
}
