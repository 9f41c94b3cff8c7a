package store

import (
	"errors"
	"fmt"
)

// ErrMisconfigured marks a failure that waiting will not mend: a wrong URL, bucket, region or
// credential, or a store that Driftlog cannot safely run on. Such an error is one line that says
// what to do. It ends a start-up; once a node runs, it is retried like any other.
var ErrMisconfigured = errors.New("cannot use the store")

// Misconfigured returns an [ErrMisconfigured] with that line.
func Misconfigured(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrMisconfigured, fmt.Sprintf(format, args...))
}
