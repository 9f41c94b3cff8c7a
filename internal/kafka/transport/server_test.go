package transport

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
	"unicode"
)

// An echo is a protocol that repeats each frame once the test lets it, or says "late".
type echo struct{ started chan *echoRequest }

func (echo) Plan(frameBytes int, _ []byte) (Plan, error) {
	return Plan{Cost: CallBytes + FrameCost(frameBytes), Bulk: true}, nil
}

func (e echo) NewRequest() Request         { return &echoRequest{echo: e} }
func (echo) Patience([]byte) time.Duration { return time.Minute }
func (echo) Fragile([]byte) bool           { return false }
func (echo) CheckDeadlines(Instant)        {}
func (echo) Closed()                       {}

type echoRequest struct {
	Call
	echo
	promise Promise
	said    []byte
}

func (*echoRequest) Abridge(*io.LimitedReader) ([]byte, error) { return nil, errors.ErrUnsupported }
func (*echoRequest) Ready() bool                               { return true }
func (*echoRequest) Recycle()                                  {}

func (r *echoRequest) Start() error {
	r.said = r.Frame()
	r.Promise(&r.promise, r)
	r.started <- r
	return nil
}

func (r *echoRequest) EncodeReply(on Occasion) (Instant, bool) {
	if on.Overdue {
		r.EndReply(append(r.BeginReply(), "late"...), nil)
	} else {
		r.EndReply(append(r.BeginReply(), r.said...), nil)
	}
	return on.Now, false
}

func framed(texts ...string) (frames []byte) {
	for _, text := range texts {
		frames = append(binary.BigEndian.AppendUint32(frames, uint32(len(text))), text...)
	}
	return frames
}

func TestAnOverduePromiseIsAnsweredInItsTurnAndKeepsItsFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		protocol := echo{make(chan *echoRequest, 3)}
		s := NewServer(Config{Open: func(*Conn) Protocol { return protocol }, PromiseTimeout: time.Second})
		defer s.Shutdown(t.Context())
		client, accepted := net.Pipe()
		s.admit(&arrival{conn: accepted, notBefore: time.Now()}, newStreamSocket)

		client.Write(framed("first", "", "x"))
		first, second, third := <-protocol.started, <-protocol.started, <-protocol.started
		third.promise.Keep(false)
		second.promise.Keep(false)
		want := framed("late", "", "x")
		got := make([]byte, len(want))
		if _, err := io.ReadFull(client, got); err != nil || string(got) != string(want) {
			t.Fatalf("got %q and %v, want %q", got, err, want)
		}

		if synctest.Wait(); s.Usage().InFlightBytes != FrameCost(len("first")) || string(first.said) != "first" {
			t.Errorf("the frame is %q, and the server has %+v", first.said, s.Usage())
		}
		if first.promise.Keep(false); s.Usage().InFlightBytes != 0 {
			t.Errorf("the server still has %+v", s.Usage())
		}
	})
}

// A queueing echo plans a frame by its first letter. A capital takes most of the memory.
type queueing struct{ echo }

func (queueing) Plan(frameBytes int, opening []byte) (Plan, error) {
	letter := unicode.ToLower(rune(opening[0]))
	plan := Plan{Cost: CallBytes + FrameCost(frameBytes), Lengthy: letter == 'l', RunsInTurn: letter == 'r', Bulk: letter == 'b'}
	if letter != rune(opening[0]) {
		plan.Cost = MinMemoryBytes * 2 / 3
	}
	return plan, nil
}

func TestARequestThatCouldOnlyWaitIsNotReadWhileMemoryIsScarce(t *testing.T) {
	for pair, waits := range map[[2]string]bool{
		{"Lengthy", "other"}: true, {"Other", "runs in turn"}: true,
		{"lengthy", "other"}: false, {"other", "runs in turn"}: false, {"Other", "other"}: false, {"Lengthy", "bulk"}: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			protocol := queueing{echo{make(chan *echoRequest, 2)}}
			s := NewServer(Config{Open: func(*Conn) Protocol { return protocol }, PromiseTimeout: time.Minute, MemoryBytes: MinMemoryBytes})
			defer s.Shutdown(t.Context())
			client, accepted := net.Pipe()
			defer client.Close()
			s.admit(&arrival{conn: accepted, notBefore: time.Now()}, newStreamSocket)
			go client.Write(framed(pair[:]...))
			go io.Copy(io.Discard, client)
			if synctest.Wait(); len(protocol.started) == 1 != waits {
				t.Errorf("%q: %d were started", pair, len(protocol.started))
			}
			for range pair {
				(<-protocol.started).promise.Keep(false)
			}
		})
	}
}
