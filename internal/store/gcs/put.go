package gcs

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

// ifAbsent is a condition on an upload: no object has generation 0.
const ifAbsent = "&ifGenerationMatch=0"

func (b *Bucket) Put(ctx context.Context, key string, body [][]byte) error {
	return b.stored(b.upload(ctx, key, body, "", remote.DigestIn(ctx).Of(body, remote.CRC32C)))
}

func (b *Bucket) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	answer, err := b.upload(ctx, key, body, ifAbsent, remote.DigestIn(ctx).Of(body, remote.CRC32C))
	if err == nil && answer.Status == http.StatusPreconditionFailed {
		if refused := refusalIn(answer); refused.reason == "conditionNotMet" && !refused.breaksPolicy() {
			return store.ErrExists
		}
	}
	return b.stored(answer, err)
}

// PutDamaged and ChecksBodies make a [remote.Checker].
func (b *Bucket) PutDamaged(ctx context.Context, key string, body [][]byte) error {
	answer, err := b.upload(ctx, key, body, "", ^remote.CRC32C(body))
	if err == nil && answer.Status == http.StatusBadRequest && refusalIn(answer).reason == "invalid" {
		b.checksBodies.Store(true)
		return nil
	}
	return b.stored(answer, err)
}

func (b *Bucket) ChecksBodies() bool { return b.checksBodies.Load() }

// upload is one request, with the object's metadata before its bytes. Those are not copied.
func (b *Bucket) upload(ctx context.Context, key string, body [][]byte, condition string, crc32c uint64) (remote.Document, error) {
	// Unless told not to, Google serves an object of a public bucket from its caches for an hour.
	metadata, err := json.Marshal(map[string]string{"name": b.prefix + key, "crc32c": remote.CRC32CText(crc32c), "cacheControl": "no-store"})
	if err != nil {
		return remote.Document{}, err
	}
	boundary := rand.Text() // which no producer can foresee, and put in an event
	head := fmt.Appendf(nil, "--%s\r\nContent-Type: application/json\r\n\r\n%s\r\n--%[1]s\r\nContent-Type: application/octet-stream\r\n\r\n", boundary, metadata)
	tail := fmt.Appendf(nil, "\r\n--%s--", boundary) // with no new line, so that a held put is incomplete without its last byte
	return remote.ReadDocument(b.send(ctx, http.MethodPost, "/upload"+b.bucketPath()+"/o?uploadType=multipart&fields=kind"+condition,
		http.Header{"Content-Type": {"multipart/related; boundary=" + boundary}}, slices.Concat([][]byte{head}, body, [][]byte{tail})))
}

func (b *Bucket) stored(answer remote.Document, err error) error {
	if err != nil {
		return err
	}
	return b.describe(answer, "storage#object", new(struct{}))
}
