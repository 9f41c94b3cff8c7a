package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"driftlog/internal/auth"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/httpio"
	"driftlog/internal/monitor"
	"driftlog/internal/serve/metadata"
	"driftlog/internal/store"
)

// unreadySilence is how long the store may be silent before /readyz fails. It is longer than
// what peers are told, because a load balancer is slow to change its mind again.
var unreadySilence = store.Wait{RoundTrips: 2, AtLeast: 2 * time.Second}

// serveHTTP starts before the store is reached, so that /readyz can say that it is not.
func (n *Node) serveHTTP() (stop func()) {
	if n.listeners.http == nil {
		return func() {}
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", n.readyz)
	mux.HandleFunc("GET /doorz", n.doorz)
	// Lag is kept out of the node's own registry, so that gathering that never asks another node.
	lag := prometheus.NewRegistry()
	lag.MustRegister(&monitor.LagCollector{Monitor: &n.monitor, Serving: n.serving.Load})
	// A node that is in doubt still shows its own metrics, which tell why, but nothing of other nodes.
	scrape := n.unlessInDoubt(showMetrics(prometheus.Gatherers{n.registry, lag}), showMetrics(n.registry))
	doubtful := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { n.unready(w, metadata.ErrInDoubt.Error()) })
	// A node that may not serve the cluster, or does not know yet, shows only that.
	hindered := prometheus.NewRegistry()
	hindered.MustRegister(hindranceCollector{n})
	mux.Handle("GET /metrics", either(n.metadata.Admitted, n.require(auth.Describe, auth.Cluster, httpio.InTurns(scrape)), httpio.InTurns(promhttp.HandlerFor(hindered, promhttp.HandlerOpts{}))))
	unready := http.HandlerFunc(n.explainHindrance)
	if n.config.Console != nil {
		console := n.require(auth.Describe, auth.Cluster, either(n.serving.Load, httpio.InTurns(n.config.Console(n.consoleSource())), unready))
		mux.Handle("/", either(n.metadata.Admitted, n.byLocalName(n.unlessInDoubt(console, doubtful)), unready))
	}
	if n.config.Profiling {
		for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
			mux.Handle("/debug/pprof/"+path, either(n.metadata.Admitted, n.byLocalName(n.unlessInDoubt(n.require(auth.Alter, auth.Cluster, handler), doubtful)), unready))
		}
	}
	server := httpio.NewServer(mux)
	server.ErrorLog = slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug) // strangers' failed handshakes
	server.ConnState = n.noteRefusedCertificate(server.ConnState)
	go server.Serve(n.listeners.http)
	return func() { server.Close() }
}

// showMetrics leaves out each series that names something which its reader is denied.
func showMetrics(all prometheus.Gatherer) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		promhttp.HandlerFor(monitor.WithoutDenied(all, auth.SessionOf(r.Context())), promhttp.HandlerOpts{}).ServeHTTP(w, r)
	})
}

// consoleSource is made before the parts that it leads to. The console is not asked until the node serves.
func (n *Node) consoleSource() monitor.Source {
	return monitor.Source{
		ClusterID: func() string { return n.clusterID }, View: func() *routing.View { return n.cluster.View() },
		Catalog: n.catalog.Snapshot, Survey: n.monitor.Survey, Waits: n.monitor.Waits, Clients: n.monitor.Clients, Browse: n.monitor.Browse, Audit: n.audit,
		Doors: func() []format.DoorStatus { return n.doorway.Doors() },
	}
}

// require is [auth.Guard.Require], by the users and ACLs of after any pause.
func (n *Node) require(op auth.Operation, resource auth.Resource, next http.Handler) http.Handler {
	guarded := n.guard.Require(op, resource, next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := n.metadata.CatchUp(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		guarded.ServeHTTP(w, r)
	})
}

// byLocalName is for a port that only loopback protects. Any site can have its own name resolve to loopback, and its page could then read the console.
func (n *Node) byLocalName(next http.Handler) http.Handler {
	if n.guard != nil || !n.listeners.http.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return next
	}
	listened, _, _ := net.SplitHostPort(n.config.HTTP)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch name := strings.ToLower((&url.URL{Host: r.Host}).Hostname()); {
		case net.ParseIP(name) != nil, name == "localhost", strings.HasSuffix(name, ".localhost"), strings.EqualFold(name, listened), strings.EqualFold(name, n.self.Host):
			next.ServeHTTP(w, r)
		default:
			http.Error(w, "without authentication, a console on loopback answers only to localhost or to an IP address", http.StatusForbidden)
		}
	})
}

// unlessInDoubt spares a node without authentication, whose console goes on showing what is wrong. [monitor.Monitor.Browse] keeps its events back.
func (n *Node) unlessInDoubt(then, otherwise http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n.guard != nil && (n.metadata.CatchUp(r.Context()) != nil || n.metadata.InDoubt()) {
			otherwise.ServeHTTP(w, r)
		} else {
			then.ServeHTTP(w, r)
		}
	})
}

func either(condition func() bool, then, otherwise http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if condition() {
			then.ServeHTTP(w, r)
		} else {
			otherwise.ServeHTTP(w, r)
		}
	})
}

func (n *Node) explainHindrance(w http.ResponseWriter, _ *http.Request) {
	n.unready(w, n.hindrance.Load().detail)
}

func (n *Node) unready(w http.ResponseWriter, why string) {
	if trouble := n.storeTrouble(n.guard == nil); trouble != "" {
		why += "; " + trouble
	}
	http.Error(w, why, http.StatusServiceUnavailable)
}

func (n *Node) readyz(w http.ResponseWriter, r *http.Request) {
	switch health := n.store.Health(); {
	case !n.serving.Load():
		n.explainHindrance(w, r)
	case health.Silence > unreadySilence.At(health.Latency), n.cluster.View().Fitness.Refusing:
		n.unready(w, fmt.Sprintf("the store has not answered for %v", health.Silence.Round(time.Second)))
	case time.Since(health.Reached) > store.GiveUp.At(health.Latency): // a node that is awake asks something every second
		http.Error(w, "the store has answered nothing recent, as after a pause", http.StatusServiceUnavailable)
	case n.metadata.InDoubt():
		n.unready(w, n.keys.InText(cmp.Or(n.catalog.Lost(), metadata.ErrInDoubt).Error()))
	// A deserted node stays ready: a load balancer that sends it clients is how it learns that they can come.
	case n.cluster.View().Fitness.Stuck, n.cluster.View().Self.Condition == format.Slow, n.cluster.View().LacksRoom:
		http.Error(w, cmp.Or(monitor.Trouble(n.cluster.View()), "stuck"), http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ready")
	}
}
