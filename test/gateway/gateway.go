// Package gateway stands before a store and implements put-if-absent itself, as S3 gateways do: it looks for the key, and then puts.
package gateway

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
)

// A Gateway is sound only if every gateway to its store has the same Locks.
type Gateway struct {
	Store http.Handler
	// Locks has a lock for each key, which is held from the look to the end of the put. It may be nil.
	Locks *sync.Map
	// Buffers has it read the whole body first. Otherwise it reads that between the look and the put.
	Buffers bool
	// Conflicts has it answer 409, and not wait, when the key is locked.
	Conflicts bool
}

func (g Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodPut || r.Header.Get("If-None-Match") != "*" {
		g.Store.ServeHTTP(w, r)
		return
	}
	if g.Buffers {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			refuse(w, http.StatusBadRequest, "IncompleteBody")
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
	if g.Locks != nil {
		stored, _ := g.Locks.LoadOrStore(r.URL.Path, new(sync.Mutex))
		lock := stored.(*sync.Mutex)
		if !g.Conflicts {
			lock.Lock()
		} else if !lock.TryLock() {
			refuse(w, http.StatusConflict, "ConditionalRequestConflict")
			return
		}
		defer lock.Unlock()
	}
	look := httptest.NewRecorder()
	g.Store.ServeHTTP(look, httptest.NewRequestWithContext(r.Context(), http.MethodHead, r.URL.Path, nil))
	switch look.Code {
	case http.StatusNotFound:
		r.Header.Del("If-None-Match")
		g.Store.ServeHTTP(w, r)
	case http.StatusOK:
		refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
	default:
		refuse(w, http.StatusInternalServerError, "InternalError")
	}
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	io.WriteString(w, "<Error><Code>"+code+"</Code></Error>")
}
