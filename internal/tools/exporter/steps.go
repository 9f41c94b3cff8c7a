package exporter

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
)

// catchUp takes steps until a partition is exported up to an end.
func (e *exporter) catchUp(ctx context.Context, s *source, p int32, end int64) error {
	last, finished, err := e.ledger.latest(ctx, p)
	if err == nil && last.Until > end {
		err = e.checkStillThere(ctx, s, p, last.Until)
	}
	for err == nil {
		if !finished {
			err, finished = e.redo(ctx, s, p, last), true
			continue
		}
		if e.note(func(*Report) { e.reached[p] = last.Until }); last.Until >= end {
			return nil
		}
		last, finished, err = e.advance(ctx, s, p, last.Until, end)
	}
	return err
}

// checkStillThere tells another exporter's lead from a partition that has been cut, whose offsets would be given out again.
func (e *exporter) checkStillThere(ctx context.Context, s *source, p int32, exported int64) error {
	ends, err := s.ends(ctx)
	if err == nil && ends[p] < exported {
		return refuse("it ends at offset %d, but was exported up to %d, so the cluster has been restored from an earlier copy; export to another folder", ends[p], exported)
	}
	return err
}

// advance takes the step from an offset on. If another exporter has claimed it first, it returns the latest step.
func (e *exporter) advance(ctx context.Context, s *source, p int32, from, end int64) (_ step, finished bool, _ error) {
	read, err := s.read(ctx, p, from, end, e.StepBytes)
	if err != nil {
		return step{}, false, err
	}
	next := step{From: from, Until: read.until}
	if won, err := e.ledger.claim(ctx, p, next); err != nil {
		return step{}, false, err
	} else if !won {
		return e.ledger.latest(ctx, p)
	}
	for _, gap := range read.deleted {
		e.Warn("offsets %d to %d of partition %d were deleted before they were exported", gap.From, gap.Until-1, p)
	}
	return next, true, e.write(ctx, p, next, read)
}

// redo finishes a step whose exporter has stopped, or is still at work.
func (e *exporter) redo(ctx context.Context, s *source, p int32, claimed step) error {
	read, err := s.read(ctx, p, claimed.From, claimed.Until, math.MaxInt)
	if err != nil {
		return err
	}
	for _, gap := range read.deleted {
		e.Warn("offsets %d to %d of partition %d were deleted while they were being exported, and the files may lack them", gap.From, gap.Until-1, p)
	}
	if err := e.ledger.noteGaps(ctx, p, claimed, read.deleted); err != nil {
		return err
	}
	return e.write(ctx, p, claimed, read)
}

// write puts one file for each day that the step's events are from.
func (e *exporter) write(ctx context.Context, p int32, claimed step, read reading) error {
	days := map[int64][]event{}
	for _, event := range read.events {
		days[event.day()] = append(days[event.day()], event)
	}
	var fileBytes, undecodable, skipped int64
	files := e.deliver(p, claimed)
	for _, day := range slices.Sorted(maps.Keys(days)) {
		file, failures, err := e.table.encode(ctx, days[day])
		if err == nil {
			err = files.add(ctx, day, file)
		}
		if errors.Is(err, errFinished) {
			clear(days)
			read.events, read.bytes, fileBytes, undecodable = nil, 0, 0, 0 // they are the other exporter's to count
			break
		} else if err != nil {
			return err
		}
		fileBytes, undecodable = fileBytes+int64(len(file)), undecodable+failures
	}
	if err := files.complete(ctx); err != nil {
		return err
	}
	for _, gap := range read.deleted {
		skipped += gap.Until - gap.From
	}
	e.note(func(r *Report) { r.Skipped += skipped }) // before the record, whose put may land and still fail
	claimed.Deleted = read.deleted
	if err := e.ledger.finish(ctx, p, claimed); err != nil {
		return err
	}
	e.note(func(r *Report) {
		r.Events, r.EventBytes, r.Undecodable = r.Events+int64(len(read.events)), r.EventBytes+read.bytes, r.Undecodable+undecodable
		r.Files, r.FileBytes = r.Files+int64(len(days)), r.FileBytes+fileBytes
	})
	return nil
}
