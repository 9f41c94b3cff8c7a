package main

import (
	"context"
	"errors"

	"github.com/spf13/pflag"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

const (
	storeUsage    = "s3://BUCKET/PREFIX or file:///DIR"
	endpointUsage = "an S3 service other than Amazon's, as http://HOST:PORT"
)

// bucketFlags are the flags of every command that may go to the store itself.
type bucketFlags struct {
	url     string
	options driver.OpenOptions
}

func (f *bucketFlags) add(flags *pflag.FlagSet, usage string) {
	flags.StringVar(&f.url, "store", "", usage)
	flags.StringVar(&f.options.S3Endpoint, "s3-endpoint", "", endpointUsage)
}

func (f *bucketFlags) given() bool { return f.url != "" }

func (f *bucketFlags) open(ctx context.Context) (store.Bucket, error) {
	if !f.given() {
		return nil, errors.New("no store: pass --store s3://BUCKET/PREFIX or --store file:///DIR")
	}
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
	return catalog.New(client, noNodes, func() {})
}
