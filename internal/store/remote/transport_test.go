package remote

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
)

func TestHTTPSChecksTheStoresNameAndKeepsItsConnection(t *testing.T) {
	body := make([]byte, 1<<20+1)
	rand.Read(body)
	var connections atomic.Int32
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if got, err := io.ReadAll(r.Body); err != nil || !bytes.Equal(got, body) {
			t.Errorf("the body differs, or ends with %v", err)
		}
	}))
	web.Config.ErrorLog = log.New(io.Discard, "", 0)
	web.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	web.StartTLS()
	defer web.Close()
	put := func(transport *Transport, url string) error {
		ctx := WithBody(t.Context(), slices.Collect(slices.Chunk(body, 1000)))
		req, _ := http.NewRequestWithContext(ctx, http.MethodPut, url, nil)
		resp, err := transport.Do(req)
		if err == nil {
			resp.Body.Close()
		}
		return err
	}

	trusting := NewTransport(web.Client().Transport.(*http.Transport).TLSClientConfig, nil)
	const puts = 20
	for range puts {
		if err := put(trusting, web.URL); err != nil {
			t.Fatal(err)
		}
	}
	if connections.Load() == puts {
		t.Error("each put had a connection of its own")
	}
	_, port, _ := net.SplitHostPort(web.Listener.Addr().String())
	for name, err := range map[string]error{
		"another name": put(trusting, "https://localhost:"+port),
		"another CA":   put(NewTransport(nil, nil), web.URL),
	} {
		if _, refused := errors.AsType[*tls.CertificateVerificationError](err); !refused {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
