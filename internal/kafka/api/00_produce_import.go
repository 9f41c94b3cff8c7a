package api

import (
	"fmt"
	"maps"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/lane"
)

// A topic that is being imported takes only positioned batches, and no other topic takes those. Their offsets keep them in order and
// expose their retries, so they need nothing that compat does for producers. The topic's rules for new events do not apply to them.

var (
	errImporting    = compat.Refuse(kerr.InvalidRecord.Code, `this topic is being imported, and takes no producer's events until the cutover: see "driftlog import --help"`)
	errImportedMark = compat.Refuse(kerr.InvalidRecord.Code, "a batch with no producer id may not have the base sequence -2, which marks imported ones")
	errNotImporting = compat.Refuse(kerr.PolicyViolation.Code, fmt.Sprintf("this topic does not have %s=true", catalog.ImportLock))
)

// mismatchesImport reports whether a batch is of the wrong kind for its topic.
func mismatchesImport(topic *catalog.Topic, b batch.Batch) bool {
	return topic.Settings.Importing != b.Positioned()
}

// acceptImported is accept for a positioned batch, or a topic that wants one.
func (p *produce) acceptImported(partition *producePartition, topic *catalog.Topic, finder *topicFinder) error {
	try := &partition.Attempt
	if mismatchesImport(topic, batch.First(try.Records)) {
		// No client retries these refusals, and the cutover may have been made through another node a moment ago.
		if finder.refresh() != nil {
			return topicError(compat.CodeRetry)
		} else if newest, code := finder.topicWith(*try.Topic, try.Index); newest == nil {
			return topicError(code)
		} else if newest != topic {
			return p.accept(partition, newest, finder)
		} else if topic.Settings.Importing {
			return errImporting
		}
		return errNotImporting
	}
	if !p.call.caller().Authorize(auth.Alter, auth.Cluster) {
		return errClusterDenied
	}
	valid, err := batch.ExaminePositioned(try.Records)
	switch {
	case err != nil:
		return err
	case len(valid) > catalog.MaxBatchBytes:
		return batch.TooLarge(len(valid), catalog.MaxBatchBytes)
	}
	if version := finder.server.config.WriteVersion; version != nil && (valid.Control() || valid.Span() != int64(valid.Count())) && !version().Has(format.ImportedGaps) {
		if finder.refresh() != nil { // it may have been raised a moment ago
			return topicError(compat.CodeRetry)
		} else if err := version().Allows(format.ImportedGaps); err != nil {
			return compat.Refuse(kerr.InvalidRecord.Code, "a gap cannot be imported yet: "+err.Error())
		}
	}
	if err := p.call.unfitToAppend(); err != nil {
		return err
	}
	p.appends = append(p.appends, lane.Append{Partition: try.Partition, Batch: valid, Waiter: partition})
	try.Append = &p.appends[len(p.appends)-1]
	return nil
}

// mayChangeImport judges a change to a topic's overrides.
func mayChangeImport(caller *auth.Session, old, changed map[string]string) error {
	if catalog.ChangesImport(old, changed) && !caller.Authorize(auth.Alter, auth.Cluster) {
		return compat.Refuse(kerr.ClusterAuthorizationFailed.Code, "changing a topic's import settings needs the right to alter the cluster")
	}
	return nil
}

// sparingImport keeps an edit from touching the import settings, which may have changed since it was judged.
func sparingImport(edit func(map[string]string)) func(map[string]string) {
	return func(overrides map[string]string) {
		before := maps.Clone(overrides)
		edit(overrides)
		for _, name := range []string{catalog.ImportLock, catalog.ImportSource} {
			if delete(overrides, name); before[name] != "" {
				overrides[name] = before[name]
			}
		}
	}
}
