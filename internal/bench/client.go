package bench

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// RecommendedOptions are the franz-go settings to use with Driftlog. A lane is taken over in about
// a second, but a stock client waits 20 s for a silent node, 5 s between metadata requests and
// up to 5 s between retries.
func RecommendedOptions() []kgo.Opt {
	return []kgo.Opt{
		// A produce request is given up after the sum of these two; most others after the overhead.
		kgo.ProduceRequestTimeout(500 * time.Millisecond),
		kgo.RequestTimeoutOverhead(750 * time.Millisecond),
		kgo.DialTimeout(time.Second),
		kgo.MetadataMinAge(100 * time.Millisecond),
		kgo.RetryBackoffFn(quickBackoff),
		// The stock 20 would now be used up in 4 s, and a member whose heartbeat gives up makes
		// its group rebalance. Time limits retries instead: the session timeout, or 30 s.
		kgo.RequestRetries(math.MaxInt32),
		kgo.FetchMaxWait(500 * time.Millisecond),
		// One segment can hold more of a hot partition than the stock 1 MiB.
		kgo.FetchMaxPartitionBytes(8 << 20),
	}
}

// Patient wraps the dial function of a franz-go group member. franz-go retries a dial that times
// out, but if two in a row are refused while it looks for its coordinator, as when several nodes
// have just stopped, it leaves its group and makes that rebalance. So refusals pass for timeouts.
func Patient(dial func(ctx context.Context, network, address string) (net.Conn, error)) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if failure, ok := errors.AsType[*net.OpError](err); ok && errors.Is(err, syscall.ECONNREFUSED) {
			failure.Err = passing{failure.Err}
		}
		return conn, err
	}
}

type passing struct{ error }

func (p passing) Unwrap() error { return p.error }
func (passing) Timeout() bool   { return true }

// quickBackoff is 25 to 50 ms at first and never over 250 ms.
func quickBackoff(failures int) time.Duration {
	limit := time.Duration(min(max(failures, 1), 5)) * 50 * time.Millisecond
	return limit/2 + rand.N(limit/2)
}

func (r *run) newClient(options ...kgo.Opt) (*kgo.Client, error) {
	all := []kgo.Opt{kgo.SeedBrokers(r.Brokers...), kgo.DisableClientMetrics()}
	all = append(all, r.Security...)
	if !r.StockClients {
		all = append(all, RecommendedOptions()...)
		// Or a broker that dies during a connection's first request, with no reset, is taken for a missing password.
		all = append(all, kgo.AlwaysRetryEOF())
	}
	return kgo.NewClient(append(all, options...)...)
}
