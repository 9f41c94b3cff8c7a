package remote

import (
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"testing"
	"time"
)

// The waits stand in for a node that has no processor for a request until later.
func TestATripLeavesOutTheWaitsAtBothEnds(t *testing.T) {
	const atStore, ownWait = 50 * time.Millisecond, 500 * time.Millisecond
	handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(atStore) })
	for name, start := range map[string]func(http.Handler) *httptest.Server{"plain": httptest.NewServer, "TLS": httptest.NewTLSServer} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			web := start(handler)
			defer web.Close()
			settings := web.Client().Transport.(*http.Transport).TLSClientConfig
			var trip Trip
			ctx := httptrace.WithClientTrace(WithTrip(t.Context(), &trip), &httptrace.ClientTrace{ // these run first
				GotConn:              func(httptrace.GotConnInfo) { time.Sleep(ownWait) },
				GotFirstResponseByte: func() { time.Sleep(ownWait) },
			})
			req, _ := http.NewRequestWithContext(ctx, http.MethodGet, web.URL, nil)
			began := time.Now()
			resp, err := NewTransport(settings, nil).Do(req)
			if err != nil {
				t.Fatal(err)
			}
			resp.Body.Close()
			if whole := time.Since(began); trip.Within(whole) < atStore || trip.Within(whole) > whole-ownWait*3/2 {
				t.Errorf("the trip counts for %v of %v", trip.Within(whole), whole)
			}
		})
	}
}
