package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"driftlog/internal/tools/bench"
)

// commandTimeout only keeps a broken command from hanging the tests.
const commandTimeout = time.Minute

// A shell runs commands against one cluster.
type shell struct {
	t       *testing.T
	brokers string
}

func (s shell) try(input, line string) (string, error) {
	return s.tryWith(io.Discard, input, line)
}

func (s shell) tryWith(warnings io.Writer, input, line string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), commandTimeout)
	defer cancel()
	var out bytes.Buffer
	root := rootCommand()
	root.SetArgs(append(strings.Fields(line), "--brokers", s.brokers))
	root.SetIn(strings.NewReader(input))
	root.SetOut(&out)
	root.SetErr(warnings)
	err := root.ExecuteContext(ctx)
	return out.String(), cmp.Or(err, ctx.Err())
}

func (s shell) pipe(input, line string) string {
	s.t.Helper()
	out, err := s.try(input, line)
	if err != nil {
		s.t.Fatalf("driftlog %s: %v", line, err)
	}
	return out
}

func (s shell) run(line string) string {
	s.t.Helper()
	return s.pipe("", line)
}

// prints checks a command's whole output, word by word.
func (s shell) prints(line, want string) {
	s.t.Helper()
	if got := s.run(line); !slices.Equal(strings.Fields(got), strings.Fields(want)) {
		s.t.Errorf("driftlog %s printed %q, want %q", line, got, want)
	}
}

// comesToPrint waits for the output to contain some words: a change takes a moment to reach every node.
func (s shell) comesToPrint(line, want string) {
	s.t.Helper()
	for deadline := time.Now().Add(commandTimeout); ; time.Sleep(10 * time.Millisecond) {
		got, err := s.try("", line)
		if err == nil && strings.Contains(strings.Join(strings.Fields(got), " "), want) {
			return
		}
		if time.Now().After(deadline) {
			s.t.Fatalf("driftlog %s printed %q with error %v, want %q in it", line, got, err, want)
		}
	}
}

func (s shell) fails(line, want string) {
	s.t.Helper()
	if _, err := s.try("x\n", line); err == nil || !strings.Contains(err.Error(), want) {
		s.t.Errorf("driftlog %s: error %v, want %q in it", line, err, want)
	}
}

func TestClientCommands(t *testing.T) {
	brokers := startNodes(t)
	for name, test := range map[string]func(shell){
		"a topic is created, changed and deleted": topicLifeCycle,
		"events come back as they were produced":  eventsComeBack,
		"consume begins and ends where told":      consumeFromPositions,
		"a group resumes, lags and seeks":         groupResumes,
		"lag is of retained events past commits":  lagIsOfRetainedEventsPastCommits,
		"consume finds one payment":               consumeFinds,
		"consume decodes with a registry":         consumeDecodes,
		"consume keeps any timestamp":             consumeKeepsTimestamps,
		"export refuses bad input":                exportRefusesBadInput,
		"trim deletes only what was asked":        trimDeletesAPrefix,
		"a deleted topic comes back":              topicComesBack,
		"a protected topic stays whole":           protectionHolds,
		"errors say what to try next":             errorsSayWhatToTry,
		"status and completion know the cluster":  statusAndCompletion,
		"bench checks every event":                benchChecksEveryEvent,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(shell{t, brokers})
		})
	}
}

func topicLifeCycle(s shell) {
	s.prints("topic create cycle -p 3 -c retention.ms=60000", "Created topic cycle.")
	s.fails("topic create cycle", `"driftlog topic describe cycle"`)
	s.prints("topic create cycle --if-not-exists --json", `{"created":false,"topic":"cycle"}`)
	s.comesToPrint("topic describe cycle", "retention.ms 60000")
	s.prints("topic add-partitions cycle -n 2", "Topic cycle has 5 partitions.")
	s.comesToPrint("topic list", "cycle 5")
	s.run("topic alter-config cycle --set retention.bytes=4096 --delete retention.ms")
	s.comesToPrint("topic describe cycle --json", `{"name":"retention.bytes","value":"4096","default":false}`)
	s.fails("topic alter-config cycle --set no.such=1", "no.such")
	s.prints("topic delete cycle", "Deleted topic cycle.")
	s.fails("topic delete cycle", `"driftlog topic list"`)
}

