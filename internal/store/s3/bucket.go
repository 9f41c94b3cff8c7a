// Package s3 is a [store.Bucket] on Amazon S3, or on a service that speaks its API.
// Each call makes one attempt, and turns the answer into one of package store's errors.
package s3

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

var ifAbsent = aws.String("*")

// A Bucket is a prefix of a bucket on S3, or on a service that speaks its API.
type Bucket struct {
	api       *s3.Client
	transport *remote.Transport
	renewer   *renewer // nil if requests are not signed
	name      string
	prefix    string
	kmsKey    string
	expiry    *expiryWatch
	// These are what the proof has found out.
	refusedChecksum, tookChecksum, checksBodies atomic.Bool
	// These are what some answer to a put has done.
	namedRequest, echoedChecksum atomic.Bool
}

// Options say how to reach a bucket. Each may be left out.
type Options struct {
	// Endpoint replaces Amazon's, and implies path-style requests.
	Endpoint string
	// KMSKey has every put ask for SSE-KMS with that key. Without it, the bucket's default applies.
	KMSKey  string
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Open sends unsigned requests only to an endpoint for which no source of credentials is set up.
// The endpoint may say for itself that it wants some.
func Open(ctx context.Context, name, prefix string, opts Options) (store.Bucket, error) {
	endpoint := opts.Endpoint
	chain, err := newAWSChain(endpoint)
	if err != nil {
		return nil, err
	}
	cfg, err := chain.load(ctx)
	if err != nil {
		return nil, store.Misconfigured("%v: check the AWS_ variables and ~/.aws/config", err)
	}
	b := &Bucket{transport: remote.NewTransport(tlsSettings(cfg), opts.Logger), name: name, prefix: prefix, kmsKey: opts.KMSKey, expiry: newExpiryWatch(opts)}

	ctx, cancel := context.WithTimeout(ctx, chain.firstTimeout(cfg))
	defer cancel()
	switch first, err := cfg.Credentials.Retrieve(ctx); {
	case err == nil:
		b.renewer = newRenewer(first, chain.fetch, b.transport.Now, opts)
		cfg.Credentials = b.renewer
	case namesASource(cfg):
		return nil, store.Misconfigured("cannot get credentials (%v): check the AWS_ variables and ~/.aws/config", err)
	case markedAWSFile() != "":
		return nil, store.Misconfigured("no credentials, and %s begins with a byte order mark, which hides a profile from the AWS SDK: save it as UTF-8 without one", markedAWSFile())
	case endpoint == "":
		return nil, store.Misconfigured("no credentials (%v): set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", err)
	default:
		cfg.Credentials = aws.AnonymousCredentials{}
	}
	b.api = s3.NewFromConfig(cfg, func(o *s3.Options) {
		o.HTTPClient = vouchingClient{b.transport}
		o.Logger = logging.Nop{}
		// The SDK's retry would turn a won put into a 412 behind the back of Call.
		o.Retryer, o.RetryMaxAttempts = aws.NopRetryer{}, 0
		// 100-continue costs a round trip. A put brings its own checksum, and what is read carries one.
		o.ContinueHeaderThresholdBytes = -1
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		if endpoint != "" {
			o.BaseEndpoint, o.UsePathStyle = &endpoint, true
		}
	})
	return b, nil
}

func (b *Bucket) key(key string) *string { return aws.String(b.prefix + key) }

func (b *Bucket) Put(ctx context.Context, key string, body [][]byte) error {
	return b.explain(b.put(ctx, key, body, nil, b.checksumOf(ctx, body)))
}

func (b *Bucket) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	return b.explain(b.put(ctx, key, body, ifAbsent, b.checksumOf(ctx, body)))
}

func (b *Bucket) put(ctx context.Context, key string, body [][]byte, ifNoneMatch, checksum *string) error {
	_, err := b.putUnder(ctx, b.kmsKey, key, body, ifNoneMatch, checksum)
	return err
}

// putUnder hands the body to the transport, past the SDK, which would hash it and hide its parts.
func (b *Bucket) putUnder(ctx context.Context, kmsKey, key string, body [][]byte, ifNoneMatch, checksum *string) (Encryption, error) {
	in := &s3.PutObjectInput{
		Bucket:         &b.name,
		Key:            b.key(key),
		ContentLength:  aws.Int64(store.BodyBytes(body)),
		IfNoneMatch:    ifNoneMatch,
		ChecksumCRC32C: checksum,
	}
	askForKMS(in, kmsKey)
	out, err := b.api.PutObject(remote.WithBody(ctx, body), in, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
	if err != nil {
		return Encryption{}, err
	}
	b.expiry.note(key, out.Expiration)
	if resp, has := awsmiddleware.GetRawResponse(out.ResultMetadata).(*smithyhttp.Response); has && (b.breaksHabit(resp.Header, checksum) || looksLikeAFile(resp.Header)) {
		return encryptionOf(out), b.readBack(ctx, key, body)
	}
	return encryptionOf(out), nil
}

func (b *Bucket) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	return b.get(ctx, key, nil, r)
}

