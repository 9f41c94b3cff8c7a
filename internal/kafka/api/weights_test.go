package api

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/transport"
)

const smallMemoryBytes = 16 << 20

// withWideTopic has a topic whose Metadata is heavy, and whose DescribeLogDirs fills a room.
func withWideTopic(t *testing.T, test func(*testing.T, *testServer)) {
	inVirtualTime(t, Config{MemoryBytes: smallMemoryBytes}, func(t *testing.T, s *testServer) {
		s.createWide("wide")
		s.fake.fixedRoutes.Store(1)
		test(t, s)
	})
}

func (s *testServer) createWide(name string) {
	if _, err := s.fake.CreateTopic(s.t.Context(), name, 10_000, nil, false); err != nil {
		s.t.Fatal(err)
	}
}

func metadataOf(topic string) *kmsg.MetadataRequest {
	return &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: &topic}}}
}

func TestHeavyRequestsThatWaitForTheStoreHoldUpNoMetadataAndNoAppend(t *testing.T) {
	withWideTopic(t, func(t *testing.T, s *testServer) {
		const crowd = 3000 // whose goroutines alone would fill the memory for requests
		s.fake.change(func() { s.fake.storeDown = true })
		for range crowd {
			go s.dial().Write(slices.Repeat(frameOf(&kmsg.DescribeLogDirsRequest{Version: 4}, 1), 3))
			synctest.Wait()
		}
		if usage := s.transport.Usage(); usage.AwaitingRoom != crowd-1 {
			t.Fatalf("all but one should wait: %+v", usage)
		}
		began, c := time.Now(), s.dial()
		for _, topic := range []string{"events", "wide"} {
			expectCode(t, topic, ask[*kmsg.MetadataResponse](c, metadataOf(topic)).Topics[0].ErrorCode, nil)
		}
		s.fake.change(func() { s.fake.storeDown = false })
		c.append(eventOf(1_000_000))
		if waited := time.Since(began); waited > 0 {
			t.Errorf("they waited %v", waited)
		}
	})
}

func TestACrowdOfHeavyRequestsWaitsItsTurnAndIsAnswered(t *testing.T) {
	withWideTopic(t, func(t *testing.T, s *testServer) {
		req, crowd := &kmsg.DescribeLogDirsRequest{Version: 4}, []*rawClient{}
		for range 20 {
			c := s.dial()
			c.send(req)
			crowd = append(crowd, c)
		}
		synctest.Wait()
		if usage := s.transport.Usage(); usage.AwaitingRoom != len(crowd)-1 {
			t.Errorf("all but one should wait: %+v", usage)
		}
		answered := make(chan int)
		for _, c := range crowd {
			go func() { answered <- len(receive[*kmsg.DescribeLogDirsResponse](c, req).Dirs[0].Topics) }()
		}
		for range crowd {
			if topics := <-answered; topics != 2 {
				t.Errorf("an answer has %d topics", topics)
			}
		}
	})
}

func TestAClientThatLeavesGivesUpItsPlaceInTheQueue(t *testing.T) {
	withWideTopic(t, func(t *testing.T, s *testServer) {
		s.dial().send(&kmsg.DescribeLogDirsRequest{Version: 4})
		synctest.Wait()
		leaver := s.dial()
		leaver.send(&kmsg.DescribeLogDirsRequest{Version: 4})
		synctest.Wait()
		before := s.transport.Usage().AwaitingRoom
		leaver.Close()
		if synctest.Wait(); before != 1 || s.transport.Usage().AwaitingRoom != 0 {
			t.Errorf("%d waited before it left, and then %+v", before, s.transport.Usage())
		}
	})
}

func TestClientsThatAreSlowToReadHeavyRepliesStarveNoNewcomer(t *testing.T) {
	for name, test := range map[string]struct {
		readBytes int
		within    time.Duration
	}{"never read": {0, 3 * transport.MaxPinTime}, "trickle": {33 << 10, 25 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			withWideTopic(t, func(t *testing.T, s *testServer) {
				for i := range 7 { // so that a trickle takes longer than it may
					s.createWide(fmt.Sprint(i))
				}
				req := &kmsg.DescribeLogDirsRequest{Version: 4}
				for range 20 {
					c := s.dial()
					c.send(req)
					go func() {
						for test.readBytes > 0 {
							if _, err := io.ReadFull(c, make([]byte, test.readBytes)); err != nil {
								return
							}
							select {
							case <-time.After(transport.MaxPinTime / 2):
							case <-t.Context().Done():
								return
							}
						}
					}()
					synctest.Wait()
				}
				began := time.Now()
				if ask[*kmsg.DescribeLogDirsResponse](s.dial(), req); time.Since(began) > test.within {
					t.Errorf("the newcomer waited %v", time.Since(began))
				}
			})
		})
	}
}

