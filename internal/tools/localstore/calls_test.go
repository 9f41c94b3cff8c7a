package localstore

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

var awkwardKeys = []string{
	"a", "a/b", "a/b/", "a//b", "../up", "with space+plus", "100%", "ünï/çödé", "q?x=1&y#z", "1_2_3_4",
	strings.Repeat("long/", 204),
}

func TestObjectsKeepTheirBytesWhateverTheirSizeOrKey(t *testing.T) {
	inBothModes(t, func(t *testing.T, f *fixture) {
		for _, size := range []int{0, 1, blockBytes - 1, blockBytes, blockBytes + 1, 3<<20 + 7} {
			f.put("sized", noise(size))
			f.wantObject("sized", noise(size))
		}
		for _, key := range awkwardKeys {
			f.put(key, []byte(key))
		}
		for _, key := range awkwardKeys {
			f.wantObject(key, []byte(key))
		}
	})
}

func TestOneOfManyRacingPutsIfAbsentWins(t *testing.T) {
	inBothModes(t, func(t *testing.T, f *fixture) {
		for round := range 10 {
			key := fmt.Sprint("slot-", round)
			var racers sync.WaitGroup
			var winners, winner atomic.Int32
			for racer := range int32(16) {
				racers.Go(func() {
					if err := f.putIfAbsent(key, []byte{byte(racer)}); err == nil {
						winners.Add(1)
						winner.Store(racer)
					} else if codeOf(err) != "PreconditionFailed" {
						t.Error(err)
					}
				})
			}
			if racers.Wait(); winners.Load() != 1 {
				t.Fatalf("%d puts won %s", winners.Load(), key)
			}
			f.wantObject(key, []byte{byte(winner.Load())})
		}
	})
}

func TestAReaderNeverSeesAMixOfVersions(t *testing.T) {
	inBothModes(t, func(t *testing.T, f *fixture) {
		const size = 5*blockBytes + 1
		f.put("key", make([]byte, size))
		var readers sync.WaitGroup
		var done atomic.Bool
		for range 4 {
			readers.Go(func() {
				for !done.Load() {
					if got, err := f.get("key", ""); err != nil || bytes.Count(got, got[:1]) != size {
						t.Errorf("a torn read of %d bytes: %v", len(got), err)
						return
					}
				}
			})
		}
		for version := range 30 {
			f.put("key", bytes.Repeat([]byte{byte(version)}, size))
		}
		done.Store(true)
		readers.Wait()
	})
}

func TestRangesAreServedAsOnS3(t *testing.T) {
	inBothModes(t, func(t *testing.T, f *fixture) {
		body := noise(200_000)
		f.put("key", body)
		for byteRange, want := range map[string][]byte{
			"bytes=0-0": body[:1], "bytes=65000-140000": body[65000:140001], "bytes=199990-": body[199990:],
			"bytes=-10": body[199990:], "bytes=-999999": body, "bytes=5-999999": body[5:], "bytes=9-2": body,
		} {
			if got, err := f.get("key", byteRange); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%s: got %d bytes (%v), want %d", byteRange, len(got), err, len(want))
			}
		}
		for _, byteRange := range []string{"bytes=200000-", "bytes=200000-200005", "bytes=-0"} {
			_, err := f.get("key", byteRange)
			wantCode(t, err, "InvalidRange")
		}
	})
}

func TestADeletedKeyCanBeClaimedAgain(t *testing.T) {
	inBothModes(t, func(t *testing.T, f *fixture) {
		for _, key := range []string{"one", "two", "kept"} {
			f.put(key, []byte("old"))
		}
		_, err := f.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: aws.String("one")})
		must(t, err)
		out, err := f.s3.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{
			Objects: []types.ObjectIdentifier{{Key: aws.String("two")}, {Key: aws.String("never there")}},
		}})
		must(t, err)
		if stats := f.Stats(); len(out.Deleted) != 2 || stats.Objects != 1 || stats.ObjectBytes != 3 {
			t.Fatalf("%d were deleted, leaving %+v", len(out.Deleted), stats)
		}
		_, err = f.get("one", "")
		wantCode(t, err, "NoSuchKey")
		_, err = f.s3.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: aws.String("two")})
		wantCode(t, err, "NotFound")
		must(t, f.putIfAbsent("two", []byte("new")))
	})
}

func TestListingsAreInKeyOrderAtAnyPageSize(t *testing.T) {
	t.Run("in one part", func(t *testing.T) { listsInKeyOrder(t, start(t, Config{})) })
	t.Run("in three", func(t *testing.T) {
		router, err := NewRouter([]string{start(t, Config{}).web.URL, start(t, Config{}).web.URL, start(t, Config{}).web.URL})
		must(t, err)
		listsInKeyOrder(t, startOn(t, Config{}, func(http.Handler) *httptest.Server { return httptest.NewServer(router) }))
	})
	t.Run("with a prefix apart", func(t *testing.T) {
		apart := start(t, Config{})
		router, err := NewRouter([]string{start(t, Config{}).web.URL})
		must(t, err)
		must(t, router.KeepApart("b/1", []string{apart.web.URL}))
		listsInKeyOrder(t, startOn(t, Config{}, func(http.Handler) *httptest.Server { return httptest.NewServer(router) }))
		if got := apart.list(&s3.ListObjectsV2Input{}); strings.Join(got, " ") != "b/1/x b/1/y" {
			t.Errorf("%q are apart", got)
		}
	})
}