// get reads the current version if it is given none.
func (b *Bucket) get(ctx context.Context, key string, version *string, r store.Range) ([]byte, error) {
	out, err := b.api.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.key(key), VersionId: version, Range: new(remote.RangeHeader(r))})
	if httpStatus(err) == http.StatusRequestedRangeNotSatisfiable && errorCode(err) == "InvalidRange" {
		return nil, nil
	}
	if err != nil {
		return nil, b.explain(err)
	}
	defer out.Body.Close()
	data, err := remote.ReadBody(out.Body, out.ContentLength)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", key, err)
	}
	if out.ContentRange == nil { // HTTP lets a server ignore the range
		start, end := r.Within(int64(len(data)))
		return data[start:end], nil
	}
	var first, last, size int
	if _, err := fmt.Sscanf(*out.ContentRange, "bytes %d-%d/%d", &first, &last, &size); err == nil && first+len(data) < min(last+1, size) {
		return nil, fmt.Errorf("reading %s: got %d of %s, as from a proxy that cuts answers short", key, len(data), *out.ContentRange)
	}
	return data, nil
}

// List asks for one page.
func (b *Bucket) List(ctx context.Context, prefix, after string, limit int) (objects []store.Object, err error) {
	if limit <= 0 {
		return nil, nil
	}
	in := s3.ListObjectsV2Input{Bucket: &b.name, Prefix: b.key(prefix), MaxKeys: new(int32(min(limit, store.MaxListKeys)))}
	after, token, _ := store.ParseCursor(after)
	if after != "" {
		in.StartAfter = b.key(after)
	}
	if token != "" {
		in.ContinuationToken = &token
	}
	page, err := b.api.ListObjectsV2(ctx, &in)
	if err != nil {
		return nil, b.explain(err)
	}
	for _, o := range page.Contents[:min(len(page.Contents), limit)] {
		after = strings.TrimPrefix(aws.ToString(o.Key), b.prefix)
		objects = append(objects, store.Object{Key: after, Size: aws.ToInt64(o.Size), Modified: aws.ToTime(o.LastModified)})
	}
	if len(objects) == limit || page.IsTruncated != nil && !*page.IsTruncated {
		return objects, nil
	}
	if next := aws.ToString(page.NextContinuationToken); next != "" && next != token {
		return objects, &store.ShortPage{Cursor: store.Cursor(after, next)}
	}
	return nil, fmt.Errorf("the listing of %s is incomplete", prefix)
}

func (b *Bucket) Delete(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	doomed := types.Delete{Quiet: aws.Bool(true)}
	for _, key := range keys {
		doomed.Objects = append(doomed.Objects, types.ObjectIdentifier{Key: b.key(key)})
	}
	// This call must have a checksum, and many services know only Content-MD5.
	out, err := b.api.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &b.name, Delete: &doomed},
		s3.WithAPIOptions(smithyhttp.AddContentChecksumMiddleware))
	if err != nil {
		return b.explain(err)
	}
	var left store.Undeleted
	for _, e := range out.Errors {
		if aws.ToString(e.Code) == "NoSuchKey" {
			continue
		}
		key := aws.ToString(e.Key)
		if left.Err == nil {
			left.Err = b.explain(&smithy.GenericAPIError{Code: aws.ToString(e.Code), Message: "deleting " + key + ": " + aws.ToString(e.Message)})
		}
		at := slices.Index(keys, strings.TrimPrefix(key, b.prefix))
		if at < 0 {
			return left.Err // so any key may be the one that is left
		}
		if !slices.Contains(left.At, at) {
			left.At = append(left.At, at)
		}
	}
	if left.Err != nil {
		return &left
	}
	return nil
}

func (b *Bucket) Time() time.Time { return b.transport.Time() }

// Clock holds the store's dates against this machine's clock.
func (b *Bucket) Clock() *remote.ClockCheck { return b.transport.Clock() }

// CloseIdleConnections makes the next requests dial.
func (b *Bucket) CloseIdleConnections() { b.transport.CloseIdleConnections() }
