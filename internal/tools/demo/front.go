package demo

import (
	"encoding/json"
	"net/http"
	"net/http/httputil"
	"slices"
	"sync/atomic"

	"driftlog/internal/tools/localcluster"
)

// Front serves some living node's console, with the demo's counts and buttons added. So the page
// outlasts any node, and no node has a way to be killed over HTTP.
func (d *Demo) Front() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", d.anyConsole())
	counts := func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(d.Counts()) }
	mux.HandleFunc("GET /api/demo", counts)
	for name, fault := range map[string]func(*localcluster.Node){"kill": (*localcluster.Node).Kill, "freeze": d.Freeze} {
		mux.HandleFunc("POST /api/demo/"+name+"/{address}", func(w http.ResponseWriter, r *http.Request) {
			for _, node := range d.cluster.Running() {
				if node.KafkaAddr == r.PathValue("address") {
					fault(node)
				}
			}
			counts(w, r)
		})
	}
	return http.NewCrossOriginProtection().Handler(mux)
}

// anyConsole stays with one node for as long as it can, because the plots' past is that node's.
func (d *Demo) anyConsole() http.Handler {
	var chosen atomic.Pointer[localcluster.Node]
	chosen.Store(d.cluster.Nodes()[0])
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			if awake := d.Awake(); len(awake) > 0 && !slices.Contains(awake, chosen.Load()) {
				chosen.Store(awake[0])
			}
			r.Out.URL.Scheme, r.Out.URL.Host = "http", chosen.Load().HTTPAddr
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) {
			http.Error(w, "it has just been stopped", http.StatusBadGateway)
		},
	}
}
