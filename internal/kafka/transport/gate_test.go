package transport

import (
	"encoding/binary"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/log/budget"
)

const gateTarget = 400 * time.Millisecond

// A jam is a server whose window has shrunk to its least, and is full.
type jam struct {
	*Server
	echo
	held []*echoRequest
}

func newJam(t *testing.T) *jam {
	j := &jam{echo: echo{make(chan *echoRequest, 1000)}}
	j.Server = NewServer(Config{
		Open: func(*Conn) Protocol { return j.echo }, PromiseTimeout: time.Hour,
		Window: budget.NewWindow(LeastWindowBytes, func() time.Duration { return gateTarget }),
	})
	t.Cleanup(func() { j.HangUp(); j.Shutdown(t.Context()) })
	for j.gate.size() == 0 {
		j.send("late")
		r := <-j.echo.started
		time.Sleep(2 * gateTarget)
		r.promise.Keep(false)
	}
	for range leastAdmitted {
		j.send(strings.Repeat("x", LeastWindowBytes))
		j.held = append(j.held, <-j.echo.started)
	}
	return j
}

// dial returns a connection that sends some bytes, and is closed when the server has closed it.
func (j *jam) dial(bytes []byte) (closed <-chan struct{}) {
	client, accepted := net.Pipe()
	j.admit(accepted, time.Now(), newStreamSocket)
	over := make(chan struct{})
	go client.Write(bytes)
	go func() {
		io.Copy(io.Discard, client)
		client.Close()
		close(over)
	}()
	synctest.Wait()
	return over
}

func (j *jam) send(text string) <-chan struct{} { return j.dial(framed(text)) }

// makeRoom answers the oldest request, in a way that leaves the window as it is.
func (j *jam) makeRoom() {
	j.held[0].promise.Keep(true)
	j.held = j.held[1:]
	synctest.Wait()
}

// next makes room for one request, and returns what that says.
func (j *jam) next() string {
	j.makeRoom()
	r := <-j.echo.started
	j.held = append(j.held, r)
	return strings.TrimSpace(string(r.said))
}

func (j *jam) finish() {
	for len(j.held) > 0 {
		j.makeRoom()
	}
}

func large(name string) string { return name + strings.Repeat(" ", LeastWindowBytes) }

func TestRequestsWaitInTheirSocketsInOrderUntilTheirClientsAreAboutToGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJam(t)
		before := j.Usage().InFlightBytes
		for _, name := range []string{"a", "b", "c"} {
			j.send(large(name))
		}
		if len(j.echo.started) > 0 || j.Usage().InFlightBytes != before {
			t.Fatalf("%d were started, and the server has %+v", len(j.echo.started), j.Usage())
		}
		order := j.next()
		time.Sleep(j.Patience(nil))
		j.send(large("d"))
		j.send(large("e"))
		if order += j.next() + j.next() + j.next() + j.next(); order != "adecb" {
			t.Errorf("they were started as %s", order)
		}
		if j.finish(); j.gate.bytes != 0 || j.gate.admitted != 0 {
			t.Errorf("%d requests still have %d bytes of the window", j.gate.admitted, j.gate.bytes)
		}
	})
}

func TestARequestWhoseClientHasSurelyGivenUpIsNeverStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJam(t)
		began := time.Now()
		if <-j.send("too late"); time.Since(began) < 2*j.Patience(nil) {
			t.Errorf("its connection was closed after %v", time.Since(began))
		}
		if j.finish(); len(j.echo.started) > 0 {
			t.Error("it was started")
		}
	})
}

func TestClientsThatStallInMidFrameDoNotHoldTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stalled = 4
		j := newJam(t)
		for range stalled {
			j.dial(append(binary.BigEndian.AppendUint32(nil, 2*LeastWindowBytes), make([]byte, LeastWindowBytes)...))
		}
		j.send("honest")
		began := time.Now()
		j.finish()
		r := <-j.echo.started
		if waited := time.Since(began); waited > stalled*briskTime {
			t.Errorf("an honest request waited %v", waited)
		}
		r.promise.Keep(true)
		j.HangUp()
		if synctest.Wait(); j.gate.bytes != 0 || j.gate.admitted != 0 {
			t.Errorf("%d requests still have %d bytes of the window", j.gate.admitted, j.gate.bytes)
		}
	})
}

func TestAQueueSoLongThatAllWorkIsOverdueShrinksTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := &jam{echo: echo{make(chan *echoRequest, 1)}}
		j.Server = NewServer(Config{
			Open: func(*Conn) Protocol { return j.echo }, PromiseTimeout: time.Second,
			Window: budget.NewWindow(LeastWindowBytes, func() time.Duration { return gateTarget }),
		})
		defer j.Shutdown(t.Context())
		defer j.HangUp()
		for range 10 {
			j.send("overdue")
			r := <-j.echo.started
			time.Sleep(time.Second + 2*CheckInterval)
			if synctest.Wait(); j.gate.admitted != 0 {
				t.Error("an overdue request keeps its part of the window")
			}
			r.promise.Keep(false)
		}
		if j.gate.window.Bytes() > LeastWindowBytes || j.gate.bytes != 0 || j.gate.overdueBytes != 0 {
			t.Errorf("the window is %d, with %d bytes in it and %d overdue", j.gate.window.Bytes(), j.gate.bytes, j.gate.overdueBytes)
		}
	})
}

func TestAServerWhoseClientsHaveGoneIsNotPressed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJam(t)
		if !j.Pressed() {
			t.Error("it is not pressed in a jam")
		}
		j.finish()
		if time.Sleep(maxRespite); j.Pressed() {
			t.Error("it is still pressed")
		}
	})
}
