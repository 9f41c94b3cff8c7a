package main

import (
	"strings"
	"testing"
	"testing/fstest"
	"time"
)

func TestTheTablesCountOnlyTheSpanAndOneLifeOfAProcess(t *testing.T) {
	file := func(lines ...string) *fstest.MapFile {
		return &fstest.MapFile{Data: []byte(strings.Join(lines, "\n") + "\n")}
	}
	scrape := func(at, born, quick, all string) string {
		return strings.Join([]string{"time " + at, "process_start_time_seconds " + born, "driftlog_members 2",
			`driftlog_ack_seconds_bucket{le="0.1"} ` + quick, `driftlog_ack_seconds_bucket{le="0.2"} ` + all, `driftlog_ack_seconds_bucket{le="+Inf"} ` + all}, "\n")
	}
	usage := file("time user system interrupts disk stolen idle", "5 0 0 0 0 0 0", "10 900 0 0 0 0 0", "20 910 15 5 0 30 40")
	machines, err := readRun(fstest.MapFS{
		"a/usage.log":   usage,
		"a/machine.log": file("00:00:05.00 cut for 2 s; 1 lanes", "00:00:12.50 kill for 3 s; 1 lanes"),
		"a/node.log": file(`time=1970-01-01T00:00:01.000Z level=INFO msg="lane taken" lane=3 epoch=0`,
			`time=1970-01-01T00:00:02.000Z level=INFO msg="lane taken" lane=5 epoch=0`),
		"b/usage.log":   usage,
		"b/metrics.log": file(scrape("5", "1", "0", "0"), scrape("10", "1", "1000", "1000"), "time 12", scrape("15", "1", "1025", "1100"), scrape("20", "16", "7", "7")),
		"b/node.log": file(`time=1970-01-01T00:00:12.600Z level=INFO msg="lane taken" lane=4 epoch=1`,
			`time=1970-01-01T00:00:14.800Z level=INFO msg="lane taken" lane=5 epoch=1 warm=true partitions=0`,
			`time=1970-01-01T00:00:12.900Z level=INFO msg="lane taken" lane=3 epoch=1`, `time=1970-01-01T00:00:19.000Z level=INFO msg="lane taken" lane=3 epoch=2`),
	}, span{time.Unix(10, 0).UTC(), time.Unix(20, 0).UTC()})
	if err != nil {
		t.Fatal(err)
	}
	var tables strings.Builder
	writePhases(&tables, machines)
	writeUsage(&tables, machines)
	writeTakeovers(&tables, machines)
	for _, want := range []string{
		"| the same at a member | 133 | 199 |",
		"| % in the kernel, mostly sending | 20 / 20 / 20 |",
		"| % taken by the host | 30 / 30 / 30 |",
		"--:|\n| kill | 1 | 400 / 400 / 400 |\n",
	} {
		if !strings.Contains(tables.String(), want) {
			t.Errorf("no %q in %s", want, &tables)
		}
	}
}

func TestBytesBetweenZonesAreGivenForAByteAppended(t *testing.T) {
	file := func(text string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(text)} }
	const head = "time peer-calls peer-answers requests replies\n"
	machines, err := readRun(fstest.MapFS{
		"node/usage.log": file(""), "node/node.log": file(""),
		"node/crossing.log": file(head + "10 0 0 0 0\n20 2e7 1e7 0 1e6\n"),
		"node/metrics.log": file("time 10\ndriftlog_members 2\n" +
			"time 15\ndriftlog_topic_produced_bytes_total{topic=\"a\"} 1e8\ntime 20\n"),
		"producer/usage.log": file(""), "producer/bench.log": file(""), "producer/crossing.log": file(head + "10 0 0 5e6 0\n15 0 0 7e6 0\n"),
	}, span{time.Unix(10, 0).UTC(), time.Unix(20, 0).UTC()})
	if err != nil {
		t.Fatal(err)
	}
	var table strings.Builder
	writeCrossing(&table, machines)
	for _, want := range []string{"| producers' requests | 0.4 | 0.040 |", "| all | 3.5 | 0.350 |", "| appended | 10.0 | 1.000 |"} {
		if !strings.Contains(table.String(), want) {
			t.Errorf("no %q in %s", want, &table)
		}
	}
}