func eventsComeBack(s shell) {
	s.run("topic create events -p 2")
	if got := s.pipe("alice:10\nno key\n\n\xff\n", "produce events -p 1 -K : -H from=till"); strings.Count(got, "partition 1") != 4 {
		s.t.Errorf("produce printed %q", got)
	}
	s.prints(`consume events -n 2 -f %p/%o/%k/%v/%h{%k=%v}\n`, "1/0/alice/10/from=till 1/1//no key/from=till")
	s.comesToPrint("consume events -e --json", `"key":null,"value":"","headers":[{"key":"from","value":"till"}]}`)
	s.comesToPrint("consume events -e --json", `"value":{"base64":"/w=="}`)
	for _, codec := range []string{"gzip", "snappy", "lz4", "zstd"} {
		value := strings.Repeat(codec, 100)
		s.pipe(value, "produce events -p 0 -z "+codec)
		s.prints("consume events -p 0 -o -1 -e", value)
	}
}

func consumeFromPositions(s shell) {
	s.run("topic create places -p 2")
	s.prints("consume places -e", "")
	s.pipe("a\nb\nc\n", "produce places -p 0")
	between := time.Now().UnixMilli() + 1
	time.Sleep(time.Until(time.UnixMilli(between)))
	s.pipe("d\ne\n", "produce places -p 0")
	for flags, want := range map[string]string{
		"-e": "a b c d e", "-n 2": "a b", "-o 1 -n 3": "b c d", "-o -2 -e": "d e", "-o -99 -e": "a b c d e",
		"-o end -e": "", "-p 1 -e": "", "-o @-1h -e": "a b c d e", fmt.Sprint("-e -o @", between): "d e",
	} {
		s.prints("consume places "+flags, want)
	}
}

func groupResumes(s shell) {
	s.run("topic create ledger")
	s.pipe("a\nb\nc\nd\ne\n", "produce ledger")
	s.prints("consume ledger -g books -n 2", "a b")
	s.comesToPrint("group list", "books Empty")
	s.comesToPrint("group describe books", "ledger 0 2 5 3")
	s.prints("consume ledger -g books -e", "c d e")
	s.prints("consume ledger -g books -e", "")
	s.prints("group seek books --to start --dry-run --json", `[{"topic":"ledger","partition":0,"offset":0}]`)
	s.comesToPrint("group describe books", "LAG 0")
	s.run("group seek books --to -1")
	s.prints("consume ledger -g books -e", "e")
	s.prints("group delete books", "Deleted group books.")
	s.fails("group describe books", `"driftlog group list"`)
}

func lagIsOfRetainedEventsPastCommits(s shell) {
	s.run("topic create backlog -p 2")
	s.pipe("a\nb\nc\nd\ne\n", "produce backlog -p 0")
	s.prints("consume backlog -g clerks -n 1", "a")
	s.pipe("f\ng\nh\n", "produce backlog -p 1")
	s.run("topic trim backlog -p 0 -o 3")
	s.comesToPrint("group describe clerks", "backlog 0 1 5 2 - - ")
	s.comesToPrint("group describe clerks", "s backlog 1 - 3 - - - -")
	s.comesToPrint("group describe clerks", "MEMBERS 0 LAG 2 ")
	s.comesToPrint("group describe clerks --json", `"lag":-1,"lag_seconds":-1}`)
	s.comesToPrint("group describe clerks", "s TOPIC PARTITION COMMITTED END LAG MEMBER HOST BEHIND BY")
	s.comesToPrint("status", "clerks Empty 0 2")
}

