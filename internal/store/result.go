package store

import "driftlog/internal/format"

// A Result is the decision on a Request.
//
// A read has three outcomes: the store gave the object, it said that there is none, or it did not say. The third proves
// nothing about the object. So what was read can only be had together with the error, and there is no "found" to negate:
// [Result.Absent] is the one way to learn that an object is not there.
type Result struct {
	// Err is set if the request was given up undecided, because its context ended or it was Impatient.
	// It wraps the last error from the store. A write may yet land.
	// It is also set if driver.DriverOptions.Check refused a write, or an object is too large to get.
	Err error
	Won bool // the key holds this Claim's body

	found   bool
	data    []byte
	objects []Object
}

// Got is the result of a Get that found its object, or of a Claim that lost to it.
func Got(data []byte) Result { return Result{found: true, data: data} }

// Listed is the result of a List.
func Listed(objects []Object) Result { return Result{objects: objects} }

// Absent reports whether the store has said that a Get's object is not there. It is false if the store did not say.
func (r Result) Absent() bool { return r.Err == nil && !r.found }

// Bytes returns what a Get has read, or what a Claim has lost to. The error is [ErrNotFound] if the object is [Result.Absent].
func (r Result) Bytes() ([]byte, error) {
	if r.Absent() {
		return nil, ErrNotFound
	}
	return r.data, r.Err
}

// Listing returns what a List has found.
func (r Result) Listing() ([]Object, error) { return r.objects, r.Err }

// Peek is [format.Peek] for what has been read. It returns zeros for anything but the start of a Driftlog object.
func (r Result) Peek() (kind format.Kind, headBytes int) {
	kind, headBytes, _ = format.Peek(r.data)
	return kind, headBytes
}

// LacksHead reports whether a Get's range has ended inside an object's head, and how long that head is.
func (r Result) LacksHead() (headBytes int, lacks bool) {
	_, headBytes = r.Peek()
	return headBytes, headBytes > len(r.data)
}

// Cut narrows the result of a Get to part of what it has read.
func (r Result) Cut(at, length int64) Result {
	size := int64(len(r.data))
	r.data = r.data[min(at, size):min(at+length, size)]
	return r
}

// Decode decodes [Result.Bytes]. The decoder sees only bytes that the store has given, so a failed read is never called damage.
func Decode[T any](r Result, decode func([]byte) (T, error)) (decoded T, err error) {
	data, err := r.Bytes()
	if err != nil {
		return decoded, err
	}
	return decode(data)
}
