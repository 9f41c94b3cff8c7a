package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAnOpenConsoleOnLoopbackAnswersToNoOtherSitesName(t *testing.T) {
	for _, c := range []struct {
		listener, host string
		served         bool
	}{
		{"127.0.0.1", "localhost:8080", true}, {"127.0.0.1", "127.0.0.1:8080", true}, {"::1", "[::1]:8080", true},
		{"127.0.0.1", "rebound.example:8080", false}, {"::", "node.example:8080", true},
	} {
		n, w := &Node{listeners: listeners{http: listenerAt{ip: c.listener}}}, httptest.NewRecorder()
		n.byLocalName(http.NotFoundHandler()).ServeHTTP(w, httptest.NewRequest("GET", "http://"+c.host+"/api/events", nil))
		if served := w.Code != http.StatusForbidden; served != c.served {
			t.Errorf("%+v got %d", c, w.Code)
		}
	}
}
