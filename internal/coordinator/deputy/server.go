package deputy

import (
	"bufio"
	"cmp"
	"context"
	"net"
	"sync/atomic"
	"time"

	"driftlog/internal/auth"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
)

// A Tenant takes a request for its shard on this node, and never for another node. It does not wait,
// and checks the origin's permit in the request's turn at the shard.
type Tenant func(shard format.Shard, origin *Origin, body []byte) Taken

// Taken is a request that its tenant has weighed.
type Taken struct {
	// Begin gives it its turn at the shard, which builds its answer. It is called only if there is memory for that, and may be nil.
	Begin func()
	// Wait returns the encoded answer, or a *kerr.Error.
	Wait func(context.Context) ([]byte, error)
	// Parked says that it waits for other clients, however long they take, and that the tenant bounds such requests.
	Parked bool
	// Bytes is about what its answer takes until it is encoded. It is 0 for one that comes once in a rebalance.
	Bytes int
}

// goroutineBytes is the stack, timer and context of a request that waits.
const goroutineBytes = 8 << 10

// A Server is an owner's end of the links.
type Server struct {
	Tenant Tenant
	Memory Memory
	Pauses *pause.Watch
	// Vouched is the session of a client that a deputy has authenticated. It is nil if this node cannot judge the client just now.
	Vouched func(principal, host string) *auth.Session
}

// Serve is for one deputy's connection, until that fails or the context ends.
func (s *Server) Serve(ctx context.Context, _ format.NodeID, conn net.Conn) {
	in := &inlet{Server: s, Silence: &Silence{began: time.Now()}, outbox: newOutbox()}
	defer in.outbox.close()
	defer in.end()
	mesh.Converse(ctx, conn, in.outbox.drain, in.read)
}

// An inlet is one link. The owner's clock on it counts from began.
type inlet struct {
	*Server
	*Silence
	outbox *outbox
}

// Silence measures how long a deputy has said nothing on one link. One that runs pings until it hangs up.
type Silence struct {
	began time.Time
	// heard is from then until the last frame, and ended until the link's end, if that has come.
	heard, ended atomic.Int64
}

func (s *Silence) hear() { s.heard.Store(int64(time.Since(s.began))) }
func (s *Silence) end()  { s.ended.Store(int64(time.Since(s.began)) + 1) }

// Long reports whether the deputy may be frozen or cut off, with clients waiting on it. It is false of nil.
func (s *Silence) Long() bool {
	return s != nil && cmp.Or(time.Duration(s.ended.Load()), time.Since(s.began))-time.Duration(s.heard.Load()) > pause.Long
}

func (in *inlet) read(ctx context.Context, conn net.Conn) {
	for frames, err := framing.Of(bufio.NewReader(conn)), error(nil); err == nil; {
		conn.SetReadDeadline(time.Now().Add(timing.PeerGone))
		err = in.receive(ctx, frames)
	}
}

func (in *inlet) receive(ctx context.Context, frames *mesh.Frames[header]) error {
	h, err := frames.Header()
	if err != nil {
		return err
	}
	if in.hear(); h.Ticket == 0 {
		in.answer(0, nil, nil)
		return nil
	}
	rest, release, err := readRest(frames, h, in.Memory, goroutineBytes)
	if release == nil {
		in.answer(h.Ticket, nil, errUnserved)
		return err
	}
	principal, host, body := rest[:h.PrincipalBytes], rest[h.PrincipalBytes:][:h.HostBytes], rest[h.PrincipalBytes+h.HostBytes:]
	origin := &Origin{Caller: in.Vouched(string(principal), string(host)), DeputySilence: in.Silence}
	if origin.Caller == nil {
		release()
		in.answer(h.Ticket, nil, errUnserved)
		return nil
	}
	if h.Connection != 0 {
		origin.Connection = part.Connection{ID: h.Connection, Since: in.began.Add(h.Since)}
	}
	if h.Changes {
		origin.Permit = in.Pauses.Permit(in.began.Add(h.Clock)).For(life)
	}
	take(ctx, in.Tenant, in.Memory, h.Shard, origin, body, release, func(body []byte, err error) { in.answer(h.Ticket, body, err) })
	return nil
}

func (in *inlet) answer(ticket uint64, body []byte, err error) {
	f := frame{body: body}
	if len(body) > 0 {
		if f.release = in.Memory(len(body)); f.release == nil {
			f.body, err = nil, errUnserved
		}
	}
	f.header = header{Ticket: ticket, Clock: time.Since(in.began), Code: codeOf(err)}
	in.outbox.post(f)
}

// take gives a request to its shard before it returns, and answers later.
func take(ctx context.Context, tenant Tenant, memory Memory, shard format.Shard, origin *Origin, body []byte, release func(), answer func([]byte, error)) {
	taken := tenant(shard, origin, body)
	releaseAnswer := memory(taken.Bytes)
	if releaseAnswer == nil {
		release()
		answer(nil, errUnserved)
		return
	}
	if taken.Begin != nil {
		taken.Begin()
	}
	cancel := func() {}
	if taken.Parked {
		release()
		release = func() {}
	} else {
		ctx, cancel = context.WithTimeout(ctx, timing.Request)
	}
	go func() {
		defer cancel()
		encoded, err := taken.Wait(ctx)
		release()
		releaseAnswer()
		answer(encoded, err)
	}()
}
