package race

import (
	"context"
	"errors"
	"time"

	"driftlog/internal/sleep"
	"driftlog/internal/store"
)

// ErrOtherBucket means that one of two nodes does not find what the other has written.
var ErrOtherBucket = errors.New("one of the two does not find what the other writes")

// A nonce is looked for nonceLooks times, over about 13 s. Sites that pass their objects to each other late
// are one store, and an unsafe one, so their nodes must come to race.
const nonceLooks, firstNonceWait = 8, 100 * time.Millisecond

// SwapNonces is either end of a test of whether two nodes use one bucket. Each writes a new object, and reads the other's.
// A copy of a bucket fails it however often it is refreshed, since what is written to the copy does not reach the original.
//
// It returns nil for a pass, [ErrOtherBucket], or why there is no verdict. It calls missed after each look that either node has made in vain.
func SwapNonces(ctx context.Context, client store.Client, line Line, key string, missed func()) error {
	var theirs string
	objects := StoreLine{client: client}
	if err := objects.put(ctx, key, key); err != nil {
		return err
	} else if err := swap(ctx, line, key, &theirs); err != nil {
		return err
	} else if isNoProbe(theirs) {
		return errBadMessage
	}
	for look := range nonceLooks {
		if look > 0 && !sleep.For(ctx, firstNonceWait<<(look-1)) {
			return ctx.Err()
		}
		var read string
		var theyFound bool
		if _, err := objects.get(ctx, theirs, &read); err != nil {
			return err
		} else if err := swap(ctx, line, read == theirs, &theyFound); err != nil || read == theirs && theyFound {
			return err
		}
		missed()
	}
	return ErrOtherBucket
}

// NonceKey makes the key for one call of SwapNonces. The caller is to delete it afterwards.
func NonceKey() string { return newDir() + "nonce" }

func swap(ctx context.Context, line Line, ours, theirs any) error {
	if err := line.Send(ctx, ours); err != nil {
		return err
	}
	return line.Receive(ctx, theirs)
}
