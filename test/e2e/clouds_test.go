//go:build clouds

package e2e

import (
	"context"
	"errors"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/tools/localcluster"
	"driftlog/test/emulators"
)

func init() { emulators.UseCredentials() }

// A cloud is an emulator behind a front.
type cloud struct {
	*emulators.Front
	t   *testing.T
	ctx context.Context
	// bucket goes past the front.
	bucket store.Bucket
}

func onEachCloud(t *testing.T, test func(*testing.T, cloud)) {
	t.Parallel()
	for name, start := range emulators.All {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := start(t)
			ctx, cancel := context.WithTimeout(t.Context(), 4*patience) // for as many faults as several other tests have
			defer cancel()
			test(t, cloud{emulators.NewFront(t, server), t, ctx, server.Open(t, "log")})
		})
	}
}

func (c cloud) flags() []string {
	return []string{"--store-endpoint=" + c.Options.S3Endpoint, "--s3-kms-key=" + c.Options.S3KMSKey}
}

func (c cloud) start(nodes int) *localcluster.Cluster {
	return startCluster(c.ctx, c.t, localcluster.Config{Nodes: nodes, StoreURL: c.URL + "/log", Node: localcluster.Options{Flags: c.flags()}})
}

// run expects a command on the bucket to succeed, and to print something.
func (c cloud) run(line, want string) {
	c.t.Helper()
	cmd := exec.CommandContext(c.ctx, binary, slices.Concat(strings.Fields(line), []string{"--store", c.URL + "/log"}, c.flags())...)
	cmd.Stdin = strings.NewReader(rootPassword)
	if said, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(said), want) {
		c.t.Fatalf("driftlog %s: %v, and it should say %q:\n%s", line, err, want, said)
	}
}

// awaitCollection returns once a segment has been packed and deleted, which takes listings and bulk deletes.
func (c cloud) awaitCollection(segments []store.Object) {
	eventually(c.ctx, c.t, func() error {
		for _, segment := range segments {
			if _, err := c.bucket.Get(c.ctx, segment.Key, store.Range{Length: 1}); errors.Is(err, store.ErrNotFound) {
				return nil
			}
		}
		time.Sleep(10 * poll)
		return errors.New("none of the first segments has been deleted")
	})
}

func TestEmulatorsLoseNothingThroughFaults(t *testing.T) {
	onEachCloud(t, func(t *testing.T, c cloud) {
		ctx, cluster := c.ctx, c.start(3)
		payments := createTopic(ctx, t, cluster.Brokers(), "payments", 8)
		traffic := startLoad(ctx, payments, cluster.Brokers())
		traffic.waitForProgress(ctx)
		first, err := c.bucket.List(ctx, "segments/0", "", 5)
		must(t, err)

		c.Unwell.Store(true)
		began := time.Now()
		survive := func(what string) {
			for rounds := c.Rounds(); c.Rounds() < rounds+2; {
				traffic.waitForProgress(ctx)
			}
			t.Logf("%v: %d events acknowledged after %s", time.Since(began).Round(time.Second), len(payments.acknowledged()), what)
		}
		survive("errors, lost answers, late writes and a proxy's pages")

		victim := ownerOf(ctx, t, cluster, payments.name)
		victim.Kill()
		survive("the owner was killed")
		must(t, victim.Restart(ctx))

		victim = ownerOf(ctx, t, cluster, payments.name)
		others := slices.DeleteFunc(cluster.Brokers(), func(address string) bool { return address == victim.KafkaAddr })
		victim.Pause()
		time.Sleep(3 * time.Second) // or the next client may be sent to it, and wait out its timeout
		payments.produce(ctx, others, 100)
		victim.Resume()
		survive("the owner was frozen until another had taken over")

		c.Down.Store(true)
		time.Sleep(3 * time.Second) // the length of the fault
		c.Down.Store(false)
		survive("an outage")
		c.awaitCollection(first)

		cluster.KillNodes()
		traffic.stop()
		replaceNodes(ctx, t, cluster, 2)
		traffic.audit(ctx, cluster.Brokers())
		c.Unwell.Store(false)
		c.run("verify", "")
		if strings.HasPrefix(c.URL, "gs:") && c.BusyKeys.Load() == 0 {
			t.Error("no upload met the limit for a key")
		}
	})
}

func TestEmulatorsServeEveryCommand(t *testing.T) {
	onEachCloud(t, func(t *testing.T, c cloud) {
		c.run("doctor", "one winner in each of")
		ctx, cluster := c.ctx, c.start(1)
		payments := createTopic(ctx, t, cluster.Brokers(), "payments", 2)
		payments.produce(ctx, cluster.Brokers(), 100)
		must(t, cluster.Nodes()[0].Terminate())

		c.run("user set ada --password-stdin", "")
		c.run("audit", "ada")
		c.run("security show", "")
		c.run("upgrade", "")
		c.run("verify", "")
		c.run("recover --no-security --reuse-offsets --yes", "payments")
		replaceNodes(ctx, t, cluster, 1)
		if held := payments.audit(ctx, cluster.Brokers()); held != 100 {
			t.Errorf("the recovered topic has %d events, not 100", held)
		}
	})
}
