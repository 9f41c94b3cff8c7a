package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

// stream runs a command whose input and output the test controls.
func (s shell) stream(ctx context.Context, in io.Reader, out, warnings io.Writer, line string) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	root := rootCommand()
	root.SetArgs(append(strings.Fields(line), "--brokers", s.brokers))
	root.SetIn(in)
	root.SetOut(out)
	root.SetErr(warnings)
	return root.ExecuteContext(ctx)
}

// An onWord calls a function whenever a write has the word.
type onWord struct {
	word string
	call func()
}

func (w onWord) Write(p []byte) (int, error) {
	if strings.Contains(string(p), w.word) {
		w.call()
	}
	return len(p), nil
}

func TestConsumeNamesTheEventsThatATrimTookFromUnderIt(t *testing.T) {
	t.Parallel()
	brokers := startNodes(t)
	const events = 40 // more than the client fetches ahead
	for topic, c := range map[string]struct {
		flags string
		start int
	}{"most": {"-e", events - 1}, "all": {"-e", events}, "grouped": {"-e -g ledger", events - 1}, "followed": {fmt.Sprint("-n ", events), events}} {
		t.Run(topic, func(t *testing.T) {
			t.Parallel()
			s := shell{t, brokers}
			s.run("topic create " + topic)
			s.pipe(strings.Repeat(strings.Repeat("x", 900_000)+"\n", events), "produce -q "+topic)
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			var out, said strings.Builder
			trim := &onFirstWrite{call: func() { s.run(fmt.Sprint("topic trim ", topic, " -o ", c.start)) }}
			err := s.stream(ctx, nil, io.MultiWriter(&out, trim), io.MultiWriter(&said, onWord{"deleted", interrupt}), `consume -f [%o] `+topic+" "+c.flags)
			next := 0
			for strings.Contains(out.String(), fmt.Sprintf("[%d]", next)) {
				next++
			}
			// A node that has yet to hear of the trim may serve them all.
			if named := strings.Contains(said.String(), fmt.Sprintf("offsets %d to %d ", next, c.start-1)); err != nil || named != (next < c.start) {
				t.Errorf("printed %s, said %q, error %v", &out, &said, err)
			}
		})
	}
}

func TestProduceGivesItsAccountIfItIsInterruptedWhileAPipeIsSilent(t *testing.T) {
	t.Parallel()
	s := shell{t, startNodes(t)}
	s.run("topic create slow")
	silent, upstream := io.Pipe()
	defer upstream.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	err := s.stream(ctx, io.MultiReader(strings.NewReader("one\ntw"), silent), &onFirstWrite{call: interrupt}, io.Discard, "produce slow")
	if fmt.Sprint(err) != "interrupted\nStored: line 1.\nNot stored: everything from line 2 on." {
		t.Errorf("error %v", err)
	}
}

func TestARoundLastsForAsLongAsAnswersCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		patient, heard, stop := whileAnswersCome(context.Background())
		defer stop()
		for range 10 {
			time.Sleep(clientPatience - 2*time.Second)
			heard()
		}
		last := time.Now()
		if <-patient.Done(); time.Since(last) < clientPatience-time.Second || time.Since(last) > clientPatience+time.Second {
			t.Errorf("gave up %v after the last answer", time.Since(last))
		}
	})
}

func TestRefusalsNameTheLimitsThatKafkaDoesNotHave(t *testing.T) {
	for want, err := range map[string]error{
		"16 MiB":  (&line{err: kerr.MessageTooLarge}).explain(),
		"no room": groupError("ledger", kerr.InvalidCommitOffsetSize),
	} {
		if !strings.Contains(err.Error(), want) {
			t.Errorf("error %v, want %q in it", err, want)
		}
	}
}
