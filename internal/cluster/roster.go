package cluster

import (
	"bytes"
	"context"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// The roster is the members' heartbeats in the store. These intervals set what an idle node
// costs: a put and a list every ten seconds and a get every second come to $3.70 a month.
const (
	quietInterval     = 10 * time.Second
	alertBeatInterval = 500 * time.Millisecond
	alertListInterval = 2 * time.Second
	knockInterval     = time.Second
	// A heartbeat that is older than staleAfter by the store's clock is not read, and one older
	// than deleteAfter is deleted. A node that was only paused writes its own again.
	staleAfter, deleteAfter = 25 * time.Second, 2 * time.Minute
	// maxHeartbeatsRead bounds one round of reads.
	maxHeartbeatsRead = 64
	// maxMembersListed is ten times the largest cluster that has been tried.
	maxMembersListed = 3000
)

// beat writes this node's heartbeat. While the store is away the put stays outstanding, which
// is how the node notices it come back.
func (c *Cluster) beat(ctx context.Context) {
	c.beats++
	heartbeat := format.Heartbeat{Member: c.View().Self, Beat: c.beats, Serving: c.config.Local().Serving}
	c.put(ctx, format.MemberKey(heartbeat.Member.ID), heartbeat.Encode())
}

func (c *Cluster) put(ctx context.Context, key string, object []byte) bool {
	return store.Do(ctx, c.config.Store, store.Request{Op: store.Put, Class: store.Flush, Key: key, Body: [][]byte{object}}).Err == nil
}

// list finds the members that this node has not heard of, and clears away the long dead.
func (c *Cluster) list(ctx context.Context) {
	listing := store.Do(ctx, c.config.Store, store.Request{Op: store.List, Class: store.Flush, Key: format.MembersPrefix, Limit: maxMembersListed})
	if listing.Err != nil {
		return
	}
	var strangers []format.NodeID
	var dead []string
	view, now := c.View(), c.config.Store.Time()
	for _, object := range listing.Objects {
		id, err := format.ParseMemberKey(object.Key)
		switch age := now.Sub(object.Modified); {
		case err != nil || slices.ContainsFunc(view.Members, func(m *format.Member) bool { return m.ID == id }):
		case age > deleteAfter:
			dead = append(dead, object.Key)
		case age < staleAfter:
			strangers = append(strangers, id)
		}
	}
	c.readHeartbeats(ctx, strangers)
	c.Update((*Core).Listed)
	if len(dead) > 0 {
		ctx, cancel := context.WithTimeout(ctx, quietInterval)
		forget := store.Request{Op: store.Delete, Class: store.Collect, Key: format.MembersPrefix, Keys: dead[:min(len(dead), store.MaxDeleteKeys)]}
		c.config.Store.Go(ctx, forget, func(store.Result) { cancel() })
	}
}

func (c *Cluster) readUnreachable(ctx context.Context) {
	var ids []format.NodeID
	for _, m := range c.View().Unreachable {
		if m.Condition != format.Leaving {
			ids = append(ids, m.ID)
		}
	}
	c.readHeartbeats(ctx, ids)
}

func (c *Cluster) readHeartbeats(ctx context.Context, ids []format.NodeID) {
	var pending []store.Pending
	for _, id := range ids[:min(len(ids), maxHeartbeatsRead)] {
		pending = append(pending, c.config.Store.Start(ctx, store.Request{Op: store.Get, Class: store.Flush, Key: format.MemberKey(id)}))
	}
	for i, p := range pending {
		result := p.Wait()
		if !result.Found {
			continue
		}
		heartbeat, err := format.DecodeHeartbeat(result.Data)
		if err != nil {
			c.config.Logger.Warn("cannot read a heartbeat", "err", format.InObject(format.MemberKey(ids[i]), err))
			continue
		}
		c.Update(func(core *Core) { core.ReadHeartbeat(heartbeat) })
	}
}

// listen looks for a knock. It is also what tells a node with no lanes that the store has gone.
func (c *Cluster) listen(ctx context.Context) {
	result := store.Do(ctx, c.config.Store, store.Request{Op: store.Get, Class: store.Flush, Key: format.KnockKey})
	if result.Err != nil {
		return
	}
	if c.lastKnock != nil && !bytes.Equal(result.Data, c.lastKnock) {
		c.Update((*Core).Knocked)
	}
	c.lastKnock = append([]byte{}, result.Data...)
}

func (c *Cluster) knock(ctx context.Context) {
	if c.View().Knock && c.put(ctx, format.KnockKey, format.EncodeKnock(format.NewNonce())) {
		c.Update((*Core).KnockLanded)
	}
}

// repeat runs a task until the context ends, at one of two intervals from start to start.
func (c *Cluster) repeat(ctx context.Context, quiet, alert time.Duration, task func(context.Context)) {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for last := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if since := time.Since(last); since >= quiet || since >= alert && c.View().Alert {
			last = time.Now()
			task(ctx)
		}
	}
}
