package race

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// maxLineBytes is ample for all the messages of a race.
const maxLineBytes = 1 << 20

// Over makes a Line of a connection. That is closed if a context ends during a wait.
func Over(conn io.ReadWriteCloser) Line {
	return connLine{conn, json.NewEncoder(conn), json.NewDecoder(io.LimitReader(conn, maxLineBytes))}
}

type connLine struct {
	conn io.Closer
	out  *json.Encoder
	in   *json.Decoder
}

func (l connLine) Send(_ context.Context, message any) error { return l.out.Encode(message) }

func (l connLine) Receive(ctx context.Context, message any) error {
	defer context.AfterFunc(ctx, func() { l.conn.Close() })()
	return l.in.Decode(message)
}

// ErrUnanswered means that a node has not taken up an invitation: it is dead, frozen, or of a build that cannot race.
var ErrUnanswered = errors.New("the node does not answer through the store")

// A StoreLine is for nodes that cannot reach each other's peer ports. Each message is an object, for which the other end polls.
type StoreLine struct {
	client         store.Client
	out, in        string
	sent, received int
	// Spent are the keys of the messages that have been read. The caller is to delete them.
	Spent []string
}

type invitation struct {
	From format.NodeID
	Dir  string
}

// Invite returns a line to a node, if that calls [Invited] within some time. It returns the line with an error too, for its Spent.
func Invite(ctx context.Context, client store.Client, from, to format.NodeID, within time.Duration) (*StoreLine, error) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	dir := newDir()
	l := &StoreLine{client: client, out: dir + "question-", in: dir + "answer-"}
	if err := l.put(ctx, format.InvitationKey(to), invitation{from, dir}); err != nil {
		return l, err
	}
	if l.Receive(ctx, &message{}) != nil {
		l.Spent = append(l.Spent, format.InvitationKey(to))
		return l, ErrUnanswered
	}
	return l, nil
}

// Invited takes up an invitation to a node. The line is nil if there is none, or if the store fails.
func Invited(ctx context.Context, client store.Client, self format.NodeID) (l *StoreLine, from format.NodeID) {
	var i invitation
	l, key := &StoreLine{client: client}, format.InvitationKey(self)
	if found, err := l.get(ctx, key, &i); !found || err != nil || isNoProbe(i.Dir) {
		return nil, 0
	}
	l.out, l.in = i.Dir+"answer-", i.Dir+"question-"
	client.Start(ctx, store.Request{Op: store.Delete, Class: store.Live, Key: key, Keys: []string{key}})
	if l.Send(ctx, message{}) != nil {
		return nil, 0
	}
	return l, i.From
}

func (l *StoreLine) Send(ctx context.Context, message any) error {
	l.sent++
	return l.put(ctx, fmt.Sprint(l.out, l.sent), message)
}

func (l *StoreLine) Receive(ctx context.Context, message any) error {
	l.received++
	for key := fmt.Sprint(l.in, l.received); ; {
		if found, err := l.get(ctx, key, message); found || err != nil {
			l.Spent = append(l.Spent, key)
			return err
		} else if !sleep(ctx, timing.Tick/2) {
			return ctx.Err()
		}
	}
}

func (l *StoreLine) put(ctx context.Context, key string, message any) error {
	text, err := json.Marshal(message)
	if err != nil {
		return err
	}
	return store.Do(ctx, l.client, store.Request{Op: store.Put, Class: store.Live, Key: key, Body: [][]byte{encodeText(string(text))}}).Err
}

func (l *StoreLine) get(ctx context.Context, key string, message any) (found bool, err error) {
	got := store.Do(ctx, l.client, store.Request{Op: store.Get, Class: store.Live, Key: key})
	if got.Err != nil || got.Absent() {
		return false, got.Err
	}
	text, err := store.Decode(got, decodeText)
	if err != nil {
		return true, err
	}
	return true, json.Unmarshal([]byte(text), message)
}
