package race

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
)

// Two nodes race like this. Each holds a put to every one of some keys. Then one lets its puts go from the first key to the last,
// and the other from the last to the first. They need no common clock: wherever they meet, two puts end within one step of each other.

const (
	pairKeys = 12
	// Jitter can part two puts by far more than a quick store needs for one. With quickKeys in a round, some pair still overlaps.
	quickKeys = 3 * pairKeys
	// A race that lacks refusals goes on with one key at a time, until it has had maxRounds in a row without one.
	maxSingleRounds = minRefusals * maxRounds
	// minSkew is what the two nodes' schedulers may put between them.
	minSkew = 2 * time.Millisecond
)

// Patience is how long a whole race between two nodes may take, even over a [StoreLine].
var Patience = store.Wait{RoundTrips: 40, Plus: 4 * maxHold}

// A Line carries messages between the two nodes of a race, in order.
type Line interface {
	Send(ctx context.Context, message any) error
	Receive(ctx context.Context, message any) error
}

// A message is one of a round's three questions, or the answer to it.
type message struct {
	// Keys asks the other node to hold puts. A first question without any ends the race.
	Keys []string `json:",omitempty"`
	// Sweep asks it to let them go, over so long.
	Sweep time.Duration `json:",omitempty"`
	// Outcomes are the sender's, which came so long after its last put went.
	Outcomes []outcome     `json:",omitempty"`
	Took     time.Duration `json:",omitempty"`
}

var (
	errBadMessage = errors.New("the other node does not keep to the rules of the race")
	errRivalFails = errors.New("the store has decided too few of the other node's puts")
)

// A side is one node's part in a race. Both learn all outcomes, and so come to the same verdict.
type side struct {
	bucket   store.Bucket
	line     Line
	keys     []string
	refusals int
	// failing says that the store left a quarter of this node's own puts undecided, in some round.
	failing bool
}

// Challenge races the node that runs [Accept] at the other end of a line. It returns nil for a pass, an [*Unsafe], or
// why there is no verdict: [ErrInconclusive] if this node's own puts failed, and otherwise what the other node did.
// In any case the caller is to delete the keys.
func Challenge(ctx context.Context, bucket store.Bucket, line Line) (keys []string, err error) {
	s := side{bucket: bucket, line: line}
	began := time.Now()
	met, took, err := s.lead(ctx, pairKeys, func(skew time.Duration) time.Duration { return skew })
	if err == nil && !met {
		// One node has won every key. It may be nearer to the store, and a sweep as long as a put makes up for that.
		// If it wins them all again, the store goes by whose headers came first.
		_, took, err = s.lead(ctx, pairKeys, func(skew time.Duration) time.Duration { return skew + took })
	}
	// A quick store may finish a put between two steps, so it gets more rounds, each with shorter steps than the last.
	for more := range min(maxRounds, int(roundsTime/max(3*took, 1))) {
		if err != nil || s.refusals < minRefusals || time.Since(began) > 2*roundsTime {
			break
		}
		keys := quickKeys
		if s.failing {
			keys = pairKeys // the store may be throttling
		}
		_, _, err = s.lead(ctx, keys, func(skew time.Duration) time.Duration { return skew >> (2 * (more + 1)) })
	}
	if err == nil {
		err = s.leadSingly(ctx)
	}
	if err == nil {
		err = s.end(ctx)
	}
	return s.keys, err
}

// leadSingly is for a store that throttles. That takes only the first few puts of each sweep, and those are to different keys.
func (s *side) leadSingly(ctx context.Context) (err error) {
	for began, futile := time.Now(), 0; err == nil && s.refusals < minRefusals && futile < maxRounds && time.Since(began) < 2*maxHold; {
		before := s.refusals
		_, _, err = s.lead(ctx, 1, func(time.Duration) time.Duration { return 0 })
		if futile++; s.refusals > before {
			futile = 0
		} else {
			sleep.For(ctx, minHold)
		}
	}
	return err
}

func (s *side) end(ctx context.Context) error {
	_ = s.line.Send(ctx, message{}) // the verdict stands, even if the other node has gone
	return s.verdict()
}

