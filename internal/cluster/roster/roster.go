// Package roster is what nodes keep about themselves in the store: the cluster's record, their broker ids and their heartbeats.
//
// It is how they find each other, and how they show that they live when the network fails them. All of it is
// sequential code, with no timer or goroutine. Package presence draws the conclusions.
package roster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster/presence"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

// These intervals set what an idle node costs:
// a put and a list every ten seconds and a get every second come to $3.70 a month.
const (
	quietInterval = 10 * time.Second
	// An isolated owner yields after beatsToProveLife of these, and its last events must be readable within 2 s.
	AlertBeatInterval = 200 * time.Millisecond
	alertListInterval = 2 * time.Second
	// A heartbeat that is older than staleAfter by the store's clock is not read, and one older
	// than deleteAfter is deleted. A node that was only paused writes its own again.
	staleAfter, deleteAfter = 25 * time.Second, 2 * time.Minute
	// That of a node on alert is younger than alertAge. The nodes of a large cluster do not all read each last one of the dead.
	alertAge = 3 * store.DateGrain
	// maxHeartbeatsRead bounds one round of reads.
	maxHeartbeatsRead = 64
	// maxNodesListed is ten times the largest cluster that has been tried.
	maxNodesListed = 3000
)

// An Observer is told what the roster finds, as a [presence.Table] is.
type Observer interface {
	Listed()
	ReadHeartbeat(format.Heartbeat)
	Knocked()
	KnockLanded()
}

// A Roster is a node's dealings with the heartbeats, as sequential procedures.
type Roster struct {
	Client store.Client
	Build  format.Build
	View   func() *routing.View
	// Update gives the node's core an event.
	Update func(event func(Observer))
	// Heeds, if it is set, picks the heartbeats that the core is given.
	Heeds func(format.Heartbeat) bool
	// Serving reports whether some client has reached the node lately.
	Serving func() bool
	// LimitsKeys is that of [store.Health]. It may be nil.
	LimitsKeys func() bool
	Logger     *slog.Logger
	// Report returns what runs the rounds of a chore, and reports their failures. It may be nil.
	Report func(chore string) func(round func() error) error

	// Each of these belongs to one task.
	beats     uint64
	lastKnock []byte
	// dead are the keys that list has found for clearDead.
	dead atomic.Pointer[[]string]
}

// A Task is a procedure to repeat, at one of two intervals from start to start.
type Task struct {
	Run          func(context.Context)
	Quiet, Alert time.Duration
}

// Due reports whether to run a task that last started so long ago.
func (t Task) Due(since time.Duration, v *routing.View) bool {
	return since >= t.Quiet || since >= t.Alert && v.Alert
}

// Listener is the task to run from the node's start, beside Join.
func (r *Roster) Listener() Task {
	return Task{r.listen, presence.KnockInterval, presence.KnockInterval}
}

// Join makes the node known, and returns the other tasks, which run side by side from then on.
// Of two nodes that write and then list, at least one finds the other.
func (r *Roster) Join(ctx context.Context) []Task {
	r.beat(ctx)
	list := r.reported("list-heartbeats", r.list)
	list(ctx)
	return []Task{
		{r.beat, quietInterval, AlertBeatInterval},
		{list, quietInterval, alertListInterval},
		{r.reported("clear-heartbeats", r.clearDead), quietInterval, quietInterval},
		{r.reported("read-heartbeats", r.readUnreachable), lane.Never, AlertBeatInterval},
		{r.knock, lane.Never, 0},
	}
}

func (r *Roster) reported(chore string, round func(context.Context) error) func(context.Context) {
	report := func(round func() error) error { return round() }
	if r.Report != nil {
		report = r.Report(chore)
	}
	return func(ctx context.Context) { _ = report(func() error { return round(ctx) }) }
}

