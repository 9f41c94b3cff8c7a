package driver_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/remote"
)

// These tests have the answers of Azure and Google that no emulator gives.

const azureURL, googleURL = "azblob://driftlog/log", "gs://driftlog/log"

func useCloudCredentials(t testing.TB) {
	for name, value := range map[string]string{
		"AZURE_STORAGE_ACCOUNT": "test", "AZURE_STORAGE_KEY": "dGVzdA==", "AZURE_STORAGE_SAS_TOKEN": "", "AZURE_STORAGE_CONNECTION_STRING": "",
		"GOOGLE_APPLICATION_CREDENTIALS": "", "STORAGE_EMULATOR_HOST": "",
	} {
		t.Setenv(name, value)
	}
}

func openCloud(t testing.TB, url string, handler http.Handler) store.Bucket {
	useCloudCredentials(t)
	return open(t, url, serveHandler(t, handler))
}

func googles(reason, message string) string {
	return fmt.Sprintf(`{"error": {"message": %q, "errors": [{"reason": %q}]}}`, message, reason)
}

// wantOnly takes nil for an error that is none of the known ones.
func wantOnly(t *testing.T, what any, err, want error) {
	t.Helper()
	for _, known := range []error{nil, store.ErrExists, store.ErrNotFound, store.ErrThrottled, store.ErrKeyBusy, store.ErrMisconfigured} {
		if errors.Is(err, known) != (known == want && want != nil) {
			t.Errorf("%v gives %v; want %v", what, err, want)
			return
		}
	}
}

func TestOnlyClearAnswersOfOtherCloudsAreDecisiveAndNoPutIsRetried(t *testing.T) {
	type meaning struct{ ofGet, ofClaim error }
	both := func(err error) meaning { return meaning{err, err} }
	for url, answers := range map[string]map[cannedAnswer]meaning{
		azureURL: {
			{409, refusal("BlobAlreadyExists")}:         {nil, store.ErrExists},
			{412, refusal("ConditionNotMet")}:           {nil, store.ErrExists},
			{404, refusal("BlobNotFound")}:              {store.ErrNotFound, nil},
			{503, refusal("ServerBusy")}:                both(store.ErrThrottled),
			{404, refusal("ContainerNotFound")}:         both(store.ErrMisconfigured),
			{409, refusal("ContainerBeingDeleted")}:     both(store.ErrMisconfigured),
			{409, refusal("BlobImmutableDueToPolicy")}:  both(store.ErrMisconfigured),
			{403, refusal("AuthenticationFailed")}:      both(store.ErrMisconfigured),
			{403, refusal("KeyVaultVaultNotFound")}:     both(store.ErrMisconfigured),
			{401, refusal("InvalidAuthenticationInfo")}: both(store.ErrMisconfigured),
			{404, refusal("ResourceNotFound")}:          {},
			{409, refusal("BlobArchived")}:              {},
			{412, refusal("LeaseIdMissing")}:            {},
			{400, refusal("Crc64Mismatch")}:             {},
			{500, refusal("OperationTimedOut")}:         both(store.ErrThrottled),
			{500, refusal("InternalError")}:             {},
			{500, refusal("BlobNotFound")}:              {},
			{404, "a proxy's page"}:                     {},
			{201, "a proxy's page"}:                     {},
			{307, ""}:                                   {},
		},
		googleURL: {
			{412, googles("conditionNotMet", "")}:                  {nil, store.ErrExists},
			{404, "No such object: driftlog/log/key"}:              {store.ErrNotFound, nil},
			{429, googles("", "a rate limit for object mutation")}: both(store.ErrKeyBusy),
			{429, "the rate of change requests to the object"}:     both(store.ErrKeyBusy),
			{429, "the rate of change requests to the bucket"}:     both(store.ErrThrottled),
			{429, googles("rateLimitExceeded", "")}:                both(store.ErrThrottled),
			{403, googles("userRateLimitExceeded", "")}:            both(store.ErrThrottled),
			{503, googles("backendError", "")}:                     both(store.ErrThrottled),
			{404, "The specified bucket does not exist."}:          both(store.ErrMisconfigured),
			{412, googles("orgPolicyConstraintFailed", "")}:        both(store.ErrMisconfigured),
			{412, googles("conditionNotMet", "constraints/gcp.x")}: both(store.ErrMisconfigured),
			{403, googles("forbidden", "or it may not exist")}:     both(store.ErrMisconfigured),
			{401, googles("authError", "")}:                        both(store.ErrMisconfigured),
			{400, googles("cloudKmsDisabledKey", "")}:              {},
			{409, googles("conflict", "")}:                         {},
			{500, "No such object"}:                                {},
			{404, "a proxy's page"}:                                {},
			{412, "a proxy's page"}:                                {},
			{416, "a proxy's page"}:                                {},
			{307, ""}:                                              {},
		},
	} {
		var s cannedStore
		b := openCloud(t, url, &s)
		for answer, want := range answers {
			s.answer.Store(&answer)
			_, err := b.Get(t.Context(), "key", store.Range{Length: 1})
			wantOnly(t, answer, err, want.ofGet)
			s.requests.Store(0)
			wantOnly(t, answer, b.PutIfAbsent(t.Context(), "key", body("x")), want.ofClaim)
			_, err = b.List(t.Context(), "", "", 1)
			others := []error{err, b.Put(t.Context(), "key", body("x")), b.Delete(t.Context(), []string{"key"})}
			if n := s.requests.Load(); n != 4 || slices.ContainsFunc(others, store.Decisive) {
				t.Errorf("%v: four attempts made %d requests, and a listing, a put and a delete gave %v", answer, n, others)
			}
		}
	}
}

