package door

import "golang.org/x/sys/unix"

// hangUpEvent is the end of a stream, even behind unread bytes.
const hangUpEvent = unix.POLLRDHUP
