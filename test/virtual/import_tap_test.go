//go:build synctests

package virtual_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A tap holds a client's request back, and has a cluster answer as Kafka would in states that Driftlog never has.
type tap struct {
	held  atomic.Pointer[heldRequest]
	amend atomic.Pointer[func(kmsg.Response)]
}

type heldRequest struct {
	key    kmsg.Key
	naming string
	do     func()
}

// beforeNext calls do once, when a request of some kind that has some text in it is about to be sent.
func (t *tap) beforeNext(key kmsg.Key, naming string, do func()) {
	t.held.Store(&heldRequest{key, naming, do})
}

func (t *tap) amendAnswers(amend func(kmsg.Response)) { t.amend.Store(&amend) }

func (t *tap) dialer(dial func(context.Context, string, string) (net.Conn, error)) kgo.Opt {
	return kgo.Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return &tappedConn{Conn: conn, tap: t}, err
	})
}

type tappedConn struct {
	net.Conn
	*tap
	awaited sync.Map // an empty response for each correlation id
	unread  bytes.Buffer
}

func (c *tappedConn) Write(frame []byte) (int, error) {
	key := kmsg.Key(binary.BigEndian.Uint16(frame[4:]))
	if held := c.held.Load(); held != nil && held.key == key && bytes.Contains(frame, []byte(held.naming)) && c.held.CompareAndSwap(held, nil) {
		held.do()
	}
	if key == kmsg.Metadata || key == kmsg.OffsetForLeaderEpoch || key == kmsg.ListGroups || key == kmsg.OffsetFetch {
		resp := key.Response()
		resp.SetVersion(int16(binary.BigEndian.Uint16(frame[6:])))
		c.awaited.Store(string(frame[8:12]), resp)
	}
	return c.Conn.Write(frame)
}

func (c *tappedConn) Read(into []byte) (int, error) {
	if c.unread.Len() == 0 {
		var size uint32
		if err := binary.Read(c.Conn, binary.BigEndian, &size); err != nil {
			return 0, err
		}
		frame := make([]byte, size)
		if _, err := io.ReadFull(c.Conn, frame); err != nil {
			return 0, err
		}
		if resp, has := c.awaited.LoadAndDelete(string(frame[:4])); has && c.amend.Load() != nil {
			const header = 5 // these are all in flexible versions
			resp := resp.(kmsg.Response)
			if err := resp.ReadFrom(frame[header:]); err != nil {
				return 0, err
			}
			(*c.amend.Load())(resp)
			frame = resp.AppendTo(bytes.Clone(frame[:header]))
		}
		c.unread.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...))
	}
	return c.unread.Read(into)
}
