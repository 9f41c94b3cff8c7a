package chaos

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/chaos/history"
)

// newMember makes a member of a group. A classic one's failed dials and its lookups are recorded, since they say why it gave up.
func (s *session) newMember(life context.Context, id string, serverSide bool, options ...kgo.Opt) *kgo.Client {
	dial := memberDialer(serverSide)
	if serverSide {
		return s.newClient(life, id, dial, options...)
	}
	watch := dialWatch{s, id}
	return s.newClient(life, id, watch.numbering(dial), append(options[:len(options):len(options)], kgo.WithHooks(watch), kgo.WithLogger(watch))...)
}

// A refusedDial has a number, by which the history shows which dial's error ended a session. To the client it is the error itself.
type refusedDial struct {
	error
	id int64
}

func (r refusedDial) Unwrap() error { return r.error }

// dialOf is 0 unless an error is from such a dial.
func dialOf(err error) (id int64) {
	refused, _ := errors.AsType[refusedDial](err)
	return refused.id
}

// A dialWatch changes nothing for its client.
type dialWatch struct {
	session *session
	client  string
}

func (w dialWatch) numbering(dial dialer) dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if errors.Is(err, syscall.ECONNREFUSED) {
			err = refusedDial{err, w.session.ids.Add(1)}
		}
		return conn, err
	}
}

// Level and Log make it a logger, since nothing else tells which request a refusal has ended.
func (w dialWatch) Level() kgo.LogLevel { return kgo.LogLevelError }

func (w dialWatch) Log(_ kgo.LogLevel, message string, keysAndValues ...any) {
	if message != "fetch offsets failed with non-retryable error" {
		return
	}
	for _, value := range keysAndValues {
		if err, ok := value.(error); ok && dialOf(err) != 0 {
			w.session.Record(history.Entry{Kind: history.CommitsRefused, Client: w.client, ID: dialOf(err)})
		}
	}
}

// OnBrokerConnect is called after the handshake, and before the client uses the connection or acts on the error.
func (w dialWatch) OnBrokerConnect(broker kgo.BrokerMetadata, took time.Duration, conn net.Conn, err error) {
	s := w.session
	e := history.Entry{Kind: history.DialFailed, ID: dialOf(err), Client: w.client, Value: int64(broker.NodeID), Asked: s.Now() - took}
	e.Node = s.nodeBehind(hostPort(broker.Host, broker.Port), conn)
	if tapped, ok := conn.(*tap); ok && err == nil {
		e.Kind = history.LookupSent
		tapped.lookup.Store(&e)
	} else if err != nil && !errors.Is(err, context.Canceled) {
		s.Record(e)
	}
}
