package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"driftlog/internal/admission"
	auditlog "driftlog/internal/audit"
	"driftlog/internal/catalog"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/log/laneio"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/identity"
	"driftlog/internal/store/race"
	"driftlog/internal/timing"
	"driftlog/internal/tools/cli"
)

const storeUsage = driver.URLForms

var chains = driver.Chains{Azure: identity.Azure, Google: identity.Google}

// bucketFlags are the flags of every command that may go to the store itself.
type bucketFlags struct {
	url     string
	options driver.OpenOptions
}

func (f *bucketFlags) add(flags *pflag.FlagSet, usage string) {
	flags.StringVar(&f.url, "store", "", usage)
	addReachFlags(flags, &f.options.S3Endpoint, &f.options.S3KMSKey)
	cli.NeverEmpty(flags, "store")
}

// addReachFlags adds the flags that go with --store.
func addReachFlags(flags *pflag.FlagSet, endpoint, kmsKey *string) {
	flags.StringVar(endpoint, "s3-endpoint", "", "an S3 service other than Amazon's, as http://HOST:PORT")
	flags.StringVar(endpoint, "store-endpoint", "", "an emulator or a private endpoint of any kind of store; another name for --s3-endpoint")
	cli.Together(flags, "s3-endpoint", "store-endpoint")
	flags.StringVar(kmsKey, "s3-kms-key", "", "have S3 encrypt what is written with this KMS key (default: as the bucket does)")
}

func (f *bucketFlags) given() bool { return f.url != "" }

func (f *bucketFlags) open(ctx context.Context) (store.Bucket, error) {
	if !f.given() {
		return nil, errors.New("no store: pass --store " + driver.URLForms)
	}
	f.options.Chains = chains
	return driver.Open(ctx, f.url, f.options)
}

// A bucketUse is the most that a command may do to a bucket.
type bucketUse int

const (
	toRead   bucketUse = iota
	toChange           // a cluster that is there
	toBegin            // a cluster, if there is none
)

var errNoCluster = errors.New("there is no cluster")

// reach lets no command write to a store that a node would refuse.
func (f bucketFlags) reach(ctx context.Context, use bucketUse) (*driver.Driver, error) {
	if use == toRead {
		return reachStore(ctx, f)
	}
	bucket, err := f.open(ctx)
	if err == nil {
		err = driver.Prove(ctx, bucket)
	}
	if err != nil {
		return nil, err
	}
	client := driver.NewDriver(bucket, driver.DriverOptions{})
	return client, race.Recorded(ctx, client, store.Flush, format.UnsafeStoreKey, format.UnsafeEndpointKey(f.options.S3Endpoint))
}

// A heldCatalog is used with no node's help.
type heldCatalog struct {
	*catalog.Catalog
	client store.Client
}

// openCatalog reads the catalog to its end.
func (f *bucketFlags) openCatalog(ctx context.Context, use bucketUse) (heldCatalog, error) {
	client, err := f.reach(ctx, use)
	if err != nil {
		return heldCatalog{}, err
	}
	mark, used, err := roster.ReadMark(ctx, client)
	if err == nil && !used {
		if use != toBegin {
			return heldCatalog{}, fmt.Errorf("%w in %s", errNoCluster, f.url)
		}
		mark, err = roster.ClaimMark(ctx, client)
	}
	if err != nil {
		return heldCatalog{}, err
	}
	var keys driver.KeyNames
	client.UseMark(mark, nil)
	keys.UseMark(mark)
	noNodes := func() catalog.Layout { return catalog.Layout{} }
	held := heldCatalog{catalog.New(client, noNodes, func() {}), client}
	held.Audit = auditlog.ForCommand(client)
	return held, keys.InError(held.readToEnd(ctx))
}

// keepToNodesShare refuses what the largest running node would. It sets no bound if it can learn of none, since this is the way in when nodes are down.
func (h heldCatalog) keepToNodesShare(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, timing.Request)
	defer cancel()
	census, _ := roster.PreviewCensus(ctx, h.client, time.Now)
	for _, heartbeat := range census {
		h.MemoryBytes = max(h.MemoryBytes, int(admission.CatalogBeside(heartbeat.Statement.RoomBytes)))
	}
}

// readToEnd asks the lanes too. Only they may know of a last slot that the store has lost together with its copy.
func (h heldCatalog) readToEnd(ctx context.Context) error {
	if err := h.Refresh(ctx); err != nil {
		return err
	}
	var lanes []format.LaneID
	for id := range format.LaneID(max(1, h.Snapshot().Lanes())) {
		lanes = append(lanes, id)
	}
	demands, err := laneio.ReadDemands(ctx, store.Impatient(h.client), lanes)
	if errors.Is(err, store.ErrGivenUp) {
		err = nil // one lane that the store will not serve must not keep a user from being deleted
	}
	if h.Expect(demands.CatalogSlots); err != nil || !h.Short() {
		return err
	}
	return h.Refresh(ctx)
}
