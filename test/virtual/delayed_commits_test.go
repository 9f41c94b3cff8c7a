//go:build synctests

package virtual_test

import (
	"cmp"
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
	// member is empty for one that is in no group.
	member     string
	generation int32
}

func dialCommitter(t *testing.T, c *virtual.Cluster, n *virtual.Node) committer {
	conn, err := c.ClientHost().Dial(t.Context(), "tcp", n.Address)
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(100 * time.Millisecond) // as for a greeting
	return committer{conn, t, "", -1}
}

func (c committer) request(offset int64) *kmsg.OffsetCommitRequest {
	return &kmsg.OffsetCommitRequest{Version: 7, Group: delayedGroup, MemberID: c.member, Generation: c.generation, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: orders, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset, LeaderEpoch: -1}}},
	}}
}

func (c committer) post(request kmsg.Request) error {
	_, err := c.Write(new(kmsg.RequestFormatter).AppendRequest(nil, request, 1))
	return err
}

func (c committer) mustPost(request kmsg.Request) {
	if err := c.post(request); err != nil {
		c.t.Fatal(err)
	}
}

func (c committer) send(offset int64) { c.mustPost(c.request(offset)) }

// sendMore is for a connection that the node may have ended, at an earlier commit.
func (c committer) sendMore(offset int64) { _ = c.post(c.request(offset)) }

// ask is for versions that have no tagged fields.
func (c committer) ask(request kmsg.Request) (kmsg.Response, error) {
	if err := c.post(request); err != nil {
		return nil, err
	}
	var header struct{ Size, CorrelationID int32 }
	if err := binary.Read(c, binary.BigEndian, &header); err != nil {
		return nil, err
	}
	body, response := make([]byte, header.Size-4), request.ResponseKind()
	if _, err := io.ReadFull(c, body); err != nil {
		return nil, err
	}
	return response, response.ReadFrom(body)
}

func (c committer) mustAsk(request kmsg.Request) kmsg.Response {
	c.t.Helper()
	response, err := c.ask(request)
	if err != nil {
		c.t.Fatal(err)
	}
	return response
}

func (c committer) commit(offset int64) error {
	response, err := c.ask(c.request(offset))
	if err != nil {
		return err
	}
	return kerr.ErrorForCode(response.(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode)
}

func (c committer) greet(software string) committer {
	c.mustAsk(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software, ClientSoftwareVersion: "2.12.0"})
	return c
}

// A heldStory is whose request the network has held, and how long after it the close comes.
type heldStory struct {
	software string
	gap      time.Duration
	// open says that this is still a bug.
	open bool
}

var heldStories = map[string]heldStory{
	"its client would try again":          {"apache-kafka-java", time.Minute, false},
	"its close follows":                   {"librdkafka", time.Second, false},
	"neither, so it looks like a new one": {"librdkafka", time.Minute, true},
}

func (s heldStory) deliver(c committer, request kmsg.Request) {
	c.mustPost(request)
	time.Sleep(s.gap)
	_ = c.Close()
	time.Sleep(5 * time.Second)
}

// join makes it the group's only member.
func (c committer) join() committer {
	joined := c.mustAsk(&kmsg.JoinGroupRequest{
		Version: 3, Group: delayedGroup, MemberID: c.member, SessionTimeoutMillis: 120_000, RebalanceTimeoutMillis: 60_000,
		ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
	}).(*kmsg.JoinGroupResponse)
	c.member, c.generation = joined.MemberID, joined.Generation
	c.mustAsk(&kmsg.SyncGroupRequest{Version: 2, Group: delayedGroup, MemberID: c.member, Generation: c.generation})
	return c
}

func (c committer) leave() {
	c.mustAsk(&kmsg.LeaveGroupRequest{Version: 2, Group: delayedGroup, MemberID: c.member})
}

// as is the same connection, in another's name.
func (c committer) as(other committer) committer {
	c.member, c.generation = other.member, other.generation
	return c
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
		gap                  time.Duration
	}{
		"the client goes on":              {later: []int64{20}, want: 20},
		"the client seeks back":           {later: []int64{5}, want: 5},
		"it was the last":                 {want: held + 1},
		"its close is not seen":           {later: []int64{20}, want: 20, staysOpen: true},
		"the next comes much later":       {later: []int64{20}, want: 20, staysOpen: true, gap: time.Second},
		"and follows a seek back":         {later: []int64{5}, want: 5, staysOpen: true, gap: time.Second},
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
				time.Sleep(cmp.Or(story.gap, 20*time.Millisecond))
				if first.sendMore(held + 1); !story.staysOpen {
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
		first.sendMore(11)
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

// As from a frozen HAProxy, whose kernel has accepted the connection.
func TestACommitThatNobodyAwaitsIsNotTakenFromAProxyThatStatesNoAge(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		n := c.Start(1, virtual.WithDoorPort)[0]
		c.CreateTopic(orders, 1)
		dialCommitter(t, c, n).mustCommit(20)
		conn, err := c.DoorDialer(c.ClientHost())(t.Context(), "tcp", virtual.Door.String())
		if err != nil {
			t.Fatal(err)
		}
		committer{conn, t, "", -1}.send(30)
		_ = conn.Close()
		time.Sleep(3 * time.Second)
		if got := committedOffset(t, c); got != 20 {
			t.Errorf("the commit is %d, and should be 20", got)
		}
	})
}

