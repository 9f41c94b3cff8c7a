package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"driftlog/internal/tools/localcluster"
)

// A dev is a running "driftlog dev", as seen from its terminal.
type dev struct {
	*exec.Cmd
	t        *testing.T
	lines    *bufio.Scanner
	welcome  string
	keyboard io.Writer
}

func startDev(ctx context.Context, t *testing.T, dir string, flags ...string) *dev {
	d := &dev{t: t, Cmd: exec.CommandContext(ctx, binary, "dev", "--nodes=2", "--port=0", "--dir", dir, "--latency", quickStore.String())}
	d.Args = append(d.Args, flags...)
	out, err := d.StdoutPipe()
	must(t, err)
	d.keyboard, err = d.StdinPipe()
	must(t, err)
	d.Stderr, d.lines = d.Stdout, bufio.NewScanner(out)
	must(t, d.Start())
	d.welcome = d.readUntil("Ctrl-C")
	return d
}

func (d *dev) readUntil(text string) (said string) {
	d.t.Helper()
	for !strings.Contains(said, text) {
		if !d.lines.Scan() {
			d.t.Fatalf("dev ended without saying %q:\n%s", text, said)
		}
		said += d.lines.Text() + "\n"
	}
	return said
}

// printed returns what the pattern's group matches, at each place in the welcome.
func (d *dev) printed(pattern string) (found []string) {
	d.t.Helper()
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(d.welcome, -1) {
		found = append(found, match[1])
	}
	if len(found) == 0 {
		d.t.Fatalf("nothing matches %s in:\n%s", pattern, d.welcome)
	}
	return found
}

func (d *dev) brokers() []string { return d.printed(`connect to (\S+)`) }

func (d *dev) childrenAreGone() error {
	for _, address := range d.printed(`http://([0-9.:]+)`) {
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			return fmt.Errorf("a child still listens on %s", address)
		}
	}
	return nil
}

func (d *dev) interrupt() {
	d.t.Helper()
	must(d.t, d.Process.Signal(os.Interrupt))
	said := d.readUntil("Stopped")
	for d.lines.Scan() {
		said += d.lines.Text() + "\n"
	}
	if err := d.Wait(); err != nil {
		d.t.Fatalf("dev ended with %v:\n%s", err, said)
	}
	must(d.t, d.childrenAreGone())
}

func TestDevStopsOnCtrlCAndStartsAgainWithItsData(t *testing.T) {
	ctx, dir := begin(t), t.TempDir()
	first := startDev(ctx, t, dir)
	payments := createTopic(ctx, t, first.brokers(), "payments", 8)
	payments.produce(ctx, first.brokers(), 80)
	first.interrupt()

	second := startDev(ctx, t, dir)
	payments.audit(ctx, second.brokers())
	second.interrupt()
}

func TestWhatDevSuggestsWorksAndADeadNodeComesBack(t *testing.T) {
	ctx := begin(t)
	d := startDev(ctx, t, t.TempDir())
	for _, command := range d.printed(`(?m)^  (.*(?:topic create|produce) .*)$`) {
		if said, err := exec.CommandContext(ctx, "sh", "-c", command).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", command, err, said)
		}
	}
	for _, name := range []string{"node-1", "door-1"} {
		pid, err := strconv.Atoi(d.printed(name + ` +pid (\d+)`)[0])
		must(t, err)
		must(t, syscall.Kill(pid, syscall.SIGKILL))
		d.readUntil(name + " ended")

		consumer := connect(t, d.printed(name+` +pid \d+ +(\S+)`)) // its only seed is the process that was killed
		consumer.AddConsumeTopics("payments")
		if events := receive(ctx, t, consumer); string(events[0].Value) != "hello" {
			t.Fatalf("read %q", events[0].Value)
		}
	}
	d.interrupt()
}

func TestDevSaysWhatToDoAboutAPortInUse(t *testing.T) {
	ctx := begin(t)
	squatter, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer squatter.Close()
	port := fmt.Sprint(squatter.Addr().(*net.TCPAddr).Port)
	wantOneLineAndExit1(t, exec.CommandContext(ctx, binary, "dev", "--port", port, "--dir", t.TempDir()), "--port")
}

func TestDevDoesWithoutADoorIfOneOfItsPortsIsTaken(t *testing.T) {
	ctx := begin(t)
	unused, err := startCluster(ctx, t, localcluster.Config{InMemory: true}).NewDoor(0)
	must(t, err)
	port := netip.MustParseAddrPort(unused.KafkaAddr).Port()
	squatter, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port+108))
	must(t, err)
	defer squatter.Close()
	d := startDev(ctx, t, t.TempDir(), "--port", fmt.Sprint(port))
	d.printed(`(Clients will connect to the nodes).*` + squatter.Addr().String())
	createTopic(ctx, t, []string{unused.KafkaAddr}, "payments", 2).produce(ctx, []string{unused.KafkaAddr}, 2)
	d.interrupt()
}

func TestTheDemoLosesNothingWhenANodeIsKilled(t *testing.T) {
	ctx := begin(t)
	d := startDev(ctx, t, t.TempDir(), "--demo")
	tally := func() (acknowledged, checked int) {
		said := d.readUntil(" lost\n")
		line := strings.ReplaceAll(said[strings.LastIndex(said[:len(said)-1], "\n")+1:], ",", "")
		var waiting int
		if _, err := fmt.Sscanf(line, "%d acknowledged %d read by both groups %d on their way 0 lost", &acknowledged, &checked, &waiting); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		return acknowledged, checked
	}
	before, _ := tally()
	fmt.Fprintln(d.keyboard, "k")
	d.readUntil("Starting it again")
	after, checked := tally()
	for checked <= max(before, after) {
		_, checked = tally()
	}
	for _, site := range d.printed(`node-\d+ .* (http://\S+)`) { // so that the killed one is seen to be back
		eventually(ctx, t, func() error { _, err := get(ctx, site+"/readyz"); return err })
	}
	d.interrupt()
}
