package driver_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localstore"
)

func TestOpenSaysWhatToPass(t *testing.T) {
	for _, url := range []string{"", "bucket", "s3://", "s3:///log", "file://relative/dir", "ftp://host/dir", "s3://a b"} {
		_, err := driver.Open(t.Context(), url, driver.OpenOptions{})
		wantRefusal(t, err, "--store s3://BUCKET/PREFIX")
	}
	_, err := driver.Open(t.Context(), localURL, driver.OpenOptions{S3Endpoint: "localhost:9000"})
	wantRefusal(t, err, "--s3-endpoint http://HOST:PORT")
	_, err = driver.Open(t.Context(), "file://"+os.DevNull+"/dir", driver.OpenOptions{})
	wantRefusal(t, err, "a directory that this user can write")
}

func TestOpenDropsNoPartOfAURL(t *testing.T) {
	dir := "file://" + t.TempDir()
	for _, url := range []string{"s3://b/team#1", "s3://b/team#", "s3://b/team?1", "s3://b/team?", "s3://key:secret@b/team", dir + "#1", dir + "?1"} {
		_, err := driver.Open(t.Context(), url, driver.OpenOptions{S3Endpoint: "http://127.0.0.1:1"})
		wantRefusal(t, err, "a store URL takes no")
	}
	open(t, dir+"/team%231", "")
	if _, err := os.Stat(dir[len("file://"):] + "/team#1"); err != nil {
		t.Error(err)
	}
}

func TestALocalEndpointNeedsNoCredentials(t *testing.T) {
	_, endpoint := serve(t, localstore.Config{})
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	must(t, driver.Prove(t.Context(), open(t, localURL, endpoint)))
}

func TestClustersWithSimilarPrefixesStayApart(t *testing.T) {
	_, endpoint := serve(t, localstore.Config{})
	must(t, open(t, localURL+"2", endpoint).Put(t.Context(), "key", body("x")))
	wantListing(t, open(t, localURL, endpoint), "", "", 10)
}

func TestARemovedDirectoryIsNotAnEmptyBucket(t *testing.T) {
	dir := t.TempDir()
	b := open(t, "file://"+dir, "")
	must(t, os.RemoveAll(dir))
	if _, err := b.Get(t.Context(), "key", store.Range{}); err == nil || errors.Is(err, store.ErrNotFound) {
		t.Errorf("a get says %v", err)
	}
	if _, err := b.List(t.Context(), "", "", 1); err == nil {
		t.Error("a listing succeeds")
	}
	if err := b.PutIfAbsent(t.Context(), "key", body("x")); err == nil {
		t.Error("a put succeeds")
	}
}

func TestTimeIsTheStoresOwn(t *testing.T) {
	const skew = -48 * time.Hour
	_, endpoint := serve(t, localstore.Config{ClockSkew: skew})
	b := open(t, localURL, endpoint)
	if !b.Time().IsZero() {
		t.Errorf("before any answer the time is %v", b.Time())
	}
	wantMissing(t, b, "key")
	if off := time.Until(b.Time()) - skew; off.Abs() > time.Hour {
		t.Errorf("the time is %v, which is %v from the store's", b.Time(), off)
	}
}

// A cannedStore gives every request the same answer.
type cannedStore struct {
	answer   atomic.Pointer[cannedAnswer]
	requests atomic.Int32
}

type cannedAnswer struct {
	status int
	body   string
}

func (s *cannedStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.requests.Add(1)
	_, _ = io.Copy(io.Discard, r.Body)
	a := s.answer.Load()
	w.Header().Set("Content-Length", strconv.Itoa(len(a.body)))
	w.Header().Set("ETag", `"canned"`)
	w.Header().Set("Content-Type", "binary/octet-stream")
	w.WriteHeader(a.status)
	_, _ = io.WriteString(w, a.body)
}

func refusal(code string) string { return "<Error><Code>" + code + "</Code></Error>" }

func TestOnlyClearAnswersAreDecisiveAndNoneIsRetried(t *testing.T) {
	var s cannedStore
	b := open(t, localURL, serveHandler(t, &s))
	for answer, want := range map[cannedAnswer]error{
		{412, refusal("PreconditionFailed")}:         store.ErrExists,
		{404, refusal("NoSuchKey")}:                  store.ErrNotFound,
		{503, refusal("SlowDown")}:                   store.ErrThrottled,
		{429, ""}:                                    store.ErrThrottled,
		{404, refusal("NoSuchBucket")}:               store.ErrMisconfigured,
		{403, refusal("InvalidAccessKeyId")}:         store.ErrMisconfigured,
		{301, refusal("PermanentRedirect")}:          store.ErrMisconfigured,
		{501, refusal("NotImplemented")}:             store.ErrMisconfigured,
		{409, refusal("ConditionalRequestConflict")}: nil,
		{404, "a proxy's page"}:                      nil,
		{500, refusal("InternalError")}:              nil,
		{503, refusal("ServiceUnavailable")}:         store.ErrThrottled,
	} {
		s.answer.Store(&answer)
		s.requests.Store(0)
		_, getErr := b.Get(t.Context(), "key", store.Range{})
		putErr := b.PutIfAbsent(t.Context(), "key", body("x"))
		for _, err := range []error{getErr, putErr} {
			for _, known := range []error{nil, store.ErrExists, store.ErrNotFound, store.ErrThrottled, store.ErrMisconfigured} {
				if errors.Is(err, known) != (known == want && want != nil) {
					t.Errorf("%v gives %v; want %v", answer, err, want)
				}
			}
		}
		if n := s.requests.Load(); n != 2 {
			t.Errorf("%v: two attempts made %d requests", answer, n)
		}
	}
}

func TestAnAnswerThatIsNoListingIsNotAnEmptyOne(t *testing.T) {
	var s cannedStore
	s.answer.Store(&cannedAnswer{200, ""})
	if listed, err := open(t, localURL, serveHandler(t, &s)).List(t.Context(), "", "", 1); err == nil {
		t.Errorf("it lists as %v", listed)
	}
}

func FuzzS3Answer(f *testing.F) {
	f.Add(uint16(0), "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>log/a</Key></Contents></ListBucketResult>")
	f.Add(uint16(0), "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken></ListBucketResult>")
	f.Add(uint16(0), "<DeleteResult><Error></Error></DeleteResult>")
	f.Add(uint16(204), refusal("NoSuchKey"))
	var s cannedStore
	b := open(f, localURL, serveHandler(f, &s))
	f.Fuzz(func(t *testing.T, statusAbove200 uint16, text string) {
		s.answer.Store(&cannedAnswer{200 + int(statusAbove200%400), text})
		if data, _ := b.Get(t.Context(), "key", store.Range{Offset: 1, Length: 4}); len(data) > 4 {
			t.Errorf("a range of 4 bytes gave %d", len(data))
		}
		if listed, _ := b.List(t.Context(), "", "", 2); len(listed) > 2 {
			t.Errorf("a listing of 2 gave %d", len(listed))
		}
		_ = b.Delete(t.Context(), []string{"key"})
	})
}
