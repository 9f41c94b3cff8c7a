package driver_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/remote"
	"driftlog/internal/tools/localstore"
)

func TestAListingGoesOnFromThePageThatFailed(t *testing.T) {
	const emptyPages = 60
	var requests atomic.Int64
	b := open(t, localURL, serveBehind(t, func(w http.ResponseWriter, r *http.Request, local http.Handler) {
		if query := r.URL.Query(); query.Has("list-type") {
			page, _ := strconv.Atoi(query.Get("continuation-token"))
			switch {
			case requests.Add(1)%4 == 0:
				refuse(w, http.StatusInternalServerError, "InternalError")
				return
			case page < emptyPages:
				fmt.Fprintf(w, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>%d</NextContinuationToken></ListBucketResult>", page+1)
				return
			}
			query.Del("continuation-token")
			r.URL.RawQuery = query.Encode()
		}
		local.ServeHTTP(w, r)
	}))
	must(t, b.Put(t.Context(), "key", body("x")))
	d := driver.NewDriver(b, driver.DriverOptions{})
	d.UseMark("0123456789abcdef", nil)
	if got, err := store.Do(t.Context(), store.Impatient(d), store.Request{Op: store.List, Class: store.Collect, Limit: 5}).Listing(); err != nil || len(got) != 1 {
		t.Errorf("the listing has %v, and gave %v", got, err)
	}
}

func TestAListingOfShortPagesIsWholeThoughItsTokenExpires(t *testing.T) {
	for _, expires := range []bool{false, true} {
		b := open(t, localURL, serveBehind(t, func(w http.ResponseWriter, r *http.Request, local http.Handler) {
			if query := r.URL.Query(); query.Has("list-type") {
				if expires && query.Has("continuation-token") {
					refuse(w, http.StatusBadRequest, "InvalidArgument")
					return
				}
				query.Set("max-keys", "2")
				r.URL.RawQuery = query.Encode()
			}
			local.ServeHTTP(w, r)
		}))
		for _, key := range strings.Split("abcde", "") {
			must(t, b.Put(t.Context(), key, body(key)))
		}
		wantListing(t, b, "", "a", 3, "b", "c", "d")
	}
}

var keyInADelete = regexp.MustCompile(`<Key>log/([^<]+)</Key>`)

func TestOnlyTheKeysThatFailedAreDeletedAgain(t *testing.T) {
	var mu sync.Mutex
	var sizes []int // of the distinct requests, since one that times out is sent again
	b := open(t, localURL, serveHandler(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := io.ReadAll(r.Body)
		keys := keyInADelete.FindAllSubmatch(request, -1)
		mu.Lock()
		if len(sizes) == 0 || len(keys) < sizes[len(sizes)-1] {
			sizes = append(sizes, len(keys))
		}
		mu.Unlock()
		fmt.Fprint(w, "<DeleteResult>")
		for _, key := range keys {
			if string(key[1]) == "locked" || bytes.HasSuffix(key[1], []byte("7")) && len(keys) > 50 {
				fmt.Fprintf(w, "<Error>%s<Code>InternalError</Code></Error>", key[0])
			}
		}
		fmt.Fprint(w, "</DeleteResult>")
	})))
	keys := []string{"locked"}
	for i := range 100 {
		keys = append(keys, strconv.Itoa(i))
	}
	deleted, err := store.DeleteAll(t.Context(), driver.NewDriver(b, driver.DriverOptions{}), keys)
	if deleted != 100 || !errors.Is(err, store.ErrGivenUp) || !strings.Contains(err.Error(), "locked") {
		t.Errorf("%d were deleted, and the error is %v", deleted, err)
	}
	mu.Lock()
	defer mu.Unlock()
	if fmt.Sprint(sizes) != "[101 11 1]" {
		t.Errorf("the requests had %v keys", sizes)
	}
}

func TestEverySpellingOfSlowDownIsThrottling(t *testing.T) {
	var s cannedStore
	b := open(t, localURL, serveHandler(t, &s))
	for _, answer := range []cannedAnswer{
		{503, refusal("SlowDownWrite")}, {503, ""}, {503, "<html><p>busy</html>"}, {429, "<<"}, {400, refusal("RequestLimitExceeded")},
		{200, "<DeleteResult><Error><Key>log/key</Key><Code>SlowDown</Code></Error></DeleteResult>"},
	} {
		s.answer.Store(&answer)
		if err := b.Delete(t.Context(), []string{"key"}); !errors.Is(err, store.ErrThrottled) {
			t.Errorf("%v gives %v", answer, err)
		}
	}
}

func TestStrayRefusalsLeaveChecksumsOn(t *testing.T) {
	for _, strays := range []int64{1, 20} {
		var puts atomic.Int64
		b := open(t, localURL, serveBehind(t, func(w http.ResponseWriter, r *http.Request, local http.Handler) {
			if r.Method == http.MethodPut && puts.Add(1) <= strays {
				refuse(w, http.StatusBadRequest, "BadRequest")
				return
			}
			local.ServeHTTP(w, r)
		}))
		if must(t, driver.Prove(t.Context(), b)); !b.(remote.Checker).ChecksBodies() {
			t.Errorf("checksums are off after %d refusals", strays)
		}
	}
}

func TestASourceOfCredentialsThatFailsIsNotTakenForNone(t *testing.T) {
	_, endpoint := serve(t, localstore.Config{})
	config := filepath.Join(t.TempDir(), "config")
	must(t, os.WriteFile(config, []byte("[default]\ncredential_process = false\n"), 0o600))
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "", "AWS_CONFIG_FILE": config, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull} {
		t.Setenv(name, value)
	}
	_, err := driver.Open(t.Context(), localURL, driver.OpenOptions{S3Endpoint: endpoint})
	wantRefusal(t, err, "cannot get credentials")
}

func TestARefusalHasTheStoresOwnWords(t *testing.T) {
	for advice, answer := range map[string]struct {
		status              int
		code, header, value string
	}{
		`403 AccessDenied "no\nkms:GenerateDataKey"`: {403, "AccessDenied", "Server", "any"},
		`set AWS_REGION to "ap-south-9"`:             {307, "TemporaryRedirect", "X-Amz-Bucket-Region", "ap-south-9"},
		`redirects to "/elsewhere"`:                  {308, "", "Location", "/elsewhere"},
	} {
		b := open(t, localURL, serveHandler(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(answer.header, answer.value)
			w.WriteHeader(answer.status)
			fmt.Fprintf(w, "<Error><Code>%s</Code><Message>no\nkms:GenerateDataKey</Message></Error>", answer.code)
		})))
		wantRefusal(t, b.Put(t.Context(), "key", body("x")), advice)
	}
}
