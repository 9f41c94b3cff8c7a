package driver_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"driftlog/internal/store"
)

func TestOnNoCloudIsAGetThatAProxyCutsTakenForTheObject(t *testing.T) {
	const object = "paid in full"
	for _, url := range []string{localURL, azureURL, googleURL} {
		for _, passed := range []int{len(object), len(object) / 2} {
			b := openCloud(t, url, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				whole := httptest.NewRecorder()
				http.ServeContent(whole, r, "", time.Time{}, strings.NewReader(object))
				w.Header()["Etag"], w.Header()["Content-Range"] = []string{`"1"`}, whole.Header()["Content-Range"]
				w.WriteHeader(whole.Code)
				_, _ = w.Write(whole.Body.Bytes()[:passed])
			}))
			data, err := b.Get(t.Context(), "key", store.Range{})
			if whole := passed == len(object); store.Decisive(err) != whole || whole && string(data) != object {
				t.Errorf("%s, with %d bytes passed on: %q, %v", url, passed, data, err)
			}
		}
	}
}
