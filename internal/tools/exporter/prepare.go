package exporter

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"driftlog/internal/store"
	"driftlog/internal/tools/schemas"
)

// Columns are inferred from about so many bytes of each of so many partitions.
const sampleBytes, samplePartitions = 1 << 20, 8

// prepare begins the export, or checks that the one in the folder is the one that is asked for.
func (e *exporter) prepare(ctx context.Context) error {
	first := e.sources[0]
	starts, err := first.starts(ctx)
	if err != nil {
		return err
	}
	if err = e.ledger.open(ctx); errors.Is(err, store.ErrNotFound) {
		err = e.begin(ctx, starts)
	}
	switch m := e.ledger.manifest; {
	case err != nil:
		return err
	case m.TopicID != first.id.String():
		return fmt.Errorf("this folder has the export of another topic named %q, such as one that was deleted; export this one to another", e.Topic)
	case e.Columns != nil && !slices.Equal(e.Columns, m.Columns), e.InferColumns && m.Columns == nil:
		return fmt.Errorf("this export began with the columns [%s], and all of its files must have the same; keep those, or export to another folder", FormatColumns(m.Columns))
	case m.Columns != nil && m.Registry && e.Registry == nil:
		return errors.New("this export decodes its values with a schema registry, so it needs that one's address")
	}
	for _, s := range e.sources {
		s.id = first.id
	}
	e.table = newTable(e.ledger.manifest.Columns, e.Registry)
	return nil
}

func (e *exporter) begin(ctx context.Context, starts map[int32]int64) (err error) {
	m := manifest{Version: version, TopicID: e.sources[0].id.String(), Columns: e.Columns, Registry: e.Registry != nil}
	for p := range int32(len(starts)) {
		m.Starts = append(m.Starts, starts[p])
	}
	if e.InferColumns {
		if m.Columns, err = e.inferColumns(ctx, m.Starts); err != nil {
			return err
		}
	}
	return e.ledger.begin(ctx, m)
}

func (e *exporter) inferColumns(ctx context.Context, starts []int64) ([]Column, error) {
	ends, err := e.sources[0].stableEnds(ctx)
	if err != nil {
		return nil, err
	}
	sample, sampled, failure := sample{}, 0, errors.New("it has no events")
	for p, start := range starts {
		if sampled == samplePartitions {
			break
		}
		read, err := e.sources[0].read(ctx, int32(p), start, ends[int32(p)], sampleBytes)
		if err != nil {
			return nil, err
		}
		sampled += min(len(read.events), 1)
		for _, event := range read.events {
			fields, err := fieldsOf(ctx, e.Registry, event.Value)
			if errors.Is(err, schemas.ErrRegistry) {
				return nil, err
			} else if sample.add(fields); err != nil {
				failure = fmt.Errorf("the value at offset %d of partition %d: %w", event.Offset, p, err)
			}
		}
	}
	if len(sample) == 0 {
		return nil, fmt.Errorf("topic %q shows no fields to make columns of (%w); name the columns, or a schema registry", e.Topic, failure)
	}
	return sample.columns()
}
