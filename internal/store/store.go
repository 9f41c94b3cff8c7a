// Package store says what can be asked of the object store, and what its answers mean. It is pure:
// the requests are sent by package driver, or by the simulator.
//
// A [Bucket] makes single attempts, any of which may fail without saying whether it took effect.
// A [Client] repeats attempts until a [Request] is decided, and is the only layer that retries.
// What an answer decides is a pure function, [Call], so the simulator runs the same rule.
package store

import (
	"context"
	"errors"
	"time"
)

// A Bucket is one object store, below a prefix. Each method makes exactly one attempt.
// Any error other than ErrExists and ErrNotFound leaves the outcome unknown: the request may
// have taken effect, or may still do so later.
type Bucket interface {
	// Put writes an object, replacing any other. The parts of the body are not modified.
	Put(ctx context.Context, key string, body [][]byte) error
	// PutIfAbsent writes an object unless the key is taken, in which case it returns ErrExists.
	PutIfAbsent(ctx context.Context, key string, body [][]byte) error
	// Get reads part of an object, or returns ErrNotFound. A range is cut at the object's end.
	Get(ctx context.Context, key string, r Range) ([]byte, error)
	// List returns, in key order, the first limit objects that have the prefix and sort after a key.
	// It returns fewer only when there are no more, or along with a [ShortPage], whose cursor it takes for a key.
	List(ctx context.Context, prefix, after string, limit int) ([]Object, error)
	// Delete removes up to MaxDeleteKeys objects. A missing object is not an error. The error may be an [Undeleted].
	Delete(ctx context.Context, keys []string) error
	// Time is the store's own clock as of its most recent answer, or zero before the first.
	// It is never extrapolated with this machine's clock, and may be up to a second behind.
	Time() time.Time
}

// MaxDeleteKeys and MaxListKeys are S3's limits for one request.
const (
	MaxDeleteKeys = 1000
	MaxListKeys   = 1000
)

var (
	// ErrExists is a 412: the key is taken, possibly by an earlier attempt of our own.
	ErrExists = errors.New("object exists")
	// ErrNotFound is a 404 for a key. A missing bucket is a different error.
	ErrNotFound = errors.New("object not found")
	// ErrKeyBusy refuses a change to one key for coming too soon after another, as Google does within a second.
	// It says nothing of what the key holds, nor that other requests should slow down.
	ErrKeyBusy = errors.New("the key has just been written")
	// ErrOverlap is S3's 409: a put-if-absent has met another to its key. It was not applied, and perhaps the other was not either.
	ErrOverlap = errors.New("another put to the key is under way")
	// ErrThrottled is any other 503 or 429.
	ErrThrottled = errors.New("store asks to slow down")
)

// A Range is part of an object. The zero Range is all of it.
type Range struct{ Offset, Length int64 }

// Within returns the offsets that r covers in an object of the given size.
// A Range without a Length runs to the object's end.
func (r Range) Within(size int64) (start, end int64) {
	start = min(r.Offset, size)
	if r.Length == 0 {
		return start, size
	}
	return start, start + min(r.Length, size-start)
}

// An Object is one line of a listing.
type Object struct {
	Key      string
	Size     int64
	Modified time.Time // by the store's clock
}

// An Op is a kind of request.
type Op uint8

const (
	// Get reads Range of Key into [Result.Bytes].
	Get Op = iota
	// Put writes Body to Key.
	Put
	// Claim puts Body at Key if absent, and decides Result.Won. See [Call].
	Claim
	// List lists up to Limit objects with the prefix Key, after After, into [Result.Listing].
	List
	// Delete removes Keys.
	Delete
)

// A Class ranks requests when the store throttles. Lower goes first.
type Class uint8

const (
	Flush   Class = iota // segments, takeovers, the catalog, membership
	Live                 // reads near the tail
	Pack                 // packs, index pages, checkpoints
	CatchUp              // reads of old data
	Collect              // deleting what is dead
)

