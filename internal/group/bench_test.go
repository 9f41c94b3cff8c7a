package group

import (
	"fmt"
	"testing"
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
		r.Commit(CommitRequest{testGroup, outsider, commits})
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
