package mesh

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
)

func TestAConnectionEndsWithEitherHalfAndIsNotRedialledTooSoon(t *testing.T) {
	const refused, redialAfter = 0, time.Second
	for _, life := range []time.Duration{refused, redialAfter / 2, 3 * redialAfter} {
		synctest.Test(t, func(t *testing.T) {
			began, ended := time.Now(), time.Duration(-1)
			ours, _ := net.Pipe()
			Caller(func(context.Context, *format.Statement) (net.Conn, error) {
				if life == refused {
					return nil, net.ErrClosed
				}
				return ours, nil
			}).Connect(t.Context(), nil, Stream{
				Halves: []Half{
					func(_ context.Context, conn net.Conn) { io.Copy(io.Discard, conn) },
					func(ctx context.Context, _ net.Conn) { NewBell().Await(ctx) },
					func(context.Context, net.Conn) { time.Sleep(life) },
				},
				Ended: func() { ended = time.Since(began) }, RedialAfter: redialAfter,
			})
			if ended != life || time.Since(began) != max(life, redialAfter) {
				t.Errorf("one that lived for %v ended after %v, and could be redialled after %v", life, ended, time.Since(began))
			}
		})
	}
}

func TestFramesAreReadOrSkippedUpToTheirBound(t *testing.T) {
	frames := Sized(3).Of(strings.NewReader("\x00\x00\x00\x03one" + "\x00\x00\x00\x03two" + "\x00\x00\x00\x05three"))
	_, err := frames.Header()
	if err = errors.Join(err, frames.Skip()); err != nil {
		t.Fatal(err)
	}
	if body, err := frames.Next(nil); string(body) != "two" || err != nil {
		t.Errorf("the second is %q, %v", body, err)
	}
	if _, err := frames.Next(nil); !errors.Is(err, format.ErrDamaged) {
		t.Errorf("one that is too large gives %v", err)
	}
}
