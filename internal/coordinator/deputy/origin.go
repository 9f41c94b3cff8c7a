package deputy

import (
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
	"driftlog/internal/pause"
)

// Memory charges some bytes to the node's memory for requests. It does not wait, and returns nil if there is far too little.
type Memory func(bytes int) (release func())

// An Origin is the client's request that some requests to shards are for.
type Origin struct {
	// Permit is nil if the request changes nothing.
	Permit *pause.Permit
	Caller *auth.Session
	// Gone is closed when the client's connection ends. It also tells one connection from another.
	Gone <-chan struct{}
	// Connection is set only for the requests that a tenant judges by it. At an owner it is on that node's clock.
	Connection part.Connection
	// Final says that the client will not repeat the request. A node passes such a one on even while it is stopping.
	Final bool
	// DeputySilence is nil unless the request has come from another node.
	DeputySilence *Silence

	mu               sync.Mutex
	closed, passedOn bool
	charges          []func()
}

// Maker is the user to store with what the request makes. It is empty without authentication, or if the write version has no place for it.
func (o *Origin) Maker(writeVersion func() format.Version) string {
	if o.Caller == nil || o.Caller == auth.Unrestricted || writeVersion == nil || !writeVersion().Has(format.Quotas) {
		return ""
	}
	return o.Caller.User()
}

// Close says that the client has had its answer. What is still held is dropped, and the owners' answers are charged no more.
func (o *Origin) Close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, release := range o.charges {
		release()
	}
	o.closed, o.charges = true, nil
}

// Withdraw drops what is still held, so that the client can be refused early. It reports false, and does
// nothing, once a request has gone to another node: that one could take effect after the client's next.
func (o *Origin) Withdraw() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = o.closed || !o.passedOn
	return !o.passedOn
}

// passOn reports whether a request may go to another node, and then rules Withdraw out.
func (o *Origin) passOn() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.passedOn = o.passedOn || !o.closed
	return !o.closed
}

// keep leaves a charge standing until Close.
func (o *Origin) keep(release func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		release()
	} else {
		o.charges = append(o.charges, release)
	}
}

// abandoned reports whether the client may have gone on without an answer. A stopping node ends connections itself, and still answers on them.
func (o *Origin) abandoned(stopping bool) bool {
	select {
	case <-o.Gone:
		if !stopping {
			return true
		}
	default:
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.closed || o.Permit.Check() != nil
}

// ErrOldConnection refuses a request for the connection that it came on. It has had no
// effect. The node that has that connection closes it, and a client that is alive tries again on a new one.
var ErrOldConnection = kerr.NetworkException
