package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// unknownLag is that of a member that has yet to read one of its partitions.
const unknownLag = 1 << 40

// A group is one consumer group, which reads the whole topic and commits as it goes.
type group struct {
	index   int
	name    string
	live    bool
	members []*member

	due, lag     time.Duration // when one that is not live starts, and how far behind it keeps
	longestStall atomic.Int64

	started  time.Duration
	read     atomic.Int64
	caughtUp time.Duration // when a late group first had nothing left to read; 0 until then
	replayed int64         // what it had read by then
}

// A member is one client of a group. Rebalances wait for its polls, so position needs no lock.
type member struct {
	run      *run
	group    *group
	number   int // among all groups' members
	client   *kgo.Client
	assigned atomic.Int32
	// position is the next offset in each partition. Only a new assignment may go back.
	position map[int32]int64
	// behind is how far each was from its end at the last fetch, and lag their sum.
	behind map[int32]int64
	lag    atomic.Int64

	events    []fingerprint
	latencies []time.Duration
}

func (r *run) startGroup(g *group) error {
	for i := range r.Members {
		m := &member{run: r, group: g, number: g.index*r.Members + i, position: map[int32]int64{}, behind: map[int32]int64{}}
		if !r.hasMember(i*r.allGroups() + g.index) {
			continue
		}
		m.lag.Store(unknownLag)
		client, err := r.newClient(append(r.readOptions(),
			kgo.ClientID(fmt.Sprint("member-", m.number)),
			kgo.SeedBrokers(r.seeds(r.ReaderDoors, m.number)...),
			kgo.ConsumerGroup(g.name),
			kgo.ConsumeTopics(r.topic),
			kgo.BlockRebalanceOnPoll(),
			kgo.OnPartitionsAssigned(m.gain),
			kgo.OnPartitionsRevoked(m.handOver),
			kgo.OnPartitionsLost(m.lose),
		)...)
		if err != nil {
			return err
		}
		m.client = client
		g.members = append(g.members, m)
		r.polling.Go(m.poll)
	}
	return nil
}

// settled reports whether every partition is assigned and every member has its share.
func (g *group) settled(partitions int32) bool {
	var total int32
	for _, m := range g.members {
		if m.assigned.Load() < partitions/int32(len(g.members)) {
			return false
		}
		total += m.assigned.Load()
	}
	return total == partitions
}

func (m *member) gain(_ context.Context, _ *kgo.Client, partitions map[string][]int32) {
	m.assigned.Add(int32(len(partitions[m.run.topic])))
}

func (m *member) handOver(ctx context.Context, client *kgo.Client, partitions map[string][]int32) {
	// A commit that fails only means that the next member reads some events again.
	if client.CommitUncommittedOffsets(ctx) == nil {
		m.forget(partitions)
	} else {
		m.lose(ctx, client, partitions)
	}
}

func (m *member) lose(_ context.Context, _ *kgo.Client, partitions map[string][]int32) {
	for _, partition := range partitions[m.run.topic] {
		if m.run.pollCtx.Err() == nil { // or else there is nothing left to read
			m.run.checker.leftUncommitted(m.group.index, partition)
		}
	}
	m.forget(partitions)
}

func (m *member) forget(partitions map[string][]int32) {
	for _, partition := range partitions[m.run.topic] {
		delete(m.position, partition)
		delete(m.behind, partition)
		m.assigned.Add(-1)
	}
}

func (m *member) poll() {
	defer m.client.CloseAllowingRebalance()
	for {
		fetches := m.fetch()
		if m.run.pollCtx.Err() != nil {
			return
		}
		now := m.run.now()
		fetches.EachError(m.noteError)
		fetches.EachPartition(func(p kgo.FetchTopicPartition) {
			if len(p.Records) > 0 {
				if first := p.Records[0].Offset; first == p.LogStartOffset && first > m.position[p.Partition] {
					m.run.checker.add(WrongAnswers{Expired: 1})
				}
				m.check(p.Records, now)
				m.behind[p.Partition] = p.HighWatermark - m.position[p.Partition]
			}
		})
		m.noteLag()
		m.client.AllowRebalance()
	}
}

