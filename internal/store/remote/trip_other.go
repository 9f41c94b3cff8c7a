//go:build !linux

package remote

import (
	"net"
	"time"
)

// sinceLastData is known only on Linux.
func sinceLastData(net.Conn) time.Duration { return 0 }
