package bench

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// RecommendedOptions are the short timeouts with which failovers are measured. A lane is taken over in about a second, but a
// stock client that no other node can nudge waits 20 s for a silent one. They make an overload worse, so users
// are no longer advised to set them: see test/chaos/README.md.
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

// quickBackoff is 25 to 50 ms at first and never over 250 ms.
func quickBackoff(failures int) time.Duration {
	limit := time.Duration(min(max(failures, 1), 5)) * 50 * time.Millisecond
	return limit/2 + rand.N(limit/2)
}

// seeds are for the client with a number.
func (r *run) seeds(doors []string, number int) []string {
	if len(doors) == 0 {
		return r.Brokers
	}
	return []string{doors[number%len(doors)]}
}

func (r *run) newClient(options ...kgo.Opt) (*kgo.Client, error) {
	all := []kgo.Opt{kgo.SeedBrokers(r.Brokers...)}
	all = append(all, r.Security...)
	if !r.StockClients {
		all = append(all, RecommendedOptions()...)
		// Or a broker that dies during a connection's first request, with no reset, is taken for a missing password.
		all = append(all, kgo.AlwaysRetryEOF(), kgo.DisableClientMetrics())
	}
	return kgo.NewClient(append(all, options...)...)
}