// net/http repeats some requests if a connection that it has used before is closed without an answer.
func TestAPutWhoseConnectionIsCutIsNotSentAgain(t *testing.T) {
	for _, url := range []string{localURL, azureURL, googleURL} {
		var puts atomic.Int32
		b := openCloud(t, url, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, _ = io.Copy(io.Discard, r.Body); r.Method != http.MethodGet {
				puts.Add(1)
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(http.StatusInternalServerError)
		}))
		_, _ = b.Get(t.Context(), "key", store.Range{})
		if wantOnly(t, url, b.PutIfAbsent(t.Context(), "key", body("x")), nil); puts.Load() != 1 {
			t.Errorf("%s was sent %d puts", url, puts.Load())
		}
	}
}

func TestAPageInPlaceOfOtherCloudsDecidesNothing(t *testing.T) {
	for _, url := range []string{azureURL, googleURL} {
		for _, status := range []int{200, 201, 202, 204} {
			for _, page := range []string{"", "{}", "<html>Back soon</html>"} {
				b := openCloud(t, url, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					w.WriteHeader(status)
					fmt.Fprint(w, page)
				}))
				_, getErr := b.Get(t.Context(), "key", store.Range{})
				_, listErr := b.List(t.Context(), "", "", 1)
				for _, err := range []error{getErr, listErr, b.PutIfAbsent(t.Context(), "key", body("x")), b.Delete(t.Context(), []string{"key"})} {
					wantOnly(t, fmt.Sprint(url, status, page), err, nil)
				}
			}
		}
	}
}

// pageFor writes a page of a listing in which each object holds its own key.
var pageFor = map[string]func(keys []string, next string) string{
	azureURL: func(keys []string, next string) (blobs string) {
		for _, key := range keys {
			blobs += fmt.Sprintf("<Blob><Name>log/%s</Name><Properties><Last-Modified>Fri, 08 Jan 2027 10:00:00 GMT</Last-Modified>"+
				"<Content-Length>%d</Content-Length></Properties></Blob>", key, len(key))
		}
		return "\ufeff<?xml version=\"1.0\" encoding=\"utf-8\"?><EnumerationResults><Blobs>" + blobs + "</Blobs><NextMarker>" + next + "</NextMarker></EnumerationResults>"
	},
	googleURL: func(keys []string, next string) string {
		var items []string
		for _, key := range keys {
			items = append(items, fmt.Sprintf(`{"name": "log/%s", "size": "%d", "timeCreated": "2027-01-08T10:00:00.5Z"}`, key, len(key)))
		}
		return fmt.Sprintf(`{"kind": "storage#objects", "nextPageToken": %q, "items": [%s]}`, next, strings.Join(items, ","))
	},
}

