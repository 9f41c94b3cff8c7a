package driver_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"driftlog/internal/store"
)

// Half an object would be called damaged, and half a listing would hide objects.
func TestAnAnswerThatIsCutShortDecidesNothing(t *testing.T) {
	for name, framing := range map[string]func(size int) string{
		"with a length":           func(size int) string { return fmt.Sprintf("Content-Length: %d\r\n\r\n", size) },
		"in chunks":               func(size int) string { return fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n", size) },
		"ended by its connection": func(int) string { return "Connection: close\r\n\r\n" },
	} {
		t.Run(name, func(t *testing.T) {
			b := open(t, localURL, serveBehind(t, func(w http.ResponseWriter, r *http.Request, local http.Handler) {
				if r.Method != http.MethodGet {
					local.ServeHTTP(w, r)
					return
				}
				whole := httptest.NewRecorder()
				local.ServeHTTP(whole, r)
				conn, _, err := http.NewResponseController(w).Hijack()
				if err != nil {
					t.Error(err)
					return
				}
				defer conn.Close()
				size := whole.Body.Len()
				fmt.Fprintf(conn, "HTTP/1.1 %d OK\r\nETag: \"1\"\r\n%s%s", whole.Code, framing(size), whole.Body.Bytes()[:size*3/4])
			}))
			for _, key := range strings.Split("abcdefgh", "") {
				must(t, b.Put(t.Context(), key, body("a whole object")))
			}
			if got, err := b.Get(t.Context(), "a", store.Range{}); store.Decisive(err) {
				t.Errorf("a get gives %q and %v", got, err)
			}
			if got, err := b.List(t.Context(), "", "", 100); err == nil || len(got) > 0 {
				t.Errorf("a listing gives %v and %v", got, err)
			}
		})
	}
}
