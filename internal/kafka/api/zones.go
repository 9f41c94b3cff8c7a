package api

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
)

// This file counts what clients send and fetch across zones, as far as they or their doors say where they are.

// A Zone is a node's own. With no Name, nothing is counted.
type Zone struct {
	Name string
	// Produced and Fetched count the bytes of clients in other zones.
	Produced, Fetched prometheus.Counter
}

// clientZone is empty if it is not known. A door's clients are served wherever the door leads them, whatever they name themselves.
func (c *call) clientZone(rack string) string {
	if door := c.conn.door(); door != nil {
		return door.Zone
	}
	return cmp.Or(rack, compat.ClientOf("", c.clientID).Zone)
}

func (c *call) countProduced(bytes int) {
	if own := &c.conn.server.config.Zone; own.Name != "" && format.CrossesZones(own.Name, c.clientZone("")) {
		own.Produced.Add(float64(bytes))
	}
}

func (f *fetch) countFetched(bytes int) {
	own := &f.server.config.Zone
	if own.Name == "" {
		return
	}
	switch f.call.clientZone(f.Rack) {
	case own.Name:
	case "":
		f.server.usage.zoneless.Of(shorten(f.call.clientID)).Consumed.Add(int64(bytes))
	default:
		own.Fetched.Add(float64(bytes))
	}
}
