package deputy

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
)

// A header opens each frame, in either direction. The client's principal and host follow it, and then the tenant's body.
type header struct {
	// Ticket joins an answer to its request. Zero is a ping, and its echo.
	Ticket uint64
	// Clock is the owner's: as it answers, and in a request as it was last shown.
	Clock time.Duration
	// Code is an answer's error.
	Code int16
	// Shard is a request's, and Changes says that it has a permit.
	Shard   format.Shard
	Changes bool
	// Connection is the client's, or zero, and Since is its beginning by the owner's clock.
	Connection uint64
	Since      time.Duration

	PrincipalBytes, HostBytes, BodyBytes uint32
}

const (
	// maxFrameBytes is more than a shard holds, and than a client may send.
	maxFrameBytes = 256 << 20
	// decodedRatio is about what a byte of a body takes once it is decoded, with the byte itself.
	decodedRatio = 4
)

var errDamaged = errors.New("a damaged frame")

func (h header) bytes() int { return int(h.PrincipalBytes) + int(h.HostBytes) + int(h.BodyBytes) }

// A frame is one that is to be written. release is called when it has been, or never will be.
type frame struct {
	header
	principal, host string
	body            []byte
	release         func()
}

func (f frame) write(w *bufio.Writer) {
	f.PrincipalBytes, f.HostBytes, f.BodyBytes = uint32(len(f.principal)), uint32(len(f.host)), uint32(len(f.body))
	binary.Write(w, binary.BigEndian, f.header) // w keeps its error for Flush
	w.WriteString(f.principal)
	w.WriteString(f.host)
	w.Write(f.body)
}

var framing = mesh.Framing[header]{HeaderBytes: binary.Size(header{}), MaxBodyBytes: maxFrameBytes, Parse: parseHeader}

func parseHeader(b []byte) (h header, restBytes int, err error) {
	if _, err = binary.Decode(b, binary.BigEndian, &h); err == nil && h.Shard >= format.Shards {
		err = errDamaged
	}
	return h, h.bytes(), err
}

// readRest skips what follows a header, and returns no release, if there is no memory for it.
func readRest(frames *mesh.Frames[header], h header, memory Memory, overheadBytes int) (rest []byte, release func(), err error) {
	if release = memory(overheadBytes + decodedRatio*h.bytes()); release == nil {
		return nil, nil, frames.Skip()
	}
	if rest, err = frames.Body(nil); err != nil {
		release()
		return nil, nil, err
	}
	return rest, release, nil
}

// errUnserved is for a request that no owner has answered. It is what a shard says that closes with a request in
// hand, so clients know that it may have taken effect, and every one of them looks for the coordinator and tries again.
var errUnserved = kerr.NotCoordinator

func codeOf(err error) int16 {
	if known, ok := errors.AsType[*kerr.Error](err); ok {
		return known.Code
	} else if err != nil {
		return errUnserved.Code
	}
	return 0
}

// An outbox has the frames that wait for a connection. Their charges bound it.
type outbox struct {
	mu     sync.Mutex
	frames []frame
	closed bool
	due    mesh.Bell
}

func newOutbox() *outbox { return &outbox{due: mesh.NewBell()} }

func (o *outbox) post(f frame) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		f.free()
		return
	}
	o.frames = append(o.frames, f)
	o.due.Ring()
}

func (f frame) free() {
	if f.release != nil {
		f.release()
	}
}

func (o *outbox) take(last bool) (frames []frame) {
	o.mu.Lock()
	defer o.mu.Unlock()
	frames, o.frames, o.closed = o.frames, nil, last
	return frames
}

// drain is the [mesh.Half] that writes. close must follow.
func (o *outbox) drain(ctx context.Context, conn net.Conn) {
	for w := bufio.NewWriter(conn); w.Flush() == nil && o.due.Await(ctx); {
		for _, f := range o.take(false) {
			f.write(w)
			f.free()
		}
	}
}

func (o *outbox) close() {
	for _, f := range o.take(true) {
		f.free()
	}
}
