package localstore

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

// adminPath cannot be a bucket, whose name has no underscore. No latency or fault applies under it.
const adminPath = "/_admin/"

// adminHandler serves JSON:
//
//	GET    /_admin/stats               Stats
//	GET    /_admin/faults              Faults by client
//	PUT    /_admin/faults[?client=ID]  {"outage": "hang"}
//	DELETE /_admin/faults              ends them all
//	PUT    /_admin/latency             "30ms..150ms"
//	PUT    /_admin/clock-skew          "336h"
func (s *Server) adminHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+adminPath+"stats", getter(s.Stats))
	mux.Handle("GET "+adminPath+"faults", getter(s.injector.snapshot))
	mux.Handle("PUT "+adminPath+"faults", setter(func(r *http.Request, f Faults) error {
		return s.SetFaults(r.URL.Query().Get("client"), f)
	}))
	mux.HandleFunc("DELETE "+adminPath+"faults", func(http.ResponseWriter, *http.Request) { s.Heal() })
	mux.Handle("PUT "+adminPath+"latency", setter(func(_ *http.Request, latency Span) error {
		s.SetLatency(latency)
		return nil
	}))
	mux.Handle("PUT "+adminPath+"clock-skew", setter(func(_ *http.Request, text string) error {
		skew, err := time.ParseDuration(text)
		if err == nil {
			s.SetClockSkew(skew)
		}
		return err
	}))
	return mux
}

func getter[T any](get func() T) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(get()) // fails only if the client has gone
	}
}

func setter[T any](set func(*http.Request, T) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		decoder := json.NewDecoder(io.LimitReader(r.Body, maxDocumentBytes))
		decoder.DisallowUnknownFields() // a misspelt fault must not pass for a healthy store
		var value T
		err := decoder.Decode(&value)
		if err == nil {
			err = set(r, value)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	}
}

// An Admin controls a store in another process. Its methods do what Server's do.
type Admin struct {
	Endpoint string // such as "http://127.0.0.1:9000"
}

// ReadyURL answers a GET with 200 as soon as the store serves, whatever its faults.
func (a Admin) ReadyURL() string { return a.Endpoint + adminPath + "faults" }

func (a Admin) Stats(ctx context.Context) (stats Stats, err error) {
	err = a.call(ctx, http.MethodGet, "stats", nil, &stats)
	return stats, err
}

func (a Admin) SetFaults(ctx context.Context, client string, f Faults) error {
	return a.call(ctx, http.MethodPut, "faults?client="+url.QueryEscape(client), f, nil)
}

func (a Admin) Heal(ctx context.Context) error {
	return a.call(ctx, http.MethodDelete, "faults", nil, nil)
}

func (a Admin) SetLatency(ctx context.Context, latency Span) error {
	return a.call(ctx, http.MethodPut, "latency", latency, nil)
}

func (a Admin) SetClockSkew(ctx context.Context, skew time.Duration) error {
	return a.call(ctx, http.MethodPut, "clock-skew", skew.String(), nil)
}

func (a Admin) call(ctx context.Context, method, path string, send, receive any) error {
	body, err := json.Marshal(send)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, method, a.Endpoint+adminPath+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, maxDocumentBytes))
		return fmt.Errorf("%s %s: %s: %s", method, req.URL, resp.Status, bytes.TrimSpace(reason))
	}
	if receive == nil {
		return nil
	}
	return json.NewDecoder(resp.Body).Decode(receive)
}
