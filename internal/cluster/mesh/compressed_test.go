package mesh

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/pause"
)

// A tape is a connection that reads what was written to it.
type tape struct {
	net.Conn
	bytes *bytes.Buffer
}

func (t tape) Read(p []byte) (int, error)  { return t.bytes.Read(p) }
func (t tape) Write(p []byte) (int, error) { return t.bytes.Write(p) }

func text(size int) []byte {
	var b []byte
	for i := 0; len(b) < size; i++ {
		b = fmt.Appendf(b, `{"payment":%d,"currency":"EUR"}`, i)
	}
	return b[:size]
}

func noise(size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func TestACompressedConnectionCarriesAnyWrites(t *testing.T) {
	var sent []byte
	wire := new(bytes.Buffer)
	c := &compressedConn{Conn: tape{bytes: wire}, coders: newCoders()}
	write := func(p []byte) (took int) {
		before := wire.Len()
		if n, err := c.Write(p); n != len(p) || err != nil {
			t.Fatalf("wrote %d of %d: %v", n, len(p), err)
		}
		sent = append(sent, p...)
		return wire.Len() - before
	}
	for _, size := range []int{0, 1, minChunkBytes - 1, minChunkBytes, maxChunkBytes - 1, maxChunkBytes, maxChunkBytes + 1, 1 << 20} {
		if took := write(text(size)); size >= minChunkBytes && took > size/2 {
			t.Errorf("%d bytes of text took %d", size, took)
		}
	}
	if took := write(slices.Concat(text(maxChunkBytes), noise(minChunkBytes))) + write(text(maxChunkBytes)); took > maxChunkBytes/2 {
		t.Errorf("two chunks of text with a scrap of noise between took %d bytes", took)
	}
	if took := write(noise(1000)); took != chunkHeaderBytes+1000 {
		t.Errorf("a chunk of noise took %d bytes", took)
	}
	for i := range untriedTimes + 1 {
		if took := write(text(1000)); (took < 1000) != (i == untriedTimes) {
			t.Errorf("chunk %d after the noise took %d bytes", i, took)
		}
	}
	if got, err := io.ReadAll(c); !bytes.Equal(got, sent) || err != nil {
		t.Errorf("read %d bytes that differ from the %d written: %v", len(got), len(sent), err)
	}
}

func TestADamagedChunkIsAnError(t *testing.T) {
	coders := newCoders()
	sound := (&compressedConn{coders: coders}).appendChunk(nil, text(1000))
	bomb := coders.encoder().EncodeAll(make([]byte, 1<<20), nil)
	for name, chunk := range map[string][]byte{
		"empty":      {0, 0, 0, 0},
		"too long":   append([]byte{0xff, 0xff, 0, 0}, make([]byte, 0xffff)...),
		"no zstd":    {0, 1, 1, 0, 7},
		"cut short":  sound[:len(sound)-1],
		"holds less": slices.Concat(sound[:2], []byte{4, 0}, sound[4:]),
		"holds more": slices.Concat(sound[:2], []byte{1, 0}, sound[4:]),
		"a megabyte": append([]byte{byte(len(bomb) >> 8), byte(len(bomb)), 0x80, 0}, bomb...),
	} {
		if got, err := io.ReadAll(&compressedConn{Conn: tape{bytes: bytes.NewBuffer(chunk)}, coders: coders}); err == nil || len(got) > 0 {
			t.Errorf("%s: read %d bytes: %v", name, len(got), err)
		}
	}
}

func TestACallIsCompressedOnlyIfThePeersBuildCanBe(t *testing.T) {
	for _, old := range []bool{false, true} {
		var wrote [3]atomic.Int64
		sent, written := text(100_000), make(chan struct{}, 2)
		echo := func(_ context.Context, _ format.NodeID, conn net.Conn) {
			io.Copy(struct{ io.Writer }{conn}, conn)
			written <- struct{}{}
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		node := func(id format.NodeID) *Mesh {
			m, _ := New(Config{
				Self: id, WriteVersion: func() format.Version { return format.Newest }, Services: map[Service]Handler{Feed: echo},
				Dial: new(net.Dialer).DialContext, Pauses: pause.NewWatch(time.Now),
				MayCall:   func(context.Context, *format.Statement) error { return nil },
				MayAnswer: func(context.Context, format.NodeID, func() error) error { return nil },
				Wrote: func(to format.NodeID, service Service, bytes int) {
					if service == Feed {
						wrote[to].Add(int64(bytes))
					}
				},
			})
			return m
		}
		caller, callee := node(1), node(2)
		offered := callee.offeringAll()
		if old {
			offered.NextProtos = slices.DeleteFunc(offered.NextProtos, func(name string) bool { return strings.Contains(name, string(compressedSuffix)) })
		}
		go func() {
			if conn, err := listener.Accept(); err == nil {
				callee.accepted(t.Context(), conn, offered, func() {})
			}
		}()
		conn, err := caller.CallCompressing(t.Context(), &format.Statement{ID: 2, PeerAddress: listener.Addr().String()}, Feed)
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			conn.Write(sent)
			written <- struct{}{}
		}()
		got := make([]byte, len(sent))
		if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("with an old peer %v, the echo differs: %v", old, err)
		}
		<-written // a write is counted as it returns, which may be after its bytes have been read
		conn.Close()
		<-written
		if there, back := wrote[2].Load(), wrote[1].Load(); (there > 50_000) != old || (back > 50_000) != old {
			t.Errorf("with an old peer %v, %d bytes went and %d came back", old, there, back)
		}
	}
}
