//go:build synctests

package virtual_test

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/known"
	"driftlog/test/virtual"
)

const delayedGroup = "ledger"

// A committer is one connection of a consumer that assigns itself a partition.
type committer struct {
	net.Conn
	t *testing.T
}

func dialCommitter(t *testing.T, c *virtual.Cluster, n *virtual.Node) committer {
	conn, err := c.ClientHost().Dial(t.Context(), "tcp", n.Address)
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(100 * time.Millisecond) // as for a greeting
	return committer{conn, t}
}

func (c committer) send(offset int64) {
	request := &kmsg.OffsetCommitRequest{Version: 7, Group: delayedGroup, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: orders, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset, LeaderEpoch: -1}}},
	}}
	if _, err := c.Write(new(kmsg.RequestFormatter).AppendRequest(nil, request, 1)); err != nil {
		c.t.Fatal(err)
	}
}

func (c committer) commit(offset int64) error {
	c.send(offset)
	var header struct{ Size, CorrelationID int32 }
	if err := binary.Read(c, binary.BigEndian, &header); err != nil {
		return err
	}
	body, response := make([]byte, header.Size-4), kmsg.OffsetCommitResponse{Version: 7}
	if _, err := io.ReadFull(c, body); err != nil {
		return err
	} else if err := response.ReadFrom(body); err != nil {
		return err
	}
	return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
}

func (c committer) mustCommit(offset int64) {
	c.t.Helper()
	if err := c.commit(offset); err != nil {
		c.t.Fatalf("the commit of %d: %v", offset, err)
	}
}

func committedOffset(t *testing.T, c *virtual.Cluster) int64 {
	commits, err := c.Client().Admin().FetchOffsets(t.Context(), delayedGroup)
	if err != nil {
		t.Fatal(err)
	}
	return commits[orders][0].At
}

// forgetCommits gives the coordinator time and cause to forget, by commits to another partition.
func forgetCommits(t *testing.T, c *virtual.Cluster) {
	request := &kmsg.OffsetCommitRequest{Group: delayedGroup, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: orders, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: 1, LeaderEpoch: -1}}},
	}}
	topics, err := c.Client().Admin().ListTopics(t.Context(), orders)
	client := c.Client()
	for i := 0; err == nil && i < 3; i++ {
		time.Sleep(10 * time.Second)
		request.Topics[0].TopicID = topics[orders].ID
		_, err = request.RequestWith(t.Context(), client)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestADelayedCommitUndoesNoLaterOne(t *testing.T) {
	const held = 10
	for name, story := range map[string]struct {
		later                []int64
		want                 int64
		staysOpen, forgotten bool
	}{
		"the client goes on":              {later: []int64{20}, want: 20},
		"the client seeks back":           {later: []int64{5}, want: 5},
		"it was the last":                 {want: held + 1},
		"its close is not seen":           {later: []int64{20}, want: 20, staysOpen: true},
		"nor after a seek back":           {later: []int64{5}, want: 5, staysOpen: true},
		"nor is the first a change":       {later: []int64{held}, want: held, staysOpen: true},
		"nor long after":                  {later: []int64{20}, want: 20, staysOpen: true, forgotten: true},
		"nor long after a seek back":      {later: []int64{8, 5, 6}, want: 6, staysOpen: true, forgotten: true},
		"it comes long after a seek back": {later: []int64{8, 5}, want: 5, forgotten: true},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				n := c.Start(1)[0]
				c.CreateTopic(orders, 2)
				first, second := dialCommitter(t, c, n), dialCommitter(t, c, n)
				for _, offset := range story.later {
					second.mustCommit(offset)
				}
				if time.Sleep(3 * time.Second); story.forgotten {
					forgetCommits(t, c)
				}
				first.send(held) // as when a cut heals, and TCP sends the rest a round trip later
				time.Sleep(20 * time.Millisecond)
				if first.send(held + 1); !story.staysOpen {
					_ = first.Close()
				}
				time.Sleep(3 * time.Second)
				if got := committedOffset(t, c); got != story.want {
					t.Errorf("the commit is %d, and should be %d", got, story.want)
				}
			})
		})
	}
}

// The refusal of the first proves nothing if the client is then seen to have hung up.
func TestADelayedCommitThatComesWithItsCloseAfterARefusalUndoesNoLaterOne(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		n := c.Start(1)[0]
		c.CreateTopic(orders, 1)
		first := dialCommitter(t, c, n)
		dialCommitter(t, c, n).mustCommit(5)
		first.send(10)
		time.Sleep(3 * time.Second)
		first.send(11)
		_ = first.Close()
		time.Sleep(3 * time.Second)
		if got := committedOffset(t, c); got != 5 {
			t.Errorf("the commit is %d, and should be 5", got)
		}
	})
}

// A connection that was opened after a commit can have held none from before it.
func TestACommitThatNobodyAwaitsIsTakenFromANewerConnection(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		n := c.Start(1)[0]
		c.CreateTopic(orders, 1)
		dialCommitter(t, c, n).mustCommit(20)
		last := dialCommitter(t, c, n)
		last.send(30)
		_ = last.Close()
		time.Sleep(3 * time.Second)
		if got := committedOffset(t, c); got != 30 {
			t.Errorf("the commit is %d, and should be 30", got)
		}
	})
}

func TestAClientThatReturnsToAnOldConnectionIsRefusedOnce(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		n := c.Start(1)[0]
		c.CreateTopic(orders, 1)
		first, second := dialCommitter(t, c, n), dialCommitter(t, c, n)
		second.mustCommit(20)
		if err := first.commit(30); err != kerr.CoordinatorLoadInProgress {
			t.Errorf("the first try gets %v", err)
		}
		first.mustCommit(30)
		first.mustCommit(10)
		dialCommitter(t, c, n).mustCommit(5)
	})
}

func TestADelayedCommitUndoesNoneOfAnEarlierCoordinator(t *testing.T) {
	const held = 10
	for name, later := range map[string][]int64{"the client goes on": {20}, "the client seeks back": {8, 5}} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				coordinator := c.Start(1)[0]
				c.CreateTopic(orders, 1)
				second := dialCommitter(t, c, coordinator)
				second.mustCommit(1)
				first := dialCommitter(t, c, c.Start(1)[0])
				for _, offset := range later {
					c.Await("the commit is taken", func() bool { return second.commit(offset) == nil })
				}
				coordinator.Stop()
				time.Sleep(10 * time.Second)
				first.send(held)
				time.Sleep(3 * time.Second)
				switch got, want := committedOffset(t, c), later[len(later)-1]; {
				case got == held && want < held:
					known.Shows(t, "delayed-commit", "%d has replaced %d", got, want)
				case got != want:
					t.Errorf("the commit is %d, and should be %d", got, want)
				}
			})
		})
	}
}
