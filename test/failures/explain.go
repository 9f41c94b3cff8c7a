package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Whatever keeps a CI log may keep only its last few kilobytes.
const maxTests, maxMessages, maxMessageLines, maxOtherLines, maxLineLength = 6, 2, 10, 8, 300

var (
	testLine    = regexp.MustCompile(`^\s*(?:=== (?:RUN|CONT|NAME)\s+|--- (FAIL|PASS|SKIP): )(\S+)`)
	messageLine = regexp.MustCompile(`^(\s+)(\w+\.go:\d+): `)
	crashLine   = regexp.MustCompile(`^\s*(panic: |fatal error: |WARNING: DATA RACE)`)
	noiseLine   = regexp.MustCompile(`^\s*$|^\s*time=|^(ok|\?|make(\[\d+\])?:) |^(FAILED|passed) +make `)
)

// A message is what one call of a test has printed.
type message struct {
	lines []string
	// fails says that its line of source fails the test. Of a line that calls a helper, that cannot be told.
	fails bool
}

// explain gives each failed test's own assertions, and any crash. If no Go test failed, it gives the last lines that say anything.
func explain(output string, remarks map[string]bool) (report []string) {
	var speaker, continued string
	var failed, crashes, others []string
	var current *message
	messages := map[string][]*message{}
	for line := range strings.Lines(output) {
		text, last := strings.TrimSpace(line), current
		current = nil
		if test := testLine.FindStringSubmatch(line); test != nil {
			if speaker = test[2]; test[1] == "FAIL" && !slices.Contains(failed, speaker) {
				failed = append(failed, speaker)
			}
		} else if start := messageLine.FindStringSubmatch(line); start != nil {
			if remark, judged := remarks[start[2]]; !remark {
				current, continued = &message{[]string{"    " + text}, judged}, start[1]+"    "
				messages[speaker] = append(messages[speaker], current)
			}
		} else if crashLine.MatchString(line) {
			crashes = append(crashes, text)
		} else if last != nil && strings.HasPrefix(line, continued) {
			current, last.lines = last, append(last.lines, "        "+text)
		} else if !noiseLine.MatchString(line) {
			others = append(others, text)
		}
	}
	if len(failed)+len(crashes) == 0 {
		return others[max(0, len(others)-maxOtherLines):]
	}
	failed = withoutSilentParents(failed, messages)
	for _, test := range first(failed, maxTests) {
		report = append(append(report, "--- FAIL: "+test), reasons(messages[test])...)
	}
	if len(failed) > maxTests {
		report = append(report, fmt.Sprintf("and %d more: %s", len(failed)-maxTests, strings.Join(failed[maxTests:], " ")))
	}
	return append(report, first(crashes, maxMessages)...)
}

// reasons are a test's first assertions, and its last messages: a helper that ends a test has the last word, however much came before.
func reasons(messages []*message) (lines []string) {
	assertions := 0
	for i, m := range messages {
		if m.fails {
			assertions++
		}
		switch {
		case m.fails && assertions == 1, assertions == 0 && i == len(messages)-1:
			lines = append(lines, first(m.lines, maxMessageLines)...)
		case i == 0 && assertions == 0, m.fails && assertions <= maxMessages, i >= len(messages)-maxMessages:
			lines = append(lines, m.lines[0])
		}
	}
	return lines
}

// withoutSilentParents leaves out the tests that failed only because a subtest did.
func withoutSilentParents(failed []string, messages map[string][]*message) []string {
	return slices.DeleteFunc(slices.Clone(failed), func(test string) bool {
		return len(messages[test]) == 0 && slices.ContainsFunc(failed, func(other string) bool { return strings.HasPrefix(other, test+"/") })
	})
}

func first(lines []string, count int) []string { return lines[:min(len(lines), count)] }
