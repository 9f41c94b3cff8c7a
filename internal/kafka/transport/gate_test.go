package transport

import (
	"encoding/binary"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/admission"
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
		Window: budget.NewWindow(admission.LeastWindowBytes, func() time.Duration { return gateTarget }),
	})
	t.Cleanup(func() { j.HangUp(); j.Shutdown(t.Context()) })
	for j.gate.Size() == 0 {
		j.send("late")
		r := <-j.echo.started
		time.Sleep(2 * gateTarget)
		r.promise.Keep(false)
	}
	for range admission.LeastAdmitted {
		j.send(strings.Repeat("x", admission.LeastWindowBytes))
		j.held = append(j.held, <-j.echo.started)
	}
	return j
}

// dial returns a connection that sends some bytes, and is closed when the server has closed it.
func (j *jam) dial(bytes []byte) (closed <-chan struct{}) {
	client, accepted := net.Pipe()
	j.admit(&arrival{conn: accepted, notBefore: time.Now()}, newStreamSocket)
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

func (j *jam) isEmpty() bool {
	requests, bytes, overdueBytes := j.gate.UnderWay()
	return requests == 0 && bytes == 0 && overdueBytes == 0
}

func large(name string) string { return name + strings.Repeat(" ", admission.LeastWindowBytes) }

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
		if j.finish(); !j.isEmpty() {
			t.Error("requests still have some of the window")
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
			j.dial(append(binary.BigEndian.AppendUint32(nil, 2*admission.LeastWindowBytes), make([]byte, admission.LeastWindowBytes)...))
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
		if synctest.Wait(); !j.isEmpty() {
			t.Error("requests still have some of the window")
		}
	})
}

func TestAQueueSoLongThatAllWorkIsOverdueShrinksTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := &jam{echo: echo{make(chan *echoRequest, 1)}}
		window := budget.NewWindow(admission.LeastWindowBytes, func() time.Duration { return gateTarget })
		j.Server = NewServer(Config{Open: func(*Conn) Protocol { return j.echo }, PromiseTimeout: time.Second, Window: window})
		defer j.Shutdown(t.Context())
		defer j.HangUp()
		for range 10 {
			j.send("overdue")
			r := <-j.echo.started
			time.Sleep(time.Second + 2*CheckInterval)
			synctest.Wait()
			if admitted, _, _ := j.gate.UnderWay(); admitted != 0 {
				t.Error("an overdue request keeps its part of the window")
			}
			r.promise.Keep(false)
		}
		if window.Bytes() > admission.LeastWindowBytes || !j.isEmpty() {
			t.Errorf("the window is %d, and empty: %v", window.Bytes(), j.isEmpty())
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
		if time.Sleep(3 * time.Second); j.Pressed() {
			t.Error("it is still pressed")
		}
	})
}
