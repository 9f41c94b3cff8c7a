package roster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A Census is the heartbeats of the live nodes, by address. It decides whether the write version may be raised.
//
// It misses a node that has been paused for longer than staleAfter, or that starts just after it. Nothing
// that is acknowledged depends on that: such a node can read neither the catalog past the raise, nor any
// lane that has taken it, and the other nodes no longer link to it.
type Census []format.Heartbeat

// TakeCensus fails unless it can read every recent heartbeat.
func TakeCensus(ctx context.Context, client store.Client) (Census, error) {
	census, err := takeCensus(ctx, client, func(date, _ time.Time) (time.Time, error) { return timeByKnock(ctx, client, date) })
	if len(census) == maxNodesListed {
		return nil, fmt.Errorf("there are %d recent heartbeats or more", maxNodesListed)
	}
	return census, err
}

// PreviewCensus writes nothing. A date that no heartbeat bears out counts if this machine's clock does.
// Failing that it goes by the newest heartbeat, and so misses no living node, but has the last ones even if they have crashed.
func PreviewCensus(ctx context.Context, client store.Client, clock func() time.Time) (Census, error) {
	return takeCensus(ctx, client, func(date, newest time.Time) (time.Time, error) {
		if clock().Sub(date).Abs() <= 2*store.DateGrain {
			return date, nil
		}
		return newest, nil
	})
}

// A redating says when the heartbeats were listed, if the listing's date is far from that of the newest.
type redating func(date, newest time.Time) (time.Time, error)

func takeCensus(ctx context.Context, client store.Client, redate redating) (census Census, err error) {
	listing, err := listHeartbeats(ctx, client)
	if err != nil {
		return nil, err
	}
	now, err := censusTime(client.Time(), listing, redate)
	if err != nil {
		return nil, err
	}
	recent := slices.DeleteFunc(listing, func(o store.Object) bool { return now.Sub(o.Modified) >= staleAfter })
	gets := make([]store.Pending, len(recent))
	for i, object := range recent {
		gets[i] = client.Start(ctx, store.Request{Op: store.Get, Class: store.Flush, Key: object.Key})
	}
	for i, get := range gets {
		result := get.Wait()
		if result.Absent() {
			continue // the node has left
		}
		heartbeat, err := store.Decode(result, format.DecodeHeartbeat)
		if err != nil {
			return nil, format.InObject(recent[i].Key, err)
		}
		heartbeat.Build.Newest = max(heartbeat.Build.Newest, format.Oldest)
		census = append(census, heartbeat)
	}
	slices.SortStableFunc(census, func(a, b format.Heartbeat) int { return cmp.Compare(a.Statement.Address(), b.Statement.Address()) })
	return census, nil
}

// censusTime is when the heartbeats were listed, by the clock that has dated them. An answer's date may be a proxy's, so it counts only
// if the newest of them bears it out. Otherwise either that date is wrong or all nodes are dead.
func censusTime(date time.Time, heartbeats []store.Object, redate redating) (time.Time, error) {
	if len(heartbeats) == 0 {
		return date, nil
	}
	newest := slices.MaxFunc(heartbeats, func(a, b store.Object) int { return a.Modified.Compare(b.Modified) }).Modified
	if age := date.Sub(newest); age >= -2*store.DateGrain && age <= quietInterval+2*store.DateGrain {
		return date, nil
	}
	return redate(date, newest)
}

// timeByKnock puts a date of the client's on the store's own clock, which it reads from a new knock.
func timeByKnock(ctx context.Context, client store.Client, date time.Time) (time.Time, error) {
	result := store.Result{Err: Knock(ctx, client)}
	if result.Err == nil {
		result = store.Do(ctx, client, store.Request{Op: store.List, Class: store.Flush, Key: format.KnockKey, Limit: 1})
	}
	knocks, err := result.Listing()
	if len(knocks) == 0 {
		return time.Time{}, fmt.Errorf("cannot tell whether any node is running: %w", cmp.Or(err, errors.New("the store does not list what it has just taken")))
	}
	// The time since the listing is no part of any heartbeat's age.
	return knocks[0].Modified.Add(-max(client.Time().Sub(date), 0)), nil
}

// Allows says why the write version may not be raised from one version to another.
// This build cannot run beside a node whose write version it does not serve, so none of those may be left.
func (c Census) Allows(from, to format.Version) (err error) {
	for _, h := range c {
		if from < format.OldestServed {
			err = errors.Join(err, fmt.Errorf("the node at %s is still running at write version %d: stop it, or if it has crashed wait %v", h.Statement.Address(), from, staleAfter))
		} else if h.Build.Newest < to {
			err = errors.Join(err, fmt.Errorf("the node at %s reads only version %d: upgrade it, or if it has crashed wait %v", h.Statement.Address(), h.Build.Newest, staleAfter))
		}
	}
	return err
}
