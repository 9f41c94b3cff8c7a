// Package recovery makes a new cluster of a bucket that lacks some of its objects, as a lagging copy does.
//
// It promises that each partition is then a prefix of what it was, that no transaction is half visible, and that
// no commit lies past its partition's end. It deletes nothing, and of the old cluster's objects replaces only its record. The new cluster
// has the old packs where they are and all else under keys of its own, and one put-if-absent makes it the bucket's:
// see [format.Recovery]. So a run can stop anywhere, and an object that arrives later changes no answer.
//
// # Where to start
//
//	recovery.go      [Examine] makes a [Plan] from the steps below, and writes nothing
//	histories.go     which deleted objects are this history's; deleted.go reads them
//	catalog.go       the topics, users and ACLs
//	lanes.go         folds as much of each lane as is there
//	logs.go          how far each partition is whole; packs.go reads indexes and batches, and expiry.go says which are not missed
//	shards.go        what groups and transactions did
//	horizon.go       up to when each log and shard is proven to lack nothing
//	transactions.go  cuts the logs back until each transaction is whole or absent; scan.go finds their parts,
//	                 unwitnessed.go judges those whose record is gone, and merged.go the states that cannot be cut
//	skip.go          gives no lost offset to a new event, and retries.go no kept event a second one
//	audit_log.go     carries the audit log over
//	write.go         [Plan.Apply]; fence.go stops the old cluster first, and found.go commits the new one
//	report.go        what people are told; rerun.go adds what an interrupted run did not get to say
package recovery

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// DefaultMaxLag is what S3's Replication Time Control promises.
const DefaultMaxLag = 15 * time.Minute

// forever is a time, in Unix milliseconds as all here are, that comes after every other.
const forever = math.MaxInt64 / 2

// ErrEmpty means that no cluster has ever used the store.
var ErrEmpty = errors.New("there is no Driftlog cluster in this store")

// Options say how to recover.
type Options struct {
	// MaxLag is how far before the newest object any may be missing. With 0, none is.
	MaxLag time.Duration
	// KeepUnproven keeps transactions whose records are gone as they are, though they may be half visible.
	KeepUnproven bool
	// TrustOldPacks does not look for those from before the lag, so that the time does not follow the log's age.
	TrustOldPacks bool
	// ReuseOffsets keeps offsets dense, though a consumer that stands past the cut then skips new events.
	ReuseOffsets bool
	// Versions is nil unless the bucket has versioning.
	Versions store.Versions
	// Security becomes the cluster's if the catalog that is left asks for no login.
	Security format.Security
	// NoSecurity vouches that the cluster asked for none.
	NoSecurity bool
}

// A Plan is the cluster that a bucket can become.
type Plan struct {
	Report Report

	Options
	lineage
	mark format.Mark
	// The raw clients see keys as they are stored, and the others the old cluster's. The sources see what has been deleted too.
	raw, rawSource, source, current store.Client

	catalog     *catalog.Snapshot
	catalogTime time.Time
	// catalogShort says that slots are known to be missing from its end.
	catalogShort bool
	access       format.AccessChange
	// last is the recovery that made the old cluster, if one did.
	last       format.Recovery
	heartbeats []store.Object

	lanes        []*lane
	packs        *packs
	deletedPacks []format.PackID
	logs         map[format.Partition]*log
	order        []*log
	shards       [format.Shards]shardHistory
	// unprovenBases would matter only if the cluster's first transaction were in the lag.
	unprovenBases []string
	auditEnd      int64
	// newest is the latest time that any object speaks of.
	newest int64
}

func clientOf(bucket store.Bucket, mark format.Mark) store.Client {
	d := driver.NewDriver(bucket, driver.DriverOptions{})
	d.UseMark(mark, nil)
	return store.Impatient(d)
}

