package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// stopGrace is well beyond the 2 s that a node may take to exit.
	stopGrace    = 10 * time.Second
	readyTimeout = time.Minute
	readyPoll    = 10 * time.Millisecond
	probeTimeout = 2 * time.Second
	logTailBytes = 4 << 10
)

// Options are the caller's additions to how a process is run.
type Options struct {
	Binary string   // in place of Config.Binary
	Flags  []string // come last, and so override the cluster's own
	Env    []string // such as "GOMAXPROCS=2"
	CPUs   []int    // the cores to pin it to, on Linux
}

// A Process is a child that can be started again and again, with the same addresses and log.
// Its methods are safe for concurrent use, and its Options may be changed while it is down.
type Process struct {
	Options
	Name    string
	LogPath string

	args, env []string
	readyURL  string

	mu     sync.Mutex
	latest *run
}

// A run is one life of a Process.
type run struct {
	process *os.Process // nil before the first start
	exited  chan struct{}
	err     error // why it exited; nil for status 0
}

func (p *Process) current() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.latest == nil {
		p.latest = &run{exited: make(chan struct{})}
		close(p.latest.exited)
	}
	return p.latest
}

// Start starts a process that is down, and does not wait for it to be ready.
func (p *Process) Start() error {
	previous := p.current()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.latest != previous || previous.alive() {
		return fmt.Errorf("%s is running already", p.Name)
	}
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.Binary, slices.Concat(p.args, p.Flags)...)
	cmd.Env, cmd.Stdout, cmd.Stderr = slices.Concat(p.env, p.Env), log, log
	next := &run{exited: make(chan struct{})}
	started := make(chan error)
	go next.live(cmd, p.CPUs, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.latest = next
	return nil
}

// live keeps a thread to itself: a child inherits its cores from the thread that started it, and
// is killed when that thread ends.
func (r *run) live(cmd *exec.Cmd, cpus []int, started chan<- error) {
	runtime.LockOSThread()
	err := startChild(cmd, cpus)
	r.process = cmd.Process
	started <- err
	if err == nil {
		r.err = cmd.Wait()
		close(r.exited)
	}
}

func (r *run) alive() bool {
	select {
	case <-r.exited:
		return false
	default:
		return true
	}
}

func (r *run) signal(signal syscall.Signal) {
	if r.alive() {
		_ = r.process.Signal(signal) // fails only if it has just exited
	}
}

// Running is true for a paused process too.
func (p *Process) Running() bool { return p.current().alive() }

// Exited is closed when the latest run has ended.
func (p *Process) Exited() <-chan struct{} { return p.current().exited }

// Pid is that of the latest run, or 0 before the first.
func (p *Process) Pid() int {
	if r := p.current(); r.process != nil {
		return r.process.Pid
	}
	return 0
}

// Pause sends SIGSTOP.
func (p *Process) Pause() { p.current().signal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() { p.current().signal(syscall.SIGCONT) }

// Kill sends SIGKILL, and waits for the end.
func (p *Process) Kill() {
	r := p.current()
	r.signal(syscall.SIGKILL)
	<-r.exited
}

// Terminate sends SIGTERM and waits, with SIGKILL as the last resort. It returns nil for exit status 0.
func (p *Process) Terminate() error {
	r := p.current()
	r.signal(syscall.SIGTERM)
	r.signal(syscall.SIGCONT)
	defer time.AfterFunc(stopGrace, func() { r.signal(syscall.SIGKILL) }).Stop()
	return p.wait(r)
}

// Wait waits for the latest run to end. It returns nil for exit status 0.
func (p *Process) Wait() error { return p.wait(p.current()) }

func (p *Process) wait(r *run) error {
	<-r.exited
	if exit, ok := errors.AsType[*exec.ExitError](r.err); ok && !exit.Exited() {
		// A signal ended it, so its last words are about something else.
		return fmt.Errorf("%s ended (%w)", p.Name, r.err)
	}
	if r.err != nil {
		return fmt.Errorf("%s ended (%w): %s", p.Name, r.err, p.lastWords())
	}
	return nil
}

// Restart kills the process if it runs, starts it, and waits until it is ready.
func (p *Process) Restart(ctx context.Context) error {
	p.Kill()
	if err := p.Start(); err != nil {
		return err
	}
	return p.WaitReady(ctx)
}

// WaitReady waits until the process serves. If it exits first, the error has its last words.
func (p *Process) WaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for !p.Ready(ctx) {
		select {
		case <-p.Exited():
			if err := p.Wait(); err != nil {
				return err
			}
			return errors.New(p.Name + " is not running")
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w): %s", p.Name, ctx.Err(), p.lastWords())
		case <-time.After(readyPoll):
		}
	}
	return nil
}

// Ready asks once: a node or a door at /readyz, the store at its admin API.
func (p *Process) Ready(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, p.readyURL, nil)
	if err != nil {
		return false
	}
	req.Close = true
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return false
	}
	resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}

// LogTail returns the last few kilobytes that the process has printed, over all its runs.
func (p *Process) LogTail() string {
	log, err := os.Open(p.LogPath)
	if err != nil {
		return ""
	}
	defer log.Close()
	_, _ = log.Seek(-logTailBytes, io.SeekEnd) // a shorter log stays at its start
	tail, _ := io.ReadAll(log)
	return strings.TrimSpace(string(tail))
}

func (p *Process) lastWords() string {
	tail := p.LogTail()
	line := strings.TrimPrefix(tail[strings.LastIndexByte(tail, '\n')+1:], "driftlog: ")
	return fmt.Sprintf("%s (its log is %s)", line, p.LogPath)
}
