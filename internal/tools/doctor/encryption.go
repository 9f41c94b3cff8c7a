package doctor

import (
	"context"
	"errors"
	"fmt"

	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/remote"
	"driftlog/internal/store/s3"
)

// encryption goes by what the store says of objects that it has just taken, which needs no further permission.
func (e *exam) encryption(ctx context.Context) (Verdict, string) {
	switch b := e.bucket.(type) {
	case *s3.Bucket:
		if b.KMSKey() != "" {
			return e.encryptionByKey(ctx, b)
		}
		return e.encryptionByDefault(ctx, b)
	case remote.Settings:
		return OK, "not checked: this kind of store always encrypts, with the key that the bucket or its account names"
	}
	return OK, "this kind of store has none"
}

func (e *exam) encryptionByDefault(ctx context.Context, b *s3.Bucket) (Verdict, string) {
	switch how, err := e.putEncrypted(ctx, b, ""); {
	case err != nil:
		return Failed, err.Error()
	case how.Method == "":
		return OK, "the store reports none; --s3-kms-key asks for SSE-KMS"
	case !how.ByKMS():
		return OK, fmt.Sprintf("%q, with the store's own key; --s3-kms-key asks for SSE-KMS", how.Method)
	case !how.BucketKey:
		return Warning, fmt.Sprintf("SSE-KMS with %q, the bucket's default, but with no bucket key, so each put and get calls KMS: turn on S3 Bucket Keys", how.KMSKey)
	default:
		return OK, fmt.Sprintf("SSE-KMS with %q, the bucket's default", how.KMSKey)
	}
}

// encryptionByKey also finds out what becomes of the puts of a node that was started without the key.
func (e *exam) encryptionByKey(ctx context.Context, b *s3.Bucket) (Verdict, string) {
	asked, err := e.putEncrypted(ctx, b, b.KMSKey())
	if err != nil {
		return Failed, err.Error()
	} else if !asked.ByKMS() {
		return Failed, "the store took a put and did not encrypt it with KMS"
	}
	detail := fmt.Sprintf("SSE-KMS with %q", asked.KMSKey)
	switch unasked, err := e.putEncrypted(ctx, b, ""); {
	case errors.Is(err, store.ErrMisconfigured) && unasked == s3.Encryption{}:
		return OK, detail + ", and a put that does not ask for it is refused"
	case err != nil:
		return Warning, fmt.Sprintf("%s, but a put that does not ask for it could not be tried: %v", detail, err)
	case !unasked.ByKMS() || unasked.KMSKey != asked.KMSKey:
		return Warning, detail + ", but a node or command without --s3-kms-key would write without that key: make it the bucket's default too"
	}
	return OK, detail + ", which is the bucket's default too"
}

// putEncrypted reads the object back, since that takes a permission of its own.
func (e *exam) putEncrypted(ctx context.Context, b *s3.Bucket, kmsKey string) (how s3.Encryption, err error) {
	const body = "to be encrypted"
	err = e.onNewKeys(1, func(_ int, key string) (err error) {
		for {
			if how, err = b.PutEncrypted(ctx, key, [][]byte{[]byte(body)}, kmsKey); err == nil {
				return e.wantObject(ctx, key, store.Range{}, body, "an encrypted object")
			} else if errors.Is(err, store.ErrMisconfigured) || !sleep.For(ctx, driver.MaxBackoff) {
				return err
			}
		}
	})
	return how, err
}
