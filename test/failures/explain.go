package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Whatever keeps a CI log may keep only its last few kilobytes.
const maxTests, maxMessages, maxOtherLines, maxLineLength = 6, 3, 8, 300

var (
	testLine    = regexp.MustCompile(`^\s*(?:=== (?:RUN|CONT|NAME)\s+|--- (FAIL|PASS|SKIP): )(\S+)`)
	messageLine = regexp.MustCompile(`^\s+(\w+\.go:\d+): `)
	crashLine   = regexp.MustCompile(`^\s*(panic: |fatal error: |WARNING: DATA RACE)`)
	noiseLine   = regexp.MustCompile(`^\s*$|^\s*time=|^(ok|\?|make(\[\d+\])?:) |^(FAILED|passed) +make `)
)

// explain gives each failed test's own assertions, and any crash. If no Go test failed, it gives the last lines that say anything.
func explain(output string, remarks map[string]bool) (report []string) {
	var speaker string
	var failed, crashes, others []string
	messages := map[string][]string{}
	for line := range strings.Lines(output) {
		text := strings.TrimSpace(line)
		if test := testLine.FindStringSubmatch(line); test != nil {
			if speaker = test[2]; test[1] == "FAIL" && !slices.Contains(failed, speaker) {
				failed = append(failed, speaker)
			}
		} else if message := messageLine.FindStringSubmatch(line); message != nil && !remarks[message[1]] {
			messages[speaker] = append(messages[speaker], "    "+text)
		} else if crashLine.MatchString(line) {
			crashes = append(crashes, text)
		} else if !noiseLine.MatchString(line) {
			others = append(others, text)
		}
	}
	if len(failed)+len(crashes) == 0 {
		return others[max(0, len(others)-maxOtherLines):]
	}
	failed = withoutSilentParents(failed, messages)
	for _, test := range first(failed, maxTests) {
		report = append(append(report, "--- FAIL: "+test), first(messages[test], maxMessages)...)
	}
	if len(failed) > maxTests {
		report = append(report, fmt.Sprintf("and %d more: %s", len(failed)-maxTests, strings.Join(failed[maxTests:], " ")))
	}
	return append(report, first(crashes, maxMessages)...)
}

// withoutSilentParents leaves out the tests that failed only because a subtest did.
func withoutSilentParents(failed []string, messages map[string][]string) []string {
	return slices.DeleteFunc(slices.Clone(failed), func(test string) bool {
		return len(messages[test]) == 0 && slices.ContainsFunc(failed, func(other string) bool { return strings.HasPrefix(other, test+"/") })
	})
}

func first(lines []string, count int) []string { return lines[:min(len(lines), count)] }
