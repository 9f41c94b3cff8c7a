package store

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// blighted never serves the keys that begin with "bad".
type blighted struct {
	*Memory
	silent bool
}

func (b blighted) Get(ctx context.Context, key string, r Range) ([]byte, error) {
	if !strings.HasPrefix(key, "bad") {
		return b.Memory.Get(ctx, key, r)
	}
	if b.silent {
		<-ctx.Done()
	}
	return nil, errors.New("403")
}

func TestImpatientRequestsAreGivenUpAndMakeRoomForOthersBeforeThat(t *testing.T) {
	for _, silent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			d := NewDriver(blighted{NewMemory(), silent}, DriverOptions{})
			get := func(class Class, key string) Pending {
				return Impatient(d).Start(t.Context(), Request{Op: Get, Class: class, Key: key})
			}
			began := time.Now()
			var doomed []Pending
			for i := range maxRequests[Collect] {
				doomed = append(doomed, get(Collect, fmt.Sprint("bad", i)))
			}
			time.Sleep(time.Millisecond)
			get(Flush, "good").Wait() // which shows that the store works
			if err := get(Collect, "good").Wait().Err; err != nil || time.Since(began) > patience/2 {
				t.Errorf("another request took %v, and gave %v", time.Since(began), err)
			}
			for _, p := range doomed {
				if result := p.Wait(); !errors.Is(result.Err, ErrGivenUp) || result.Found || time.Since(began) > patience+time.Second {
					t.Errorf("got %+v after %v", result, time.Since(began))
				}
			}
		})
	}
}
