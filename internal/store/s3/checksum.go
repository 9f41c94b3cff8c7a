package s3

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"slices"

	"driftlog/internal/store"
)

// A Checker is a Bucket that a network lies in front of, so that a body may be damaged on its way.
type Checker interface {
	// ChecksBodies reports whether the store refuses a put that does not match its CRC32C. The proof finds that out.
	ChecksBodies() bool
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func crc32c(body [][]byte) (sum uint32) {
	for _, part := range body {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return sum
}

func checksumHeader(sum uint32) *string {
	return new(base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, sum)))
}

func (b *Bucket) ChecksBodies() bool { return b.checksBodies.Load() }

// refusesChecksums is false for good once the store has taken one, so a stray refusal turns nothing off.
func (b *Bucket) refusesChecksums() bool { return b.refusedChecksum.Load() && !b.tookChecksum.Load() }

func (b *Bucket) checksumOf(body [][]byte) *string {
	if b.refusesChecksums() {
		return nil
	}
	return checksumHeader(crc32c(body))
}

// offerChecksum puts with a checksum, whatever the store has said so far.
func (b *Bucket) offerChecksum(ctx context.Context, key string, body [][]byte, ifNoneMatch *string) error {
	err := b.put(ctx, key, body, ifNoneMatch, checksumHeader(crc32c(body)))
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
	if err = b.explain(b.put(ctx, key, body, ifAbsent, nil)); store.Decisive(err) {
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
	err := b.put(ctx, key, body, nil, checksumHeader(^crc32c(body)))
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
	status := httpStatus(err)
	return status == http.StatusNotImplemented || status == http.StatusBadRequest && !slices.Contains(passingCodes, errorCode(err))
}

// mismatched knows Amazon's word for a wrong checksum, and MinIO's.
func mismatched(err error) bool {
	return errorCode(err) == "BadDigest" || errorCode(err) == "XAmzContentChecksumMismatch"
}