// Examine finds the latest state that is whole. No node may be using the bucket: see [AwaitStillness].
func Examine(ctx context.Context, bucket store.Bucket, opts Options) (*Plan, error) {
	n := lineage{bucket: bucket, versions: opts.Versions}
	if err := n.findDrills(ctx); err != nil {
		return nil, err
	}
	source := rawClientOf(n.view())
	mark, used, err := roster.ReadMark(ctx, source)
	if err != nil {
		return nil, err
	} else if !used {
		return nil, ErrEmpty
	}
	var p *Plan
	err = n.findFork(ctx, source, mark)
	for again := err == nil; again; {
		p, err = examine(ctx, n, mark, opts)
		c, contradicts := errors.AsType[contradiction](err)
		if again = false; contradicts {
			if again, err = n.settle(ctx, mark, c); !again {
				err = cmp.Or(err, error(c))
			}
		}
	}
	if err != nil {
		var names driver.KeyNames
		names.UseMark(mark)
		return nil, names.InError(err)
	}
	return p, nil
}

func examine(ctx context.Context, n lineage, mark format.Mark, opts Options) (*Plan, error) {
	bucket := n.bucket
	p := &Plan{Options: opts, lineage: n, mark: mark, raw: rawClientOf(bucket), rawSource: rawClientOf(n.view())}
	p.source, p.current = clientOf(n.view(), mark), clientOf(bucket, mark)
	p.packs = newPacks(p.source)
	steps := []func(context.Context) error{
		p.listHeartbeats, p.readCatalog, p.readLanes, p.settleSecurity, p.findLogs, p.findEnds, p.findAuditEnd,
		p.readShards, p.settleTransactions, p.findProducers, p.describe, p.recallReport,
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// How many lanes, partitions and small requests are worked on side by side.
const lanesAtOnce, logsAtOnce, requestsAtOnce = 8, 32, 128

// each calls do for so many items side by side, and returns the first error.
func each[T any](items []T, atOnce int, do func(i int, item T) error) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, item := range items {
		group.Go(func() error { return do(i, item) })
	}
	return group.Wait()
}

func get(ctx context.Context, client store.Client, key string, r store.Range) store.Result {
	return store.Do(ctx, client, store.Request{Op: store.Get, Class: store.Live, Key: key, Range: r})
}

// getHead reads an object's head, and perhaps more.
func getHead(ctx context.Context, client store.Client, key string) store.Result {
	const guessBytes = 8 << 10
	got := get(ctx, client, key, store.Range{Length: guessBytes})
	if headBytes, lacks := got.LacksHead(); lacks {
		return get(ctx, client, key, store.Range{Length: int64(headBytes)})
	}
	return got
}

func put(ctx context.Context, client store.Client, key string, object []byte) error {
	return store.Do(ctx, client, store.Request{Op: store.Put, Class: store.Live, Key: key, Body: [][]byte{object}}).Err
}

func claim(ctx context.Context, client store.Client, key string, object []byte) store.Result {
	return store.Do(ctx, client, store.Request{Op: store.Claim, Class: store.Live, Key: key, Body: [][]byte{object}})
}

func listPage(ctx context.Context, client store.Client, prefix, after string, limit int) ([]store.Object, error) {
	return store.Do(ctx, client, store.Request{Op: store.List, Class: store.Live, Key: prefix, After: after, Limit: limit}).Listing()
}

func list(ctx context.Context, client store.Client, prefix, after string) (objects []store.Object, err error) {
	for {
		page, err := listPage(ctx, client, prefix, after, store.MaxListKeys)
		if objects = append(objects, page...); err != nil || len(page) < store.MaxListKeys {
			return objects, err
		}
		after = page[len(page)-1].Key
	}
}

// unusable reports whether an error says that an object is absent or damaged. A failed read proves neither, and ends the run.
func unusable(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, format.ErrDamaged)
}

// unlessUnusable returns only an error that must end the run.
func unlessUnusable(err error) error {
	if unusable(err) {
		return nil
	}
	return err
}
