// Package verify audits a bucket, whether or not nodes are using it.
//
// It reads every object, folds each lane's chain as a node would, and follows every partition's
// index. It promises that if it finds no problem, each offset from a partition's start to its end
// can be read and has the bytes that were written, or is a gap in a compacted topic's base; and that otherwise it names each missing or
// damaged object, with the offsets that it held as far as the rest of the bucket tells them.
// It writes nothing.
//
// Objects never change, so wrong bytes are always damage. One that is missing may have been collected
// during the audit: chain.go and holdings.go each ask the bucket again before they name one.
package verify

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/store"
)

// Reads under way are bounded both by number and by memory.
const (
	maxReads     = 64
	maxReadBytes = 512 << 20
)

// ErrEmpty means that no cluster has ever used the store.
var ErrEmpty = errors.New("there is no Driftlog cluster in this store")

var errMissing = errors.New("missing")

// Progress is how far an audit has come.
type Progress struct {
	// Lane is the one at hand, of Lanes. LaneBytes of its LaneTotalBytes have been read.
	Lane, Lanes               int
	LaneBytes, LaneTotalBytes int64
	Problems                  int
}

// An audit is one run. Once the store has failed it, its reads yield nothing.
type audit struct {
	ctx      context.Context
	client   store.Client
	resolver *archive.Resolver
	catalog  *catalog.Snapshot
	// catalogSlots counts those that have been read, which damage may have kept from being folded.
	catalogSlots int64
	chains       []*laneAudit
	// counted are the partitions in the report's sums, and asked the keys that this round has read without a listing.
	counted  map[format.Partition]bool
	asked    map[string]bool
	packs    map[format.PackID]*pack // of every lane, since partitions move
	pages    *archive.IndexCache     // of the partitions at hand, or nil
	report   Report
	places   map[string]int // of the keys in report.Problems
	progress Progress
	notify   func(Progress)
	err      error
}

// Run audits a bucket, calling notify after every object. Damage is in the report; an error
// means that the audit could not be made. If the client is [store.Impatient], an object that the
// store will not serve is a problem too.
func Run(ctx context.Context, client store.Client, notify func(Progress)) (*Report, error) {
	a := &audit{ctx: ctx, catalog: &catalog.Snapshot{}, packs: map[format.PackID]*pack{}, places: map[string]int{}, notify: notify}
	a.client, a.counted, a.asked = &persistent{Client: client, audit: a}, map[format.Partition]bool{}, map[string]bool{}
	a.resolver = archive.NewResolver(a.client, store.CatchUp)
	a.report.Problems, a.report.Doubts = []Problem{}, []string{}
	checkpoints, copies := a.list(format.CatalogCheckpointsPrefix), a.list(format.CatalogCopiesPrefix) // before the slots, so that none is ahead of them
	founding, slots := a.list(format.ClusterKey), a.listCatalog()
	founding = slices.DeleteFunc(founding, func(o store.Object) bool { return o.Key != format.ClusterKey }) // another prefix may begin so
	if a.err == nil && len(founding)+len(slots)+len(copies) == 0 {
		return nil, ErrEmpty
	}
	if len(founding) == 0 {
		a.problem(format.ClusterKey, errMissing)
	}
	a.checkEnvelopes(founding, format.KindCluster)
	a.checkEnvelopes(a.list(format.BrokersPrefix), format.KindBroker)
	a.checkIDBlocks()
	a.checkCatalog(slots, copies, checkpoints)
	a.noteUncopied(slots, copies, checkpoints)
	a.checkAuditLog()

	// There may be lanes that only their open records speak of.
	for _, object := range a.list(format.EpochsPrefix) {
		if id, _, err := format.ParseOpenKey(object.Key); err == nil {
			a.report.Lanes = max(a.report.Lanes, int(id)+1)
		}
	}
	a.checkHoldings()
	a.checkNeeds()
	a.findUnconfirmedParts()
	if a.err == nil && client.Time().IsZero() {
		a.doubt("the store's Date is missing, has jumped or is far from this machine's clock; a node that finds the same lets nothing expire")
	}
	return &a.report, errors.Join(a.err, ctx.Err())
}

// followCatalog checks the lanes that are new, and ends with a catalog that is no older than any lane's state.
func (a *audit) followCatalog() {
	for first := true; a.err == nil && (first || len(a.chains) < a.catalog.Lanes()); first = false {
		for a.report.Lanes = max(a.report.Lanes, a.catalog.Lanes()); len(a.chains) < a.report.Lanes; {
			a.chains = append(a.chains, a.checkLane(format.LaneID(len(a.chains))))
		}
		if a.catalog.Slots() == a.catalogSlots {
			a.checkCatalog(a.listCatalog(), nil, nil)
		}
	}
	for _, c := range a.chains {
		if c.state.CatalogSlots > a.catalog.Slots() {
			a.problem(format.CatalogKey(a.catalog.Slots()), errMissing)
		}
	}
}

func (a *audit) checkEnvelopes(objects []store.Object, kinds ...format.Kind) {
	for key, data := range a.read(objects) {
		kind, _, _ := format.Peek(data)
		_, err := format.Unwrap(data, kinds[max(0, slices.Index(kinds, kind))])
		a.problem(key, err)
	}
}

func (a *audit) list(prefix string) []store.Object { return a.listAfter(prefix, "") }

func (a *audit) listAfter(prefix, after string) (objects []store.Object) {
	for ; a.err == nil; after = objects[len(objects)-1].Key {
		page, err := store.Do(a.ctx, a.client, store.Request{Op: store.List, Class: store.CatchUp, Key: prefix, After: after, Limit: store.MaxListKeys}).Listing()
		if objects, a.err = append(objects, page...), err; len(page) < store.MaxListKeys {
			break
		}
	}
	// Tools that keep folders leave an empty object for each.
	return slices.DeleteFunc(objects, func(o store.Object) bool { return strings.HasSuffix(o.Key, "/") })
}

// read yields whole objects in order, reading ahead. It skips one that has gone since it was listed.
func (a *audit) read(objects []store.Object) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var gets []store.Pending
		var aheadBytes int64
		for i := 0; i < len(objects) && a.err == nil; i++ {
			for i+len(gets) < len(objects) && len(gets) < maxReads && aheadBytes < maxReadBytes {
				next := objects[i+len(gets)]
				gets = append(gets, a.client.Start(a.ctx, store.Request{Op: store.Get, Class: store.CatchUp, Key: next.Key}))
				aheadBytes += next.Size
			}
			got := gets[0].Wait()
			gets, aheadBytes = slices.Delete(gets, 0, 1), aheadBytes-objects[i].Size
			if a.err == nil && errors.Is(got.Err, store.ErrGivenUp) {
				a.problem(objects[i].Key, fmt.Errorf("cannot be read: %w", got.Err))
			} else {
				a.err = got.Err
			}
			data, err := got.Bytes()
			if err != nil {
				continue
			}
			a.report.Objects++
			a.report.Bytes += int64(len(data))
			a.progress.LaneBytes += int64(len(data))
			a.progress.Problems = len(a.report.Problems)
			a.notify(a.progress)
			if !yield(objects[i].Key, data) {
				return
			}
		}
	}
}

// unlisted makes objects to read of the keys that this round has not asked for yet.
func (a *audit) unlisted(keys ...string) (objects []store.Object) {
	for _, key := range keys {
		if !a.asked[key] {
			a.asked[key], objects = true, append(objects, store.Object{Key: key, Size: maxReadBytes / maxReads})
		}
	}
	return objects
}