// Accept is the other end of [Challenge], and returns the same.
func Accept(ctx context.Context, bucket store.Bucket, line Line) (keys []string, err error) {
	s := side{bucket: bucket, line: line}
	for range 2 + maxRounds + maxSingleRounds + 1 { // all of the rounds, and the end
		var m message
		if err := line.Receive(ctx, &m); err != nil {
			return s.keys, err
		} else if len(m.Keys) == 0 {
			return s.keys, s.verdict()
		} else if len(m.Keys) > 8*pairKeys || slices.ContainsFunc(m.Keys, isNoProbe) {
			break
		} else if err := s.follow(ctx, m.Keys); err != nil {
			return s.keys, err
		}
	}
	return s.keys, errBadMessage
}

func isNoProbe(key string) bool {
	return !strings.HasPrefix(key, format.ProbePrefix) || strings.Contains(key, "..")
}

func (s *side) verdict() error {
	if s.refusals < minRefusals {
		return s.blame(errRivalFails)
	}
	return nil
}

// blame lays a failure on the other node only if this one has done its part.
func (s *side) blame(err error) error {
	if s.failing {
		return ErrInconclusive
	}
	return err
}

// lead runs a round. sweepFor gives its length, from the most by which the other node may start late.
func (s *side) lead(ctx context.Context, keyCount int, sweepFor func(skew time.Duration) time.Duration) (met bool, took time.Duration, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keys := newKeys(keyCount)
	puts, asked := hold(ctx, s.bucket, keys), time.Now()
	if _, err := s.exchange(ctx, message{Keys: keys}, 0); err != nil {
		return false, 0, err
	}
	length := min(sweepFor(max(time.Since(asked), minSkew)), maxHold)
	if err := s.line.Send(ctx, message{Sweep: length}); err != nil {
		return false, 0, err
	}
	return s.compare(ctx, sweep(ctx, puts, length), keys, puts)
}

func (s *side) follow(ctx context.Context, keys []string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	puts := hold(ctx, s.bucket, keys)
	m, err := s.exchange(ctx, message{}, 0)
	if err != nil {
		return err
	}
	backwards := slices.Clone(puts)
	slices.Reverse(backwards)
	_, _, err = s.compare(ctx, sweep(ctx, backwards, m.Sweep), keys, puts)
	return err
}

// exchange gives the other node several times as long as this one has worked on its message.
func (s *side) exchange(ctx context.Context, ours message, worked time.Duration) (theirs message, err error) {
	began := time.Now()
	if err := s.line.Send(ctx, ours); err != nil {
		return theirs, err
	}
	ctx, cancel := context.WithTimeout(ctx, store.GiveUp.At(worked+time.Since(began)))
	defer cancel()
	err = s.line.Receive(ctx, &theirs)
	return theirs, err
}

func sweep(ctx context.Context, puts []*put, length time.Duration) (began time.Time) {
	began = time.Now()
	for i, p := range puts {
		sleep.For(ctx, length*time.Duration(i)/time.Duration(len(puts))-time.Since(began))
		p.release()
	}
	return began
}

// compare reports whether each node won some key, and how long the slower one waited for the store.
//
// A round's keys may be deleted only once the other node's outcomes are here. Until then it may still be
// putting, and would win a key that this node had won and deleted. So a round that is cut short leaves its keys behind.
func (s *side) compare(ctx context.Context, began time.Time, keys []string, puts []*put) (met bool, took time.Duration, err error) {
	released := time.Now()
	ours := outcomes(ctx, began, puts)
	decided := slices.DeleteFunc(slices.Clone(ours), func(o outcome) bool { return o == unknown })
	s.failing = s.failing || 4*len(decided) <= 3*len(ours)
	took = time.Since(released)
	theirs, err := s.exchange(ctx, message{Outcomes: ours, Took: took}, took)
	if err != nil {
		return false, 0, s.blame(err)
	} else if len(theirs.Outcomes) != len(ours) {
		return false, 0, errBadMessage
	}
	s.keys = append(s.keys, keys...)
	for i := range ours {
		switch [2]outcome{ours[i], theirs.Outcomes[i]} {
		case [2]outcome{won, won}:
			return false, 0, &Unsafe{Evidence: "it let puts with If-None-Match: * from two nodes win one key, as gateways do that share no lock"}
		case [2]outcome{won, refused}, [2]outcome{refused, won}:
			s.refusals++
		}
	}
	return slices.Contains(ours, won) && slices.Contains(theirs.Outcomes, won), max(took, theirs.Took), nil
}
