package doctor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"driftlog/internal/format"
	"driftlog/internal/store"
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
		if _, err := store.DeleteAll(ctx, e.client, keys); err != nil {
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
