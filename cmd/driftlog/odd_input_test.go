package main

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

func TestCommandsDoWhatWasAskedOrSaySo(t *testing.T) {
	brokers := startNodes(t)
	for name, test := range map[string]func(shell){
		"produce stores exactly the lines before a bad one": produceStopsAtTheBadLine,
		"produce keeps to the topic's limits":               produceKeepsToLimits,
		"produce decodes text and keeps bytes":              produceDecodesOnlyText,
		"a slip neither trims nor seeks":                    slipsChangeNothing,
		"consume prints nothing before its position":        consumeWaitsForItsPosition,
		"consume ends when its topic is deleted":            consumeNoticesADeletion,
		"an empty filter is not a wildcard":                 emptyFiltersAreRefused,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(shell{t, brokers})
		})
	}
}

func keyedLines(count int) string {
	var text strings.Builder
	for i := range count {
		fmt.Fprintf(&text, "%d:paid\n", i)
	}
	return text.String()
}

func produceStopsAtTheBadLine(s shell) {
	for topic, c := range map[string]struct{ setting, bad string }{
		"long":     {"retention.ms=-1", strings.Repeat("x", 1_100_000)},
		"endless":  {"retention.ms=-1", strings.Repeat("x", 17<<20)},
		"narrow":   {"max.message.bytes=4096", strings.Repeat("x", 1<<20+1)},
		"inflated": {"max.decompressed.message.bytes=4096", strings.Repeat("x", 5000)},
		"keyless":  {"cleanup.policy=compact", "no key"},
	} {
		s.run("topic create -p 3 " + topic + " -c " + c.setting)
		command := "produce -q -K : " + topic
		if topic == "inflated" {
			command += " -z gzip"
		}
		_, err := s.try(keyedLines(3000)+c.bad+"\n"+keyedLines(100), command)
		if said := fmt.Sprint(err); !strings.HasPrefix(said, "line 3001:") || !strings.HasSuffix(said, "Stored: lines 1-3000.\nNot stored: everything from line 3001 on.") {
			s.t.Errorf("%s: %v", topic, err)
		}
		if stored := strings.Count(s.run("consume -e "+topic), "\n"); stored != 3000 {
			s.t.Errorf("%s has %d events", topic, stored)
		}
	}
}

func produceKeepsToLimits(s shell) {
	for limit, c := range map[string]struct{ flags, input string }{
		"200":     {"", keyedLines(60)}, // below the least that the client can be told
		"65536":   {"", keyedLines(20_000)},
		"5000000": {"", "a\n" + strings.Repeat("x", 3<<20) + "\nb\n"},
		"4096":    {" -z zstd", "a\n" + strings.Repeat("x", 100_000) + "\nb\n"},
	} {
		s.run("topic create limit" + limit + " -c max.message.bytes=" + limit)
		s.pipe(c.input, "produce -q limit"+limit+c.flags)
		if got := s.run("consume -e limit" + limit); got != c.input {
			s.t.Errorf("with a limit of %s, the topic has %d bytes that are not the input's %d", limit, len(got), len(c.input))
		}
	}
}

func produceDecodesOnlyText(s shell) {
	s.run("topic create saved")
	s.pipe("\ufeffa\r\n", "produce saved")
	s.pipe("\xff\xfeb\x00\r\x00\n\x00", "produce saved")
	s.pipe("\x80\x00\n\xff\xfe\n", "produce saved")
	s.pipe("\xff\xfe\x00\r\n\nz", "produce saved --binary")
	s.prints(`consume saved -e -f [%v{hex}]`, "[61][62][8000][fffe][fffe000d][][7a]")
}