func TestListingsOfOtherCloudsGoOnPastShortAndEmptyPages(t *testing.T) {
	keys := []string{"a", "b", "c", "d"}
	for url, page := range pageFor {
		// This store ignores where to start, and has an empty page before each key.
		b := openCloud(t, url, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			token := r.FormValue("marker") + r.FormValue("pageToken")
			if n := len(token); n < 2*len(keys) {
				fmt.Fprint(w, page(keys[n/2:(n+1)/2], token+"x"))
			} else {
				fmt.Fprint(w, page(nil, ""))
			}
		}))
		wantListing(t, b, "", "", 100, keys...)
		wantListing(t, b, "", "a", 2, "b", "c")
		wantListing(t, b, "", "d", 1)
	}
}

func TestAListingThatCannotBeTrustedIsRefused(t *testing.T) {
	var s cannedStore
	for url, page := range pageFor {
		s.answer.Store(&cannedAnswer{200, page([]string{"b", "a"}, "")})
		_, err := openCloud(t, url, &s).List(t.Context(), "", "", 5)
		wantRefusal(t, err, "key order")
	}
	b, sound := openCloud(t, azureURL, &s), pageFor[azureURL]([]string{"a"}, "")
	s.answer.Store(&cannedAnswer{200, strings.Replace(sound, "<Properties>", "<Properties><ResourceType>file</ResourceType>", 1)})
	_, err := b.List(t.Context(), "", "", 5)
	wantRefusal(t, err, "hierarchical namespace")
	for _, text := range []string{strings.ReplaceAll(sound, "Last-Modified", "Other"), strings.TrimSuffix(sound, "</EnumerationResults>")} {
		s.answer.Store(&cannedAnswer{200, text})
		_, err = b.List(t.Context(), "", "", 5)
		wantOnly(t, text, err, nil)
	}
}

func TestABare404OfGooglesCountsOnlyIfAListingBearsItOut(t *testing.T) {
	page := pageFor[googleURL]
	for listing, want := range map[string]error{
		page(nil, ""): store.ErrNotFound, page([]string{"key2"}, "more"): store.ErrNotFound, page([]string{"key"}, ""): nil, page(nil, "more"): nil, "{}": nil,
	} {
		_, err := openCloud(t, googleURL, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.FormValue("alt") == "media" {
				http.NotFound(w, r)
			} else {
				fmt.Fprint(w, listing)
			}
		})).Get(t.Context(), "key", store.Range{})
		if wantOnly(t, listing, err, want); store.Decisive(err) != (want != nil) {
			t.Errorf("%s gives %v", listing, err)
		}
	}
}

func TestAKeyIsDeletedOnlyIfItsOwnAnswerInTheBatchSaysSo(t *testing.T) {
	for url, status := range map[string][2]int{azureURL: {202, 202}, googleURL: {200, 204}} {
		err := openCloud(t, url, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "multipart/mixed; boundary=b")
			w.WriteHeader(status[0])
			for _, part := range [][2]int{{3, status[1]}, {0, 404}, {1, 503}} {
				fmt.Fprintf(w, "--b\r\nContent-ID: <response-%d>\r\n\r\nHTTP/1.1 %d So\r\nx-ms-error-code: BlobNotFound\r\n\r\n", part[0], part[1])
			}
			fmt.Fprint(w, "--b--")
		})).Delete(t.Context(), []string{"missing", "throttled", "unanswered", "deleted"})
		if left, partly := errors.AsType[*store.Undeleted](err); !partly || !slices.Equal(left.At, []int{1, 2}) || !errors.Is(err, store.ErrThrottled) {
			t.Errorf("%s gives %#v", url, err)
		}
	}
}

