package recovery

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

// A watched bucket calls a function before its first write to a key that has some prefix.
type watched struct {
	store.Bucket
	prefix string
	before func()
	called atomic.Bool
}

func (w *watched) see(ctx context.Context, key string) error {
	if strings.HasPrefix(key, w.prefix) && w.called.CompareAndSwap(false, true) {
		w.before()
	}
	return ctx.Err()
}

func (w *watched) Put(ctx context.Context, key string, body [][]byte) error {
	if err := w.see(ctx, key); err != nil {
		return err
	}
	return w.Bucket.Put(ctx, key, body)
}

func (w *watched) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if err := w.see(ctx, key); err != nil {
		return err
	}
	return w.Bucket.PutIfAbsent(ctx, key, body)
}

func examined(t *testing.T, bucket store.Bucket) *Plan {
	t.Helper()
	plan, err := Examine(t.Context(), bucket, Options{MaxLag: DefaultMaxLag})
	must(t, err)
	return plan
}

func TestOfTwoRunsOnlyOneMakesACluster(t *testing.T) {
	for _, overtakenAt := range []string{"set-aside/", "segments/", format.RecoveriesPrefix} {
		synctest.Test(t, func(t *testing.T) {
			bucket := foundedBucket(t)
			winner := examined(t, bucket)
			var won format.Recovery
			slow := examined(t, &watched{Bucket: bucket, prefix: overtakenAt, before: func() {
				if err := winner.Apply(t.Context()); err != nil {
					t.Error(err)
				}
				won, _ = roster.LastRecovery(t.Context(), winner.raw)
			}})
			if err := slow.Apply(t.Context()); !errors.Is(err, ErrOvertaken) {
				t.Errorf("the run that is overtaken at %s gives %v", overtakenAt, err)
			}
			if last, err := roster.LastRecovery(t.Context(), winner.raw); err != nil || last != won || won.Mark == "" {
				t.Errorf("the bucket is %+v's, and was %+v's: %v", last, won, err)
			}
		})
	}
}

func TestWhatANodeCommitsDuringARecoveryIsKept(t *testing.T) {
	for _, wakesAt := range []string{"set-aside/", format.ClusterKey} {
		synctest.Test(t, func(t *testing.T) {
			bucket := foundedBucket(t)
			plan, client := recovered(t, &watched{Bucket: bucket, prefix: wakesAt, before: func() { own(t, bucket, true, "paid", "paid") }}, Options{})
			follower := fold.NewFollower(client, 0)
			_, err := follower.CatchUp(t.Context())
			if must(t, err); follower.State().Partition(payments).End != 5 {
				t.Errorf("the new cluster has %+v", follower.State().Partition(payments))
			}
			wantEnd(t, plan, 5)
		})
	}
}

// It may not have read the fence, or its put may have been on its way for any time.
func TestNoNodeCommitsOnceARecoveryWritesTheNewCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := foundedBucket(t)
		client := clientOf(bucket, "")
		owner := fold.NewFollower(client, 0)
		_, err := owner.CatchUp(t.Context())
		must(t, err)
		recovered(t, &watched{Bucket: bucket, prefix: format.IDBlocksPrefix, before: func() {
			segment := format.Segment{At: owner.State().Next}
			if claim(t.Context(), client, format.SlotKey(0, segment.At), segment.Head()).Won {
				t.Error("the owner commits a segment")
			}
			if _, err := fold.NewFollower(client, 0).TakeOver(t.Context(), 8, format.NewNonce()); err == nil {
				t.Error("a node takes the lane over")
			}
			if _, err := roster.Found(t.Context(), client, ""); !errors.Is(err, roster.ErrRecovering) {
				t.Errorf("a node that starts gets %v", err)
			}
		}}, Options{})
	})
}

func TestARunThatFindsANewHeartbeatWritesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := foundedBucket(t)
		plan := examined(t, bucket)
		beat(t, bucket, 1, format.Security{})
		before := contents(t, bucket)
		if err := plan.Apply(t.Context()); !errors.Is(err, ErrLive) || !maps.Equal(before, contents(t, bucket)) {
			t.Errorf("got %v", err)
		}
	})
}

func TestARunAfterOneThatWasInterruptedReportsWhatWasLost(t *testing.T) {
	for _, interruptedAt := range []string{"segments/", "recovered/", format.RecoveriesPrefix, format.Recovery{Epoch: 2 * format.RecoveryEpochs}.Key(), "never"} {
		synctest.Test(t, func(t *testing.T) {
			bucket := agedBucket(t, 40)
			deleteAll(t, bucket, format.PackID{Number: 5}.Key())
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			if err := examined(t, &watched{Bucket: bucket, prefix: interruptedAt, before: interrupt}).Apply(ctx); (err == nil) != (interruptedAt == "never") {
				t.Fatalf("at %s: %v", interruptedAt, err)
			}
			for range 2 {
				plan, client := recovered(t, bucket, Options{MaxLag: DefaultMaxLag})
				follower := fold.NewFollower(client, 0)
				_, err := follower.CatchUp(t.Context())
				must(t, err)
				if got := plan.Report.Partitions[0]; got.End != 5 || got.KnownEnd != 40 || got.Next != follower.State().Partition(payments).End {
					t.Errorf("after an interruption at %s, the report has %+v", interruptedAt, got)
				}
			}
		})
	}
}
