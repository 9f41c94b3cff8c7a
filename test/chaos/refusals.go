package chaos

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// inARow is longer than any pause between a member's attempts, and atOnce is shorter than the least.
	inARow, atOnce = time.Second, 20 * time.Millisecond
)

// refusals allow for one fault of franz-go's, which TestAFranzGoMemberGivesUpIfTwoBrokersRefuseIt pins. A classic member
// that is refused twice in a row while it looks for its coordinator leaves its group, before any living node has heard from it.
// It would retry a timeout, so the second refusal passes for one. One node's death is met as a stock client meets it.
// That saves the member only if the refusal that is hidden is the first of its two tries, since any failure of the second ends it.
type refusals struct {
	mu   sync.Mutex
	last map[string]time.Time // by address
}

// memberDialer is the plain one for a member of the consumer protocol, which retries every refusal.
func memberDialer(serverSide bool) dialer {
	if serverSide {
		return dialDirectly
	}
	r := &refusals{last: map[string]time.Time{}}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialDirectly(ctx, network, address)
		if failure, ok := errors.AsType[*net.OpError](err); ok && errors.Is(err, syscall.ECONNREFUSED) && r.isSecond(address, time.Now()) {
			failure.Err = timeout{failure.Err}
		}
		return conn, err
	}
}

// isSecond notes a refusal. The member may by chance pick the same node for both of its tries, and makes no pause between them.
func (r *refusals) isSecond(address string, now time.Time) (second bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for other, at := range r.last {
		second = second || now.Sub(at) < atOnce || other != address && now.Sub(at) < inARow
	}
	r.last[address] = now
	return second
}

type timeout struct{ error }

func (t timeout) Unwrap() error { return t.error }
func (timeout) Timeout() bool   { return true }
