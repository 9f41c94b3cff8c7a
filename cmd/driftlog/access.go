package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/tools/cli"
)

const bucketHelp = `

With --store, it works on the bucket itself and needs no node and no login: that is how to make
the first user, or to get back in. Nodes then see a change within five seconds.`

// accessFlags are those of the commands for users, ACLs and quotas.
type accessFlags struct {
	*clientFlags
	bucket bucketFlags
}

func addAccessFlags(cmd *cobra.Command) *accessFlags {
	f := &accessFlags{clientFlags: addClientFlags(cmd)}
	f.bucket.add(cmd.PersistentFlags(), "work on this bucket, and not through a node")
	cli.OneOf(cmd.PersistentFlags(), "brokers", "store")
	return f
}

// administer sends a request about users, ACLs or quotas to a node, or answers it as a node would.
func administer[Response kmsg.Response](ctx context.Context, f *accessFlags, req kmsg.Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, clientPatience)
	defer cancel()
	send := f.sendToNode
	if f.bucket.given() {
		send = f.applyToStore
	}
	resp, err := send(ctx, req)
	typed, _ := resp.(Response)
	return typed, err
}

func (f *accessFlags) sendToNode(ctx context.Context, req kmsg.Request) (kmsg.Response, error) {
	client, err := f.connect(ctx)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	resp, err := client.Request(ctx, req)
	if err != nil {
		return nil, unknownOutcome{err}
	}
	return resp, nil
}

// An unknownOutcome is the error of a request that may have taken effect.
type unknownOutcome struct{ error }

func (u unknownOutcome) Unwrap() error { return u.error }

func (f *accessFlags) applyToStore(ctx context.Context, req kmsg.Request) (kmsg.Response, error) {
	use := useOf(req)
	catalog, err := f.bucket.openCatalog(ctx, use)
	if err != nil {
		return nil, err
	}
	if use == toBegin {
		catalog.keepToNodesShare(ctx)
	}
	before := catalog.Snapshot()
	resp := auth.Administer(ctx, catalog.Catalog, req)
	if err := catalog.CheckpointIfShrunk(ctx, before); err != nil {
		return nil, unknownOutcome{fmt.Errorf("the change is made, but a small node may not start until the catalog has a new checkpoint: %w", err)}
	}
	return resp, nil
}

// useOf lets only a request that adds a user or an ACL begin a cluster.
func useOf(req kmsg.Request) bucketUse {
	switch req := req.(type) {
	case *kmsg.DescribeACLsRequest, *kmsg.DescribeUserSCRAMCredentialsRequest:
		return toRead
	case *kmsg.CreateACLsRequest:
		return toBegin
	case *kmsg.AlterUserSCRAMCredentialsRequest:
		if len(req.Upsertions) > 0 {
			return toBegin
		}
	}
	return toChange
}

// errorOf prefers the cluster's own words.
func errorOf(code int16, message *string) error {
	err := kerr.ErrorForCode(code)
	if err != nil && message != nil {
		err = fmt.Errorf("%s (%s)", *message, kerr.TypedErrorForCode(code).Message)
	}
	if code == kerr.RequestTimedOut.Code {
		return unknownOutcome{err}
	}
	return err
}
