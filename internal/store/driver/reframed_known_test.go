package driver_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"driftlog/internal/store"
	"driftlog/test/known"
)

func TestAGetThatAProxyCutsAndReframesDecidesNothing(t *testing.T) {
	b := open(t, localURL, serveBehind(t, func(w http.ResponseWriter, r *http.Request, local http.Handler) {
		whole := httptest.NewRecorder()
		local.ServeHTTP(whole, r)
		w.Header().Set("ETag", `"1"`)
		_, _ = w.Write(whole.Body.Bytes()[:whole.Body.Len()/2])
	}))
	if err := b.Put(t.Context(), "key", body("paid")); err != nil {
		t.Fatal(err)
	}
	if data, err := b.Get(t.Context(), "key", store.Range{}); store.Decisive(err) {
		known.Shows(t, "reframed-get", "the object is taken to be %q", data)
	}
}