// beat writes this node's heartbeat. While the store is away the put stays outstanding, which
// is how the node notices it come back.
func (r *Roster) beat(ctx context.Context) {
	r.beats++
	heartbeat := format.Heartbeat{Statement: r.View().Self, Beat: r.beats, Serving: r.Serving(), Build: r.Build}
	// On alert the next beat is due soon. If the store takes only some, each is to have the latest news. Join needs the first to land.
	store.Do(ctx, r.Client, store.Request{
		Op: store.Put, Class: store.Flush, Key: format.HeartbeatKey(heartbeat.Statement.ID), Body: [][]byte{heartbeat.Encode()},
		Perishable: r.beats > 1 && r.View().Alert,
	})
}

func put(ctx context.Context, client store.Client, key string, object []byte) error {
	return store.Do(ctx, client, store.Request{Op: store.Put, Class: store.Flush, Key: key, Body: [][]byte{object}}).Err
}

// Knock puts every node of the bucket on alert.
func Knock(ctx context.Context, client store.Client) error {
	return put(ctx, client, format.KnockKey, format.EncodeKnock(format.NewNonce()))
}

// KeysAreLimited reports whether the store is known to take only so many writes to one key.
func (r *Roster) KeysAreLimited() bool {
	return r.LimitsKeys != nil && r.LimitsKeys()
}

// list finds the nodes that this node has not heard of, and the long dead.
func (r *Roster) list(ctx context.Context) error {
	listing, err := listHeartbeats(ctx, r.Client)
	if err != nil {
		return err
	}
	var strangers, lost []format.NodeID
	var dead []string
	view, known := r.View(), map[format.NodeID]bool{}
	for _, m := range view.Unreachable {
		known[m.ID] = true
	}
	now := listedAt(listing, view.Self.ID, r.Client.Time())
	for _, object := range listing {
		id, _ := format.ParseHeartbeatKey(object.Key)
		_, reachable := slices.BinarySearchFunc(view.Nodes, id, format.CompareID)
		switch age := now.Sub(object.Modified); {
		case reachable:
		case age > deleteAfter:
			dead = append(dead, object.Key, format.TrialKey(id))
		case age < staleAfter && !known[id]:
			strangers = append(strangers, id)
		case age < alertAge || age < staleAfter && len(view.Nodes)+len(known) <= presence.SmallCluster:
			lost = append(lost, id)
		}
	}
	err = r.readHeartbeats(ctx, slices.Concat(firstToMeet(strangers, view), lost), false)
	r.Update(Observer.Listed)
	r.dead.Store(&dead)
	return err
}

// listHeartbeats returns the newest maxNodesListed, by key. A copy that got no deletes has that of every node which has ever run.
func listHeartbeats(ctx context.Context, client store.Client) (newest []store.Object, _ error) {
	for request := (store.Request{Op: store.List, Class: store.Flush, Key: format.HeartbeatsPrefix, Limit: maxNodesListed}); ; {
		page, err := store.ListWanted(ctx, client, request, func(key string) bool {
			_, stray := format.ParseHeartbeatKey(key)
			return stray == nil
		})
		if err != nil {
			return nil, err
		}
		if newest = append(newest, page...); len(newest) > maxNodesListed {
			slices.SortStableFunc(newest, func(a, b store.Object) int { return b.Modified.Compare(a.Modified) })
			newest = newest[:maxNodesListed]
			slices.SortFunc(newest, func(a, b store.Object) int { return cmp.Compare(a.Key, b.Key) })
		}
		if len(page) < maxNodesListed {
			return newest, nil
		}
		request.After = page[len(page)-1].Key
	}
}

// firstToMeet picks among many strangers, since one that answers tells of the rest. Each node begins
// with those that it would keep links to, or all that start together would call the same few.
func firstToMeet(strangers []format.NodeID, v *routing.View) []format.NodeID {
	const plenty = 2 * presence.StrangersDialled
	count := maxHeartbeatsRead
	if len(strangers) <= plenty {
		return strangers
	} else if len(strangers) > count && !v.Joined {
		count = plenty
	}
	return presence.Prefer(strangers, func(id format.NodeID) format.NodeID { return id }, v.Self.ID, count, 0)
}

