package localstore

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
)

var bucket = aws.String(DefaultBucket)

// A fixture is a store on a socket, with the AWS SDK as its client.
type fixture struct {
	*Server
	t    testing.TB
	web  *httptest.Server
	s3   *s3.Client
	stop func()
}

func start(t testing.TB, config Config) *fixture { return startOn(t, config, httptest.NewServer) }

func startOn(t testing.TB, config Config, serve func(http.Handler) *httptest.Server) *fixture {
	server, err := New(config)
	must(t, err)
	f := &fixture{Server: server, t: t, web: serve(server)}
	f.stop = sync.OnceFunc(func() {
		must(t, server.Close())
		f.web.Close()
	})
	t.Cleanup(f.stop)
	f.s3 = f.client("tester")
	return f
}

// client has the SDK's default settings, less its retries.
func (f *fixture) client(accessKey string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &f.web.URL, UsePathStyle: true, Region: "us-east-1", HTTPClient: f.web.Client(),
		Credentials:                credentials.NewStaticCredentialsProvider(accessKey, "secret", ""),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		Retryer:                    aws.NopRetryer{},
	})
}

func inBothModes(t *testing.T, test func(*testing.T, *fixture)) {
	t.Run("memory", func(t *testing.T) { test(t, start(t, Config{})) })
	t.Run("disk", func(t *testing.T) { test(t, start(t, Config{Dir: t.TempDir()})) })
}

func (f *fixture) put(key string, body []byte) {
	f.t.Helper()
	_, err := f.s3.PutObject(f.t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: bytes.NewReader(body)})
	must(f.t, err)
}

func (f *fixture) putIfAbsent(key string, body []byte) error {
	_, err := f.s3.PutObject(f.t.Context(), &s3.PutObjectInput{
		Bucket: bucket, Key: &key, Body: bytes.NewReader(body), IfNoneMatch: aws.String("*"),
	})
	return err
}

func (f *fixture) get(key, byteRange string) ([]byte, error) {
	out, err := f.s3.GetObject(f.t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: &key, Range: &byteRange})
	if err != nil {
		return nil, err
	}
	defer out.Body.Close()
	return io.ReadAll(out.Body)
}

func (f *fixture) wantObject(key string, want []byte) {
	f.t.Helper()
	if got, err := f.get(key, ""); err != nil || !bytes.Equal(got, want) {
		f.t.Fatalf("%q holds %d bytes (%v), which are not the %d that were put", key, len(got), err, len(want))
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func codeOf(err error) string {
	if e, isS3 := errors.AsType[smithy.APIError](err); isS3 {
		return e.ErrorCode()
	}
	return ""
}

func wantCode(t testing.TB, err error, code string) {
	t.Helper()
	if codeOf(err) != code {
		t.Fatalf("got %v, want %s", err, code)
	}
}

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(b)
	return b
}
