package api

import (
	"slices"
	"time"

	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
)

// This file keeps markers from the clients that mishandle them: see compat/fetch_markers.go.

const (
	// progressInterval is the least time between a connection's questions about its groups' commits.
	progressInterval = 400 * time.Millisecond
	// membershipLife is for how long only the shards that had such a group are asked.
	membershipLife = time.Minute
)

// A progressWatch follows the groups that a connection's consumer may be a member of. It belongs to the fetch whose turn has come.
type progressWatch struct {
	// shards are those in homes, and those that have not answered since all were asked at surveyedAt.
	// homes have had such a group at some time, since a member that is expelled may join again and read on.
	shards, homes       []format.Shard
	surveyedAt, askedAt instant
	// coming is nil unless a question is under way.
	coming chan progressAnswer
}

type progressAnswer struct {
	partitions []format.Partition
	groups     []group.Progress
	silent     []format.Shard
}

// screened yields the partitions that are read for a client which gets no markers.
func (f *fetch) screened(yield func(*fetchPartition) bool) {
	if !f.client.HidesMarkers() {
		return
	}
	for _, p := range f.partitions {
		if p.read != nil && !yield(p) {
			return
		}
	}
}

func (f *fetch) resumeSkips() {
	for p := range f.screened {
		skip, anew := f.client.Resume(p.read)
		if p.skip = skip; anew {
			f.call.conn.progress.forget()
		}
	}
}

// skipHidden reports whether some reads have been moved, and should be made again.
func (f *fetch) skipHidden() (moved bool) {
	if !f.client.HidesMarkers() {
		return false
	}
	w, now := &f.call.conn.progress, f.server.now()
	select {
	case answer := <-w.coming:
		f.noteProgress(answer, now)
	default:
	}
	f.client.InNoGroup = w.isCurrent(now) && len(w.shards) == 0
	for p := range f.screened {
		skip, again := f.client.Skip(p.read, p.skip, now)
		p.skip, moved = skip, moved || again
	}
	if w.coming == nil && (w.askedAt == 0 || now-w.askedAt >= progressInterval) {
		f.askForProgress(now)
	}
	return moved
}

// forget has all shards asked again, and drops any answer that is on its way.
func (w *progressWatch) forget() { w.surveyedAt, w.coming = 0, nil }

func (w *progressWatch) isCurrent(now instant) bool {
	return w.surveyedAt > 0 && now-w.surveyedAt < membershipLife
}

// askForProgress does not wait, since the fetch's other partitions may have events.
func (f *fetch) askForProgress(now instant) {
	var partitions []format.Partition
	for i := range f.reads {
		if p := f.reads[i].Partition; f.client.AwaitsCommit(p) {
			partitions = append(partitions, p)
		}
	}
	if partitions == nil {
		return
	}
	c, w := f.call.conn, &f.call.conn.progress
	if !w.isCurrent(now) {
		w.shards, w.surveyedAt = make([]format.Shard, format.Shards), now
		for i := range w.shards {
			w.shards[i] = format.Shard(i)
		}
	}
	w.askedAt, w.coming = now, make(chan progressAnswer, 1)
	shards, reader, coming := w.shards, f.call.client(), w.coming
	go func() {
		ctx, cancel := c.storeContext()
		defer cancel()
		groups, silent := c.server.config.Groups.ProgressOf(ctx, shards, reader, partitions)
		coming <- progressAnswer{partitions, groups, silent}
	}()
}

func (f *fetch) noteProgress(answer progressAnswer, now instant) {
	w := &f.call.conn.progress
	for _, g := range answer.groups {
		if !slices.Contains(w.homes, g.Shard) {
			w.homes = append(w.homes, g.Shard)
		}
	}
	shards := slices.Concat(answer.silent, w.homes)
	slices.Sort(shards)
	w.shards, w.coming = slices.Compact(shards), nil
	for i, p := range answer.partitions {
		f.client.NoteCommits(p, func(yield func(commit, mark int64) bool) {
			for _, g := range answer.groups {
				if !yield(g.Commits[i], g.Marks[i]) {
					return
				}
			}
		}, len(answer.silent) == 0, now)
	}
}

func (f *fetch) screen() {
	for p := range f.screened {
		f.client.Screen(p.read, p.skip)
	}
	if f.client.MisreadsAborts() {
		for i := range f.reads {
			compat.BlankAborts(&f.reads[i])
		}
	}
}
