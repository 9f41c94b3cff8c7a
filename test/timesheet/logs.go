package main

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// A span is the part of a run that counts.
type span struct{ from, to time.Time }

func (s span) has(t time.Time) bool { return !t.Before(s.from) && !t.After(s.to) }

// A machine is what one folder of logs says.
type machine struct {
	name, role string
	kernel     series // of the whole machine
	process    series // of its node or door
	crossing   series // what it has sent to other zones
	faults     []fault
	taken      []taking // in the whole run, and not only in the span
}

type fault struct {
	at    time.Time
	kind  string
	owner bool
}

type taking struct {
	at   time.Time
	lane string
	// Nobody waits for an empty lane, which is why its takeover is slow.
	cold, empty bool
}

func readRun(run fs.FS, during span) ([]machine, error) {
	usages, err := fs.Glob(run, "*/usage.log")
	if err != nil || len(usages) == 0 {
		return nil, errors.Join(err, errors.New("no folder has a usage.log"))
	}
	var machines []machine
	for _, usage := range usages {
		name, logs := path.Dir(usage), map[string]string{}
		for _, log := range []string{"usage", "metrics", "machine", "node", "store", "bench", "router", "crossing"} {
			text, err := readLog(run, path.Join(name, log+".log"))
			if err == nil {
				logs[log] = text
			} else if !errors.Is(err, fs.ErrNotExist) {
				return nil, fmt.Errorf("%s's %s.log: %w", name, log, err)
			}
		}
		machines = append(machines, machine{
			name: name, role: roleOf(logs),
			kernel: parseUsage(logs["usage"]).within(during), process: parseMetrics(logs["metrics"]).within(during),
			crossing: parseUsage(logs["crossing"]).within(during),
			faults:   parseFaults(logs["machine"], during), taken: parseTakings(logs["node"]),
		})
	}
	return machines, nil
}

// readLog also finds a log that was compressed as its run ended.
func readLog(run fs.FS, name string) (string, error) {
	packed, err := fs.ReadFile(run, name+".gz")
	if errors.Is(err, fs.ErrNotExist) {
		text, err := fs.ReadFile(run, name)
		return string(text), err
	} else if err != nil {
		return "", err
	}
	reader, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return "", err
	}
	text, err := io.ReadAll(reader)
	return string(text), err
}

func roleOf(logs map[string]string) string {
	has := func(name string) bool { _, ok := logs[name]; return ok }
	switch {
	case has("node"):
		return "node"
	case has("bench") && has("store"):
		return "reader"
	case has("bench") && !has("router"):
		return "producer"
	case has("store"):
		return "store"
	}
	return "other"
}

// parseUsage reads columns of numbers under their names. The first is the time.
func parseUsage(text string) (samples series) {
	head, rows, _ := strings.Cut(text, "\n")
	names := strings.Fields(head)
	for row := range strings.Lines(rows) {
		if fields := strings.Fields(row); len(fields) == len(names) {
			samples = append(samples, sample{})
			for i, name := range names {
				samples[len(samples)-1].set(name, fields[i])
			}
		}
	}
	return samples
}

// parseMetrics reads scrapes, each of which begins with its time. That of a node which did not answer has nothing else.
func parseMetrics(text string) (samples series) {
	var scrape sample
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if name == "time" {
			scrape = sample{}
		} else if len(scrape) == 1 {
			samples = append(samples, scrape)
		}
		if scrape != nil {
			scrape.set(name, value)
		}
	}
	return samples
}

var (
	faultLine  = regexp.MustCompile(`(?m)^(\S+) (\w+) for \d+ s; (\d*) lanes`)
	takingLine = regexp.MustCompile(`(?m)^time=(\S+) .*msg="lane taken" lane=(\d+)(.*)`)
)

// parseFaults takes the times of day for UTC's, on the day that the span begins.
func parseFaults(text string, during span) (faults []fault) {
	for _, match := range faultLine.FindAllStringSubmatch(text, -1) {
		at, err := time.Parse(time.DateTime, during.from.Format(time.DateOnly)+" "+match[1])
		if lanes, _ := strconv.Atoi(match[3]); err == nil && during.has(at) {
			faults = append(faults, fault{at, match[2], lanes > 0})
		}
	}
	return faults
}

func parseTakings(text string) (taken []taking) {
	for _, match := range takingLine.FindAllStringSubmatch(text, -1) {
		if at, err := time.Parse(time.RFC3339, match[1]); err == nil {
			taken = append(taken, taking{at, match[2], strings.Contains(match[3], " warm=false"), strings.Contains(match[3], " partitions=0")})
		}
	}
	return taken
}