func listsInKeyOrder(t *testing.T, f *fixture) {
	for _, key := range []string{"b/2", "a", "b/1/x", "b/1/y", "b", "b.", "c/1", "b0"} {
		f.put(key, nil)
	}
	_, err := f.s3.PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String(DefaultBucket + "2"), Key: aws.String("other")})
	must(t, err)
	for _, c := range []struct{ prefix, delimiter, after, want string }{
		{"", "", "", "a b b. b/1/x b/1/y b/2 b0 c/1"},
		{"", "/", "", "a b b. b/ b0 c/"},
		{"b/", "/", "", "b/1/ b/2"},
		{"b/1/", "", "", "b/1/x b/1/y"},
		{"b", "", "b/1/x", "b/1/y b/2 b0"},
		{"c", "", "a", "c/1"},
		{"a", "", "b", ""},
	} {
		for _, pageSize := range []int32{1, 1000} {
			got := f.list(&s3.ListObjectsV2Input{Prefix: &c.prefix, Delimiter: &c.delimiter, StartAfter: &c.after, MaxKeys: &pageSize})
			if strings.Join(got, " ") != c.want {
				t.Errorf("%+v in pages of %d: got %q", c, pageSize, got)
			}
		}
	}
}

// list merges each page's objects and common prefixes, and keeps the order of the pages.
func (f *fixture) list(in *s3.ListObjectsV2Input) (names []string) {
	in.Bucket = bucket
	for pages := s3.NewListObjectsV2Paginator(f.s3, in); pages.HasMorePages(); {
		out, err := pages.NextPage(f.t.Context())
		must(f.t, err)
		first := len(names)
		for _, o := range out.Contents {
			names = append(names, *o.Key)
		}
		for _, p := range out.CommonPrefixes {
			names = append(names, *p.Prefix)
			slices.Sort(names[first:])
		}
	}
	return names
}

func (f *fixture) upload(key string, parts ...[]byte) error {
	ctx := f.t.Context()
	upload, err := f.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})
	must(f.t, err)
	var named types.CompletedMultipartUpload
	for i, part := range parts {
		number := aws.Int32(int32(i + 1))
		out, err := f.s3.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: bucket, Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(part),
		})
		must(f.t, err)
		named.Parts = append(named.Parts, types.CompletedPart{PartNumber: number, ETag: out.ETag})
	}
	_, err = f.s3.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &named, IfNoneMatch: aws.String("*"),
	})
	if err != nil {
		_, abortErr := f.s3.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: bucket, Key: &key, UploadId: upload.UploadId})
		must(f.t, abortErr)
	}
	return err
}

func TestAMultipartUploadIsOnePutIfAbsent(t *testing.T) {
	inBothModes(t, func(t *testing.T, f *fixture) {
		first, second := noise(minPartBytes+3), noise(100)
		wantCode(t, f.upload("pack", second, second), "EntityTooSmall")
		must(t, f.upload("pack", first, second))
		wantCode(t, f.upload("pack", second), "PreconditionFailed")
		f.wantObject("pack", slices.Concat(first, second))
	})
}

// Only over TLS does the SDK send aws-chunked bodies with a trailing checksum.
func TestChecksumsAreVerifiedInHeadersAndTrailers(t *testing.T) {
	f := startOn(t, Config{}, httptest.NewTLSServer)
	body := noise(300_000)
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		key := string(algorithm)
		_, err := f.s3.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: bytes.NewReader(body), ChecksumAlgorithm: algorithm})
		must(t, err)
		f.wantObject(key, body)
	}
	_, err := f.s3.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: bucket, Key: aws.String("bad"), Body: bytes.NewReader(body), ChecksumCRC32: aws.String("AAAAAA=="),
	})
	wantCode(t, err, "BadDigest")
}

func TestWrongBucketsAndAccessKeysAreRefusedOnRequest(t *testing.T) {
	config := Config{Dir: t.TempDir(), StrictBuckets: true, AccessKey: "test"}
	f := start(t, config)
	wantCode(t, f.putIfAbsent("key", nil), "NoSuchBucket")
	_, err := f.client("stranger").CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	wantCode(t, err, "InvalidAccessKeyId")
	_, err = f.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	must(t, err)
	f.stop()
	must(t, start(t, config).putIfAbsent("key", nil))
}

func TestACallThatIsNotServedLeavesTheObjectAlone(t *testing.T) {
	f := start(t, Config{})
	key := "key"
	f.put(key, []byte("kept"))
	_, err := f.s3.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{Bucket: bucket, Key: &key, Tagging: &types.Tagging{TagSet: []types.Tag{}}})
	wantCode(t, err, "NotImplemented")
	_, err = f.s3.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: bucket, Key: &key, CopySource: aws.String("other/key")})
	wantCode(t, err, "NotImplemented")
	f.wantObject(key, []byte("kept"))
}
