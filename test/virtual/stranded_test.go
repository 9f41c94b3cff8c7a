//go:build synctests

package virtual_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/virtual"
)

// A worker is the only member of its group, with the session of Kafka Connect's. It goes to whichever node it is told to.
type worker struct {
	t          *testing.T
	cluster    *virtual.Cluster
	id         string
	generation int32
}

const workers, workerSession = "workers", 10 * time.Second

func joinAsWorker(t *testing.T, c *virtual.Cluster) *worker {
	w, client := &worker{t: t, cluster: c}, c.Client()
	c.Await("a generation", func() bool {
		join := kmsg.NewPtrJoinGroupRequest()
		join.Group, join.MemberID, join.ProtocolType = workers, w.id, "connect"
		join.SessionTimeoutMillis, join.RebalanceTimeoutMillis = int32(workerSession.Milliseconds()), 60_000
		join.Protocols = []kmsg.JoinGroupRequestProtocol{{Name: "sessioned"}}
		joined, err := join.RequestWith(t.Context(), client)
		if err != nil {
			return false
		}
		w.id, w.generation = joined.MemberID, joined.Generation
		synced, err := (&kmsg.SyncGroupRequest{Group: workers, MemberID: w.id, Generation: w.generation}).RequestWith(t.Context(), client)
		return err == nil && joined.ErrorCode == 0 && synced.ErrorCode == 0
	})
	return w
}

// heartbeat stays at a node that would send it to the owner, as a member does while some node is frozen.
func (w *worker) heartbeat(n *virtual.Node) (answer error) {
	client := w.cluster.Client(kgo.SeedBrokers(n.Address))
	w.cluster.Await("an answer", func() bool {
		resp, err := (&kmsg.HeartbeatRequest{Group: workers, MemberID: w.id, Generation: w.generation}).RequestWith(w.t.Context(), client.SeedBrokers()[0])
		if err == nil {
			answer = kerr.ErrorForCode(resp.ErrorCode)
		}
		return err == nil && !kerr.IsRetriable(answer)
	})
	return answer
}

// A Connect worker that comes back under a new id takes its former self for another worker, and runs no task for five minutes.
func TestAMemberThatWaitsOnAFrozenDeputyKeepsItsPlaceWhileNobodyAsks(t *testing.T) {
	freeze := func(n *virtual.Node) { n.Freeze() }
	for name, story := range map[string]struct {
		fault func(deputy *virtual.Node)
		away  time.Duration
		asked bool
		want  error
	}{
		"it leaves as its session ends":   {freeze, workerSession + time.Second, false, nil},
		"its lookup waits there too":      {freeze, workerSession + 40*time.Second, false, nil},
		"an operator asks":                {freeze, workerSession + time.Second, true, kerr.UnknownMemberID},
		"it stays away":                   {freeze, workerSession + 121*time.Second, false, kerr.UnknownMemberID},
		"its deputy runs":                 {func(*virtual.Node) {}, workerSession + time.Second, false, kerr.UnknownMemberID},
		"its deputy has closed its links": {(*virtual.Node).Kill, workerSession + 2*time.Second, false, kerr.UnknownMemberID},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				nodes := c.Start(3, shapes["one-lane"])
				c.CreateTopic(orders, 1)
				time.Sleep(5 * time.Second) // for the lane to have its lasting owner
				owner := c.Owner(orders, 0)
				deputy := nodes[(slices.Index(nodes, owner)+1)%len(nodes)]
				w := joinAsWorker(t, c)
				if err := w.heartbeat(deputy); err != nil {
					t.Fatal(err)
				}
				story.fault(deputy)
				if time.Sleep(story.away); story.asked {
					groups, err := c.Client(kgo.SeedBrokers(owner.Address)).Admin().DescribeGroups(t.Context(), workers)
					if g := groups[workers]; err != nil || len(g.Members) > 0 {
						t.Errorf("the group has the members %v (%v)", g.Members, err)
					}
				}
				if err := w.heartbeat(owner); !errors.Is(err, story.want) {
					t.Errorf("its heartbeat got %v, and should have got %v", err, story.want)
				}
			})
		})
	}
}
