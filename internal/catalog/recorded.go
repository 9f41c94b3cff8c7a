package catalog

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"sync/atomic"
	"time"

	"driftlog/internal/audit"
	"driftlog/internal/format"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
)

// No change enters a slot unless the audit log already says exactly what it does. The plan is tried on the snapshot
// at hand, and that is recorded. If it comes out otherwise on the catalog that it would extend, it is recorded anew.

var errUnrecorded = errors.New("the catalog changed meanwhile, so the request was planned again")

// A draft is what a plan made of one snapshot.
type draft struct {
	records []audit.Record
	err     error
}

func (c *Catalog) draft(plan Plan) draft { return c.draftOn(c.Snapshot(), plan) }

func (c *Catalog) draftOn(base *Snapshot, plan Plan) draft {
	s := *base
	s.room = c.MemoryBytes
	change, err := plan(&s, []format.LaneID{0})
	if err == nil {
		err = s.admit(change)
	}
	return draft{s.recordsOf(change), cmp.Or(c.admits(&s), err)}
}

func (d draft) fits(records []audit.Record) bool {
	return d.err == nil && reflect.DeepEqual(d.records, records)
}

func (c *Catalog) changeOnRecord(ctx context.Context, plan Plan) error {
	for next := c.draft(plan); ; {
		attempt, err := c.announce(ctx, plan, next)
		if err != nil {
			return err
		}
		var last atomic.Pointer[draft]
		recorded := next.records
		err = c.changes.join(ctx, func(s *Snapshot, lanes []format.LaneID) (format.CatalogChange, error) {
			change, err := plan(s, lanes)
			d := draft{s.recordsOf(change), err}
			if last.Store(&d); err == nil && (attempt == nil || !d.fits(recorded)) {
				err = errUnrecorded
			}
			return change, err
		})
		next = *cmp.Or(last.Load(), &next)
		result := resultOf(ctx, err, next.err)
		if attempt.End(ctx, result); attempt == nil && result.Outcome == audit.Failed {
			c.noteRefusal(ctx, next.records[0], err)
		}
		if !errors.Is(err, errUnrecorded) {
			return err
		}
	}
}

// announce returns nil, and no error, if the draft is refused or has been overtaken. So when every node sets out to make
// the same change, as to create a topic on first use, they do not all queue for the audit log.
func (c *Catalog) announce(ctx context.Context, plan Plan, d draft) (*audit.Attempt, error) {
	if d.err != nil {
		return nil, nil
	}
	attempt := c.Audit.Announce(ctx, d.records...)
	look, refresh := time.NewTicker(timing.Tick), time.NewTicker(timing.Poll)
	defer look.Stop()
	defer refresh.Stop()
	for seen := c.Snapshot(); ; {
		select {
		case <-attempt.Stored():
			return attempt, nil
		case <-ctx.Done():
			return nil, attempt.Abandon(ctx.Err())
		case <-refresh.C:
			_ = c.Refresh(ctx) // for a node that is starting, and does not follow the catalog yet
		case <-look.C:
		}
		if now := c.Snapshot(); now != seen {
			if seen = now; !c.draft(plan).fits(d.records) {
				_ = attempt.Abandon(errUnrecorded)
				return nil, nil
			}
		}
	}
}

// resultOf calls a change failed only if it was refused. After any other error its slot may be in the store.
func resultOf(ctx context.Context, err, planErr error) audit.Result {
	switch {
	case err == nil:
		return audit.Result{Outcome: audit.Done}
	case ctx.Err() == nil && (errors.Is(err, planErr) || isAnyOf(err, errUnrecorded, ErrFull, format.ErrTooLarge)):
		return audit.Result{Outcome: audit.Failed, Reason: reasonFor(err)}
	}
	return audit.Result{Outcome: audit.Unknown, Reason: "the store did not answer in time"}
}

// noteRefusal leaves out those that are no news: the request is tried again, or had nothing to do.
func (c *Catalog) noteRefusal(ctx context.Context, r audit.Record, err error) {
	if !isAnyOf(err, errUnrecorded, errNoChange, ErrNameInUse, pause.ErrOld) && (r.Resource != "topic" || r.Name != "") {
		r.Outcome, r.Reason = audit.Failed, reasonFor(err)
		c.Audit.Note(ctx, r)
	}
}

func isAnyOf(err error, kinds ...error) bool {
	for _, kind := range kinds {
		if errors.Is(err, kind) {
			return true
		}
	}
	return false
}

// reasonFor is never the error's own text, which may quote a value that was sent by mistake, such as a password.
func reasonFor(err error) string {
	for _, kind := range []error{
		errUnrecorded, errNoChange, ErrTopicExists, ErrUnknownTopic, ErrBadName, ErrBadPartitions, ErrBadSetting,
		ErrNameInUse, ErrNotInTrash, ErrProtected, ErrOvertaken, ErrFull, ErrOverQuota, format.ErrTooLarge, format.ErrNotRaised,
	} {
		if errors.Is(err, kind) {
			return kind.Error()
		}
	}
	return "refused"
}
