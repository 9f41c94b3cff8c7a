package store

import (
	"bytes"
	"context"
	"errors"

	"driftlog/internal/format"
)

// An Attempt is one message to the store.
type Attempt uint8

const (
	// Send is the request itself. For a Claim it is a put-if-absent.
	Send Attempt = iota
	// ReadBack gets [Call.ReadBackRange] of a Claim's key, to see whose object it is.
	ReadBack
)

// An Answer is what came of one attempt.
type Answer struct {
	Err     error
	Data    []byte
	Objects []Object
}

// A Call says what the answers to a request's attempts mean. It is rule 2 of the lane protocol.
//
// A put-if-absent is won, lost or unknown. A 412 does not mean lost, because the object may be
// our own retry or twin, so it is read back. A 409 or a timeout decides nothing, and neither does
// a 404 on the read-back: the same bytes go to the same key until the store has decided.
//
// A Call has no clock. When to retry, and when to send a twin, is up to its driver: any number
// of attempts may be under way at once.
type Call struct {
	Request
	next     Attempt
	failures int
	// steps counts the answers that did part of the work, and listed is what they found.
	steps  int
	listed []Object
}

// Step rises whenever an answer has narrowed the Request to what is left of it.
// An attempt that was sent at an earlier step must not be observed.
func (c *Call) Step() int { return c.steps }

// Next is the attempt to make now.
func (c *Call) Next() Attempt { return c.next }

// ReadBackRange covers both the part of the body that identifies it and what the caller
// wants to see of another's.
func (c *Call) ReadBackRange() Range {
	if c.Range == (Range{}) {
		return Range{}
	}
	return Range{Length: max(c.Range.Length, int64(len(c.Body[0])))}
}

// Observe takes the answer to an attempt and reports whether it decides the request.
func (c *Call) Observe(attempt Attempt, a Answer) (result Result, decided bool) {
	if page, short := errors.AsType[*ShortPage](a.Err); short {
		c.After, c.Limit, c.listed = page.Cursor, c.Limit-len(a.Objects), append(c.listed, a.Objects...)
		c.steps, c.failures = c.steps+1, 0
		return Result{}, false
	}
	if !decisive(a.Err) && !errors.Is(a.Err, ErrThrottled) && !errors.Is(a.Err, ErrKeyBusy) && !errors.Is(a.Err, context.Canceled) {
		c.failures++
	}
	switch {
	case c.Op == Claim:
		return c.observeClaim(attempt, a)
	case c.Op == Get && errors.Is(a.Err, ErrNotFound):
		return Result{}, true
	case errors.Is(a.Err, format.ErrTooLarge): // as it always will be
		return Result{Err: a.Err}, true
	case c.Perishable && (errors.Is(a.Err, ErrKeyBusy) || c.Op == Get && errors.Is(a.Err, ErrThrottled)):
		return Result{Err: a.Err}, true
	case a.Err != nil:
		c.narrow(a.Err)
		return Result{}, false
	case c.listed != nil:
		a.Objects = append(c.listed, a.Objects...)
	}
	return Result{found: c.Op == Get, data: a.Data, objects: a.Objects}, true
}

// narrow keeps the next attempt from repeating what a failed one has done, or what made it fail.
func (c *Call) narrow(err error) {
	if left, partly := errors.AsType[*Undeleted](err); partly && len(left.At) < len(c.Keys) {
		keys := make([]string, len(left.At))
		for i, at := range left.At {
			keys[i] = c.Keys[at]
		}
		c.Key, c.Keys, c.steps, c.failures = keys[0], keys, c.steps+1, 0
	}
	// A token can expire, or be known to only one gateway. The last key is as good, if slower.
	if after, token, _ := ParseCursor(c.After); token != "" && c.failures >= maxFailures {
		c.After, c.steps = Cursor(after, ""), c.steps+1
	}
}

func (c *Call) observeClaim(attempt Attempt, a Answer) (Result, bool) {
	switch {
	case attempt == Send && a.Err == nil:
		return Result{Won: true}, true
	case attempt == Send && (errors.Is(a.Err, ErrExists) || errors.Is(a.Err, ErrKeyBusy)): // a busy key is probably taken, and can be read at once
		c.next = ReadBack
	case attempt == ReadBack && a.Err == nil && bytes.HasPrefix(a.Data, c.Body[0]):
		return Result{Won: true}, true
	case attempt == ReadBack && a.Err == nil:
		return Got(a.Data), true
	case attempt == ReadBack && errors.Is(a.Err, ErrNotFound):
		c.next = Send
	}
	return Result{}, false
}
