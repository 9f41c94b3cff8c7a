package localcluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func startScript(t *testing.T, script string, cpus ...int) *Process {
	p := &Process{
		Name: "script", LogPath: filepath.Join(t.TempDir(), "log"),
		Options: Options{Binary: "sh", Flags: []string{"-c", script}, CPUs: cpus},
	}
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	return p
}

func waitForStatus(p *Process, want string) {
	for {
		if status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Pid())); strings.Contains(string(status), want) {
			return
		}
		time.Sleep(readyPoll)
	}
}

func TestAProcessThatExitsEarlyIsExplainedByItsLastLine(t *testing.T) {
	err := startScript(t, "echo starting; echo 'driftlog: no such bucket' >&2; exit 1").WaitReady(t.Context())
	if err == nil || !strings.Contains(err.Error(), "script ended (exit status 1): no such bucket (") {
		t.Fatalf("got %v", err)
	}
}

func TestAPausedProcessCanBeTerminatedAndStartedAgain(t *testing.T) {
	p := startScript(t, "exec sleep 600")
	if p.Start() == nil {
		t.Fatal("it started twice")
	}
	p.Pause()
	waitForStatus(p, "(stopped)")
	if err := p.Terminate(); err == nil || !strings.Contains(err.Error(), "terminated") {
		t.Fatalf("got %v", err)
	}
	if err := p.Start(); err != nil || !p.Running() {
		t.Fatalf("it did not start again: %v", err)
	}
}

func TestPinningBindsOnlyThatProcess(t *testing.T) {
	var ours, pinned, next unix.CPUSet
	err := unix.SchedGetaffinity(0, &ours)
	cpu := 0
	for err == nil && !ours.IsSet(cpu) {
		cpu++
	}
	err = errors.Join(err,
		unix.SchedGetaffinity(startScript(t, "exec sleep 600", cpu).Pid(), &pinned),
		unix.SchedGetaffinity(startScript(t, "exec sleep 600").Pid(), &next))
	if err != nil || pinned.Count() != 1 || !pinned.IsSet(cpu) || next != ours {
		t.Fatalf("the pinned one has %d cores, and the next %d of %d: %v", pinned.Count(), next.Count(), ours.Count(), err)
	}
}

func TestAPortThatIsTakenIsRefused(t *testing.T) {
	listener, err := net.Listen("tcp", loopback(0))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, err = Start(t.Context(), Config{Dir: t.TempDir(), StorePort: listener.Addr().(*net.TCPAddr).Port})
	if !errors.Is(err, ErrPortInUse) {
		t.Fatalf("got %v", err)
	}
}
