package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"

	"driftlog/internal/door"
)

// Free ports are drawn from below the range that kernels give to outgoing connections, or one of
// those could take a node's port while the node is down.
const (
	lowestFreePort = 10_000
	freePortPairs  = 3_190 // up to 16,384, where some systems start that range
	maxPortDraws   = 1000

	// A door's ports are too many to find among those. They are one of some blocks that end where Linux starts that range.
	lowestDoorBlock = 20_000
	doorBlockPorts  = 1 + door.Ports // the first is the lock
	doorBlocks      = (32_768 - lowestDoorBlock) / doorBlockPorts
)

// ErrPortInUse is returned for a port that the caller asked for.
var ErrPortInUse = errors.New("another program is listening there")

// ports hands out even ports, and holds the odd one above each as a lock: clusters in other
// processes then leave the even port alone, even while nothing listens on it.
type ports struct {
	mu    sync.Mutex
	locks []net.Listener
	door  int // the first port of a door that the caller chose, or 0
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// address returns the loopback address of port, or of a free one if port is 0.
func (p *ports) address(port int) (string, error) {
	if port != 0 {
		return loopback(port), checkFree(port)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	var err error
	for range maxPortDraws {
		port = lowestFreePort + 2*rand.IntN(freePortPairs)
		if p.door != 0 && port+1 >= p.door && port < p.door+door.Ports {
			continue
		}
		var lock net.Listener
		if lock, err = net.Listen("tcp", loopback(port+1)); err != nil {
			continue
		}
		if err = checkFree(port); err == nil {
			p.locks = append(p.locks, lock)
			return loopback(port), nil
		}
		lock.Close()
	}
	return "", fmt.Errorf("found no free port: %v", err)
}

// doorAddress returns the loopback address of port, or of the first of a free block if port is 0.
func (p *ports) doorAddress(port int) (string, error) {
	if port != 0 {
		return loopback(port), nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, block := range rand.Perm(doorBlocks) {
		port = lowestDoorBlock + block*doorBlockPorts
		if lock, err := net.Listen("tcp", loopback(port)); err == nil {
			p.locks = append(p.locks, lock)
			return loopback(port + 1), nil
		}
	}
	return "", errors.New("found no free ports for a door")
}

// checkFree dials rather than listens: a child that is being forked meanwhile would keep a copy of
// the listener, and so the port, for a moment after Close.
func checkFree(port int) error {
	conn, err := net.DialTimeout("tcp", loopback(port), probeTimeout)
	if err != nil {
		return nil
	}
	conn.Close()
	return fmt.Errorf("cannot use %s: %w", loopback(port), ErrPortInUse)
}

func (p *ports) free() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, lock := range p.locks {
		lock.Close()
	}
	p.locks = nil
}
