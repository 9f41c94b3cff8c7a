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
)

func (s *session) knockAndRead(ctx context.Context, t target) {
	acks, entries := s.knock(ctx, t, knockPartitions), s.healthyTargets()
	if len(acks) == 0 || len(entries) == 0 {
		return
	}
	entry := entries[rand.N(len(entries))]
	if veteran, found := s.veteran(acks[0]); found && entry.isYoung(acks[0]) {
		s.probes.Go(func() { s.timeUntilReadable(veteran, acks[0]) }) // since less is promised of a young one
	}
	s.timeUntilReadable(entry, acks[0])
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
// before it, which may have been sent to a frozen node.
func (s *session) timeUntilReadable(entry target, a ack) {
	ctx, cancel := context.WithTimeout(context.Background(), readablePatience)
	defer cancel()
	var readers sync.WaitGroup
	var served sync.Once
	var obstacle atomic.Value
	var direct atomic.Int64
	var named sync.Map
	var lastEntry atomic.Pointer[target]
	obstacle.Store("no answer")
	record := func(by target, server string, code int16, text string) {
		if s.Now() > a.at+history.ReadableBound {
			by = *lastEntry.Load() // or one that had failed could excuse the miss, by answering first
		}
		var names []string
		for name := range named.Range {
			names = append(names, name.(string))
		}
		s.Record(history.Entry{
			Kind: history.Readable, Node: by.name, Young: by.isYoung(a), Named: names, Server: server, Asked: a.at, Direct: time.Duration(direct.Load()),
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
			if server, err := s.readBy(ctx, by, a, &named); err == nil {
				served.Do(func() { record(by, server, 0, "The last obstacle: ") })
				cancel()
			} else if ctx.Err() == nil {
				obstacle.Store(err.Error())
			}
		})
		if s.hiding.Load() > 0 && s.Now() > a.at+directAfter && direct.Load() == 0 {
			readers.Go(func() {
				if s.readFrom(ctx, by.advertised, a) == nil {
					direct.CompareAndSwap(0, int64(s.Now()))
				}
			})
		}
	}
	readers.Wait()
	served.Do(func() { record(entry, "", history.NoAnswer, "It was never served: ") })
}

// readBy asks one node who has an event, and asks that one for it. If that is in time, it adds it to named.
func (s *session) readBy(ctx context.Context, entry target, a ack, named *sync.Map) (server string, err error) {
	leaders, err := s.leaders(ctx, entry.advertised, s.nameOf(history.Main))
	if err != nil {
		return "", err
	} else if leaders[a.partition] == "" {
		return "", errors.New("no node is named")
	}
	if server = s.nodeAt(leaders[a.partition]); s.Now() < a.at+history.ReadableBound {
		named.Store(server, true)
	}
	if err := s.readFrom(ctx, leaders[a.partition], a); err != nil {
		return "", fmt.Errorf("%s was named: %w", server, err)
	}
	return server, nil
}

func (s *session) readFrom(ctx context.Context, address string, a ack) error {
	about := history.Entry{Node: s.nodeAt(address), Topic: history.Main, Asked: s.Now()}
	response, err := ask[*kmsg.FetchResponse](ctx, s, address, fetchRequest(s.nameOf(history.Main), a.partition, a.offset))
	if err != nil {
		return err
	}
	return s.recordFetched(about, response, a.offset)
}