func TestAClientThatReturnsToAnOldConnectionIsRefusedOnceAndMustOpenAnother(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		n := c.Start(1)[0]
		c.CreateTopic(orders, 1)
		first, second := dialCommitter(t, c, n), dialCommitter(t, c, n)
		second.mustCommit(20)
		if err := first.commit(30); err != kerr.CoordinatorLoadInProgress {
			t.Errorf("the first try gets %v", err)
		}
		if _, err := first.Read(make([]byte, 1)); err != io.EOF {
			t.Errorf("its connection ends with %v", err)
		}
		third := dialCommitter(t, c, n)
		third.mustCommit(30)
		third.mustCommit(10)
		dialCommitter(t, c, n).mustCommit(5)
	})
}

// afterAMember returns a non-member's connection that is older than the commit of a member, which has left.
func afterAMember(t *testing.T, c *virtual.Cluster, software string) committer {
	n := c.Start(1)[0]
	c.CreateTopic(orders, 1)
	alone := dialCommitter(t, c, n).greet(software)
	alone.mustCommit(3)
	member := dialCommitter(t, c, n).join()
	member.mustCommit(30)
	member.leave()
	return alone
}

func TestADelayedCommitOfANonMemberUndoesNoneOfAMemberThatHasComeAndGone(t *testing.T) {
	for name, story := range heldStories {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				alone := afterAMember(t, c, story.software)
				story.deliver(alone, alone.request(20))
				if got := committedOffset(t, c); got != 30 && story.open {
					known.Shows(t, "delayed-commit", "%d has replaced 30", got)
				} else if got != 30 {
					t.Errorf("the commit is %d, and should be 30", got)
				}
			})
		})
	}
}

func TestAToolThatKeepsItsConnectionMaySeekAfterMembers(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		if afterAMember(t, c, "librdkafka").mustCommit(20); committedOffset(t, c) != 20 {
			t.Error("its seek is not stored")
		}
	})
}

func TestAMemberOfALaterGenerationIsNotDoubtedOnAnOldConnection(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		n := c.Start(1)[0]
		c.CreateTopic(orders, 1)
		old, member := dialCommitter(t, c, n), dialCommitter(t, c, n).join()
		member.mustCommit(30)
		old.as(member).join().mustCommit(40)
	})
}

func TestADelayedCommitUndoesNoneOfAnEarlierCoordinator(t *testing.T) {
	const held = 10
	for name, story := range map[string]struct {
		later  []int64
		member bool
	}{
		"the client goes on":    {later: []int64{20}},
		"the client seeks back": {later: []int64{8, 5}},
		"a member seeks back":   {later: []int64{8, 5}, member: true},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				coordinator := c.Start(1)[0]
				c.CreateTopic(orders, 1)
				second := dialCommitter(t, c, coordinator)
				if story.member {
					second = second.join()
				}
				second.mustCommit(1)
				first := dialCommitter(t, c, c.Start(1)[0]).as(second)
				if story.member {
					second = dialCommitter(t, c, coordinator).as(second)
				}
				for _, offset := range story.later {
					c.Await("the commit is taken", func() bool { return second.commit(offset) == nil })
				}
				coordinator.Stop()
				time.Sleep(10 * time.Second)
				first.send(held)
				time.Sleep(3 * time.Second)
				if got, want := committedOffset(t, c), story.later[len(story.later)-1]; got != want {
					t.Errorf("the commit is %d, and should be %d", got, want)
				}
			})
		})
	}
}

func TestATakeoverDoubtsNoMemberThatKeepsItsConnectionOrComesBackAtOnce(t *testing.T) {
	for name, atOwner := range map[string]bool{"at a deputy": false, "at the owner": true} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				owner := c.Start(1)[0]
				c.CreateTopic(orders, 1)
				other := c.Start(1)[0]
				member := dialCommitter(t, c, map[bool]*virtual.Node{false: other, true: owner}[atOwner]).join()
				time.Sleep(20 * time.Second)
				member.mustCommit(20)
				owner.Kill()
				next := int64(5) // a seek back
				if atOwner {
					member, next = dialCommitter(t, c, other).as(member), 30
				}
				time.Sleep(5 * time.Second)
				member.mustCommit(next)
			})
		})
	}
}
