package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"driftlog/internal/audit"
	"driftlog/internal/auth"
	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/keyed"
	"driftlog/internal/monitor"
)

// readable answers the visitor itself if it returns nil.
func (c *console) readable(w http.ResponseWriter, r *http.Request) *catalog.Topic {
	name := r.URL.Query().Get("topic")
	if visitor := auth.SessionOf(r.Context()); !visitor.Authorize(auth.Read, auth.Topic(name)) {
		http.Error(w, visitor.Principal()+" needs Read on this topic", http.StatusForbidden)
		return nil
	}
	topic := c.node.Catalog().TopicByName(name)
	if topic == nil {
		http.Error(w, "there is no such partition", http.StatusNotFound)
	}
	return topic
}

// partitions lists those to search for a key, which without one are all.
func (c *console) partitions(w http.ResponseWriter, r *http.Request) {
	if topic := c.readable(w, r); topic != nil {
		count := int32(topic.Partitions())
		writeJSON(w, struct {
			Chosen []int32
			Of     int32
		}{keyed.Partitions([]byte(r.URL.Query().Get("key")), count), count})
	}
}

// events answers ?topic=NAME&partition=N with &offset=N, or &time=UNIX_MILLIS. It may have &key=TEXT, &header=NAME=VALUE and &until=UNIX_MILLIS.
func (c *console) events(w http.ResponseWriter, r *http.Request) {
	topic := c.readable(w, r)
	if topic == nil {
		return
	}
	index, err := strconv.ParseInt(r.URL.Query().Get("partition"), 10, 32)
	if err != nil || index < 0 || index >= int64(topic.Partitions()) {
		http.Error(w, "there is no such partition", http.StatusNotFound)
		return
	}
	seek, err := parseSeek(r.URL.Query())
	seek.Partition = format.Partition{Topic: topic.ID, Index: int32(index)}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else if page, err := inTurn(r.Context(), c.browsing, func(ctx context.Context) (monitor.Page, error) { return c.node.Browse(ctx, seek) }); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else {
		if c.node.Catalog().ClusterSettings().AuditsReads {
			c.node.Audit.Count(audit.Reading(audit.ActorOf(r.Context()), topic.Name))
		}
		writeJSON(w, page)
	}
}

func parseSeek(query url.Values) (seek monitor.Seek, err error) {
	if millis := query.Get("time"); millis != "" {
		seek.Millis = new(int64)
		*seek.Millis, err = strconv.ParseInt(millis, 10, 64)
	} else {
		seek.Offset, err = strconv.ParseInt(query.Get("offset"), 10, 64)
	}
	if millis := query.Get("until"); millis != "" && err == nil {
		seek.Filter.Until = new(int64)
		*seek.Filter.Until, err = strconv.ParseInt(millis, 10, 64)
	}
	key, header := query.Get("key"), query.Get("header")
	name, value, paired := strings.Cut(header, "=")
	switch {
	case err != nil:
		return seek, errors.New("give an offset, or a time in milliseconds since 1970")
	case max(len(key), len(header)) > batch.MaxFilterBytes:
		return seek, fmt.Errorf(`a key or a header to look for has at most %d bytes here; "driftlog consume" takes any`, batch.MaxFilterBytes)
	case paired:
		seek.Filter.Header = &[2][]byte{[]byte(name), []byte(value)}
	case header != "":
		return seek, errors.New("give a header as NAME=VALUE")
	}
	if key != "" {
		seek.Filter.Key = []byte(key)
	}
	return seek, nil
}