// A Request is something to have the store decide. Which fields count depends on Op.
type Request struct {
	Op    Op
	Class Class
	Rank  Rank
	Key   string
	// Body is in parts, so that nothing is copied to join them. It must never change.
	// The first part of a Claim's body must hold its nonce: it is what a read-back compares.
	Body [][]byte
	// Twins is how many twins of the first attempt are sent at once, unless the class is paced. One makes a pair.
	Twins int
	// Urgent is for a rare request that a whole lane's clients wait for. Its first attempt and its first read-back
	// each leave with twins, unless the store is quick, or it or the operator has asked for fewer requests.
	Urgent bool
	// Impatient has it given up, with [ErrGivenUp], if the store keeps failing it. See [Call.Spent].
	Impatient bool
	// Perishable has it given up at an [ErrKeyBusy], since its caller will soon have something newer to put. A Get is at an [ErrThrottled].
	Perishable bool
	// Range is what a Get reads, and what a lost Claim returns of the winner.
	Range Range
	After string
	Limit int
	Keys  []string
}

// A Client has the store decide requests, retrying for as long as the context lasts.
//
// Procedures that take a Client get their parallelism from Start and start no goroutines,
// so the simulator can run them step by step from a seed.
type Client interface {
	// Start begins a request and returns at once.
	Start(ctx context.Context, r Request) Pending
	// Time is [Bucket.Time], or zero while that is in doubt, which it may be at any moment.
	// Nothing may then expire, and nothing be stamped with it.
	Time() time.Time
}

// Dated returns a Client that tells another time.
func Dated(c Client, now func() time.Time) Client { return dated{c, now} }

type dated struct {
	Client
	now func() time.Time
}

func (c dated) Time() time.Time { return c.now() }

// A Pending is a request that has been started.
type Pending interface {
	// Wait blocks until the request is decided or given up. It may be called more than once.
	Wait() Result
}

// Do starts a request and waits for it.
func Do(ctx context.Context, c Client, r Request) Result {
	return c.Start(ctx, r).Wait()
}

// FirstWanted takes the result of a listing, and returns the first object that is wanted, or nil.
// It lists on past those that are not, such as a folder's marker or somebody's copy.
func FirstWanted(ctx context.Context, c Client, r Request, listed Result, wanted func(key string) bool) (*Object, error) {
	for ; listed.Err == nil; listed = Do(ctx, c, r) {
		for i, object := range listed.objects {
			if r.After = object.Key; wanted(object.Key) {
				return &listed.objects[i], nil
			}
		}
		if len(listed.objects) < r.Limit {
			break
		}
		r.Limit = MaxListKeys
	}
	return nil, listed.Err
}

// ListWanted lists up to r.Limit objects that are wanted. The others, such as those of a cluster below the prefix, do not count, however many they are.
func ListWanted(ctx context.Context, c Client, r Request, wanted func(key string) bool) (found []Object, _ error) {
	for limit := r.Limit; ; r.Limit = max(limit, MaxListKeys) {
		page, err := Do(ctx, c, r).Listing()
		if err != nil {
			return nil, err
		}
		for _, object := range page {
			if r.After = object.Key; len(found) < limit && wanted(object.Key) {
				found = append(found, object)
			}
		}
		if len(found) == limit || len(page) < r.Limit {
			return found, nil
		}
	}
}

// decisive reports whether the store has said what it holds.
func decisive(err error) bool {
	_, short := errors.AsType[*ShortPage](err)
	return err == nil || short || errors.Is(err, ErrExists) || errors.Is(err, ErrNotFound)
}

// Size is about how many bytes an attempt at r moves, or UnknownSize.
func (r Request) Size() int64 {
	const bytesPerKey = 256 // in a listing, or in a request to delete
	switch {
	case r.Op == Get && r.Range.Length == 0:
		return UnknownSize
	case r.Op == Get:
		return r.Range.Length
	case r.Op == List:
		return int64(min(r.Limit, MaxListKeys)) * bytesPerKey
	}
	return BodyBytes(r.Body) + int64(len(r.Keys))*bytesPerKey
}

// BodyBytes is the length of a body that is in parts.
func BodyBytes(body [][]byte) (n int64) {
	for _, part := range body {
		n += int64(len(part))
	}
	return n
}

// UnknownSize is the size of a get of a whole object.
const UnknownSize = -1

// Decisive reports whether an attempt's error, which may be nil, says what the store holds.
func Decisive(err error) bool { return decisive(err) }

// TransferTime is how long so many bytes take at some rate. An unknown size takes none.
func TransferTime(size int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(max(size, 0)) / bytesPerSecond * float64(time.Second))
}

func (o Op) String() string { return [...]string{"get", "put", "claim", "list", "delete"}[o] }

func (c Class) String() string {
	return [...]string{"flush", "live", "pack", "catchup", "collect"}[c]
}
