package group

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftlog/internal/log/chain"
)

func BenchmarkHeartbeat(b *testing.B) {
	r := newRig(b)
	leader, _ := r.stablePair("", "")
	for b.Loop() {
		r.heartbeat(leader)
	}
}

func BenchmarkCommitOf512Partitions(b *testing.B) {
	r := newRig(b)
	commits := make([]Commit, 512)
	for offset := int64(1 << 32); b.Loop(); offset++ {
		for i := range commits {
			commits[i] = Commit{Partition: payments(int32(i)), Offset: offset}
		}
		r.Commit(CommitRequest{Group: testGroup, From: outsider, Commits: commits})
		r.chain.finishAll()
	}
}

// joinOneByOne is the consumer protocol's worst case: each join sets new targets for all.
func joinOneByOne(b *testing.B, members, partitions int) *rig {
	r := newRig(b)
	r.topics.delete("payments")
	r.topics.create("payments", partitions)
	for i := range members {
		r.newReader(fmt.Sprint("member-", i)).beat()
	}
	return r
}

func BenchmarkJoinOf1000MembersTo5120Partitions(b *testing.B) {
	for b.Loop() {
		joinOneByOne(b, 1000, 5120)
	}
}

func BenchmarkLoadOf1000Members(b *testing.B) {
	r := joinOneByOne(b, 1000, 5120)
	for b.Loop() {
		r.takeOver()
	}
}

// BenchmarkTimeUntilGone reports virtual time: from a member's last heartbeat, with a session of
// 45 s, until the heartbeats of another have it expelled. journal/sessions.md has the figures.
func BenchmarkTimeUntilGone(b *testing.B) {
	for _, turn := range churnTurns {
		b.Run(fmt.Sprint("term=", turn), func(b *testing.B) {
			var times []time.Duration
			for b.Loop() {
				c := newRig(b).newChurn(uint64(len(times)), turn)
				ids, beats := classicPair("", "")(c.rig)
				c.every(stockHeartbeat, beats[0])
				dying := c.every(stockHeartbeat, beats[1])
				c.run(c.upTo(time.Minute))
				dying.act()
				dying.at = chain.Never
				c.chain.finishAll()
				times = append(times, c.timeUntilGone(ids[1]))
			}
			slices.Sort(times)
			b.ReportMetric(times[0].Seconds(), "least-s")
			b.ReportMetric(times[len(times)/2].Seconds(), "median-s")
			b.ReportMetric(times[len(times)-1].Seconds(), "most-s")
		})
	}
}