func slipsChangeNothing(s shell) {
	s.run("topic create kept")
	s.pipe("a\nb\n", "produce kept")
	s.run("group seek careful -t kept --to 1")
	yesterday := time.Now().AddDate(0, 0, -1)
	for slip, want := range map[string]string{
		fmt.Sprint("@", yesterday.UnixMicro()):                 "milliseconds",
		fmt.Sprint("@", yesterday.UnixNano()):                  "milliseconds",
		fmt.Sprint("@", yesterday.Unix()):                      "milliseconds",
		"@" + yesterday.AddDate(1, 0, 0).Format(time.DateOnly): "in the future",
		"@+1h": "want a time",
		"3":    "ends at offset 2",
	} {
		s.fails("topic trim kept -o "+slip, want)
		s.fails("group seek careful --to "+slip, want)
	}
	s.run("topic trim kept -o @1969-12-31T23:59:59.999Z")
	s.prints("consume kept -e", "a b")
	s.prints("consume kept -e -g careful", "b")
	s.fails("topic add-partitions kept -n 4294967297", "invalid argument")
	s.fails("produce kept -p -2", "has partitions 0 to 0")
	s.fails("topic alter kept -d retention.sm", "no setting")
	for flags, warns := range map[string]bool{"--topic kept*": true, "--topic kept --host till.shop": true, "--topic * --host 10.0.0.0/8": false} {
		var said strings.Builder
		if s.tryWith(&said, "", "acl allow till --operation read "+flags); strings.Contains(said.String(), "would match no") != warns {
			s.t.Errorf("acl allow %s warns %q", flags, &said)
		}
	}
	s.fails("topic delete missing kept", "Not attempted: kept")
}

func consumeWaitsForItsPosition(s shell) {
	for topic, flags := range map[string]string{"short": "", "shared": " -g patient"} {
		s.run("topic create " + topic)
		s.pipe("0\n1\n", "produce "+topic)
		warned := &onFirstWrite{call: func() { s.pipe("2\n3\n4\n5\n", "produce "+topic) }}
		if got, err := s.tryWith(warned, "", "consume -o 4 -n 1 "+topic+flags); got != "4\n" || err != nil {
			s.t.Errorf("%s: printed %q, %v", topic, got, err)
		}
	}
	s.prints("consume shared -g patient -o 50 -e", "5")
}

func consumeNoticesADeletion(s shell) {
	s.run("topic create doomed")
	warned := &onFirstWrite{call: func() { s.run("topic delete doomed") }}
	if _, err := s.tryWith(warned, "", "consume doomed -o 1"); !strings.Contains(fmt.Sprint(err), "there is no topic") {
		s.t.Errorf("error %v", err)
	}
}

func emptyFiltersAreRefused(s shell) {
	for _, line := range []string{"acl remove till --topic=", "acl allow till --topic a --operation read --host=", "group seek g --to 0 --topics=", "consume a --group="} {
		s.fails(line, "is empty")
	}
}

func TestConsumeEndsWhenThereIsNoRoomForItsGroup(t *testing.T) {
	c := consumer{consumeFlags: &consumeFlags{group: "ledger"}}
	if err := c.judge(kgo.FetchError{Err: &kgo.ErrGroupSession{Err: kerr.GroupMaxSizeReached}}); !strings.Contains(fmt.Sprint(err), "no room") {
		t.Errorf("error %v", err)
	}
}

func TestTheAccountHasTheLinesThatOtherPartitionsTookAfterAFailure(t *testing.T) {
	for failure, want := range map[error]string{
		kerr.InvalidRecord:   "Stored: lines 1-4, 6, 8.\nNot stored: lines 5, 7, and everything from line 9 on.",
		kgo.ErrRecordTimeout: "Stored: lines 2, 4, 6, 8.\nUnacknowledged, and may or may not be stored: lines 1, 3, 5, 7.\nNot stored: everything from line 9 on.",
	} {
		var lines []*line
		for number := 1; number <= 8; number++ {
			lines = append(lines, &line{number: number, err: errNotSent})
		}
		// Odd lines share a partition, whose batch fails if it has line 5.
		sender := lineSender{takesKeyless: true, roundLines: maxRoundLines, send: func(_ context.Context, round []*line) {
			var outcomes [2]error
			for _, l := range round {
				if l.err == nil {
					t.Errorf("line %d is stored twice", l.number)
				} else if l.number == 5 {
					outcomes[1] = failure
				}
			}
			for _, l := range round {
				l.err = outcomes[l.number%2]
			}
		}}
		sender.store(t.Context(), lines)
		var done account
		for _, l := range lines {
			done.add(l)
		}
		if done.String() != want {
			t.Errorf("after %v the account is:\n%v", failure, &done)
		}
	}
}
