package driver_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

const maintenancePage = "<html><body>We will be back shortly.</body></html>"

func servePage(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("ETag", `"5e8f-32"`)
	http.ServeContent(w, r, "index.html", time.Unix(1e9, 0), strings.NewReader(maintenancePage))
}

func TestAProxysOwnAnswerDecidesNothing(t *testing.T) {
	saying := func(text string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, text) }
	}
	for name, proxy := range map[string]http.HandlerFunc{
		"nothing":            saying(""),
		"a word":             saying("OK"),
		"a page":             saying(maintenancePage),
		"an error of S3's":   saying(refusal("InternalError")),
		"a page from a file": servePage,
		"a page in chunks": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("ETag", `W/"a"`)
			w.Header().Set("Content-Type", "application/json")
			w.(http.Flusher).Flush()
			fmt.Fprint(w, `{"status":"away"}`)
		},
	} {
		b, ctx := open(t, localURL, serveHandler(t, proxy)), t.Context()
		errs := map[string]error{"put": b.Put(ctx, "key", body("x")), "deletion": b.Delete(ctx, []string{"key"})}
		_, errs["get"] = b.Get(ctx, "key", store.Range{})
		_, errs["get of a range"] = b.Get(ctx, "key", store.Range{Offset: 1, Length: 4})
		_, errs["get past the page's end"] = b.Get(ctx, "key", store.Range{Offset: 1000, Length: 4})
		_, errs["listing"] = b.List(ctx, "", "", 1)
		for call, err := range errs {
			if store.Decisive(err) {
				t.Errorf("%s decides a %s: %v", name, call, err)
			}
		}
		if b.PutIfAbsent(ctx, "key", body("x")) == nil {
			t.Errorf("%s wins a key", name)
		}
	}
}

func TestAClaimIsWonOnlyOnceTheStoreIsBack(t *testing.T) {
	var requests atomic.Int32
	b := open(t, localURL, serveBehind(t, func(w http.ResponseWriter, r *http.Request, local http.Handler) {
		if requests.Add(1) > 2 {
			local.ServeHTTP(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, maintenancePage)
	}))
	driver := driver.NewDriver(b, driver.DriverOptions{Twins: store.TwinsNone})
	if !store.Do(t.Context(), driver, store.Request{Op: store.Claim, Key: "key", Body: body("x")}).Won {
		t.Fatal("the claim is lost")
	}
	if data, err := b.Get(t.Context(), "key", store.Range{}); string(data) != "x" {
		t.Errorf("the claim is won, and the store has %q: %v", data, err)
	}
}

func TestAPutThatIsAnsweredLikeAnEmptyFileCountsOnlyIfItWasStored(t *testing.T) {
	b := open(t, localURL, serveBehind(t, func(w http.ResponseWriter, r *http.Request, local http.Handler) {
		if r.Method != http.MethodPut {
			local.ServeHTTP(w, r)
			return
		}
		if strings.HasSuffix(r.URL.Path, "/stored") {
			local.ServeHTTP(httptest.NewRecorder(), r)
		}
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("ETag", `"5e8f-0"`)
		w.Header().Set("Last-Modified", time.Unix(1e9, 0).UTC().Format(http.TimeFormat))
	}))
	if err := b.PutIfAbsent(t.Context(), "dropped", body("x")); store.Decisive(err) {
		t.Errorf("a put that the store never saw gives %v", err)
	}
	if err := b.PutIfAbsent(t.Context(), "stored", body("x")); err != nil {
		t.Errorf("a put that was stored gives %v", err)
	}
}

func TestAPutThatIsNotAnsweredAsEarlierOnesWereCountsOnlyIfItWasStored(t *testing.T) {
	for _, habit := range []string{"X-Amz-Request-Id", "X-Amz-Checksum-Crc32c"} {
		b := open(t, localURL, serveBehind(t, func(w http.ResponseWriter, r *http.Request, local http.Handler) {
			if r.Method != http.MethodPut {
				local.ServeHTTP(w, r)
				return
			}
			if !strings.HasSuffix(r.URL.Path, "/dropped") {
				local.ServeHTTP(httptest.NewRecorder(), r)
			}
			if strings.HasSuffix(r.URL.Path, "/usual") {
				w.Header().Set(habit, r.Header.Get("X-Amz-Checksum-Crc32c"))
			}
			_, _ = io.Copy(io.Discard, r.Body)
			w.Header().Set("ETag", `"0"`)
		}))
		for _, key := range []string{"usual", "dropped", "stored"} {
			if err := b.PutIfAbsent(t.Context(), key, body("x")); store.Decisive(err) == (key == "dropped") {
				t.Errorf("with the habit %s, the put that was %s gives %v", habit, key, err)
			}
		}
	}
}
