package api

import (
	"bytes"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestTheServerWorksBehindATLSListener(t *testing.T) {
	web := httptest.NewTLSServer(nil) // for its certificate
	defer web.Close()
	trusting := web.Client().Transport.(*http.Transport).TLSClientConfig
	listener := tls.NewListener(listenTCP(t), &tls.Config{Certificates: web.TLS.Certificates})
	s := startServer(t, Config{}, listener, func() (net.Conn, error) { return tls.Dial("tcp", listener.Addr().String(), trusting) })

	c := s.dial()
	c.append(eventOf(500_000))
	if got := c.fetch(fetchRequestAt(18, 0))[0].RecordBatches; !bytes.Equal(got, s.fake.logs[events(0)][0]) {
		t.Errorf("fetched %d bytes that differ", len(got))
	}
}
