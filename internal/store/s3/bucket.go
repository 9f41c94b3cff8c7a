// Package s3 is a [store.Bucket] on Amazon S3, or on a service that speaks its API.
// Each call makes one attempt, and turns the answer into one of package store's errors.
package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

// maxGetBytes bounds what a Content-Length can make us allocate.
const maxGetBytes = format.MaxObjectBytes

var ifAbsent = aws.String("*")

// A Bucket is a prefix of a bucket on S3, or on a service that speaks its API.
type Bucket struct {
	api       *s3.Client
	transport *remote.Transport
	renewer   *renewer // nil if requests are not signed
	name      string
	prefix    string
	// These are what the proof has found out.
	refusesChecksums, checksBodies atomic.Bool
}

// Options say how to reach a bucket. Each may be left out.
type Options struct {
	// Endpoint replaces Amazon's, and implies path-style requests.
	Endpoint string
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Open sends unsigned requests to an endpoint for which there are no credentials. It may say for
// itself that it wants some.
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
	b := &Bucket{transport: remote.NewTransport(tlsSettings(cfg), opts.Logger), name: name, prefix: prefix}

	ctx, cancel := context.WithTimeout(ctx, chain.firstTimeout)
	defer cancel()
	switch first, err := cfg.Credentials.Retrieve(ctx); {
	case err == nil:
		b.renewer = newRenewer(first, chain.fetch, b.transport.Now, opts)
		cfg.Credentials = b.renewer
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
	return b.explain(b.put(ctx, key, body, nil, b.checksumOf(body)))
}

func (b *Bucket) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	return b.explain(b.put(ctx, key, body, ifAbsent, b.checksumOf(body)))
}

// put hands the body to the transport, past the SDK, which would hash it and hide its parts.
func (b *Bucket) put(ctx context.Context, key string, body [][]byte, ifNoneMatch, checksum *string) error {
	_, err := b.api.PutObject(remote.WithBody(ctx, body), &s3.PutObjectInput{
		Bucket:         &b.name,
		Key:            b.key(key),
		ContentLength:  aws.Int64(store.BodyBytes(body)),
		IfNoneMatch:    ifNoneMatch,
		ChecksumCRC32C: checksum,
	}, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
	return err
}

func (b *Bucket) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	out, err := b.api.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.key(key), Range: rangeHeader(r)})
	if httpStatus(err) == http.StatusRequestedRangeNotSatisfiable && errorCode(err) == "InvalidRange" {
		return nil, nil
	}
	if err != nil {
		return nil, b.explain(err)
	}
	defer out.Body.Close()
	data, err := readBody(out.Body, out.ContentLength)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", key, err)
	}
	if out.ContentRange == nil { // HTTP lets a server ignore the range
		start, end := r.Within(int64(len(data)))
		data = data[start:end]
	}
	return data, nil
}

func rangeHeader(r store.Range) *string {
	switch {
	case r == store.Range{}:
		return nil
	case r.Length == 0:
		return aws.String(fmt.Sprintf("bytes=%d-", r.Offset))
	}
	return aws.String(fmt.Sprintf("bytes=%d-%d", r.Offset, r.Offset+r.Length-1))
}

func readBody(body io.Reader, length *int64) ([]byte, error) {
	if length == nil || *length < 0 {
		return io.ReadAll(http.MaxBytesReader(nil, io.NopCloser(body), maxGetBytes))
	}
	if *length > maxGetBytes {
		return nil, format.Within("the object", int(*length), maxGetBytes)
	}
	data := make([]byte, *length)
	_, err := io.ReadFull(body, data)
	return data, err
}

