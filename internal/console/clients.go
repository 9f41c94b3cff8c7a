package console

import (
	"context"
	"encoding/json"
	"net/http"

	"driftlog/internal/format"
)

// clients answers with the first of them. It may have ?match=TEXT, &flagged=true, and &after= with a page's Next in JSON.
func (c *console) clients(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	q := format.ClientsQuestion{Match: query.Get("match"), Flagged: query.Get("flagged") == "true"}
	if after := query.Get("after"); after != "" && json.Unmarshal([]byte(after), &q.After) != nil {
		http.Error(w, "after takes the Next of a page", http.StatusBadRequest)
		return
	}
	page, err := inTurn(r.Context(), c.browsing, func(ctx context.Context) (format.ClientsPage, error) { return c.node.Clients(ctx, q) })
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if len(page.Clients) > maxRows {
		page.Clients, page.Next = page.Clients[:maxRows], &page.Clients[maxRows-1].ClientKey
	}
	writeJSON(w, page)
}
