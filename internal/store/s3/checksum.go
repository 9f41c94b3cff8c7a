package s3

import (
	"context"
	"net/http"
	"slices"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

func checksumHeader(sum uint64) *string { return new(remote.CRC32CText(sum)) }

func (b *Bucket) ChecksBodies() bool { return b.checksBodies.Load() }

// refusesChecksums is false for good once the store has taken one, so a stray refusal turns nothing off.
func (b *Bucket) refusesChecksums() bool { return b.refusedChecksum.Load() && !b.tookChecksum.Load() }

func (b *Bucket) checksumOf(ctx context.Context, body [][]byte) *string {
	if b.refusesChecksums() {
		return nil
	}
	return checksumHeader(remote.DigestIn(ctx).Of(body, remote.CRC32C))
}

// offerChecksum puts with a checksum, whatever the store has said so far.
func (b *Bucket) offerChecksum(ctx context.Context, key string, body [][]byte, ifNoneMatch *string) error {
	err := b.putOnTrial(ctx, key, body, ifNoneMatch, checksumHeader(remote.CRC32C(body)))
	if err == nil {
		b.tookChecksum.Store(true)
	}
	return err
}

// PutIfAbsentOnTrial is PutIfAbsent for a store that may not know the header. That counts as refused
// if the store objects to this put, and then decides the same one without it.
func (b *Bucket) PutIfAbsentOnTrial(ctx context.Context, key string, body [][]byte) error {
	err := b.offerChecksum(ctx, key, body, ifAbsent)
	if !objects(err) || mismatched(err) {
		return b.explain(err)
	}
	if err = b.explain(b.putOnTrial(ctx, key, body, ifAbsent, nil)); store.Decisive(err) {
		b.refusedChecksum.Store(true)
	}
	return err
}

// PutDamaged sends a body that does not match its checksum. It returns nil once it is known what the store does then.
// A store that has only refused checksums is first offered one more, since it may have refused everything for a moment.
func (b *Bucket) PutDamaged(ctx context.Context, key string, body [][]byte) error {
	if b.refusesChecksums() {
		if err := b.offerChecksum(ctx, key, body, nil); objects(err) && !mismatched(err) {
			return nil
		} else if err != nil {
			return b.explain(err)
		}
	}
	err := b.put(ctx, key, body, nil, checksumHeader(^remote.CRC32C(body)))
	if err != nil && !objects(err) {
		return b.explain(err)
	}
	b.checksBodies.Store(err != nil)
	return nil
}

// passingCodes come with a 400, and say nothing of the request's headers.
var passingCodes = slices.Concat([]string{"RequestTimeout", "IncompleteBody"}, regionCodes, expiredCodes, credentialCodes)

// objects reports whether the store refuses a request for what it is.
func objects(err error) bool {
	status, code := httpStatus(err), errorCode(err)
	return status == http.StatusNotImplemented || status == http.StatusBadRequest && !slices.Contains(passingCodes, code) && !fromKMS(code) && !throttles(status, code)
}

// mismatched knows Amazon's word for a wrong checksum, and MinIO's.
func mismatched(err error) bool {
	return errorCode(err) == "BadDigest" || errorCode(err) == "XAmzContentChecksumMismatch"
}
