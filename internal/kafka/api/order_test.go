package api

import (
	"io"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/pause"
)

// takeTheirPlaceAtOnce is apart from the server's own list, so that an API has to be let off twice.
var takeTheirPlaceAtOnce = []kmsg.Key{
	kmsg.Produce, kmsg.Metadata, kmsg.OffsetCommit, kmsg.JoinGroup, kmsg.SyncGroup, kmsg.LeaveGroup, kmsg.ConsumerGroupHeartbeat,
	kmsg.AddPartitionsToTxn, kmsg.AddOffsetsToTxn, kmsg.TxnOffsetCommit,
}

// everyBarrier yields each version of each API that is not known to be harmless, or to keep its order in another way.
func everyBarrier(yield func(kmsg.Key, int16) bool) {
	for key, version := range everyVersion {
		if !slices.Contains(harmless, key) && !slices.Contains(takeTheirPlaceAtOnce, key) && !yield(key, version) {
			return
		}
	}
}

// pipeline sends the requests without waiting, and returns when the server has done all that it can.
func (c *rawClient) pipeline(requests ...kmsg.Request) {
	var frames []byte
	for _, req := range requests {
		frames = append(frames, c.frame(req)...)
	}
	go c.Write(frames) // a failure shows as a missing reply
	synctest.Wait()
}

// stall makes an API's requests wait for release, as they might for the store. That does not occupy their connection's reader.
func (s *testServer) stall(key kmsg.Key) (started *atomic.Int32, release func()) {
	started, released, start := new(atomic.Int32), make(chan struct{}), s.apis[key].handler.start
	s.apis[key].handler.start = func(s *Server, c *call, body []byte) error {
		started.Add(1)
		go func() {
			<-released
			_ = start(s, c, body) // a failure shows as a missing reply
		}()
		return nil
	}
	return started, func() { close(released) }
}

func TestEveryChangeWaitsForEarlierRequestsAndHoldsBackLaterOnes(t *testing.T) {
	for key, version := range everyBarrier {
		guarded(t, func(t *testing.T, s *testServer) {
			started, release := s.stall(key)
			c, event, change := s.loginAs("root"), produceRequest(13, "events", eventOf(1)), requestAbout(key, version, "other")
			expect := func(when string, changes int32, appends int) {
				if synctest.Wait(); started.Load() != changes || s.fake.heldAppends() != appends {
					t.Errorf("%s v%d, %s: it was started %d times, and %d appends are under way", key.Name(), version, when, started.Load(), s.fake.heldAppends())
				}
			}
			s.fake.change(func() { s.fake.holding = true })
			c.pipeline(event, event, change, event)
			expect("behind two appends", 0, 2)
			s.fake.commit(func(*lane.Append) bool { return true })
			c.produced(event)
			c.produced(event)
			expect("before its answer", 1, 0)
			release()
			receive[kmsg.Response](c, change)
			s.fake.stopHolding()
			expectCode(t, "the last append", c.produced(event)[0].ErrorCode, nil)
		})
	}
}

func TestCommitsAndAppendsOverlap(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		started, release := s.stall(kmsg.OffsetCommit)
		defer release()
		event, commit := produceRequest(13, "events", eventOf(1)), requestAbout(kmsg.OffsetCommit, 8, "events")
		s.fake.change(func() { s.fake.holding = true })
		s.dial().pipeline(event, commit, commit, event)
		if started.Load() != 2 || s.fake.heldAppends() != 2 {
			t.Errorf("%d commits and %d appends are under way, of two each", started.Load(), s.fake.heldAppends())
		}
	})
}

func TestAChangeDoesNotWaitOutAReplyThatIsOnlyHeld(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		stuck := make(chan error, 1)
		s.fake.change(func() { s.fake.stuck, s.fake.ownerless = stuck, map[format.Partition]bool{events(0): true} })
		s.dial().pipeline(requestAbout(kmsg.Metadata, 9, "events"), requestAbout(kmsg.DeleteTopics, 5, "events"))
		select {
		case <-stuck:
		default:
			t.Error("Metadata is still held")
		}
	})
}

// judged sends the connection's call of an API, in place of starting it, as soon as it has its permit.
func (s *testServer) judged(key kmsg.Key) <-chan *call {
	calls := make(chan *call, 1)
	s.apis[key].handler.start = func(_ *Server, c *call, _ []byte) error {
		calls <- c
		return nil
	}
	s.fake.catchUp.Store(nil) // which each call loads first, so the race detector sees the order that a socket hides
	return calls
}

func TestNoBarrierOutlivesItsCaller(t *testing.T) {
	for key, version := range everyBarrier {
		guarded(t, func(t *testing.T, s *testServer) {
			calls, c := s.judged(key), s.loginAs("root")
			c.send(requestAbout(key, version, "events"))
			call := <-calls
			defer call.Answer()
			before := call.permit.Check()
			c.Close()
			if synctest.Wait(); before != nil || call.permit.Check() == nil {
				t.Errorf("%s v%d has %v with its client, and %v without", key.Name(), version, before, call.permit.Check())
			}
		})
	}
}

