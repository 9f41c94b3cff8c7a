package roster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// ErrRecovering keeps a node from starting.
var ErrRecovering = errors.New(`a recovery has stopped this cluster: start the node once that has ended, and if it was interrupted run "driftlog recover --yes" again`)

// Found returns the cluster's record, writing it if this is the first node. The mark is the client's.
func Found(ctx context.Context, client store.Client, mark format.Mark) (format.Cluster, error) {
	record := store.Do(ctx, client, getRequest(format.ClusterKey))
	if record.Absent() {
		if err := checkUnused(ctx, client); err != nil {
			return format.Cluster{}, err
		}
		ours := format.Cluster{ID: mark.NewID()}
		rand.Read(ours.PeerSecret[:])
		record = store.Do(ctx, client, store.Request{Op: store.Claim, Class: store.Flush, Key: format.ClusterKey, Body: [][]byte{ours.Encode()}})
		if record.Won {
			return ours, nil
		}
	}
	if record.Err != nil {
		return format.Cluster{}, record.Err
	}
	theirs, err := store.Decode(record, format.DecodeCluster)
	if _, fenced := theirs.Fences(); err == nil && fenced {
		return format.Cluster{}, ErrRecovering
	}
	if err == nil && theirs.Mark() != "" && theirs.Mark() != mark.Digits() {
		return format.Cluster{}, errors.New("another cluster has begun in the bucket while this node started: start it again")
	}
	return theirs, format.InObject(format.ClusterKey, err)
}

// ReadMark returns the mark of the bucket's cluster, and reports whether there is a cluster. The client must have no mark yet.
// A recovery has the last word, since an object that is copied late may put the lost cluster's record back.
func ReadMark(ctx context.Context, client store.Client) (mark format.Mark, used bool, err error) {
	recoveries := client.Start(ctx, recoveriesRequest)
	mark, used, err = readFoundersMark(ctx, client)
	if recovery, failure := recoveryIn(ctx, client, recoveries.Wait()); failure != nil || recovery.Mark != "" {
		return recovery.Mark, failure == nil, failure
	}
	return mark, used, err
}

var recoveriesRequest = store.Request{Op: store.List, Class: store.Flush, Key: format.RecoveriesPrefix, Limit: 1}

// LastRecovery returns the zero value for a bucket that has never been recovered.
func LastRecovery(ctx context.Context, client store.Client) (format.Recovery, error) {
	return recoveryIn(ctx, client, store.Do(ctx, client, recoveriesRequest))
}

func recoveryIn(ctx context.Context, client store.Client, listed store.Result) (format.Recovery, error) {
	newest, err := store.FirstWanted(ctx, client, recoveriesRequest, listed, format.IsRecoveryKey)
	if newest == nil {
		return format.Recovery{}, err
	}
	recovery, err := store.Decode(store.Do(ctx, client, getRequest(newest.Key)), format.DecodeRecovery)
	return recovery, format.InObject(newest.Key, err)
}

// readFoundersMark asks three witnesses in turn, so that a cluster that has begun does not depend on [format.MarkKey].
func readFoundersMark(ctx context.Context, client store.Client) (mark format.Mark, used bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listing := client.Start(ctx, store.Request{Op: store.List, Class: store.Flush, Key: format.CatalogPrefix + "0", Limit: 2})
	first := client.Start(ctx, getRequest(format.MarkKey))
	record := store.Do(ctx, client, getRequest(format.ClusterKey))
	if cluster, err := store.Decode(record, format.DecodeCluster); err == nil && cluster.Mark() != "" {
		if stopped, fenced := cluster.Fences(); fenced {
			return stopped, true, nil
		}
		return cluster.Mark(), true, nil
	}
	slots, unlisted := listing.Wait().Listing()
	// The second slot may be an earlier cluster's late put, so a first that is as long as a mark must be read.
	if len(slots) == 2 && slots[0].Key == format.CatalogKey(0) && slots[1].Key == format.CatalogKey(1) &&
		slots[0].Size != int64(len(format.EncodeMark(format.Nonce{}))) {
		return "", true, nil
	}
	if got := first.Wait(); !got.Absent() {
		object, err := got.Bytes()
		return format.MarkIn(object), true, err
	}
	leftover, err := findLeftover(ctx, client)
	if err = cmp.Or(err, record.Err, unlisted); err != nil || leftover == "" && record.Absent() {
		return "", false, err
	}
	// A founder writes the mark first, and may have written all this meanwhile.
	if got := store.Do(ctx, client, getRequest(format.MarkKey)); !got.Absent() {
		object, err := got.Bytes()
		return format.MarkIn(object), true, err
	}
	for _, object := range append(slots, store.Object{Key: leftover}) {
		if _, theirs := format.CutMark(object.Key); theirs != "" {
			return "", true, errLeftover(object.Key, format.MarkKey)
		}
	}
	return "", true, nil
}

