package s3

import (
	"context"
	"fmt"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"driftlog/internal/store"
)

// With SSE-KMS an ETag is no MD5, and differs between two puts of the same bytes. So nothing here looks at an ETag's value:
// a body is checked by its CRC32C, and a put is known for our own by reading it back.

// Encryption is what the store says it has done to an object.
type Encryption struct {
	// Method is empty if it says nothing. KMSKey is empty unless the method is SSE-KMS, and is a full name even if an alias was asked for.
	Method, KMSKey string
	// BucketKey says that the store does not call KMS for each request.
	BucketKey bool
}

// ByKMS includes Amazon's two layers, aws:kms:dsse.
func (e Encryption) ByKMS() bool {
	return strings.HasPrefix(e.Method, string(types.ServerSideEncryptionAwsKms))
}

// KMSKey is [Options.KMSKey].
func (b *Bucket) KMSKey() string { return b.kmsKey }

// PutEncrypted puts an object under a KMS key, or with none as the bucket does by default.
func (b *Bucket) PutEncrypted(ctx context.Context, key string, body [][]byte, kmsKey string) (Encryption, error) {
	how, err := b.putUnder(ctx, kmsKey, key, body, nil, b.checksumOf(ctx, body))
	return how, b.explain(err)
}

// askForKMS also asks for a bucket key. Without one, KMS bills each put and each get, and its quota bounds them.
func askForKMS(in *s3.PutObjectInput, kmsKey string) {
	if kmsKey != "" {
		in.ServerSideEncryption, in.SSEKMSKeyId, in.BucketKeyEnabled = types.ServerSideEncryptionAwsKms, new(kmsKey), new(true)
	}
}

func encryptionOf(out *s3.PutObjectOutput) Encryption {
	return Encryption{string(out.ServerSideEncryption), aws.ToString(out.SSEKMSKeyId), aws.ToBool(out.BucketKeyEnabled)}
}

// putOnTrial is put for a store that may ignore the request to encrypt.
func (b *Bucket) putOnTrial(ctx context.Context, key string, body [][]byte, ifNoneMatch, checksum *string) error {
	how, err := b.putUnder(ctx, b.kmsKey, key, body, ifNoneMatch, checksum)
	if err == nil && b.kmsKey != "" && !how.ByKMS() {
		return store.Misconfigured("it took a put and did not encrypt it with KMS: use a store that has SSE-KMS, or leave out --s3-kms-key")
	}
	return err
}

// fromKMS knows the codes that Amazon passes on, as KMS.DisabledException, and MinIO's, as kms:KeyNotFound.
func fromKMS(code string) bool {
	return strings.HasPrefix(code, "KMS") || strings.HasPrefix(code, "kms:")
}

// explainKMS never says that an object is missing, though its key may be.
func explainKMS(err error) error {
	switch code := errorCode(err); {
	case strings.Contains(code, "Throttling"):
		return fmt.Errorf("%w: %s", store.ErrThrottled, storesWords(err))
	case strings.Contains(code, "Internal") || strings.Contains(code, "Unavailable") || strings.Contains(code, "Timeout"):
		return err
	}
	return store.Misconfigured("it answers %s: check --s3-kms-key or the bucket's default key, and that the key is enabled and in the bucket's region", storesWords(err))
}
