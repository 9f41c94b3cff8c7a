// Timesheet says where the time went in a run of test/scale/machine: how long each part of an ack took, what the
// machines were doing meanwhile, how soon failed owners were replaced, what the latest nodes had in common, and what crossed zones.
// FOLDER has each machine's logs in a folder of its own. See internal/tools/bench/README.md.
package main

import (
	"log"
	"os"
	"time"

	"github.com/spf13/pflag"
)

func main() {
	start := pflag.Int64("start", 0, "the run's START, in seconds since 1970")
	from := pflag.Duration("from", 2*time.Minute, "count from so long after the start")
	to := pflag.Duration("to", 12*time.Minute, "and until then")
	pflag.Parse()
	if pflag.NArg() != 1 || *start == 0 {
		log.Fatal("usage: timesheet --start START [--from 2m --to 12m] FOLDER")
	}
	began := time.Unix(*start, 0).UTC()
	machines, err := readRun(os.DirFS(pflag.Arg(0)), span{began.Add(*from), began.Add(*to)})
	if err != nil {
		log.Fatal(err)
	}
	writePhases(os.Stdout, machines)
	writeUsage(os.Stdout, machines)
	writeTakeovers(os.Stdout, machines)
	writeLatest(os.Stdout, machines)
	writeCrossing(os.Stdout, machines)
}
