//go:build clients

package clients

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// kcat has no driver, because it cannot say which event an ack is for.
func TestKcatProducesAndResumesAcrossANodesDeath(t *testing.T) {
	inEachRole(t, func(t *testing.T, s shape, victim role) {
		r := newRig(t, manyPartitions, s)
		r.wantMatch(r.kcat("", "-L"), fmt.Sprintf(`topic "%s" with %d partitions`, r.name, manyPartitions))
		r.wantKcatRoundTrip(loadOf("early", eventsPerLoad))
		dead := victim(r)
		dead.Kill()
		// librdkafka dials its first seed while it is still adding the others. If that one has refused by then, all the
		// brokers that it knows are down, and kcat exits before it has reached any node.
		r.brokers = append(slices.DeleteFunc(r.brokers, func(seed string) bool { return seed == dead.KafkaAddr }), dead.KafkaAddr)
		r.wantKcatRoundTrip(loadOf("late", eventsPerLoad))
	})
}

func TestKcatUsesEveryCodec(t *testing.T) {
	r := newRig(t, 1)
	for _, codec := range allCodecs {
		r.wantKcatRoundTrip(loadOf(codec, 100), "-z", codec)
	}
	r.wantCodecsNamedByKeys(100 * len(allCodecs))
}

// wantKcatRoundTrip produces a load, and checks that the group reads that and nothing else.
func (r *rig) wantKcatRoundTrip(load Load, producerArgs ...string) {
	r.Helper()
	var sent []string
	for n := range load.Count {
		sent = append(sent, load.Key(n)+" "+load.Value(load.Key(n))+"\n")
	}
	r.kcat(strings.Join(sent, ""), append(producerArgs, "-P", "-t", r.name, "-K", " ", "-X", "enable.idempotence=true")...)
	output := r.kcat("", "-G", r.name, "-X", "auto.offset.reset=earliest", "-e", "-q", "-f", "%k %s\n", r.name)
	slices.Sort(sent)
	if read := slices.Sorted(strings.Lines(output)); !slices.Equal(read, sent) {
		r.Fatalf("kcat read %d events, which are not the %d of load %q", len(read), len(sent), load.Name)
	}
}

func (r *rig) kcat(input string, args ...string) string {
	r.Helper()
	return r.run(exec.CommandContext(r.ctx, "kcat", append([]string{"-b", strings.Join(r.seeds(), ",")}, args...)...), input)
}

// run returns what a command printed, and fails the test unless it exits with 0.
func (r *rig) run(cmd *exec.Cmd, input string) string {
	r.Helper()
	var log strings.Builder
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &log
	output, err := cmd.Output()
	if err != nil {
		r.Errorf("%v: %v\n%s", cmd, err, output)
		r.logIfFailed("the command", log.String())
		r.FailNow()
	}
	return string(output)
}
