package driver_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"driftlog/internal/store"
	"driftlog/test/known"
)

// getHalved reads through a proxy that passes on some of the store's headers, and half of each body with a length of its own.
func getHalved(t *testing.T, part store.Range, headers ...string) ([]byte, error) {
	b := open(t, localURL, serveBehind(t, func(w http.ResponseWriter, r *http.Request, local http.Handler) {
		whole := httptest.NewRecorder()
		local.ServeHTTP(whole, r)
		for _, name := range headers {
			w.Header()[name] = whole.Header()[name]
		}
		_, _ = w.Write(whole.Body.Bytes()[:whole.Body.Len()/2])
	}))
	if err := b.Put(t.Context(), "key", body("paid")); err != nil {
		t.Fatal(err)
	}
	return b.Get(t.Context(), "key", part)
}

func TestAGetThatAProxyCutsAndReframesDecidesNothing(t *testing.T) {
	for _, part := range []store.Range{{}, {Offset: 3}, {Offset: 1, Length: 2}, {Offset: 1, Length: 9}} {
		if data, err := getHalved(t, part, "Etag", "Content-Range"); store.Decisive(err) {
			t.Errorf("%+v is taken to be %q", part, data)
		}
	}
}

func TestAGetThatAProxyCutsAndStripsOfItsRangeDecidesNothing(t *testing.T) {
	if data, err := getHalved(t, store.Range{}, "Etag"); store.Decisive(err) {
		known.Shows(t, "reframed-get", "the object is taken to be %q", data)
	}
}