func TestACrowdThatComesStraightBackDoesNotBuryANewcomer(t *testing.T) {
	withWideTopic(t, func(t *testing.T, s *testServer) {
		req := &kmsg.DescribeLogDirsRequest{Version: 4}
		for range 50 {
			c := s.dial()
			go c.Write(slices.Repeat(frameOf(req, 1), 10))
			go func() { // as if its socket took three replies
				for range 3 {
					time.Sleep(time.Millisecond)
					readFrame(c)
				}
			}()
			synctest.Wait()
		}
		began := time.Now()
		if ask[*kmsg.DescribeLogDirsResponse](s.dial(), req); time.Since(began) > 3*transport.MaxPinTime {
			t.Errorf("the newcomer waited %v", time.Since(began))
		}
		s.transport.HangUp()
		time.Sleep(time.Second) // for the crowd's readers to end
	})
}

func TestEncodedPartitionsAreKeptWithinABound(t *testing.T) {
	withWideTopic(t, func(t *testing.T, s *testServer) {
		c := s.dial()
		for _, name := range []string{"a", "b", "c", "d"} {
			s.createWide(name)
			for version := range int16(14) {
				req := metadataOf(name)
				req.Version = version
				ask[*kmsg.MetadataResponse](c, req)
			}
		}
		kept := 0
		for _, list := range s.partitionLists.lists {
			kept += list.bytes()
		}
		if kept == 0 || kept > smallMemoryBytes/2 {
			t.Errorf("%d bytes are kept", kept)
		}
	})
}

func TestClientsThatPauseBetweenHeavyRepliesAreAllAnswered(t *testing.T) {
	withWideTopic(t, func(t *testing.T, s *testServer) {
		const each = 4
		for i := range 3 { // so that the replies of two clients fill the room
			s.createWide(fmt.Sprint(i))
		}
		req, answered := &kmsg.MetadataRequest{Version: 12}, make(chan error)
		allHaveAsked := make(chan struct{}) // one that asked later would be a newcomer, for whom a pause is cut short
		for range 8 {
			c := s.dial()
			go c.Write(slices.Repeat(frameOf(req, 1), each))
			go func() {
				<-allHaveAsked
				_, err := readFrame(c)
				time.Sleep(5 * transport.MaxPinTime)
				for i := 1; i < each && err == nil; i++ {
					_, err = readFrame(c)
				}
				answered <- err
			}()
		}
		synctest.Wait()
		close(allHaveAsked)
		for range 8 {
			if err := <-answered; err != nil {
				t.Error(err)
			}
		}
	})
}

func TestAnAnswerThatIsTooLargeForTheNodeIsNotBuilt(t *testing.T) {
	withWideTopic(t, func(t *testing.T, s *testServer) {
		for i := range 16 {
			s.createWide(fmt.Sprint(i))
		}
		c, before := s.dial(), metadataOf("wide")
		c.write(append(c.frame(&kmsg.ApiVersionsRequest{}), c.frame(&kmsg.DescribeLogDirsRequest{Version: 4})...))
		receive[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{})
		c.expectClosed()
		expectCode(t, "less at once", ask[*kmsg.MetadataResponse](s.dial(), before).Topics[0].ErrorCode, nil)
	})
}

func TestANameThatIsRepeatedWeighsNoMoreThanItsItem(t *testing.T) {
	withWideTopic(t, func(t *testing.T, s *testServer) {
		const repeats = 10_000
		topic := kmsg.DescribeConfigsRequestResource{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "wide"}
		configs := &kmsg.DescribeConfigsRequest{Version: 4, Resources: slices.Repeat([]kmsg.DescribeConfigsRequestResource{topic}, repeats)}
		if got := ask[*kmsg.DescribeConfigsResponse](s.dial(), configs).Resources; len(got) != 1 || len(got[0].Configs) == 0 {
			t.Errorf("%d resources were described", len(got))
		}
		routes := metadataOf("wide")
		routes.Topics = slices.Repeat(routes.Topics, repeats/2)
		if got := ask[*kmsg.MetadataResponse](s.dial(), routes).Topics; len(got) != 1 {
			t.Errorf("%d topics were listed", len(got))
		}
	})
}

func TestACrowdOfOffsetFetchesSharesItsRoundTripsToTheStore(t *testing.T) {
	withWideTopic(t, func(t *testing.T, s *testServer) {
		const crowd, partitions = 250, 100
		commit := &kmsg.OffsetCommitRequest{Version: 8, Group: "g", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "wide"}}}
		for i := range int32(partitions) {
			commit.Topics[0].Partitions = append(commit.Topics[0].Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: i, Offset: 1})
		}
		expectCode(t, "commit", s.dial().commitCode(commit), nil)
		s.fake.change(func() { s.fake.storeDown = true })
		req, clients := &kmsg.OffsetFetchRequest{Version: 7, Group: "g"}, []*rawClient{}
		for range crowd {
			clients = append(clients, s.dial())
			clients[len(clients)-1].send(req)
		}
		if synctest.Wait(); s.transport.Usage().AwaitingRoom != 0 || s.transport.Usage().RoomBytes < crowd*partitions*48 {
			t.Errorf("all should wait for the store together, and be charged for their commits: %+v", s.transport.Usage())
		}
		s.fake.change(func() { s.fake.storeDown = false })
		answered := make(chan int)
		for _, c := range clients {
			go func() { answered <- len(receive[*kmsg.OffsetFetchResponse](c, req).Topics[0].Partitions) }()
		}
		for range crowd {
			if got := <-answered; got != partitions {
				t.Errorf("an answer has %d commits", got)
			}
		}
	})
}
