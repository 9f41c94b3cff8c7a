package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
)

// callTimeout is how long a node waits for itself to answer.
const callTimeout = 1500 * time.Millisecond

// callSelf reports whether anything answers at the address that clients are told.
func (n *Node) callSelf(ctx context.Context) (answered bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.self.Address())
	if err != nil {
		return false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if n.config.Security.TLS.Cert != "" {
		// Any certificate is an answer, even if we have none to show in return. Nothing is sent under it.
		seen := func(tls.ConnectionState) error { answered = true; return nil }
		_ = tls.Client(conn, &tls.Config{ServerName: n.self.Host, InsecureSkipVerify: true, VerifyConnection: seen}).Handshake()
		return answered
	}
	if _, err = conn.Write(new(kmsg.RequestFormatter).AppendRequest(nil, kmsg.NewPtrApiVersionsRequest(), 0)); err == nil {
		_, err = conn.Read(make([]byte, 4<<10))
	}
	return err == nil
}

// trouble says what is wrong with this node's work, if anything.
func trouble(v *cluster.View) string {
	switch {
	case v.Self.Condition == format.Stuck:
		return "the store leaves this node's segments undecided, and not other nodes'; check its path to the store"
	case v.Self.Standing.Unvisited:
		return fmt.Sprintf("this node's clients have vanished, and other nodes' have not; check that they can reach %s", v.Self.Address())
	case v.Stuck:
		return "the store leaves this node's segments undecided, and no other node is known to do better"
	}
	return ""
}

func (n *Node) logTroubles(ctx context.Context) {
	last := ""
	n.watch(ctx, func(v *cluster.View) {
		was := last
		switch last = trouble(v); {
		case last == was:
		case last != "":
			n.logger.Warn("unfit for work", "why", last, "lanes", len(v.Self.Claims))
		case v.Self.Condition == format.Ready:
			n.logger.Info("back at work")
		}
	})
}
