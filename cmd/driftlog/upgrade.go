package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/tools/cli"
)

// An upgrade is what the command found, and what it did.
type upgrade struct {
	WriteVersion format.Version `json:"write_version"`
	Newest       format.Version `json:"newest_version"`
	Raised       bool           `json:"raised"`
	// RecordsSecurity says that the raise makes the nodes' security flags the cluster's.
	RecordsSecurity bool        `json:"records_security"`
	Nodes           []nodeBuild `json:"nodes"`
	UntilRaised     []string    `json:"until_raised"`
	Refusal         string      `json:"refusal,omitempty"`
}

type nodeBuild struct {
	Broker  int32          `json:"broker"`
	Address string         `json:"address"`
	Newest  format.Version `json:"newest_version"`
}

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Raise the cluster's write version to this build's, once every node has it",
		Long: `Raise the cluster's write version to this build's, once every node has it.

Until then, upgraded nodes write only what the old build reads, and you can put that back. Afterwards
you cannot: the write version never falls, and an old build does not start. The command refuses while
a live node is too old. From version 1 it also needs a running node, whose security flags become the
cluster's. It works on the bucket itself, and needs no login.`,
		Example: "  driftlog upgrade --store s3://my-bucket/driftlog --dry-run\n  driftlog upgrade --store s3://my-bucket/driftlog",
		Args:    cobra.NoArgs,
	}
	var bucket bucketFlags
	bucket.add(cmd.Flags(), storeUsage)
	dryRun := cmd.Flags().Bool("dry-run", false, "show the versions and whether the raise would be refused, and change nothing")
	out := cli.AddPrinter(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), clientPatience)
		defer cancel()
		u, err := raise(ctx, bucket, *dryRun)
		if err == nil {
			err = out.Print(u, u.print)
		}
		if err == nil && u.Refusal != "" {
			err = errors.New(u.Refusal)
		}
		return err
	}
	return cmd
}

func raise(ctx context.Context, bucket bucketFlags, dryRun bool) (u upgrade, err error) {
	client, err := bucket.openClient(ctx, false)
	if err != nil {
		return u, err
	}
	catalog := catalogIn(client)
	if err := catalog.Refresh(ctx); err != nil {
		return u, err
	}
	if catalog.Snapshot().Slots() == 0 {
		return u, fmt.Errorf("there is no cluster in %s; a new one begins at the newest version", bucket.url)
	}
	var census roster.Census
	if dryRun {
		census, err = roster.PreviewCensus(ctx, client, time.Now)
	} else {
		census, err = roster.TakeCensus(ctx, client)
	}
	if err != nil {
		return u, err
	}
	u = upgrade{WriteVersion: catalog.Snapshot().WriteVersion(), Newest: format.Newest, Nodes: []nodeBuild{}}
	for _, h := range census {
		u.Nodes = append(u.Nodes, nodeBuild{h.Statement.Broker, h.Statement.Address(), h.Build.Newest})
	}
	security, refusal := census.Allows(u.WriteVersion, u.Newest)
	if len(census) == 0 && !u.WriteVersion.Has(format.SecurityRecord) {
		refusal = errors.New("no node is running, and the raise takes the cluster's security from the nodes' flags: start one first")
	}
	switch u.RecordsSecurity = security.Authenticates(); {
	case refusal != nil:
		u.Refusal = refusal.Error()
	case !dryRun && u.WriteVersion < u.Newest:
		if !u.WriteVersion.Has(format.PartSeries) {
			if err := fold.GuardParts(ctx, client, catalog.Snapshot().Lanes()); err != nil {
				return u, err
			}
		}
		err = catalog.Raise(ctx, u.Newest, security)
		u.WriteVersion, u.Raised = u.Newest, true
	}
	u.UntilRaised = append([]string{}, u.WriteVersion.Drawbacks()...)
	return u, err
}

func (u upgrade) print(w io.Writer) {
	switch {
	case u.Raised:
		fmt.Fprintf(w, "Raised the write version to %d.\n", u.WriteVersion)
	case u.WriteVersion == u.Newest:
		fmt.Fprintf(w, "The write version is %d, which is this build's newest.\n", u.WriteVersion)
	case u.Refusal == "":
		fmt.Fprintf(w, "The write version is %d, and can be raised to %d. Until it is:\n", u.WriteVersion, u.Newest)
	default:
		fmt.Fprintf(w, "The write version is %d, and cannot be raised to %d yet. Until it is:\n", u.WriteVersion, u.Newest)
	}
	for _, drawback := range u.UntilRaised {
		fmt.Fprintln(w, "  -", drawback)
	}
	if u.RecordsSecurity {
		fmt.Fprintln(w, `The raise makes the nodes' security flags the cluster's: see "driftlog security --help".`)
	}
	cli.WriteTable(w, "\nNODE\tADDRESS\tREADS UP TO", u.Nodes, func(n nodeBuild) []any { return []any{n.Broker, n.Address, n.Newest} })
}