// List follows continuation tokens, because S3 may cut a page short.
func (b *Bucket) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	in := s3.ListObjectsV2Input{Bucket: &b.name, Prefix: b.key(prefix)}
	if after != "" {
		in.StartAfter = b.key(after)
	}
	var objects []store.Object
	for len(objects) < limit {
		in.MaxKeys = aws.Int32(int32(min(limit-len(objects), store.MaxListKeys)))
		page, err := b.api.ListObjectsV2(ctx, &in)
		if err != nil {
			return nil, b.explain(err)
		}
		for _, o := range page.Contents {
			key := strings.TrimPrefix(aws.ToString(o.Key), b.prefix)
			objects = append(objects, store.Object{Key: key, Size: aws.ToInt64(o.Size), Modified: aws.ToTime(o.LastModified)})
		}
		if len(objects) >= limit || page.IsTruncated != nil && !*page.IsTruncated {
			break
		}
		if token := aws.ToString(page.NextContinuationToken); token == "" || token == aws.ToString(in.ContinuationToken) {
			return nil, fmt.Errorf("the listing of %s is incomplete", prefix)
		}
		in.ContinuationToken = page.NextContinuationToken
	}
	return objects[:min(len(objects), max(limit, 0))], nil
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
	for _, e := range out.Errors {
		if code := aws.ToString(e.Code); code != "NoSuchKey" {
			return b.explain(&smithy.GenericAPIError{Code: code, Message: "deleting " + aws.ToString(e.Key)})
		}
	}
	return nil
}

func (b *Bucket) Time() time.Time { return b.transport.Time() }

// Clock holds the store's dates against this machine's clock.
func (b *Bucket) Clock() *remote.ClockCheck { return b.transport.Clock() }

// CloseIdleConnections makes the next requests dial.
func (b *Bucket) CloseIdleConnections() { b.transport.CloseIdleConnections() }

// credentialCodes blame the credentials without a 403. The last is versitygw's.
var credentialCodes = []string{"AccessDenied", "InvalidToken", "XAdminUserNotFound"}

var expiredCodes = []string{"ExpiredToken", "TokenRefreshRequired"}

// errSkewed passes: the SDK signs the next request by the date of this answer.
var errSkewed = errors.New("this machine's clock is too far from the store's, which requests now go by")

// explain turns the SDK's error into one of ours. Whatever it does not know, a 409 or a 404
// that does not say NoSuchKey included, leaves the outcome unknown.
func (b *Bucket) explain(err error) error {
	var refusal smithy.APIError
	if !errors.As(err, &refusal) {
		return err
	}
	switch code, status := refusal.ErrorCode(), httpStatus(err); {
	case status == http.StatusPreconditionFailed:
		return store.ErrExists
	case code == "NoSuchKey":
		return store.ErrNotFound
	case code == "SlowDown" || status == http.StatusTooManyRequests:
		return store.ErrThrottled
	case code == "NoSuchBucket" || code == "InvalidBucketName":
		return store.Misconfigured("there is no bucket %q: create it, or correct --store", b.name)
	case code == "AuthorizationHeaderMalformed" || status == http.StatusMovedPermanently:
		return store.Misconfigured("bucket %q is not in region %s: set AWS_REGION to its region", b.name, b.api.Options().Region)
	case code == "RequestTimeTooSkewed":
		return errSkewed
	case slices.Contains(expiredCodes, code):
		if b.renewer != nil && b.renewer.refused(store.RetrySoon) {
			return fmt.Errorf("the store answers %s, and new credentials have been asked for", code)
		}
		return store.Misconfigured("it answers %s: get a new AWS_SESSION_TOKEN, or use credentials that can be renewed", code)
	case status == http.StatusForbidden || status == http.StatusUnauthorized || slices.Contains(credentialCodes, code):
		if b.renewer != nil {
			b.renewer.refused(store.RetryLater) // the key may have been rotated, or the session revoked
		}
		return store.Misconfigured("it answers %s: check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "+
			"and that they may put, get, list and delete in bucket %q", code, b.name)
	case status == http.StatusNotImplemented:
		return store.Misconfigured("it lacks a call that Driftlog needs (%s): use a store with conditional writes", refusal.ErrorMessage())
	}
	return err
}

// httpStatus is that of the answer which caused err, or zero.
func httpStatus(err error) int {
	var answered *smithyhttp.ResponseError
	if errors.As(err, &answered) && answered.Response != nil && answered.Response.Response != nil {
		return answered.HTTPStatusCode()
	}
	return 0
}
