package remote

import (
	"context"
	"sync"
)

// A Digest is the checksum of one request's body, which all its attempts share. A nil one keeps nothing.
type Digest struct {
	once sync.Once
	sum  uint64
}

type digestKey struct{}

// WithDigest has a put keep its body's checksum in d, or take it from there.
func WithDigest(ctx context.Context, d *Digest) context.Context {
	return context.WithValue(ctx, digestKey{}, d)
}

// DigestIn is nil for a put that is no attempt of a driver's.
func DigestIn(ctx context.Context) *Digest {
	d, _ := ctx.Value(digestKey{}).(*Digest)
	return d
}

// Of calls checksum only the first time.
func (d *Digest) Of(body [][]byte, checksum func([][]byte) uint64) uint64 {
	if d == nil {
		return checksum(body)
	}
	d.once.Do(func() { d.sum = checksum(body) })
	return d.sum
}
