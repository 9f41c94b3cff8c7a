//go:build !linux

package door

import "golang.org/x/sys/unix"

const hangUpEvent = unix.POLLHUP
