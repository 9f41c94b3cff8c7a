package main

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

func TestACommandWaitsForALeaderButNotForEver(t *testing.T) {
	for _, c := range []struct {
		refusal      error
		lasts, waits time.Duration
	}{
		{kerr.NotLeaderForPartition, time.Second, time.Second},
		{kerr.LeaderNotAvailable, time.Second, time.Second},
		{kerr.NotLeaderForPartition, time.Hour, clientPatience},
		{kerr.TopicAuthorizationFailed, time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			places, err := awaitLeaders(t.Context(), func() ([]place, error) {
				if time.Since(start) < c.lasts {
					return nil, topicError("payments", c.refusal, "")
				}
				return []place{{}}, nil
			})
			fails := c.waits < c.lasts
			if time.Since(start) != c.waits || errors.Is(err, c.refusal) != fails || (places == nil) != fails {
				t.Errorf("%v for %v: got %v and error %v after %v", c.refusal, c.lasts, places, err, time.Since(start))
			}
		})
	}
}
