package mesh

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/pause"
	"driftlog/internal/store"
)

// An inquiry is a Service that one node asks of another now and then: one question and
// one answer, in JSON. Nothing is kept open between two.
const (
	Report Service = "driftlog-report"
	Spans  Service = "driftlog-spans"
	Browse Service = "driftlog-browse"
	// Clients takes a second to answer.
	Clients Service = "driftlog-clients"
	// Catalog is for a node that cannot read it from the store.
	Catalog Service = "driftlog-catalog"
	// CatalogSlot has the peer read one slot from the store.
	CatalogSlot Service = "driftlog-catalog-slot"
	// Image is for a node whose replica of a stale lane is far behind.
	Image Service = "driftlog-image"
	// Turn is for a node that finds a lane far past its checkpoint: is the peer reading it already?
	Turn Service = "driftlog-turn"
	// Seen is for a node that is taking a lane over: how far has the peer seen it?
	Seen Service = "driftlog-seen"
	// Time is for a node whose own clock does not bear out the store's.
	Time Service = "driftlog-time"
	// PackTrial has the peer get a pack that the store refuses the node which asks.
	PackTrial Service = "driftlog-pack-trial"

	maxInquiryBytes = 16 << 20
)

type reply struct {
	Answer  any
	Refusal string
}

// Ask puts a question to a peer that serves [Answer].
func (m *Mesh) Ask(ctx context.Context, peer *format.Statement, service Service, question, answer any) error {
	conn, err := m.Call(ctx, peer, service)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	// The peer answers for its own pauses from the handshake on, and this node for those until now.
	if err := pause.PermitOf(ctx).Check(); err != nil {
		return err
	}
	if err := json.NewEncoder(conn).Encode(question); err != nil {
		return err
	}
	r := reply{Answer: answer}
	if err = json.NewDecoder(io.LimitReader(conn, maxInquiryBytes)).Decode(&r); r.Refusal != "" {
		return fmt.Errorf("node %d: %s", peer.Broker, r.Refusal)
	}
	return err
}

// Answer makes the handler for one kind of question.
func Answer[Q, A any](answer func(context.Context, Q) (A, error)) Handler {
	return func(ctx context.Context, _ format.NodeID, conn net.Conn) {
		ctx, cancel := context.WithTimeout(ctx, store.Patience)
		defer cancel()
		conn.SetDeadline(time.Now().Add(store.Patience))
		var question Q
		var r reply
		err := json.NewDecoder(io.LimitReader(conn, maxInquiryBytes)).Decode(&question)
		if err == nil {
			r.Answer, err = answer(ctx, question)
		}
		if err != nil {
			r = reply{Refusal: err.Error()}
		}
		json.NewEncoder(conn).Encode(r) // fails only if the caller has given up
	}
}
