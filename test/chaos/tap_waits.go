package chaos

import (
	"cmp"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

// This file records which node kept a consumer waiting or refused it, so that the checker can tell why an event reached it late.

// longWait is more than any consumer's fetch asks to be held, and less than the shortest request timeout.
const longWait = 600 * time.Millisecond

func isConsumer(client string) bool { return strings.Contains(client, "-consumer") }

func (t *tap) startTiming(key kmsg.Key, correlation int32, client string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timed[correlation] = history.Entry{Kind: history.KeptWaiting, Client: client, Asked: t.session.Now(), Text: key.Name()}
}

// stopTiming needs t.mu.
func (t *tap) stopTiming(correlation int32) {
	e, found := t.timed[correlation]
	delete(t.timed, correlation)
	if !found {
		return
	}
	e.Node = t.session.nodeBehind(t.address, t.Conn)
	if t.session.Now()-e.Asked >= longWait {
		t.session.Record(e)
	} else if slices.Contains(consultations, e.Text) {
		e.Kind = history.Consulted
		t.session.Record(e)
	}
}

// consultations are recorded however short they are.
var consultations = []string{"ApiVersions", "Metadata", "FindCoordinator", "OffsetForLeaderEpoch"}

// A reading is one consumer's of one partition.
type reading struct {
	client    string
	partition int32
}

// recordTurns needs t.mu.
func (t *tap) recordTurns(client string) {
	if !isConsumer(client) {
		return
	}
	node := t.session.nodeBehind(t.address, t.Conn)
	for partition := range t.fetched {
		if before, _ := t.session.sources.Swap(reading{client, partition}, node); before != node {
			t.session.Record(history.Entry{Kind: history.Turned, Client: client, Node: node, Partition: partition})
		}
	}
}

// recordFetchRefusal records the first error in an answer, if it has any.
func (t *tap) recordFetchRefusal(q question, response *kmsg.FetchResponse) {
	code, refused := response.ErrorCode, []int32(nil)
	for _, topic := range response.Topics {
		for _, p := range topic.Partitions {
			if p.ErrorCode != 0 {
				code, refused = cmp.Or(code, p.ErrorCode), append(refused, p.Partition)
			}
		}
	}
	if code != 0 {
		t.session.Record(history.Entry{Kind: history.FetchRefused, Client: q.entry.Client, Asked: q.entry.Asked, Node: t.session.nodeBehind(t.address, t.Conn), Code: code, Partitions: refused})
	}
}

// nodeBehind names the node that an advertised address or the seed led to, even if it has since gone. conn is nil if the dial failed.
func (s *session) nodeBehind(address string, conn net.Conn) string {
	advertised := any(address)
	if conn != nil && address == s.anySeed {
		advertised, _ = s.ledTo.Load(conn.LocalAddr().String())
	}
	found, _ := s.advertisers.Load(advertised)
	name, _ := found.(string)
	return name
}
