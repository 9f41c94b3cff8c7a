package doctor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"driftlog/internal/audit"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/race"
)

// records looks for what nodes have proved against the store. It is the last check, since it removes nothing unless all have passed.
func (e *exam) records(ctx context.Context) (Verdict, string) {
	listed, err := store.ListWanted(ctx, e.client, store.Request{Op: store.List, Key: format.UnsafePrefix, Limit: store.MaxDeleteKeys}, format.IsUnsafeKey)
	if err != nil {
		return Failed, err.Error()
	}
	var keys []string
	for _, object := range listed {
		keys = append(keys, object.Key)
	}
	if len(keys) == 0 {
		return OK, "no node has recorded that the store is unsafe"
	}
	if e.mended && !slices.ContainsFunc(e.findings, func(f Finding) bool { return f.Verdict == Failed }) {
		if err := e.remove(ctx, keys); err != nil {
			return Failed, err.Error()
		}
		return OK, fmt.Sprintf("removed %s: run driftlog verify, and restart the nodes, which test the store anew", strings.Join(keys, ", "))
	}
	evidence := "the store is unsafe"
	if unsafe, read := errors.AsType[*race.Unsafe](race.Recorded(ctx, e.client, store.Live, keys...)); read {
		evidence += ": " + unsafe.Evidence
	}
	return Failed, fmt.Sprintf("a node has recorded that %s. Once the store is mended, pass --mended", evidence)
}

// remove puts the removal in the audit log, unless the bucket has never held a cluster.
func (e *exam) remove(ctx context.Context, keys []string) error {
	marked := driver.NewDriver(e.bucket, driver.DriverOptions{})
	mark, used, err := roster.ReadMark(ctx, marked)
	marked.UseMark(mark, nil)
	log := audit.ForCommand(marked)
	defer log.Close()
	var attempt *audit.Attempt
	if err == nil && used {
		attempt, err = log.Begin(ctx, audit.Record{Action: "store.mended", Resource: "cluster", Details: audit.Details{"removed": keys}})
	}
	if err != nil {
		return err
	}
	result := audit.Result{Outcome: audit.Done}
	if _, err = store.DeleteAll(ctx, e.client, keys); err != nil {
		result.Outcome = audit.Unknown
	}
	attempt.End(ctx, result)
	return err
}
