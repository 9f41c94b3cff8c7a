package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"driftlog/internal/node"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/remote"
	"driftlog/internal/store/s3"
	"driftlog/internal/tools/cli"
	"driftlog/internal/tools/recovery"
)

type recoverFlags struct {
	bucket   bucketFlags
	security node.Security
	options  recovery.Options
	yes      bool
	wholeLog bool
}

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Make a lagging copy of a bucket fit to run on, as a new cluster",
		Long: `Make a lagging copy of a bucket fit to run on, as a new cluster.

It finds the latest state that is whole, and shows what each partition keeps and is known to lose. Without
--yes it changes nothing. Stop the replication and every node first. In an S3 bucket with versioning it also
uses objects that have been deleted. It deletes nothing. With --yes it first stops the old cluster for good, so
if it is interrupted, run it again.

The cluster, its topics and its producers get new ids. New events begin at an offset that no lost one can
have had, about a billion further on. Restart every client of the old cluster.`,
		Example: `  driftlog recover --store s3://my-copy/driftlog
  driftlog recover --store s3://my-copy/driftlog --yes
  driftlog recover --store s3://my-complete-copy/driftlog --max-lag 0 --yes`,
		Args: cobra.NoArgs,
	}
	f := recoverFlags{bucket: bucketFlags{options: driver.OpenOptions{MustExist: true}}}
	f.bucket.add(cmd.Flags(), storeUsage)
	cmd.Flags().BoolVar(&f.yes, "yes", false, "carry the recovery out")
	cmd.Flags().DurationVar(&f.options.MaxLag, "max-lag", recovery.DefaultMaxLag, "how far the copy may have lagged; 0 says that it is complete")
	cmd.Flags().BoolVar(&f.options.KeepUnproven, "keep-unproven", false, "keep transactions whose records have been deleted, though one may be half visible")
	cmd.Flags().BoolVar(&f.wholeLog, "whole-log", true, "look for every pack, however old; false is quicker, but consumers get errors where an old pack is missing")
	cmd.Flags().BoolVar(&f.options.ReuseOffsets, "reuse-offsets", false, "give lost offsets to new events, though a consumer that has kept such an offset then skips events")
	addSecurityFlags(cmd.Flags(), &f.security)
	cmd.Flags().BoolVar(&f.options.NoSecurity, "no-security", false, "vouch that clients did not have to log in, if the copy cannot tell")
	out := cli.AddPrinter(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		report, err := f.run(cmd.Context(), cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		return out.Print(report, func(w io.Writer) { printRecovery(w, report) })
	}
	return cmd
}

func (f recoverFlags) run(ctx context.Context, progress io.Writer) (_ *recovery.Report, err error) {
	if f.options.Security, err = f.security.ForCluster(); err != nil {
		return nil, err
	} else if f.options.MaxLag < 0 {
		return nil, errors.New("--max-lag cannot be negative")
	} else if f.options.NoSecurity && f.options.Security.Authenticates() {
		return nil, errors.New("--no-security does not go with --sasl or --tls-client-ca")
	}
	bucket, err := reachBucket(ctx, f.bucket)
	if err == nil && f.yes {
		f.bucket.options.MustExist = false // so that a folder is made fit for writes
		bucket, err = reachBucket(ctx, f.bucket)
	}
	if err != nil {
		return nil, err
	}
	err = recovery.AwaitStillness(ctx, bucket, func(wait time.Duration) {
		fmt.Fprintf(progress, "The bucket has recent heartbeats. Watching them for %v, to be sure that no node is running.\n", wait)
	})
	if err != nil {
		return nil, err
	}
	if f.yes { // only to a store that a node would take
		if _, err := f.bucket.reach(ctx, toChange); err != nil {
			return nil, err
		}
	}
	f.options.Versions, f.options.TrustOldPacks = versionsOf(ctx, bucket, progress), !f.wholeLog
	plan, err := recovery.Examine(ctx, bucket, f.options)
	if err == nil && f.yes {
		err = plan.Apply(ctx)
	}
	if err != nil {
		return nil, err
	}
	return &plan.Report, nil
}

// versionsOf returns nil unless the bucket keeps versions.
func versionsOf(ctx context.Context, bucket store.Bucket, progress io.Writer) store.Versions {
	b, isS3 := bucket.(*s3.Bucket)
	if !isS3 {
		if _, mayKeep := bucket.(remote.SoftDeleter); mayKeep {
			fmt.Fprintln(progress, "Deleted objects are looked at only on S3. If this bucket has kept any that are needed, restore them first with the cloud's own tools.")
		}
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, clientPatience)
	defer cancel()
	versioning, err := b.Versioning(ctx)
	if err != nil {
		fmt.Fprintf(progress, "Deleted objects are not looked at, since the store does not say whether the bucket has versioning (%v).\n", err)
	}
	if versioning == "" {
		return nil
	}
	return b
}