func trimDeletesAPrefix(s shell) {
	s.run("topic create old")
	s.pipe("a\nb\nc\n", "produce old")
	s.fails("topic trim old -o 30", "ends at offset 3")
	s.run("topic trim old -o end --dry-run")
	s.prints("topic trim old -o 2", "TOPIC PARTITION START old 0 2")
	s.prints("consume old -e", "c")
}

func errorsSayWhatToTry(s shell) {
	s.run("topic create small")
	for line, want := range map[string]string{
		"produce missing":          `"driftlog topic create missing"`,
		"consume missing":          `"driftlog topic create missing"`,
		"produce small -p 1":       "has partitions 0 to 0",
		"produce small -z rar":     "gzip",
		"produce":                  "usage: driftlog produce TOPIC",
		"consume small -o soon":    "want start, end",
		"topic craete small":       `"driftlog topic --help"`,
		"group seek nobody --to 0": "--topics",
		"group delete nobody":      `"driftlog group list"`,
		"bench -w missing":         "smoke",
	} {
		s.fails(line, want)
	}
	if _, err := s.try(strings.Repeat("x", 2<<20), "produce small"); err == nil || !strings.Contains(err.Error(), "line 1") {
		s.t.Errorf("an oversized event: error %v", err)
	}
	shell{s.t, "127.0.0.1:1"}.fails("topic list", `"driftlog dev"`)
}

func benchChecksEveryEvent(s shell) {
	out := s.run("bench --json --set light.producers=4 --set light.per_connection=2 --set warmup=100ms --set duration=500ms --set members=1 --set late_groups=[1s] --set topic_config.retention.ms=600000")
	var report bench.Report
	if err := json.Unmarshal([]byte(out), &report); err != nil {
		s.t.Fatal(err)
	}
	const groups = 3
	if report.Ack.Count == 0 || report.Ack.Count >= report.Acked || report.StartAck.Count <= report.Ack.Count || report.Failed != 0 ||
		report.Checked-report.Repeats != groups*report.Acked || report.DueToRead.Count != 2*report.Ack.Count {
		s.t.Errorf("got %s", out)
	}
}

// An onFirstWrite calls a function when it is first written to.
type onFirstWrite struct {
	once sync.Once
	call func()
}

func (w *onFirstWrite) Write(p []byte) (int, error) {
	w.once.Do(w.call)
	return len(p), nil
}

func TestBenchFailsOnAnEventThatItDidNotSend(t *testing.T) {
	t.Parallel()
	s := shell{t, startNodes(t)}
	root := rootCommand()
	root.SetArgs(strings.Fields("bench --set partitions=1 --set members=1 --set warmup=0s --set duration=100ms -b " + s.brokers))
	root.SetOut(io.Discard)
	// Progress begins once the topic exists, and before the first append.
	root.SetErr(&onFirstWrite{call: func() {
		s.comesToPrint("topic list", "bench-")
		s.pipe("forged", "produce "+regexp.MustCompile(`bench-\w+`).FindString(s.run("topic list")))
	}})
	if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "no producer sent") {
		t.Errorf("error %v", err)
	}
}

func statusAndCompletion(s shell) {
	s.run("topic create watched")
	s.pipe("a\nb\nc\n", "produce watched")
	s.run("consume watched -g watchers -n 1")
	s.comesToPrint("status", "watchers Empty 0 2")
	s.comesToPrint("status --json", `{"group":"watchers","state":"Empty","members":0,"lag":2,"lag_seconds":`)
	for line, want := range map[string]string{"topic describe": "watched", "consume": "watched", "group seek": "watchers", "consume watched -g": "watchers"} {
		var out bytes.Buffer
		root := rootCommand()
		words := strings.Fields(line)
		root.SetArgs(slices.Concat([]string{"__complete", words[0], "--brokers", s.brokers}, words[1:], []string{"watch"}))
		root.SetOut(&out)
		root.SetErr(io.Discard)
		if err := root.ExecuteContext(s.t.Context()); err != nil || !strings.HasPrefix(out.String(), want+"\n:") {
			s.t.Errorf("%s watch<Tab> gives %q, %v", line, &out, err)
		}
	}
}
