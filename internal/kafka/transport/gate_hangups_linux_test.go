package transport

import (
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"
)

// tireless is a protocol whose requests get no reply, and are to be carried out even if their clients hang up.
type tireless struct{ echo }

func (tireless) Patience([]byte) time.Duration { return Endless }
func (p tireless) NewRequest() Request         { return &unanswered{echoRequest{echo: p.echo}} }

type unanswered struct{ echoRequest }

func (r *unanswered) Start() error {
	r.said = r.Frame()
	r.Promise(&r.promise, r)
	r.started <- &r.echoRequest
	return nil
}

func (*unanswered) EncodeReply(on Occasion) (Instant, bool) { return on.Now, false }

// tinyWindow lets in only the least number of requests, so that nearly all of them queue.
type tinyWindow struct{}

func (tinyWindow) Bytes() int64                        { return 1 }
func (tinyWindow) HeldBack()                           {}
func (tinyWindow) Target() time.Duration               { return time.Second }
func (tinyWindow) Done(_, _ time.Duration, _, _ int64) {}

func TestRequestsThatWantNoReplyAllLeaveTheQueueInOrderThoughTheirClientsHaveClosed(t *testing.T) {
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	for _, secured := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", secured), func(t *testing.T) {
			const clients, requests = 30, 40
			protocol := tireless{echo{make(chan *echoRequest, clients*requests)}}
			s := NewServer(Config{Open: func(*Conn) Protocol { return protocol }, PromiseTimeout: time.Hour, Window: tinyWindow{}})
			defer s.Shutdown(t.Context())
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			dial := net.Dial
			if secured {
				listener = WithTLS(listener, &tls.Config{Certificates: web.TLS.Certificates})
				dial = func(network, address string) (net.Conn, error) {
					return tls.Dial(network, address, &tls.Config{InsecureSkipVerify: true})
				}
			}
			go s.Serve(listener)
			var sending sync.WaitGroup
			defer sending.Wait()
			for client := range clients {
				conn, err := dial("tcp", listener.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				defer conn.Close()
				sending.Go(func() { sendAndHangUp(conn, client, requests) })
			}

			var next [clients]int
			for range clients * requests {
				select {
				case r := <-protocol.started:
					var client, number int
					if fmt.Sscan(string(r.said), &client, &number); number != next[client] {
						t.Fatalf("client %d's request %d was started in place of %d", client, number, next[client])
					}
					next[client]++
					r.promise.Keep(false)
				case <-time.After(time.Minute):
					t.Fatalf("no more were started than %v", next)
				}
			}
			eventually(t, "the window is empty", (&jam{Server: s}).isEmpty)
		})
	}
}

// sendAndHangUp sends frames that are smaller than an inbox, about as large, and larger. A write that fails shows as a missing request.
func sendAndHangUp(conn net.Conn, client, requests int) {
	random := rand.New(rand.NewPCG(uint64(client), 0))
	for number := range requests {
		padding := []int{10, 1000, InboxBytes - 20, 3 * InboxBytes}[random.IntN(4)] + random.IntN(20)
		conn.Write(framed(fmt.Sprint(client, " ", number, strings.Repeat(" ", padding))))
	}
	conn.(interface{ CloseWrite() error }).CloseWrite()
	io.Copy(io.Discard, conn)
}
