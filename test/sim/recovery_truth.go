package sim

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/recovery"
	"driftlog/internal/tools/verify"
)

// A recoveredLog is what a new node finds of one partition.
type recoveredLog struct {
	recovery.Partition
	// logFrom is where its base ends, and visible has the transactions' batches from there on that read_committed gives.
	logFrom int64
	visible map[*write]bool
}

// unpaced spares a test the waits that keep old reads from crowding out new ones.
type unpaced struct{ *driver.Driver }

func (u unpaced) Start(ctx context.Context, r store.Request) store.Pending {
	r.Class = store.Flush
	return u.Driver.Start(ctx, r)
}

// judge holds the new cluster to the truth of the old one, and returns all that its clients could learn.
func (c *laggingCopy) judge() (answers string) {
	client := unpaced{driver.NewDriver(c.current, driver.DriverOptions{})}
	mark, _, err := roster.ReadMark(background, client)
	if client.UseMark(mark, nil); err != nil || !mark.Recovered() {
		c.failf("the bucket has the mark %q: %v", mark, err)
	}
	if report, err := verify.Run(background, client, func(verify.Progress) {}); err != nil || len(report.Problems) > 0 {
		c.failf("verify reports %+v, %v", report, err)
	}
	topics := catalog.New(client, func() catalog.Layout { return catalog.Layout{} }, func() {})
	if err := topics.ReadToEnd(background); err != nil {
		c.failf("the catalog cannot be read: %v", err)
	}
	var states []*fold.State
	for id := range format.LaneID(topics.Snapshot().Lanes()) {
		follower := fold.NewFollower(client, id)
		if _, err := follower.CatchUp(background); err != nil {
			c.failf("lane %d cannot be opened: %v", id, err)
		}
		states = append(states, follower.State())
	}
	var told strings.Builder
	logs := map[format.Partition]*recoveredLog{}
	for _, kept := range c.report.Partitions {
		all := topics.Snapshot().AllKept()
		topic := all[slices.IndexFunc(all, func(t *catalog.Topic) bool { return t.Label() == kept.Topic })]
		if trashed := topics.Snapshot().Trashed(topic.ID); trashed != states[topic.Lanes[kept.Partition]].Trash.Has(topic.ID) {
			c.failf("the catalog and a lane differ on whether %s is in the trash", kept.Topic)
		}
		p := format.Partition{Topic: topic.ID, Index: kept.Partition}
		logs[p] = c.judgeLog(client, states[topic.Lanes[p.Index]], p, kept, &told)
	}
	c.judgeKeepers(client, states)
	c.judgeCommits(states, logs, &told)
	if c.transactions != nil {
		c.judgeTransactions(states, logs)
	}
	return fmt.Sprint(mark, topics.Snapshot().Checkpoint().Encode(), told.String())
}

func (c *laggingCopy) judgeLog(client store.Client, state *fold.State, p format.Partition, kept recovery.Partition, told *strings.Builder) *recoveredLog {
	reader, truth := readerOf(archive.Index{Client: client, Cache: archive.NewIndexCache(0)}, state, p), c.truth.log(p)
	s, l := reader.state, &recoveredLog{Partition: kept, visible: map[*write]bool{}}
	if s.Start != kept.Start || s.End != c.nextOffset(kept) || s.Stable() != s.End || kept.KnownEnd > truth.end {
		c.failf("%v holds offsets %d to %d, stable to %d, of %d, and the dry run said %+v", p, s.Start, s.End, s.Stable(), truth.end, kept)
	}
	if lost := truth.from(kept.End); !c.reusesOffsets() && slices.ContainsFunc(lost, func(b storedBatch) bool { return b.at < c.disaster && b.NextOffset() > s.End }) {
		c.failf("%v gives lost offsets to new events, from %d on", p, s.End)
	}
	c.judgeLoss(p, kept)
	l.logFrom = max(s.Start, reader.root.CleanTo())
	aborts, err := reader.index.Aborts(background, store.CatchUp, reader.root, s.Parts, l.logFrom, s.End)
	next := l.logFrom
	if err == nil {
		err = reader.read(next, s.End, func(data []byte, _ bool) {
			told.Write(data)
			for data = batch.From(data, next); len(data) > 0; {
				b, _, rest := batch.Cut(data)
				asStored := func(was storedBatch) bool {
					return bytes.Equal(data[:len(data)-len(rest)], slices.Concat(was.Batch, was.rows))
				}
				if b.BaseOffset() > next || b.BaseOffset() < kept.End && !asStored(truth.from(next)[0]) || b.BaseOffset() >= kept.End && !b.Control() {
					c.failf("%v is no prefix of what it was, at offset %d", p, next)
				}
				if b.Transactional() && !b.Control() {
					l.visible[c.transactions.writes[b.FirstTimestamp()]] = !slices.ContainsFunc(aborts, func(a format.Abort) bool {
						return a.Producer == b.ProducerID() && a.First <= b.BaseOffset() && b.BaseOffset() < a.Marker
					})
				}
				data, next = rest, b.NextOffset()
			}
		})
	}
	if err != nil || next != s.End {
		c.failf("%v can be read up to %d of %d: %v", p, next, s.End, err)
	}
	return l
}

