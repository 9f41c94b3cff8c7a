package tlsio

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

type countedWrites struct {
	net.Conn
	writes atomic.Int32
}

func (c *countedWrites) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func connected(t *testing.T) (client, server *Conn, below *countedWrites) {
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	near, far := net.Pipe()
	below = &countedWrites{Conn: near}
	client = Client(below, &tls.Config{InsecureSkipVerify: true})
	server = Server(far, &tls.Config{Certificates: web.TLS.Certificates, SessionTicketsDisabled: true})
	t.Cleanup(func() { client.Close() })
	go server.Handshake()
	if err := client.Handshake(); err != nil {
		t.Fatal(err)
	}
	below.writes.Store(0)
	return client, server, below
}

func TestManyRecordsLeaveInOneWrite(t *testing.T) {
	sent := make([]byte, 3*GatherBytes+1)
	rand.Read(sent)
	for name, send := range map[string]func(*Conn){
		"Write":    func(c *Conn) { c.Write(sent) },
		"ReadFrom": func(c *Conn) { c.ReadFrom(io.LimitReader(bytes.NewReader(sent), int64(len(sent)))) },
	} {
		client, server, below := connected(t)
		go send(client)
		got := make([]byte, len(sent))
		if _, err := io.ReadFull(server, got); err != nil || !bytes.Equal(got, sent) || below.writes.Load() != 4 {
			t.Errorf("%s made %d writes, and the bytes differ or end with %v", name, below.writes.Load(), err)
		}
	}
}

func TestCloseEndsAWriteThatNobodyReads(t *testing.T) {
	client, server, _ := connected(t)
	failed := make(chan error)
	go func() {
		_, err := client.Write(make([]byte, 2*GatherBytes))
		failed <- err
	}()
	server.Read(make([]byte, 1))
	if client.Close(); <-failed == nil {
		t.Error("it was written")
	}
}