// ClaimMark is ReadMark for a writer. It gives an unused bucket a mark.
func ClaimMark(ctx context.Context, client store.Client) (format.Mark, error) {
	if mark, used, err := ReadMark(ctx, client); used || err != nil {
		return mark, err
	}
	ours := format.EncodeMark(format.NewNonce())
	result := store.Do(ctx, client, store.Request{Op: store.Claim, Class: store.Flush, Key: format.MarkKey, Body: [][]byte{ours}})
	if result.Won {
		return format.MarkIn(ours), nil
	}
	theirs, err := result.Bytes()
	return format.MarkIn(theirs), err
}

func getRequest(key string) store.Request {
	return store.Request{Op: store.Get, Class: store.Flush, Key: key}
}

// checkUnused refuses a bucket with what a node wrote after it was emptied. A new cluster would take that for its own.
// One that has lost only the cluster's record still has its first open record, and may be given another.
func checkUnused(ctx context.Context, client store.Client) error {
	leftover, err := findLeftover(ctx, client)
	if leftover == "" {
		return err
	}
	// The record is looked for again, since another first node may have written all this meanwhile.
	for _, key := range []string{format.ClusterKey, format.OpenKey(0, 0)} {
		if got := store.Do(ctx, client, getRequest(key)); !got.Absent() {
			return got.Err
		}
	}
	return errLeftover(leftover, "cluster")
}

func errLeftover(leftover, missing string) error {
	return fmt.Errorf("the bucket has %s but no %s, as if it had been emptied under a running node: restore it, or stop every node and empty it again", leftover, missing)
}

// findLeftover returns the key of some object that only a running cluster writes, if there is one.
func findLeftover(ctx context.Context, client store.Client) (string, error) {
	var listings []store.Pending
	for _, prefix := range format.NumberedPrefixes {
		listings = append(listings, client.Start(ctx, store.Request{Op: store.List, Class: store.Flush, Key: prefix, Limit: 1}))
	}
	var leftover string
	for _, pending := range listings {
		listing, err := pending.Wait().Listing()
		if err != nil {
			return "", err
		}
		// Commands may begin the catalog before any node runs.
		if len(listing) > 0 && listing[0].Key != format.CatalogKey(0) {
			leftover = listing[0].Key
		}
	}
	return leftover, nil
}

// ClaimBrokerID returns the broker id of an advertised address. Clients take an id to mean one
// address for good, so it starts from a hash, and the store settles collisions.
func ClaimBrokerID(ctx context.Context, client store.Client, address string) (int32, error) {
	for attempt, ids := 0, uint32(10_000); ; attempt++ {
		// Ids are short until many addresses have been used.
		if attempt%2 == 0 && attempt > 0 && ids < 1_000_000_000 {
			ids *= 10
		}
		id := int32(format.Checksum(fmt.Appendf(nil, "%d %s", attempt, address)) % ids)
		claim := store.Request{Op: store.Claim, Class: store.Flush, Key: format.BrokerKey(id), Body: [][]byte{format.EncodeBroker(address)}}
		if result := store.Do(ctx, client, claim); result.Won || result.Err != nil {
			return id, result.Err
		}
	}
}
