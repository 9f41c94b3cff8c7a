package console

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/monitor"
)

// An AuditPage is the audit log's records from the offset From on, oldest first.
type AuditPage struct {
	From, End int64
	Records   []json.RawMessage
}

// audit answers with the newest records, or with those ?before=OFFSET.
func (c *console) audit(w http.ResponseWriter, r *http.Request) {
	if visitor := auth.SessionOf(r.Context()); !visitor.Authorize(auth.Read, auth.Topic(format.AuditTopic)) {
		http.Error(w, visitor.Principal()+" needs Read on the topic "+format.AuditTopic+", by an ACL that names it", http.StatusForbidden)
		return
	}
	before, err := uint64(1<<63-1), error(nil)
	if given := r.URL.Query().Get("before"); given != "" {
		before, err = strconv.ParseUint(given, 10, 63)
	}
	if err != nil {
		http.Error(w, "before takes an offset", http.StatusBadRequest)
	} else if page, err := inTurn(r.Context(), c.browsing, func(ctx context.Context) (AuditPage, error) { return c.readAudit(ctx, int64(before)) }); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else {
		writeJSON(w, page)
	}
}

func (c *console) readAudit(ctx context.Context, before int64) (page AuditPage, err error) {
	if page.End, err = c.node.Audit.End(ctx); err != nil {
		return page, err
	}
	before = min(before, page.End)
	page.From = max(0, before-monitor.PageEvents)
	err = c.node.Audit.Each(ctx, page.From, before, func(_ int64, record []byte) error {
		page.Records = append(page.Records, record)
		return nil
	})
	return page, err
}
