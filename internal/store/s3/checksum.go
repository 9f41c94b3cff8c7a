package s3

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"net/http"
	"slices"

	"github.com/aws/smithy-go"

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

func (b *Bucket) checksumOf(body [][]byte) *string {
	if b.refusesChecksums.Load() {
		return nil
	}
	return checksumHeader(crc32c(body))
}

// PutIfAbsentOnTrial is PutIfAbsent for a store that may not know the header. Puts go without it
// from then on only if the store objects to this one, and then decides the same without it.
func (b *Bucket) PutIfAbsentOnTrial(ctx context.Context, key string, body [][]byte) error {
	err := b.put(ctx, key, body, ifAbsent, checksumHeader(crc32c(body)))
	if !objects(err) || mismatched(err) {
		return b.explain(err)
	}
	if err = b.explain(b.put(ctx, key, body, ifAbsent, nil)); store.Decisive(err) {
		b.refusesChecksums.Store(true)
	}
	return err
}

// PutDamaged sends a body that does not match its checksum. It returns nil once it is known what the store does then.
func (b *Bucket) PutDamaged(ctx context.Context, key string, body [][]byte) error {
	if b.refusesChecksums.Load() {
		return nil
	}
	err := b.put(ctx, key, body, nil, checksumHeader(^crc32c(body)))
	if err != nil && !objects(err) {
		return b.explain(err)
	}
	b.checksBodies.Store(err != nil)
	return nil
}

// passingCodes come with a 400, and say nothing of the request's headers.
var passingCodes = slices.Concat([]string{"RequestTimeout", "IncompleteBody", "AuthorizationHeaderMalformed"}, expiredCodes, credentialCodes)

// objects reports whether the store refuses a request for what it is.
func objects(err error) bool {
	status := httpStatus(err)
	return status == http.StatusNotImplemented || status == http.StatusBadRequest && !slices.Contains(passingCodes, errorCode(err))
}

// mismatched knows Amazon's word for a wrong checksum, and MinIO's.
func mismatched(err error) bool {
	return errorCode(err) == "BadDigest" || errorCode(err) == "XAmzContentChecksumMismatch"
}

func errorCode(err error) string {
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		return refusal.ErrorCode()
	}
	return ""
}
