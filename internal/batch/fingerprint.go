package batch

import "github.com/cespare/xxhash/v2"

// A Fingerprint is the same for an event in whichever batch, place and codec its producer sends it.
type Fingerprint struct {
	// Created is the producer's timestamp, even under LogAppendTime.
	Created int64
	content uint64
}

// FirstEvent returns the fingerprint of the batch's first event. It may wait for its turn to decompress.
func (b Batch) FirstEvent() (first Fingerprint, err error) {
	err = b.Fingerprints(func(event Fingerprint) bool {
		first = event
		return false
	})
	return first, err
}

// Has reports whether an event of the batch has that key, value, headers and timestamp. It may wait for its turn to decompress.
func (b Batch) Has(event Fingerprint) (has bool, err error) {
	err = b.Each(b.BaseOffset(), func(r *Record) bool {
		has = r.created == event.Created && xxhash.Sum64(r.content) == event.content
		return !has
	})
	return has, err
}

// Fingerprints shows each event's, until that returns false. It may wait for its turn to decompress.
func (b Batch) Fingerprints(show func(Fingerprint) bool) error {
	return b.Each(b.BaseOffset(), func(r *Record) bool { return show(Fingerprint{r.created, xxhash.Sum64(r.content)}) })
}
