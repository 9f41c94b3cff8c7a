package driver_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localstore"
)

const localURL = "s3://" + localstore.DefaultBucket + "/log"

func serve(t testing.TB, config localstore.Config) (server *localstore.Server, endpoint string) {
	server, err := localstore.New(config)
	must(t, err)
	endpoint = serveHandler(t, server)
	t.Cleanup(func() { server.Close() })
	return server, endpoint
}

func serveHandler(t testing.TB, handler http.Handler) (endpoint string) {
	useTestCredentials(t)
	web := httptest.NewServer(handler)
	t.Cleanup(web.Close)
	return web.URL
}

func useTestCredentials(t testing.TB) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
}

func open(t testing.TB, url, endpoint string) store.Bucket {
	t.Helper()
	b, err := driver.Open(t.Context(), url, driver.OpenOptions{S3Endpoint: endpoint})
	must(t, err)
	return b
}

func body(text string) [][]byte { return [][]byte{[]byte(text)} }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantRefusal(t *testing.T, err error, advice string) {
	t.Helper()
	if !errors.Is(err, store.ErrMisconfigured) || !strings.Contains(err.Error(), advice) || strings.Contains(err.Error(), "\n") {
		t.Errorf("got %v; want a refusal in one line that says %q", err, advice)
	}
}
