package store

import (
	"context"
	"errors"
	"slices"
	"time"
)

// One object, one prefix or one kind of request can fail for good while the rest of the store works:
// a key is disabled, an object archived, a policy changed. Work that has anything else to do must not
// wait for that, so its requests are given up, and it comes back to them later.
const (
	// maxFailures errors take about two seconds. A 503 is not one of them.
	maxFailures = 10
	// maxSteps pages of a listing pass over 100 million delete markers. More are a store that goes in circles.
	maxSteps = 100_000
	// Patience is how long a request may go undecided after it was first sent. A large one gets
	// the time to travel at patientBytesPerSecond on top.
	Patience              = 15 * time.Second
	patientBytesPerSecond = 1e6

	// deleteSplit is into how many parts a delete that has failed is cut.
	deleteSplit = 8
)

// ErrGivenUp is in the result of an impatient request that the store did not decide. It says nothing
// of the object, which may well be there, and a put or a delete may still land.
var ErrGivenUp = errors.New("given up")

// Impatient returns a Client whose requests are all [Request.Impatient].
func Impatient(c Client) Client { return impatient{c} }

type impatient struct{ Client }

func (c impatient) Start(ctx context.Context, r Request) Pending {
	r.Impatient = true
	return c.Client.Start(ctx, r)
}

// Spent reports whether to give up a request whose present step was first sent so long ago.
func (c *Call) Spent(age time.Duration) bool {
	return c.Impatient && (c.failures >= maxFailures || c.steps >= maxSteps || age >= Patience+TransferTime(c.Size(), patientBytesPerSecond))
}

// DeleteAll deletes any number of dead objects. Some stores fail a whole request for one key that they
// will not delete, so one that is given up is tried again in parts.
func DeleteAll(ctx context.Context, c Client, keys []string) (deleted int, err error) {
	for some := range slices.Chunk(keys, MaxDeleteKeys) {
		failure := Do(ctx, c, deleteRequest(some)).Err
		n := len(some)
		if failure != nil {
			n, failure = deleteInParts(ctx, c, some, failure)
		}
		if deleted += n; failure != nil {
			err = failure
		}
	}
	return deleted, err
}

func deleteRequest(keys []string) Request {
	return Request{Op: Delete, Class: Collect, Key: keys[0], Keys: keys, Impatient: true}
}

// deleteInParts stops where every part fails, since the trouble is then not with a few keys.
func deleteInParts(ctx context.Context, c Client, keys []string, failure error) (deleted int, err error) {
	if left, named := errors.AsType[*Undeleted](failure); named {
		return len(keys) - len(left.At), failure
	}
	if len(keys) == 1 || !errors.Is(failure, ErrGivenUp) {
		return 0, failure
	}
	parts := slices.Collect(slices.Chunk(keys, (len(keys)+deleteSplit-1)/deleteSplit))
	var pending []Pending
	for _, part := range parts {
		pending = append(pending, c.Start(ctx, deleteRequest(part)))
	}
	if !slices.ContainsFunc(pending, func(p Pending) bool { return p.Wait().Err == nil }) {
		return 0, failure
	}
	for i, part := range parts {
		n, failure := len(part), pending[i].Wait().Err
		if failure != nil {
			n, failure = deleteInParts(ctx, c, part, failure)
		}
		if deleted += n; failure != nil {
			err = failure
		}
	}
	return deleted, err
}

// Failures counts the attempts that ended in an error, other than a 503.
func (c *Call) Failures() int { return c.failures }
