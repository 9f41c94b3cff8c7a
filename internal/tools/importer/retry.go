package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/sleep"
)

const (
	// patience is how long work may get nowhere before the import ends. With Follow it goes on, and only says so.
	patience                  = 2 * time.Minute
	firstBackoff, lastBackoff = 50 * time.Millisecond, 2 * time.Second
	warningInterval           = 10 * time.Second
)

// A refusal is an error that trying again cannot mend.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

func refuse(format string, args ...any) error { return refusal{fmt.Errorf(format, args...)} }

// passing are the errors that clients do not retry, and that end here once offsets or topics have been looked up again.
var passing = []*kerr.Error{kerr.OffsetOutOfRange, kerr.TopicAlreadyExists, kerr.UnknownServerError}

func lasting(err error) bool {
	_, refused := errors.AsType[refusal](err)
	code, coded := errors.AsType[*kerr.Error](err)
	return refused || coded && !code.Retriable && !slices.Contains(passing, code)
}

// persist repeats an attempt until it succeeds. Each must begin from what the clusters say, and call advanced when it has got further.
func (im *importer) persist(ctx context.Context, attempt func(advanced func()) error) error {
	since, warned, backoff := time.Now(), time.Now(), firstBackoff
	for {
		err := attempt(func() { since, warned, backoff = time.Now(), time.Now(), firstBackoff })
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case lasting(err):
			return err
		case im.Follow && errors.Is(err, kerr.UnknownTopicOrPartition) && time.Since(since) > warningInterval:
			return err // the next survey will know whether the topic has gone
		case !im.Follow && time.Since(since) > patience:
			return fmt.Errorf("no progress for %v: %w", patience, err)
		case time.Since(warned) > warningInterval:
			warned = time.Now()
			im.Warn("still trying: %v", err)
		}
		sleep.For(ctx, backoff)
		backoff = min(2*backoff, lastBackoff)
	}
}

// insist is persist for work that has no steps.
func (im *importer) insist(ctx context.Context, attempt func() error) error {
	return im.persist(ctx, func(func()) error { return attempt() })
}
