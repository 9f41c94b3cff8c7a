package chaos

import (
	"cmp"
	"net"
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
	if found && t.session.Now()-e.Asked >= longWait {
		e.Node = t.session.nodeBehind(t.address, t.Conn)
		t.session.Record(e)
	}
}

// recordFetchRefusal records the first error in an answer, if it has any. That is for whoever looks into a late delivery: it excuses none.
func (t *tap) recordFetchRefusal(q question, response *kmsg.FetchResponse) {
	code := response.ErrorCode
	for _, topic := range response.Topics {
		for _, p := range topic.Partitions {
			code = cmp.Or(code, p.ErrorCode)
		}
	}
	if code != 0 {
		t.session.Record(history.Entry{Kind: history.FetchRefused, Client: q.entry.Client, Asked: q.entry.Asked, Node: t.session.nodeBehind(t.address, t.Conn), Code: code})
	}
}

// nodeBehind names the node that an advertised address or the front door led to, even if it has since gone. conn is nil if the dial failed.
func (s *session) nodeBehind(address string, conn net.Conn) string {
	advertised := any(address)
	if conn != nil && address == s.frontDoor {
		advertised, _ = s.ledTo.Load(conn.LocalAddr().String())
	}
	found, _ := s.advertisers.Load(advertised)
	name, _ := found.(string)
	return name
}