// nextOffset allows for each later recovery, which must take it that the one before has lost events too.
func (c *laggingCopy) nextOffset(kept recovery.Partition) int64 {
	const skipped = 1_000_000_000
	if c.reusesOffsets() {
		return kept.End + int64(kept.Markers)
	} else if c.maxLag == 0 {
		return kept.Next
	}
	recoveries := map[string]bool{}
	for _, record := range must(c.current.List(background, format.RecoveriesPrefix, "", 100)) {
		recoveries[string(must(c.current.Get(background, record.Key, store.Range{})))] = true
	}
	return kept.Next + skipped*int64(len(recoveries)-1)
}

// judgeLoss holds a recovery to all that had surely arrived, where the copy has lost nothing older to a delete.
func (c *laggingCopy) judgeLoss(p format.Partition, kept recovery.Partition) {
	if c.deletes && !c.versioned && c.lag > 0 {
		return
	}
	if lost := c.truth.log(p).from(kept.End + kept.ForTransactions); len(lost) > 0 && lost[0].at < c.disaster-c.lag {
		c.failf("%v keeps %+v, though the next was stored at %v", p, kept, lost[0].at)
	}
	// A transaction is cut only if a marker of it came too late, which a lane without an owner can make it do by this much.
	const slowMarker = 2 * maxFaultLength
	if cut := c.truth.log(p).from(kept.End); kept.ForTransactions > 0 && (!c.deletes || c.versioned) && cut[0].at < c.disaster-c.lag-slowMarker-time.Second {
		c.failf("%v keeps %+v, and is cut at a marker from %v", p, kept, cut[0].at)
	}
}

// judgeKeepers checks that no lane would sweep a pack that a partition on another still needs.
func (c *laggingCopy) judgeKeepers(client store.Client, states []*fold.State) {
	for _, state := range states {
		for _, p := range state.Partitions() {
			index := archive.Index{Client: client, Cache: archive.NewIndexCache(0)}
			index.EachSection(background, state.History().Root(p), func(ref format.Ref, _ error) {
				if states[ref.Pack.Lane].History().Root(p) == nil {
					c.failf("%v needs %s, which its lane would delete", p, ref.Pack.Key())
				}
			})
		}
	}
}

func commitsOf(name string, states []*fold.State) []group.Commit {
	return must(loadShard(format.ShardOf(name), states).groups.Fetch(group.FetchRequest{Group: name, From: outsider, All: true, Stable: true}).Wait(background))
}

func (c *laggingCopy) judgeCommits(states []*fold.State, logs map[format.Partition]*recoveredLog, told *strings.Builder) {
	var names []string
	for _, g := range c.groups {
		names = append(names, g.name)
	}
	if c.transactions != nil {
		for _, j := range c.transactions.jobs {
			names = append(names, j.name)
		}
	}
	for _, name := range names {
		for _, commit := range commitsOf(name, states) {
			if fmt.Fprint(told, commit); commit.Unstable || commit.Offset > logs[commit.Partition].End {
				c.failf("%s has the commit %+v, past the end of %+v", name, commit, logs[commit.Partition].Partition)
			}
		}
	}
}

// judgeTransactions checks that each is there whole or not at all, with its offsets, and only if it committed.
func (c *laggingCopy) judgeTransactions(states []*fold.State, logs map[format.Partition]*recoveredLog) {
	shown, hidden := map[*txn]*write{}, map[*txn]*write{}
	for _, x := range c.transactions.txns {
		for _, b := range x.writes {
			switch l := logs[b.partition]; {
			case l == nil && c.truth.catalog.Deleted(b.partition.Topic), l != nil && b.part != nil && b.offset < l.Start:
			case l != nil && b.part != nil && b.offset < l.logFrom: // a base has the effect of all that committed, and nothing else
				if x.fate == committed {
					shown[x] = b
				}
			case l != nil && l.visible[b]:
				shown[x] = b
			default:
				hidden[x] = b
			}
		}
		if shown[x] != nil && (hidden[x] != nil || x.fate != committed) {
			c.failf("%v, which is %q, shows %v at offset %d and hides %v", x, x.fate, shown[x].partition, shown[x].offset, hidden[x])
		}
	}
	for _, j := range c.transactions.jobs {
		if j.input == nil || logs[j.input.partition] == nil || slices.Contains(c.report.ErasedGroups, j.name) {
			continue
		}
		var to int64
		for _, commit := range commitsOf(j.name, states) {
			var number int
			if _, _ = fmt.Sscan(commit.Metadata, &number); commit.Partition == j.input.partition {
				to = c.transactions.txns[number].to
			}
		}
		for _, x := range j.input.consumed {
			if x.from < x.to && (x.to <= to && hidden[x] != nil || x.to > to && shown[x] != nil) {
				c.failf("%v consumed its input up to %d, and the commit is %d, yet it shows %v and hides %v", x, x.to, to, shown[x], hidden[x])
			}
		}
	}
}
