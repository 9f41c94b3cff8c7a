package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/sleep"
)

const roundPause = 100 * time.Millisecond

// askInRounds is for work on a topic's partitions that one request may not finish. A round asks their leaders for what is left.
// It goes on for as long as some partition advances.
func askInRounds(ctx context.Context, client *kgo.Client, topic, doing string, done func() bool, round func(kadm.TopicDetail) (advanced bool, _ error)) error {
	for advancedAt := time.Now(); !done(); {
		detail, err := findTopic(ctx, kadm.NewClient(client), topic)
		if err != nil {
			return err
		}
		advanced, err := round(detail)
		if advanced {
			advancedAt = time.Now()
		}
		refusal, refused := errors.AsType[*kerr.Error](err)
		if refused && !refusal.Retriable || time.Since(advancedAt) > clientPatience || !advanced && !sleep.For(ctx, roundPause) {
			return topicError(topic, fmt.Errorf("%s: %w", doing, cmp.Or[error](ctx.Err(), err, kerr.RequestTimedOut)), "")
		}
	}
	return nil
}