// The reader is waiting for its turn to read the next request, so only the socket can tell of the hang-up.
func TestAHangUpIsSeenBehindRequestsThatAreNotRead(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	onBothSockets(t, Config{Pauses: pause.NewWatch(func() time.Time { return time.Time{} })}, func(t *testing.T, s *testServer) {
		calls, c := s.judged(kmsg.DeleteRecords), s.dial()
		c.write(slices.Concat(c.frame(requestAbout(kmsg.DeleteRecords, 2, "events")), c.frame(&kmsg.ApiVersionsRequest{})))
		call := <-calls
		defer call.Answer()
		c.Close()
		s.eventually("the permit runs out", func() bool { return call.permit.Check() != nil })
	})
}

func TestACommitThatHasWaitedBehindABarrierDoesNotOutliveItsCaller(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		_, release := s.stall(kmsg.DeleteTopics)
		calls, c := s.judged(kmsg.OffsetCommit), s.dial()
		deletion, other := requestAbout(kmsg.DeleteTopics, 5, "other"), &kmsg.ApiVersionsRequest{}
		c.pipeline(deletion, other, requestAbout(kmsg.OffsetCommit, 8, "events"))
		time.Sleep(2 * pause.Long)
		release()
		call := <-calls
		defer call.Answer()
		c.Close()
		if synctest.Wait(); call.permit.Check() == nil {
			t.Error("its time was counted from when it was read")
		}
	})
}

func TestTheClustersSettingsAreJudgedByTheNewestACLs(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		s.grant(auth.AlterConfigs, auth.Cluster)
		c, req := s.loginAs("clerk"), &kmsg.AlterConfigsRequest{Resources: []kmsg.AlterConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeBroker}}}
		s.fake.change(func() { s.fake.storeDown = true })
		c.pipeline(req)
		s.changeAccess(format.AccessChange{Revoked: clerkMay(auth.AlterConfigs, auth.Cluster)}) // as reading the catalog shows
		s.fake.change(func() { s.fake.storeDown = false })
		expectCode(t, "the change", receive[*kmsg.AlterConfigsResponse](c, req).Resources[0].ErrorCode, kerr.ClusterAuthorizationFailed)
	})
}

func TestADeletionThatWaitsOutItsTimeoutDeletesNothing(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		_, release := s.stall(kmsg.DescribeCluster)
		c, slow, deletion := s.dial(), &kmsg.DescribeClusterRequest{}, &kmsg.DeleteTopicsRequest{Version: 5, TimeoutMillis: 5000, TopicNames: []string{"events"}}
		c.pipeline(slow, deletion)
		time.Sleep(6 * time.Second)
		release()
		receive[kmsg.Response](c, slow)
		expectCode(t, "the deletion", receive[*kmsg.DeleteTopicsResponse](c, deletion).Topics[0].ErrorCode, kerr.RequestTimedOut)
	})
}

// Its client may have given up and kept the connection. With a request before it that is waiting too, the reader has not even begun it.
func TestNoDeletionOrSettingOutwaitsItsTimeoutBehindOtherRequests(t *testing.T) {
	for key, version := range everyBarrier {
		if key == kmsg.CreateTopics || key == kmsg.InitProducerID || key == kmsg.EndTxn {
			continue // they are neither
		}
		for _, between := range [][]kmsg.Request{nil, {requestAbout(kmsg.InitProducerID, 4, "other")}} {
			guarded(t, func(t *testing.T, s *testServer) {
				_, release := s.stall(kmsg.DescribeCluster)
				calls, c, change := s.judged(key), s.loginAs("root"), requestAbout(key, version, "events")
				go io.Copy(io.Discard, c)
				c.pipeline(slices.Concat([]kmsg.Request{&kmsg.DescribeClusterRequest{}}, between, []kmsg.Request{change})...)
				time.Sleep(adminTimeout(change) + time.Second)
				release()
				call := <-calls
				defer call.Answer()
				if call.timeUsed(change) < adminTimeout(change) && call.permit.Check() == nil {
					t.Errorf("%s v%d, behind %d requests, may still take effect", key.Name(), version, 1+len(between))
				}
			})
		}
	}
}

func TestADeletionDoesNotOutwaitItsTimeoutBehindManyBriefRequests(t *testing.T) {
	const brief, timeout = 900 * time.Millisecond, 5 * time.Second
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		start := s.apis[kmsg.InitProducerID].handler.start
		s.apis[kmsg.InitProducerID].handler.start = func(s *Server, c *call, body []byte) error {
			time.AfterFunc(brief, func() { _ = start(s, c, body) }) // a failure shows as a missing reply
			return nil
		}
		earlier := slices.Repeat([]kmsg.Request{&kmsg.InitProducerIDRequest{}}, 10)
		deletion := &kmsg.DeleteTopicsRequest{Version: 5, TimeoutMillis: int32(timeout.Milliseconds()), TopicNames: []string{"events"}}
		c, sent := s.dial(), time.Now()
		c.pipeline(append(earlier, deletion)...)
		for _, req := range earlier {
			receive[kmsg.Response](c, req)
		}
		if code := receive[*kmsg.DeleteTopicsResponse](c, deletion).Topics[0].ErrorCode; code != 0 {
			expectCode(t, "the deletion", code, kerr.RequestTimedOut)
		} else if took := time.Since(sent); took > timeout {
			t.Errorf("with a timeout of %v, the topic was deleted after %v", timeout, took)
		}
	})
}
