package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/cli"
	"driftlog/internal/tools/verify"
)

const maxStraysNamed = 100

func verifyCommand() *cobra.Command {
	where := bucketFlags{options: driver.OpenOptions{MustExist: true}}
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Audit a bucket",
		Long: `Read every object of a bucket, and check each chain, checksum, index and offset range. Nodes may be
running. Whatever is missing, damaged or not served is named, with the offsets that it held, and the
exit status is then 1. Nothing is written. Progress goes to standard error.`,
		Example: "  driftlog verify --store s3://my-bucket/driftlog",
		Args:    cobra.NoArgs,
	}
	out := cli.AddPrinter(cmd)
	isCopy := cmd.Flags().Bool("copy", false, "the bucket is a copy, so fail it unless each transaction that has committed is shown to be whole")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		client, err := reachStore(cmd.Context(), where)
		if err != nil {
			return err
		}
		report, err := audit(cmd.Context(), client, showProgress(cmd.ErrOrStderr()))
		if err != nil {
			return err
		}
		err = out.Print(report, report.Write)
		if err == nil && len(report.Problems) > report.Unserved() {
			err = errors.New("the bucket is damaged; restore the objects that are named")
		} else if err == nil && len(report.Problems) > 0 {
			err = errors.New("the store does not serve the objects that are named, which may well be sound; mend that, and verify again")
		} else if err == nil && *isCopy && len(report.UnconfirmedParts) > 0 {
			err = errors.New(`the copy may have half of a transaction; make another once all nodes have stopped, or run "driftlog recover" on this one`)
		}
		return err
	}
	where.add(cmd.Flags(), storeUsage)
	return cmd
}

// audit adds to [verify.Run] what only shows where keys have their marks.
func audit(ctx context.Context, bucket *driver.Driver, notify func(verify.Progress)) (*verify.Report, error) {
	client := store.Impatient(bucket)
	mark, _, err := roster.ReadMark(ctx, client)
	if err != nil {
		return nil, err
	}
	var marker store.Result
	if mark != "" && !mark.Recovered() {
		marker = store.Do(ctx, client, store.Request{Op: store.Get, Class: store.CatchUp, Key: format.MarkKey})
	}
	var mu sync.Mutex
	strays := map[string]bool{}
	bucket.UseMark(mark, func(key string) {
		mu.Lock()
		defer mu.Unlock()
		strays[key] = true
	})
	report, err := verify.Run(ctx, client, notify)
	if err != nil {
		return nil, err
	}
	for i, p := range report.Problems {
		report.Problems[i].Key, report.Problems[i].Reason = mark.Stored(p.Key), driver.StoredKeysIn(p.Reason, mark)
	}
	for i, doubt := range report.Doubts {
		report.Doubts[i] = driver.StoredKeysIn(doubt, mark)
	}
	if object, err := marker.Bytes(); err != nil && !marker.Absent() {
		report.Problems = append(report.Problems, verify.Problem{Key: format.MarkKey, Reason: "cannot be read: " + err.Error(), Unserved: true})
	} else if format.MarkIn(object) != mark && !mark.Recovered() {
		report.Problems = append(report.Problems, verify.Problem{Key: format.MarkKey, Reason: "missing or damaged: it holds the mark, and keeps earlier versions out"})
	}
	mu.Lock()
	defer mu.Unlock()
	delete(strays, format.MarkKey)
	for i, key := range slices.Sorted(maps.Keys(strays)) {
		if i == maxStraysNamed {
			report.Doubts = append(report.Doubts, fmt.Sprintf("%d more keys are not this cluster's", len(strays)-i))
			break
		}
		report.Doubts = append(report.Doubts, key+" is not a key of this cluster, whose nodes neither read nor delete it")
	}
	return report, nil
}

func reachStore(ctx context.Context, where bucketFlags) (*driver.Driver, error) {
	bucket, err := reachBucket(ctx, where)
	if err != nil {
		return nil, err
	}
	return driver.NewDriver(bucket, driver.DriverOptions{}), nil
}

// reachBucket fails early, because a store.Client would wait for ever.
func reachBucket(ctx context.Context, where bucketFlags) (store.Bucket, error) {
	const attempts, attemptTimeout = 3, 5 * time.Second
	bucket, err := where.open(ctx)
	if err != nil {
		return nil, err
	}
	for range attempts {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		_, err = bucket.List(attempt, "", "", 1)
		if _, short := errors.AsType[*store.ShortPage](err); short {
			err = nil
		}
		if cancel(); err == nil {
			return bucket, nil
		}
	}
	return nil, fmt.Errorf("%w; check --store, its endpoint and the credentials", err)
}

// showProgress prints a line for each lane, and then one a second.
func showProgress(w io.Writer) func(verify.Progress) {
	lane, shown := -1, time.Now()
	return func(p verify.Progress) {
		if p.Lanes > 0 && (p.Lane != lane || time.Since(shown) >= time.Second) {
			lane, shown = p.Lane, time.Now()
			fmt.Fprintf(w, "lane %d of %d: read %s of %s, %d problems so far\n",
				p.Lane+1, p.Lanes, humanize.Bytes(uint64(p.LaneBytes)), humanize.Bytes(uint64(p.LaneTotalBytes)), p.Problems)
		}
	}
}
