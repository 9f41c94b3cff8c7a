package race

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/sleep"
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

// ErrUnanswered means that a node has not taken up an invitation: it is dead or frozen.
var ErrUnanswered = errors.New("the node does not answer through the store")

// A StoreLine is for nodes that cannot reach each other's peer ports. Each message is an object, for which the other end polls.
type StoreLine struct {
	client         store.Client
	out, in        string
	sent, received int
	// invitation is the one that this end took up.
	invitation invitation
	// Spent are the keys of the messages that have been read. The caller is to delete them.
	Spent []string
}

type invitation struct {
	From format.NodeID
	Dir  string
}

// An acceptance names a new place for the race's messages. An invitation can be read again, if its delete fails or its twin lands late.
// The old messages would then have this node win keys that the other had won and deleted, and so condemn a sound store.
type acceptance struct{ Dir string }

func (i invitation) acceptanceKey() string { return i.Dir + "accepted" }

// Invite returns a line to a node, if that calls [Invited] within some time. It returns the line with an error too, for its Spent.
func Invite(ctx context.Context, client store.Client, from, to format.NodeID, within time.Duration) (*StoreLine, error) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	l, i := &StoreLine{client: client}, invitation{from, newDir()}
	if err := l.put(ctx, format.InvitationKey(to), i); err != nil {
		return l, err
	}
	var a acceptance
	if l.await(ctx, i.acceptanceKey(), &a) != nil || isNoProbe(a.Dir) {
		l.Spent = append(l.Spent, format.InvitationKey(to))
		return l, ErrUnanswered
	}
	l.out, l.in = a.Dir+"question-", a.Dir+"answer-"
	return l, nil
}

// Invited takes up an invitation to a node. The line is nil if the store fails, or if there is no invitation but that of the last line, which may be nil.
func Invited(ctx context.Context, client store.Client, self format.NodeID, last *StoreLine) (l *StoreLine, from format.NodeID) {
	var i invitation
	l, key := &StoreLine{client: client}, format.InvitationKey(self)
	if found, err := l.get(ctx, key, &i); !found || err != nil || isNoProbe(i.Dir) || last != nil && last.invitation == i {
		return nil, 0
	}
	a := acceptance{newDir()}
	l.invitation, l.out, l.in = i, a.Dir+"answer-", a.Dir+"question-"
	client.Start(ctx, store.Request{Op: store.Delete, Class: store.Live, Key: key, Keys: []string{key}})
	if l.put(ctx, i.acceptanceKey(), a) != nil {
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
	return l.await(ctx, fmt.Sprint(l.in, l.received), message)
}

func (l *StoreLine) await(ctx context.Context, key string, message any) error {
	for {
		if found, err := l.get(ctx, key, message); found || err != nil {
			l.Spent = append(l.Spent, key)
			return err
		} else if !sleep.For(ctx, timing.Tick/2) {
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