func TestAzuresKeySignsByTheStoresClock(t *testing.T) {
	b := openCloud(t, azureURL, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		now := time.Now().Add(3 * time.Hour).UTC()
		w.Header().Set("Date", now.Format(http.TimeFormat))
		if signed, _ := http.ParseTime(r.Header.Get("x-ms-date")); now.Sub(signed).Abs() > 15*time.Minute {
			http.Error(w, refusal("AuthenticationFailed"), http.StatusForbidden)
		} else {
			http.Error(w, refusal("BlobNotFound"), http.StatusNotFound)
		}
	}))
	_, err := b.Get(t.Context(), "key", store.Range{})
	wantOnly(t, "the first get", err, nil)
	wantMissing(t, b, "key")
}

func TestATokenThatTheStoreRefusesIsReplaced(t *testing.T) {
	useCloudCredentials(t)
	t.Setenv("AZURE_STORAGE_KEY", "")
	t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", "for the chain")
	for url, page := range pageFor {
		var issued atomic.Int32
		chain := func(_ context.Context, mayAskMachine bool) (remote.Token, error) {
			if mayAskMachine {
				t.Error("the machine's own identity may be used for a local endpoint")
			}
			return remote.Token{Text: fmt.Sprint(issued.Add(1)), Expires: time.Now().Add(time.Hour)}, nil
		}
		opts := driver.OpenOptions{Chains: driver.Chains{Azure: chain, Google: chain}}
		opts.S3Endpoint = serveHandler(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if token, has := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer "); !has || token == "1" {
				w.WriteHeader(http.StatusUnauthorized)
			}
			fmt.Fprint(w, page([]string{"a"}, ""))
		}))
		b, err := driver.Open(t.Context(), url, opts)
		must(t, err)
		wantListing(t, b, "", "", 1, "a")

		opts.S3Endpoint = "http://store.invalid" // Open sends nothing
		_, err = driver.Open(t.Context(), url, opts)
		wantRefusal(t, err, "use an https endpoint")
	}
}

func TestWrongSettingsOfOtherCloudsAreExplainedAndNotRepeated(t *testing.T) {
	const secret = "s3cret!"
	for _, c := range []struct {
		url, variable, value string
		opts                 driver.OpenOptions
		advice               string
	}{
		{url: azureURL, variable: "AZURE_STORAGE_ACCOUNT", advice: "set AZURE_STORAGE_ACCOUNT"},
		{url: azureURL, variable: "AZURE_STORAGE_ACCOUNT", value: secret, advice: "set AZURE_STORAGE_ACCOUNT"},
		{url: azureURL, variable: "AZURE_STORAGE_KEY", value: secret, advice: "not base64"},
		{url: azureURL, variable: "AZURE_STORAGE_KEY", advice: "no credentials"},
		{url: azureURL, variable: "AZURE_STORAGE_CONNECTION_STRING", value: "AccountName=test;SharedAccessSignature=" + secret, advice: "no query with a sig"},
		{url: azureURL + "?sig=" + secret, advice: "no query"},
		{url: azureURL, opts: driver.OpenOptions{S3Endpoint: "http://127.0.0.1/?sig=" + secret}, advice: "no query"},
		{url: "https://store.invalid/driftlog?sp=rwdl&sig=" + secret, advice: "no store URL"},
		{url: "AccountName=test;AccountKey=" + secret, advice: "no store URL"},
		{url: azureURL, variable: "AZURE_STORAGE_CONNECTION_STRING", value: "BlobEndpoint=http://store.invalid;SharedAccessSignature=sig=" + secret, advice: "use an https endpoint"},
		{url: googleURL, advice: "set GOOGLE_APPLICATION_CREDENTIALS"},
		{url: googleURL, opts: driver.OpenOptions{S3KMSKey: "key"}, advice: "only for --store s3://"},
	} {
		if useCloudCredentials(t); c.variable != "" {
			t.Setenv(c.variable, c.value)
		}
		_, err := driver.Open(t.Context(), c.url, c.opts) // with no chain, so nothing is asked
		if wantRefusal(t, err, c.advice); err != nil && strings.Contains(err.Error(), secret) {
			t.Errorf("%v gives a secret away", err)
		}
	}
}
