package main

import (
	"context"
	"errors"

	"github.com/spf13/pflag"

	auditlog "driftlog/internal/audit"
	"driftlog/internal/catalog"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/identity"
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
}

// addReachFlags adds the flags that go with --store.
func addReachFlags(flags *pflag.FlagSet, endpoint, kmsKey *string) {
	flags.StringVar(endpoint, "s3-endpoint", "", "an S3 service other than Amazon's, as http://HOST:PORT")
	flags.StringVar(endpoint, "store-endpoint", "", "an emulator or a private endpoint of any kind of store; another name for --s3-endpoint")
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

// openClient is for a command that writes to the bucket. Only one that may begin a cluster gives an unused bucket a mark.
func (f *bucketFlags) openClient(ctx context.Context, mayBegin bool) (store.Client, error) {
	bucket, err := f.open(ctx)
	if err == nil {
		err = driver.Prove(ctx, bucket)
	}
	if err != nil {
		return nil, err
	}
	client := driver.NewDriver(bucket, driver.DriverOptions{})
	mark, used, err := roster.ReadMark(ctx, client)
	if err == nil && !used && mayBegin {
		mark, err = roster.ClaimMark(ctx, client)
	}
	client.UseMark(mark, nil)
	return client, err
}

// openCatalog is for a command that changes the catalog with no node's help.
func (f *bucketFlags) openCatalog(ctx context.Context) (*catalog.Catalog, error) {
	client, err := f.openClient(ctx, true)
	if err != nil {
		return nil, err
	}
	return catalogIn(client), nil
}

func catalogIn(client store.Client) *catalog.Catalog {
	noNodes := func() catalog.Layout { return catalog.Layout{} }
	c := catalog.New(client, noNodes, func() {})
	c.Audit = auditlog.ForCommand(client)
	return c
}
