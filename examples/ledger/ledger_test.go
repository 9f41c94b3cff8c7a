package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

var otherBrokers = flag.String("brokers", "", "test the test: run it against these brokers, such as Apache Kafka's")

// A terminal is a running program, and what it prints.
type terminal struct {
	*exec.Cmd
	t     *testing.T
	input io.WriteCloser
	lines *bufio.Scanner
}

func start(ctx context.Context, t *testing.T, command ...string) *terminal {
	term := &terminal{Cmd: exec.CommandContext(ctx, command[0], command[1:]...), t: t}
	output, err := term.StdoutPipe()
	must(t, err)
	term.input, err = term.StdinPipe()
	must(t, err)
	term.Stderr, term.lines = term.Stdout, bufio.NewScanner(output)
	must(t, term.Start())
	t.Cleanup(func() { _ = term.Wait() }) // the end of ctx has killed it
	return term
}

func (term *terminal) readUntil(text string) (said string) {
	term.t.Helper()
	for !strings.Contains(said, text) {
		if !term.lines.Scan() {
			term.t.Fatalf("%v ended without saying %q:\n%s", term.Args, text, said)
		}
		said += term.lines.Text() + "\n"
	}
	return said
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryTransferIsAppliedOnceWhateverIsKilled(t *testing.T) {
	dir := t.TempDir()
	if said, err := exec.Command("go", "build", "-o", dir, ".", "driftlog/cmd/driftlog").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	brokers, killNode := *otherBrokers, func(string) {}
	if brokers == "" {
		dev := start(ctx, t, filepath.Join(dir, "driftlog"), "dev", "--port=0", "--dir", t.TempDir())
		defer func() { _ = dev.Process.Signal(os.Interrupt); _ = dev.Wait() }()
		welcome := dev.readUntil("Ctrl-C")
		brokers = regexp.MustCompile(`connect to (\S+)`).FindStringSubmatch(welcome)[1]
		killNode = func(name string) {
			pid, _ := strconv.Atoi(regexp.MustCompile(name + ` +pid (\d+)`).FindStringSubmatch(welcome)[1])
			must(t, syscall.Kill(pid, syscall.SIGKILL))
			dev.readUntil(name + " ended")
		}
	}
	ledger := func(command string) *terminal {
		return start(ctx, t, filepath.Join(dir, "ledger"), "-brokers", brokers, command)
	}

	pay, paid := ledger("pay"), make(chan int, 1)
	paying, stopPaying := context.WithCancel(ctx)
	defer stopPaying()
	go func() {
		count := 0
		for ; paying.Err() == nil; count++ {
			fmt.Fprintln(pay.input, "alice bob 3\nbob carol 1")
			time.Sleep(10 * time.Millisecond)
		}
		pay.input.Close()
		paid <- count
	}()

	for range 3 {
		killed := ledger("run")
		killed.readUntil("transfers applied")
		time.Sleep(150 * time.Millisecond) // into its next transaction
		must(t, killed.Process.Kill())
	}
	zombie := ledger("run")
	zombie.readUntil("transfers applied")
	must(t, zombie.Process.Signal(syscall.SIGSTOP))
	last := ledger("run")
	last.readUntil("transfers applied")
	must(t, zombie.Process.Signal(syscall.SIGCONT))
	if err := zombie.Wait(); err == nil || ctx.Err() != nil {
		t.Fatalf("a run that was fenced should fail: %v, %v", err, ctx.Err())
	}
	killNode("node-2")
	killNode("node-3")

	stopPaying()
	count := <-paid
	must(t, pay.Wait())
	last.readUntil(fmt.Sprint(2*count, " transfers applied"))
	got := strings.Join(strings.Fields(ledger("show").readUntil("carol")), " ")
	if want := fmt.Sprint(applied, " ", 2*count, " alice ", -3*count, " bob ", 2*count, " carol ", count); got != want {
		t.Errorf("the ledger shows %q, and should show %q", got, want)
	}
}
