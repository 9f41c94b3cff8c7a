//go:build synctests

package virtual_test

import (
	"sync"
	"testing"
	"time"

	"driftlog/test/virtual"
)

// The replicas of a cache each assign themselves every partition, and may well share a group id.
func TestAConsumerThatCommitsOftenShutsOutNoOtherOfItsPartition(t *testing.T) {
	for name, story := range map[string]struct {
		offset  int64
		backoff time.Duration
	}{
		"it is ahead": {1000, 100 * time.Millisecond},
		"it is behind, so it waits for the audit log": {1, 100 * time.Millisecond},
		"it has Java's longest backoff":               {1, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				n := c.Start(1)[0]
				c.CreateTopic(orders, 1)
				slow, fast := dialCommitter(t, c, n), dialCommitter(t, c, n)
				fast.mustCommit(100)
				var rival sync.WaitGroup
				defer rival.Wait()
				rival.Go(func() {
					for offset := range int64(500) { // it does not wait for answers
						fast.sendMore(101 + offset)
						time.Sleep(20 * time.Millisecond)
					}
				})
				if slow.commit(story.offset) != nil {
					time.Sleep(story.backoff)
					dialCommitter(t, c, n).mustCommit(story.offset)
				}
			})
		})
	}
}

// The held commit never came, so the seek back is still ahead of what is stored.
func TestADelayedCommitUndoesNoShortSeekBack(t *testing.T) {
	const stored, sought, held = 3, 5, 10
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		n := c.Start(1)[0]
		c.CreateTopic(orders, 2)
		first := dialCommitter(t, c, n)
		first.mustCommit(stored)
		dialCommitter(t, c, n).mustCommit(sought)
		forgetCommits(t, c)
		first.send(held)
		time.Sleep(3 * time.Second)
		if got := committedOffset(t, c); got != sought {
			t.Errorf("the commit is %d, and should be %d", got, sought)
		}
	})
}

func TestACommitThatWaitsForTheAuditLogUndoesNoLaterOne(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		n := c.Start(1)[0]
		c.CreateTopic(orders, 1)
		first := dialCommitter(t, c, n)
		first.mustCommit(20)
		second := dialCommitter(t, c, n)
		first.send(10)
		time.Sleep(5 * time.Millisecond) // less than any write takes
		second.mustCommit(30)
		time.Sleep(3 * time.Second)
		if got := committedOffset(t, c); got != 30 {
			t.Errorf("the commit is %d, and should be 30", got)
		}
	})
}