// listedAt is the time by the clock that has dated the heartbeats. An answer's date may be a proxy's, or in doubt,
// so it counts only as far as this node's own heartbeat bears it out.
func listedAt(heartbeats []store.Object, self format.NodeID, date time.Time) time.Time {
	i := slices.IndexFunc(heartbeats, func(o store.Object) bool { return o.Key == format.HeartbeatKey(self) })
	if i < 0 {
		return time.Time{} // so that none is taken for dead
	}
	own := heartbeats[i].Modified
	return own.Add(min(max(date.Sub(own), 0), quietInterval+2*store.DateGrain))
}

// clearDead is a task of its own because its class may wait for long when the store throttles.
func (r *Roster) clearDead(ctx context.Context) (err error) {
	if dead := r.dead.Swap(nil); dead != nil && len(*dead) > 0 {
		_, err = store.DeleteAll(ctx, r.Client, append(*dead, r.oldTrials(ctx)...))
	}
	return err
}

// oldTrials finds those that have keys of their own, which no heartbeat leads to. If it fails, they wait for the next death.
func (r *Roster) oldTrials(ctx context.Context) (keys []string) {
	if !r.KeysAreLimited() {
		return nil
	}
	list := store.Request{Op: store.List, Class: store.Collect, Key: format.TrialsPrefix, Limit: store.MaxListKeys, Impatient: true}
	trials, _ := store.Do(ctx, r.Client, list).Listing()
	for _, trial := range trials {
		if r.Client.Time().Sub(trial.Modified) > deleteAfter {
			keys = append(keys, trial.Key)
		}
	}
	return keys
}

func (r *Roster) readUnreachable(ctx context.Context) error {
	return r.readHeartbeats(ctx, r.View().Sought, true)
}

// readHeartbeats goes on without those that the store will not serve. If they will soon be read again it does so
// at the first 503, or one that is unlucky would hold up the rest until their nodes seemed dead.
func (r *Roster) readHeartbeats(ctx context.Context, ids []format.NodeID, soonAgain bool) (failure error) {
	var pending []store.Pending
	for _, id := range ids[:min(len(ids), maxHeartbeatsRead)] {
		pending = append(pending, r.Client.Start(ctx, store.Request{Op: store.Get, Class: store.Flush, Key: format.HeartbeatKey(id), Impatient: true, Perishable: soonAgain}))
	}
	for i, p := range pending {
		result := p.Wait()
		if soonAgain && errors.Is(result.Err, store.ErrThrottled) {
			continue
		}
		if failure = cmp.Or(failure, result.Err); result.Err != nil || result.Absent() {
			continue
		}
		heartbeat, err := store.Decode(result, format.DecodeHeartbeat)
		if err != nil {
			r.Logger.Warn("cannot read a heartbeat", "err", format.InObject(format.HeartbeatKey(ids[i]), err))
			continue
		}
		if heartbeat.Build.Recovery < r.Build.Recovery {
			continue // it speaks of the catalog and the lanes of a cluster that is no more
		}
		if r.Heeds == nil || r.Heeds(heartbeat) {
			r.Update(func(o Observer) { o.ReadHeartbeat(heartbeat) })
		}
	}
	return failure
}

// listen looks for a knock. It is also what tells a node with no lanes that the store has gone.
func (r *Roster) listen(ctx context.Context) {
	result := store.Do(ctx, r.Client, store.Request{Op: store.Get, Class: store.Flush, Key: format.KnockKey})
	knock, err := result.Bytes()
	if err != nil && !result.Absent() {
		return
	}
	if r.lastKnock != nil && !bytes.Equal(knock, r.lastKnock) {
		r.Update(Observer.Knocked)
	}
	r.lastKnock = append([]byte{}, knock...)
}

func (r *Roster) knock(ctx context.Context) {
	if r.View().Knock && Knock(ctx, r.Client) == nil {
		r.Update(Observer.KnockLanded)
	}
}
