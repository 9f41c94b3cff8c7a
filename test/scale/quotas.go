package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"driftlog/internal/tools/bench"
)

const noisyUser = "noisy"

// A noise is a load that is too much for three nodes of one core, and the quota that is meant for it.
type noise struct{ name, workload, quota string }

var noises = []noise{
	{"bytes", "producers=16 rate=400000 groups=0", "producer_byte_rate=5MB"},
	{"requests", "producers=3000 rate=100000 groups=0", "request_percentage=15"},
	{"reads", "producers=4 rate=15000 groups=300", "consumer_byte_rate=50MB"},
}

// noisyNeighbour measures a quiet user's acks alone, beside another user's flood that has a quota, and beside one that has none.
func noisyNeighbour(ctx context.Context, r *rig) error {
	for _, n := range noises {
		if r.role != "" && r.role != n.name {
			continue
		}
		err := r.compareNoise(ctx, n)
		if r.stop(); err != nil {
			return fmt.Errorf("%s: %w", n.name, err)
		}
	}
	return nil
}

func (r *rig) compareNoise(ctx context.Context, n noise) error {
	r.hasUser = true
	if err := r.startPinned(ctx, 3, 1, "--sasl", "plain", "--super-users", loginUser+";"+noisyUser); err != nil {
		return err
	}
	var p99s []bench.Figure
	for i, before := range []string{"user set --password-stdin", "quota set " + n.quota + " --for-user", "quota remove --for-user"} {
		if said, err := r.commandAs(ctx, loginUser, before+" "+noisyUser).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", before, err, said)
		}
		p99, err := r.quietP99(ctx, n, i > 0)
		if err != nil {
			return err
		}
		p99s = append(p99s, p99)
	}
	r.target(p99s[1] <= 1.2*p99s[0], "1.2", "%s: the quiet user's p99 is %.0f ms alone, %.0f beside the flood, and %.0f with %s, which is %.2f times its usual",
		n.name, p99s[0], p99s[2], p99s[1], n.quota, p99s[1]/p99s[0])
	return nil
}

// commandAs yields the processor to the quiet user's clients and the store, whose cores it shares.
func (r *rig) commandAs(ctx context.Context, user, line string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "nice", append([]string{"-n", "19", r.binary}, strings.Fields(line)...)...)
	cmd.Env = append(r.Environment(user), "DRIFTLOG_BROKERS="+strings.Join(r.Seeds(), ","),
		"DRIFTLOG_USER="+user, "DRIFTLOG_PASSWORD="+loginPassword, "DRIFTLOG_SASL_MECHANISM=plain")
	cmd.Stdin = strings.NewReader(loginPassword)
	return cmd
}

// quietP99 has any flood begin with the measured window, so that its onset counts.
func (r *rig) quietP99(ctx context.Context, n noise, flooded bool) (bench.Figure, error) {
	const window = 20 * time.Second
	moved := func(way string) float64 {
		return r.sum(fmt.Sprintf("driftlog_user_%s_bytes_total{user=%q}", way, noisyUser)) / 1e6 / window.Seconds()
	}
	produced, consumed := moved("produced"), moved("consumed")
	target := bench.Target{Security: []kgo.Opt{kgo.SASL(plain.Auth{User: loginUser, Pass: loginPassword}.AsMechanism())}}
	if flooded {
		target.Disturb = func(window context.Context) error {
			fields := " stock_clients=true max_buffered_mib=1024 warmup=0s duration=2m partitions=16 topic_config.retention.ms=10000 " + n.workload
			said, _ := r.commandAs(window, noisyUser, "bench -w baseline"+strings.ReplaceAll(fields, " ", " --set ")).CombinedOutput()
			if window.Err() == nil {
				return errors.New("the flood ended early: " + string(said))
			}
			r.printf("%s: the flood wrote %.0f MB/s and read %.0f", n.name, moved("produced")-produced, moved("consumed")-consumed)
			return nil
		}
	}
	t, err := r.try(ctx, target, "rate=1500", "producers=100", "partitions=16", "groups=1", "warmup=3s", fmt.Sprint("duration=", window))
	if err != nil {
		return 0, err
	}
	return t.Ack.P99, t.Err()
}
