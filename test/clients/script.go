package clients

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"strings"
	"sync"
)

// ErrTimedOut marks a call that the client gave up waiting for, and which may yet take effect.
var ErrTimedOut = errors.New("the client gave up waiting")

// A Script is a driver that makes one call of its library for each line that it is sent, for any number of
// clients at once. It is for transactions, and for reads across gaps. README.md has the lines.
type Script struct {
	*Driver

	mu      sync.Mutex
	opened  int
	handles map[int]*Handle
}

// A Handle is one client of a Script. It makes one call at a time.
type Handle struct {
	script *Script
	number int
	// onEvent gets each ack, and each event that is read.
	onEvent func(ScriptReport)
	done    chan ScriptReport
}

// A ScriptReport is one line of a Script's output.
type ScriptReport struct {
	Handle int    `json:"handle"`
	Kind   Kind   `json:"kind"` // Ack, Event, or callDone
	Offset int64  `json:"offset"`
	Name   string `json:"name"` // the event's one header
	Key    string `json:"key"`
	// Value is nil for a tombstone.
	Value     *string `json:"value"`
	Timestamp int64   `json:"timestamp"`
	Error     string  `json:"error"`
	TimedOut  bool    `json:"timed_out"`
}

const callDone Kind = "done"

// StartScript is for Java and Librdkafka. The driver is killed when ctx ends.
func (c Client) StartScript(ctx context.Context, log io.Writer) (*Script, error) {
	folder, command := c.folder, python("script_confluent_kafka.py")
	if c.isJava() {
		folder, command = "script-"+c.folder, func(dir string) []string { return jvm(dir, "Script") }
	}
	dir, err := install(folder)
	if err != nil {
		return nil, err
	}
	words := command(dir)
	s := &Script{Driver: &Driver{cmd: exec.CommandContext(ctx, words[0], words[1:]...), done: make(chan struct{})}, handles: map[int]*Handle{}}
	return s, s.launch(log, s.dispatch)
}

func (s *Script) dispatch(output io.Reader) error {
	lines := bufio.NewScanner(output)
	lines.Buffer(nil, maxReportBytes)
	for lines.Scan() {
		var r ScriptReport
		if err := json.Unmarshal(lines.Bytes(), &r); err != nil {
			return fmt.Errorf("the driver printed %q: %w", lines.Text(), err)
		}
		s.mu.Lock()
		h := s.handles[r.Handle]
		s.mu.Unlock()
		if h != nil && r.Kind == callDone {
			h.done <- r
		} else if h != nil {
			h.onEvent(r)
		}
	}
	return lines.Err()
}

// Open makes a client that has done nothing yet. Settings that begin with "producer." or "consumer." are for that half alone.
func (s *Script) Open(settings Settings, onEvent func(ScriptReport)) *Handle {
	s.mu.Lock()
	s.opened++
	h := &Handle{script: s, number: s.opened, onEvent: onEvent, done: make(chan ScriptReport, 1)}
	s.handles[h.number] = h
	s.mu.Unlock()
	for name, value := range settings {
		h.Tell("set", name, value)
	}
	return h
}

// Tell sends a line that has no answer. If the driver has ended, the next Call says so.
func (h *Handle) Tell(words ...any) {
	line := strconv.Itoa(h.number)
	for _, word := range words {
		line += "\t" + fmt.Sprint(word)
	}
	_, _ = io.WriteString(h.script.input, line+"\n")
}

// Call sends a line, and returns the offset in its answer. If ctx ends first, the Handle is good only for Crash.
func (h *Handle) Call(ctx context.Context, words ...any) (int64, error) {
	h.Tell(words...)
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-h.script.done:
		return 0, fmt.Errorf("%w: its driver has exited", ErrTimedOut)
	case r := <-h.done:
		if r.TimedOut {
			return 0, fmt.Errorf("%w: %s", ErrTimedOut, r.Error)
		} else if r.Error != "" {
			return 0, errors.New(strings.TrimSpace(r.Error))
		}
		return r.Offset, nil
	}
}

// Crash drops the client, which ends no transaction. Its connections are cut at once.
func (h *Handle) Crash() {
	h.script.mu.Lock()
	_, open := h.script.handles[h.number]
	delete(h.script.handles, h.number)
	h.script.mu.Unlock()
	if open {
		h.Tell("crash")
	}
}
