package exporter

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"

	"driftlog/internal/store"
)

// This file brings a step's files to where readers find them. A reader may take one away at once, so a file that is absent may have been there.

// A Folder is a bucket in which a file can change its name in one step.
type Folder interface {
	store.Bucket
	// Rename does nothing if there is no such file any more.
	Rename(ctx context.Context, from, to string) error
}

// A delivery is one exporter's attempt at a step's files.
type delivery interface {
	add(ctx context.Context, day int64, file []byte) error
	// complete returns nil once all the step's files have appeared, by this attempt or by another.
	complete(ctx context.Context) error
}

// errFinished ends a delivery for a step that another exporter has finished.
var errFinished = errors.New("the step is finished")

func (e *exporter) deliver(p int32, claimed step) delivery {
	if e.Folder == nil {
		return &byPuts{&e.ledger, p, claimed}
	}
	return &byRenames{ledger: &e.ledger, folder: e.Folder, p: p, step: claimed, own: staging{Attempt: rand.Text()}}
}

// byPuts can put a file again, under the same name, if that was taken away before its step was finished or while this exporter was paused.
type byPuts struct {
	*ledger
	p    int32
	step step
}

func (d *byPuts) add(ctx context.Context, day int64, file []byte) error {
	latest, finished, err := d.latest(ctx, d.p)
	if err != nil {
		return err
	} else if latest.From > d.step.From || finished && latest.Until > d.step.From {
		return errFinished
	}
	return d.putFile(ctx, d.p, d.step, day, file)
}

func (*byPuts) complete(context.Context) error { return nil }

// byRenames has each file appear once. Every attempt stages files under names of its own, a record chooses one attempt,
// and any exporter then renames those of its files that are still staged.
type byRenames struct {
	*ledger
	folder Folder
	p      int32
	step   step
	own    staging
}

// A staging names an attempt's files.
type staging struct {
	Attempt string  `json:"attempt"`
	Days    []int64 `json:"days"`
}

func (d *byRenames) stagedPrefix() string { return d.stepKey(d.p, d.step, ".staged-") }

func (d *byRenames) stagedKey(s staging, day int64) string {
	return fmt.Sprintf("%s%s-%d", d.stagedPrefix(), s.Attempt, day)
}

// add goes past the driver, whose second try could land after the rename.
func (d *byRenames) add(ctx context.Context, day int64, file []byte) error {
	d.own.Days = append(d.own.Days, day)
	key := d.stagedKey(d.own, day)
	return named("writing", key, d.folder.Put(ctx, key, [][]byte{file}))
}

func (d *byRenames) complete(ctx context.Context) error {
	key, chosen := d.stepKey(d.p, d.step, ".ready"), staging{}
	if _, err := d.putRecord(ctx, key, d.own); err != nil {
		return err
	}
	if err := d.get(ctx, key, &chosen); err != nil {
		return err
	}
	for _, day := range chosen.Days {
		name := d.fileKey(d.p, d.step, day)
		if err := d.folder.Rename(ctx, d.stagedKey(chosen, day), name); err != nil {
			return named("writing", name, err)
		}
	}
	lost, err := d.folder.List(ctx, d.stagedPrefix(), "", math.MaxInt)
	for _, file := range lost {
		err = errors.Join(err, d.folder.Delete(ctx, []string{file.Key}))
	}
	return named("tidying", d.stagedPrefix(), err)
}
