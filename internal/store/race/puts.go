// Package race tests whether a store's put-if-absent is atomic, by making puts to one key overlap on purpose.
// Each put is sent but for its last byte, so that no dial or handshake decides when it arrives.
//
// [Alone] races through one address, and [Challenge] races another node. Only two 200s for one key condemn a store,
// and only a 200 beside a refusal counts in its favour. An error or a silence counts for nothing.
// record.go keeps a verdict in the bucket, so that a restart does not get a second opinion.
package race

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// ErrInconclusive means that the store left too many puts undecided. It is neither a pass nor a failure.
var ErrInconclusive = errors.New("the store has decided too few racing puts to show that put-if-absent is atomic")

const (
	// A store that checks a key only once it has the whole body is open to a second put for a short time, and the
	// quicker the store, the shorter. So up to maxRounds are run, as long as they fit in roundsTime.
	maxRounds, roundsTime = 6, 300 * time.Millisecond
	// paddingBytes is more than a server reads along with the headers.
	paddingBytes = 8 << 10
)

// stragglers is how long the other puts are waited for, in units of what the first one took.
// SeaweedFS has a put that finds its key locked try again after a second.
var stragglers = store.Wait{RoundTrips: 2, AtLeast: 1200 * time.Millisecond}

var padding [paddingBytes]byte

type outcome uint8

const (
	unknown outcome = iota
	won
	refused
)

func outcomeOf(err error) outcome {
	var answer interface{ HTTPStatusCode() int }
	switch {
	case err == nil:
		return won
	case errors.Is(err, store.ErrExists), errors.Is(err, store.ErrKeyBusy), errors.As(err, &answer) && answer.HTTPStatusCode() == http.StatusConflict:
		return refused
	}
	return unknown
}

// A put is one attempt, with a body of its own. It is never repeated.
type put struct {
	key     string
	release func()
	ended   chan struct{}
	err     error // set before ended is closed
}

func (p *put) outcome() outcome {
	select {
	case <-p.ended:
		return outcomeOf(p.err)
	default:
		return unknown
	}
}

// hold starts a put for each key, and returns once they lack only their last bytes. They end with the context.
func hold(ctx context.Context, bucket store.Bucket, keys []string) []*put {
	puts, sent := make([]*put, len(keys)), make(chan bool, len(keys))
	for i, key := range keys {
		released := make(chan struct{})
		p := &put{key: key, release: sync.OnceFunc(func() { close(released) }), ended: make(chan struct{})}
		puts[i] = p
		var once sync.Once
		held := store.WithHold(ctx, func() error {
			once.Do(func() { sent <- true })
			select {
			case <-released:
			case <-ctx.Done():
			}
			return ctx.Err()
		})
		go func() {
			p.err = bucket.PutIfAbsent(held, key, [][]byte{encodeText(rand.Text()), padding[:]})
			close(p.ended)
			once.Do(func() { sent <- false })
		}()
	}
	gather(ctx, time.Now(), sent, len(puts))
	return puts
}

// outcomes waits for puts that have been released since a moment.
func outcomes(ctx context.Context, since time.Time, puts []*put) []outcome {
	ended := make(chan bool, len(puts))
	for _, p := range puts {
		go func() {
			<-p.ended
			ended <- p.err == nil
		}()
	}
	gather(ctx, since, ended, len(puts))
	all := make([]outcome, len(puts))
	for i, p := range puts {
		all[i] = p.outcome()
	}
	return all
}

// gather waits for so many events, but once one of them is true, only as long as stragglers get.
func gather(ctx context.Context, began time.Time, events <-chan bool, count int) {
	var enough <-chan time.Time
	for range count {
		select {
		case succeeded := <-events:
			if succeeded && enough == nil {
				enough = time.After(stragglers.At(time.Since(began)))
			}
		case <-enough:
			return
		case <-ctx.Done():
			return
		}
	}
}

func newDir() string { return format.ProbePrefix + strings.ToLower(rand.Text()) + "/" }

func newKeys(count int) (keys []string) {
	dir := newDir()
	for i := range count {
		keys = append(keys, dir+strconv.Itoa(i))
	}
	return keys
}

func encodeText(text string) []byte {
	e := format.Begin(format.KindProbe, len(text))
	e.Text(text)
	return e.Object()
}

func decodeText(object []byte) (string, error) {
	d, err := format.Unwrap(object, format.KindProbe)
	if err != nil {
		return "", err
	}
	text := d.Text()
	return text, d.Finish()
}