func (m *member) fetch() kgo.Fetches {
	r, g := m.run, m.group
	if g.lag == 0 {
		return m.client.PollFetches(r.pollCtx)
	}
	m.keepBehind()
	asked := r.now()
	fetches := m.client.PollRecords(r.pollCtx, paceEvents)
	if len(m.position) > 0 && asked < r.end() {
		noteLongest(&g.longestStall, min(r.now(), r.end())-asked)
	}
	return fetches
}

func (m *member) noteLag() {
	var lag int64
	for _, behind := range m.behind {
		lag += behind
	}
	if len(m.behind) == 0 || len(m.behind) < int(m.assigned.Load()) {
		lag = unknownLag
	}
	m.lag.Store(lag)
}

// unread is how many events a group has yet to read. A share knows only what its own members are told.
func (r *run) unread(g *group) (events int64) {
	if l, whole := r.checker.(*ledger); whole {
		return l.unread(g.index)
	}
	if g.live {
		return 0 // see shareQuiet
	}
	for _, m := range g.members {
		events += m.lag.Load()
	}
	return events
}

func (m *member) noteError(_ string, partition int32, err error) {
	if loss := new(kgo.ErrDataLoss); errors.As(err, &loss) {
		m.run.checker.wrongf(truncated, "partition %d: group %d: %v", partition, m.group.index, err)
		return
	}
	m.run.clientErrors.add("read", err)
}

func (m *member) check(records []*kgo.Record, now time.Duration) {
	r, partition := m.run, records[0].Partition
	position, known := m.position[partition]
	m.events = m.events[:0]
	for _, record := range records {
		if known && record.Offset < position {
			r.checker.wrongf(wentBack, "partition %d: group %d went back from offset %d to %d without a rebalance",
				partition, m.group.index, position, record.Offset)
		}
		position, known = record.Offset+1, true
		m.events = append(m.events, fingerprintOf(record))
	}
	m.position[partition] = position

	repeats := r.checker.read(m.group.index, records, m.events)
	r.repeats.Add(int64(repeats))
	if records = records[repeats:]; r.transacts() {
		records = slices.DeleteFunc(records, isMarker)
	}
	m.group.read.Add(int64(len(records)))
	if m.group.live {
		m.recordLatencies(records, now)
	}
}

func isMarker(record *kgo.Record) bool { return record.Attrs.IsControl() }

func (m *member) recordLatencies(records []*kgo.Record, now time.Duration) {
	m.latencies = m.latencies[:0]
	for _, record := range records {
		if due := stampOf(record.Value).due; m.run.measures(due) {
			m.latencies = append(m.latencies, now-due)
		} else if m.run.isQuiet(due) {
			m.run.quietDueToRead.record(m.number, now-due)
		}
	}
	m.run.dueToRead.record(m.number, m.latencies...)
}

// joinLiveGroups returns once the groups' first rebalances are over. A share cannot tell, and
// leaves that to the wait for its start.
func (r *run) joinLiveGroups(ctx context.Context) error {
	live := r.groups[:r.Groups]
	for _, g := range live {
		if err := r.startGroup(g); err != nil {
			return err
		}
	}
	for _, g := range live {
		for r.Share.whole() && !g.settled(r.Partitions) {
			if !sleep(ctx, pollInterval) {
				return fmt.Errorf("group %s was never given all its partitions: %w", g.name, ctx.Err())
			}
		}
	}
	return nil
}

func (r *run) lateGroups() []*group { return r.groups[r.Groups:][:len(r.LateGroups)] }

// runLateGroups starts the late and lagging groups that are due, and notes when each has caught up.
func (r *run) runLateGroups(loadOver bool) error {
	for _, g := range r.groups[r.Groups:] {
		switch {
		case g.started == 0 && (loadOver || g.due < r.end() && r.now() >= g.due):
			g.started = r.now()
			if err := r.startGroup(g); err != nil {
				return err
			}
		case g.started != 0 && g.caughtUp == 0:
			// Under load a group that is level with the others still has the newest events to read.
			var slack int64
			if !loadOver {
				slack = int64(r.rateAt(r.now()) * pollInterval.Seconds() / float64(r.sharesThatRead()))
			}
			if r.unread(g) <= slack {
				g.caughtUp, g.replayed = r.now(), g.read.Load()
			}
		}
	}
	return nil
}
