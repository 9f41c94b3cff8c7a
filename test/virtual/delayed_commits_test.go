//go:build synctests

package virtual_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/known"
	"driftlog/test/virtual"
)

func TestADelayedCommitUndoesNoLaterOne(t *testing.T) {
	const group, held = "ledger", 10
	commitOf := func(offset int64) *kmsg.OffsetCommitRequest {
		return &kmsg.OffsetCommitRequest{Version: 7, Group: group, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
			{Topic: orders, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset, LeaderEpoch: -1}}},
		}}
	}
	for name, story := range map[string]struct {
		later, want int64
		staysOpen   bool
	}{
		"the client goes on":    {later: 20, want: 20},
		"the client seeks back": {later: 5, want: 5},
		"it was the last":       {want: held},
		"its close is not seen": {later: 20, want: 20, staysOpen: true},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				address, host := c.Start(1)[0].Address, c.ClientHost()
				c.CreateTopic(orders, 1)
				dial := func() (commit func(offset int64), hangUp func() error) {
					conn, err := host.Dial(t.Context(), "tcp", address)
					if err != nil {
						t.Fatal(err)
					}
					return func(offset int64) {
						if _, err := conn.Write(new(kmsg.RequestFormatter).AppendRequest(nil, commitOf(offset), 1)); err != nil {
							t.Fatal(err)
						}
					}, conn.Close
				}
				commitOnFirst, leaveFirst := dial()
				commitOnSecond, _ := dial()
				if story.later > 0 {
					commitOnSecond(story.later)
				}
				time.Sleep(3 * time.Second)
				if commitOnFirst(held); !story.staysOpen { // as when a cut heals
					_ = leaveFirst()
				}
				time.Sleep(3 * time.Second)

				commits, err := c.Client().Admin().FetchOffsets(t.Context(), group)
				switch got := commits[orders][0].At; {
				case err == nil && got == held && story.staysOpen:
					known.Shows(t, "delayed-commit", "%d has replaced %d", got, story.later)
				case err != nil || got != story.want:
					t.Errorf("the commit is %d, and should be %d: %v", got, story.want, err)
				}
			})
		})
	}
}
