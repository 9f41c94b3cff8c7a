package forward

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/admission"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

// piped returns a forwarder with a link that is up, a function that appends one event, and one that takes the sizes of the frames that the owner has had.
func piped(t *testing.T) (f *Forwarder, appendOne func(), frames func() []int) {
	var mu sync.Mutex
	var counts []int
	owner := func(_ format.LaneID, appends []*lane.Append) bool {
		mu.Lock()
		defer mu.Unlock()
		counts = append(counts, len(appends))
		return true
	}
	server := NewServer(owner, admission.NewLedger(1<<30).Open("test", 1<<30))
	var always Routes = &routes{owner: alice}
	f = New(Config{
		Members: func() int { return 1 },
		Routes:  func() Routes { return always }, Sent: func(*format.Statement, int) {}, Stranded: func(bool) {},
		Dial: func(ctx context.Context, _ *format.Statement) (net.Conn, error) {
			near, far := net.Pipe()
			go server.Serve(ctx, self.ID, far)
			return near, nil
		},
	})
	go f.Run(t.Context(), new(lane.Signal))
	appendOne = func() {
		f.Append([]lane.Append{{Partition: payments, Batch: batchtest.Of(make([]byte, 100)), Waiter: new(countdown)}})
		synctest.Wait()
	}
	frames = func() (taken []int) {
		synctest.Wait()
		mu.Lock()
		defer mu.Unlock()
		taken, counts = counts, nil
		return taken
	}
	appendOne()
	time.Sleep(timing.Tick / 2)
	frames()
	return f, appendOne, frames
}

func TestTheAppendsOfARoundLeaveInOneFrameAsItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, appendOne, frames := piped(t)
		for range 3 {
			f.Together(func() {
				for range 5 {
					appendOne()
				}
			})
			if got := frames(); !slices.Equal(got, []int{5}) {
				t.Fatalf("the frames had %v appends", got)
			}
			time.Sleep(gatherFor)
		}
	})
}

func TestAFrameThatWouldComeTooSoonWaitsForMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, appendOne, frames := piped(t)
		for range 4 {
			appendOne()
		}
		time.Sleep(gatherFor)
		if got := frames(); !slices.Equal(got, []int{1, 3}) {
			t.Fatalf("the frames had %v appends", got)
		}
	})
}

func TestARoundThatLastsHoldsNoAppendForOverATick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, appendOne, frames := piped(t)
		f.Together(func() {
			appendOne()
			time.Sleep(timing.Tick)
			if got := frames(); !slices.Equal(got, []int{1}) {
				t.Errorf("the frames had %v appends", got)
			}
		})
	})
}