func printRecovery(w io.Writer, r *recovery.Report) {
	offsets := func(from, to int64) string {
		if from >= to {
			return "none"
		}
		return fmt.Sprintf("%d to %d", from, to-1)
	}
	cli.WriteTable(w, "TOPIC\tPARTITION\tKEPT\tKNOWN TO BE LOST\tOF THOSE, FOR TRANSACTIONS\tNEW EVENTS FROM", r.Partitions, func(p recovery.Partition) []any {
		return []any{p.Topic, p.Partition, offsets(p.Start, p.End), offsets(p.End, p.KnownEnd), p.ForTransactions, p.Next}
	})
	if len(r.Commits) > 0 {
		cli.WriteTable(w, "\nGROUP\tTOPIC\tPARTITION\tCOMMITTED\tMOVED BACK TO", r.Commits, func(c recovery.Commit) []any {
			return []any{c.Group, c.Topic, c.Partition, c.From, c.To}
		})
	}
	fmt.Fprintln(w, "\nLater events may be lost too, of which the bucket has no trace.")
	note := func(applies bool, text string, args ...any) {
		if applies {
			fmt.Fprintf(w, text+"\n", args...)
		}
	}
	for _, p := range r.Partitions {
		note(p.Expired > 0, "Partition %d of %q also gives up offsets %s: they are past their retention, and the copy lacks some.", p.Partition, p.Topic, offsets(p.Start-p.Expired, p.Start))
	}
	note(r.LostPartitions > 0, "%d partitions are lost with the part of the catalog that made them.", r.LostPartitions)
	note(len(r.DeletedTopics) > 0, "These topics had been deleted, and stay so: %q.", r.DeletedTopics)
	note(len(r.TrashedTopics) > 0, `These topics are in the trash, for a day at least: %q. If one had been brought back, do that again with "driftlog topic undelete".`, r.TrashedTopics)
	note(len(r.ErasedGroups) > 0, "These groups lose their commits, which may be those of lost transactions: %q.", r.ErasedGroups)
	cut := slices.ContainsFunc(r.Partitions, func(p recovery.Partition) bool { return p.ForTransactions > 0 })
	note(!r.Recovered && (cut || len(r.ErasedGroups) > 0), "A transaction is kept only if the copy shows it to be whole. If the copy is complete, --max-lag 0 keeps more.")
	note(r.Unproven, "With --keep-unproven, a transaction from within the lag may be half visible.")
	note(r.ReusesOffsets, "With --reuse-offsets, a consumer that keeps its own offsets skips new events, unless you move it back.")
	note(len(r.LateBases) > 0, "The copy has no sign of transactions. If the cluster's first was within the lag, it may be half visible in %s.", strings.Join(r.LateBases, ", "))
	note(r.LostShards > 0, "%d of the 64 shards have no state left, so any groups in them lose their commits.", r.LostShards)
	note(true, "Changes to users, ACLs, topics and settings after %s may be missing.", r.CatalogAsOf.Format(time.RFC3339))
	note(r.CatalogShort, "Some changes after that time are known to be.")
	note(r.Secured, "Clients must log in, as before.")
	note(r.RaisedTo > 0, "Logins by token or merged batches need write version %d, and the copy of the catalog ends before that raise. The new cluster begins at that version.", r.RaisedTo)
	note(r.IncludesEarlier, "The bucket had been recovered already, and shows no event since. This report includes what that recovery lost.")
	note(r.EarlierReport != "" && !r.IncludesEarlier, "An earlier recovery made this bucket's cluster. What that one lost is in %s.", r.EarlierReport)
	note(r.Drills > 0, "%d earlier recoveries were deleted from this bucket, and are passed over.", r.Drills)
	note(!r.ForkedBy.IsZero(), "The bucket had been put back to a backup by %s. Nothing that was deleted before then is used.", r.ForkedBy.Format(time.RFC3339))
	note(r.UndeletedPacks > 0, "%d deleted packs come back from their earlier versions.", r.UndeletedPacks)
	note(!r.Recovered, "Nothing has been changed. Once the replication is stopped, run this again with --yes.")
	note(r.Recovered, "%d packs with lost events, and this report, are in %s. Old segments stay where they are.", r.SetAsidePacks, r.SetAsideIn)
	note(r.Recovered, "Recovered, as the new cluster %s. Start its nodes, and restart every client.", r.ClusterID)
}
