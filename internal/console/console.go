// Package console is a node's web page, and the JSON behind it.
//
// Any node shows the whole cluster, by asking the others over their peer ports. It asks only while
// someone is looking, at most once a second however many are, and changes nothing. A visitor needs
// Describe on the cluster, sees the topics and groups that they may describe, and needs Read on a
// topic to see its events.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/monitor"
)

const (
	// surveyInterval is a little under the page's own, so that one visitor always gets news.
	surveyInterval = 900 * time.Millisecond
	browseTimeout  = 10 * time.Second
	// maxBrowsing bounds the pages of events that are being read at once.
	maxBrowsing = 4
	// maxRows bounds the topics, and the groups, in an overview. The busiest come first.
	maxRows = 200
	// The page writes what clients sent only as text. This is in case it ever fails to.
	contentPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

//go:embed page
var files embed.FS

type console struct {
	node     monitor.Source
	surveys  singleflight.Group
	latest   atomic.Pointer[survey]
	browsing chan struct{}
	choosing sync.Mutex
}

// New is for [node.Config.Console].
func New(n monitor.Source) http.Handler {
	c := &console{node: n, browsing: make(chan struct{}, maxBrowsing)}
	c.latest.Store(&survey{})
	page, _ := fs.Sub(files, "page")
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("GET /api/overview", c.overview)
	mux.HandleFunc("GET /api/events", c.events)
	mux.HandleFunc("GET /api/partitions", c.partitions)
	mux.HandleFunc("GET /api/audit", c.audit)
	mux.HandleFunc("GET /api/clients", c.clients)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

func (c *console) overview(w http.ResponseWriter, r *http.Request) {
	shared, _, _ := c.surveys.Do("", func() (any, error) {
		if last := c.latest.Load(); time.Since(last.at) >= surveyInterval {
			began := time.Now()
			reports := c.node.Survey(context.Background())
			next := last.next(began, reports, c.node.Catalog())
			next.waits = c.node.Waits(context.Background(), behind(reports))
			c.latest.Store(next)
		}
		return c.latest.Load(), nil
	})
	writeJSON(w, c.overviewFor(shared.(*survey), auth.SessionOf(r.Context())))
}

// overviewFor works for one visitor at a time, since it has a row for every topic and group until it has chosen among them.
func (c *console) overviewFor(s *survey, visitor *auth.Session) *Overview {
	c.choosing.Lock()
	defer c.choosing.Unlock()
	overview := s.overview(c.node.View(), c.node.Catalog())
	overview.Cluster, overview.Doors = c.node.ClusterID(), c.node.Doors()
	overview.Bill.discount(c.node.Discount)
	overview.showTo(visitor)
	return overview
}

// showTo leaves only what a visitor may know of, and no more than a page can show.
func (o *Overview) showTo(visitor *auth.Session) {
	hidden := func(topic string) bool { return !visitor.Allows(auth.Describe, auth.Topic(topic)) }
	o.User = visitor.Principal()
	o.Topics = slices.DeleteFunc(o.Topics, func(t Topic) bool { return hidden(t.Name) })
	o.HeldBack = slices.DeleteFunc(o.HeldBack, func(p monitor.HeldProducer) bool { return hidden(p.Topic) })
	o.Groups = slices.DeleteFunc(o.Groups, func(g Group) bool {
		return !visitor.Allows(auth.Describe, auth.Group(g.Name)) || g.Topic != "" && hidden(g.Topic)
	})
	if !visitor.Allows(auth.Alter, auth.Cluster) {
		o.Trash = slices.DeleteFunc(o.Trash, func(t format.TrashedTopic) bool { return hidden(t.Name) })
	}
	o.Omitted = max(0, len(o.Topics)-maxRows) + max(0, len(o.Trash)-maxRows) + max(0, len(o.Groups)-maxRows)
	o.Trash = slices.Clone(o.Trash[:min(len(o.Trash), maxRows)])
	o.Topics, o.Groups = slices.Clone(o.Topics[:min(len(o.Topics), maxRows)]), slices.Clone(o.Groups[:min(len(o.Groups), maxRows)])
}

func inTurn[Page any](ctx context.Context, browsing chan struct{}, read func(context.Context) (Page, error)) (none Page, _ error) {
	ctx, cancel := context.WithTimeout(ctx, browseTimeout)
	defer cancel()
	select {
	case browsing <- struct{}{}:
		defer func() { <-browsing }()
		return read(ctx)
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(value) // fails only if the visitor has left
}
