package e2e

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"driftlog/internal/format"
)

const securedUpgrade = "upgrade --sasl scram-sha-512 --super-users " + fixtureUser

// An oldBucket is a copy of the fixture of format 1.
type oldBucket struct {
	t   *testing.T
	ctx context.Context
	dir string
}

func newOldBucket(t *testing.T) oldBucket {
	return oldBucket{t, begin(t), unpack(t, "testdata/format-1.zip")}
}

func (b oldBucket) command(line string) *exec.Cmd {
	return exec.CommandContext(b.ctx, binary, append(strings.Fields(line), "--store", "file://"+b.dir)...)
}

func (b oldBucket) succeeds(line, want string) {
	b.t.Helper()
	if said, err := b.command(line).CombinedOutput(); err != nil || !strings.Contains(string(said), want) {
		b.t.Fatalf("%s says %q, %v; want %q", line, said, err, want)
	}
}

func (b oldBucket) refuses(line, want string) {
	b.t.Helper()
	wantOneLineAndExit1(b.t, b.command(line), want)
}

func TestNoNodeServesABucketOfTheFirstFormat(t *testing.T) {
	b := newOldBucket(t)
	for _, line := range []string{"node --listen 127.0.0.1:0", "node --listen 127.0.0.1:0 --sasl plain", "security show", "security set --logins password"} {
		b.refuses(line, `run "driftlog upgrade"`)
	}
	b.succeeds("user set root", "")
	b.succeeds("upgrade --no-security --dry-run --json", `"write_version":1`)
}

// Only the nodes' flags said whether a cluster of format 1 was secured.
func TestTheRaiseNeverOpensASecuredClusterByAccident(t *testing.T) {
	b := newOldBucket(t)
	b.refuses("upgrade", "--no-security")
	b.refuses("upgrade --tls-cert node.pem --tls-key node.key", "--no-security")
	b.refuses("upgrade --super-users root", "needs --sasl")
	b.refuses(securedUpgrade+" --no-security", "does not go with")
	b.succeeds(securedUpgrade+" --dry-run", fmt.Sprintf("can be raised to %d.\n", format.Newest))
	b.succeeds(securedUpgrade+" --json", `"raised":true`)
	b.succeeds("upgrade --no-security", "security is unchanged")
	b.refuses("node --listen 127.0.0.1:0", "requires authentication")
}

func TestSecurityFlagsAreRefusedOnceABucketIsRaisedWithoutThem(t *testing.T) {
	b := newOldBucket(t)
	b.succeeds("upgrade --no-security", "Raised")
	b.refuses(securedUpgrade, "does not require authentication")
}

func TestARaiseThatIsKilledIsFinishedByTheNext(t *testing.T) {
	b := newOldBucket(t)
	for delay := time.Millisecond; ; delay += delay / 4 {
		cmd := b.command(securedUpgrade)
		must(t, cmd.Start())
		kill := time.AfterFunc(delay, func() { cmd.Process.Kill() })
		err := cmd.Wait()
		if kill.Stop(); cmd.ProcessState.Exited() {
			must(t, err)
			break
		}
	}
	b.succeeds(securedUpgrade+" --json", fmt.Sprintf(`"write_version":%d`, format.Newest))
	b.succeeds("security show --json", `"super_users":["User:`+fixtureUser+`"]`)
	wantSoundBucket(b.ctx, t, "file://"+b.dir, fixtureEvents(format.Oldest))
}

func TestOfTwoRaisesAtOnceOnlyTheOneWhoseFlagsCountSaysThatItRaised(t *testing.T) {
	ctx, users := begin(t), []string{"alice", "bob"}
	for range 10 {
		b := oldBucket{t, ctx, unpack(t, "testdata/format-1.zip")}
		said, errs := make([][]byte, len(users)), make([]error, len(users))
		var runs sync.WaitGroup
		for i, user := range users {
			runs.Go(func() { said[i], errs[i] = b.command("upgrade --json --sasl plain --super-users " + user).Output() })
		}
		runs.Wait()
		recorded, err := b.command("security show --json").Output()
		must(t, errors.Join(append(errs, err)...))
		for i, user := range users {
			if strings.Contains(string(said[i]), `"raised":true,"records_security":true`) != strings.Contains(string(recorded), user) {
				t.Fatalf("the run for %s says %s, and the cluster has %s", user, said[i], recorded)
			}
		}
	}
}
