package azure

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"

	"github.com/minio/crc64nvme"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

// checksum is Azure's CRC64, which is NVMe's.
func checksum(body [][]byte) (sum uint64) {
	for _, part := range body {
		sum = crc64nvme.Update(sum, part)
	}
	return sum
}

func (b *Bucket) Put(ctx context.Context, key string, body [][]byte) error {
	return b.stored(b.upload(ctx, b.blobRequest(http.MethodPut, key), body, remote.DigestIn(ctx).Of(body, checksum)))
}

func (b *Bucket) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	req := b.blobRequest(http.MethodPut, key)
	req.Header.Set("If-None-Match", "*")
	answer, err := b.upload(ctx, req, body, remote.DigestIn(ctx).Of(body, checksum))
	// Either status has other codes too, as for a lease, or a container that is being deleted.
	if err == nil && (says(answer, http.StatusConflict, "BlobAlreadyExists") || says(answer, http.StatusPreconditionFailed, "ConditionNotMet")) {
		return store.ErrExists
	}
	return b.stored(answer, err)
}

// PutDamaged and ChecksBodies make a [remote.Checker].
func (b *Bucket) PutDamaged(ctx context.Context, key string, body [][]byte) error {
	answer, err := b.upload(ctx, b.blobRequest(http.MethodPut, key), body, ^checksum(body))
	if err == nil && says(answer, http.StatusBadRequest, "Crc64Mismatch") {
		b.checksBodies.Store(true)
		return nil
	}
	return b.stored(answer, err)
}

func (b *Bucket) ChecksBodies() bool { return b.checksBodies.Load() }

// upload is one Put Blob, which takes far more than the largest object.
func (b *Bucket) upload(ctx context.Context, req *http.Request, body [][]byte, sum uint64) (remote.Document, error) {
	req.Header.Set("x-ms-blob-type", "BlockBlob")
	req.Header.Set("x-ms-content-crc64", base64.StdEncoding.EncodeToString(binary.LittleEndian.AppendUint64(nil, sum)))
	req.Header.Set("Content-Type", "application/octet-stream")
	return remote.ReadDocument(b.send(ctx, req, body))
}

func (b *Bucket) stored(answer remote.Document, err error) error {
	switch {
	case err != nil:
		return err
	case answer.Status != http.StatusCreated:
		return b.explain(answer)
	case len(answer.Body) > 0 || answer.Header.Get("ETag") == "":
		return fmt.Errorf("%w: the answer to a put has a body, or no ETag", remote.ErrNotTheStore)
	}
	b.keepsVersions.Store(answer.Header.Get("x-ms-version-id") != "")
	return nil
}
