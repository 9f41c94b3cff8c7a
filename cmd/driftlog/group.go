package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	auditlog "driftlog/internal/audit"
	"driftlog/internal/monitor"
	"driftlog/internal/tools/cli"
)

func groupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "group", Short: "List, describe, move and delete consumer groups"}
	f := addClientFlags(cmd)
	defer f.completeNames(cmd)
	return withSubcommands(cmd, groupListCommand(f), groupDescribeCommand(f), groupSeekCommand(f), groupDeleteCommand(f))
}

func groupError(group string, err error) error {
	switch {
	case errors.Is(err, kerr.GroupIDNotFound):
		return fmt.Errorf(`there is no group %q; see "driftlog group list"`, group)
	case errors.Is(err, kerr.NonEmptyGroup), errors.Is(err, kerr.UnknownMemberID), errors.Is(err, kerr.RebalanceInProgress):
		return fmt.Errorf(`group %q has members, which must stop first; see "driftlog group describe %s"`, group, group)
	}
	return fmt.Errorf("group %q: %w", group, explainNoRoom(err))
}

// fetchCommits finds none for a group that does not exist yet.
func fetchCommits(ctx context.Context, admin *kadm.Client, group string) (kadm.OffsetResponses, error) {
	commits, err := admin.FetchOffsets(ctx, group)
	if err != nil && !errors.Is(err, kerr.GroupIDNotFound) {
		return nil, groupError(group, err)
	}
	return commits, nil
}

func groupListCommand(f *clientFlags) *cobra.Command {
	type row struct {
		Group       string `json:"group"`
		State       string `json:"state"`
		Coordinator int32  `json:"coordinator"`
	}
	return &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls"},
		Short:   "List groups",
		Example: "  driftlog group list --json",
		Args:    cobra.NoArgs,
		RunE: f.admin(func(ctx context.Context, a adminCall, _ []string) error {
			groups, err := a.ListGroups(ctx)
			if err != nil {
				return err
			}
			var rows []row
			for _, g := range groups.Sorted() {
				rows = append(rows, row{g.Group, g.State, g.Coordinator})
			}
			return cli.PrintTable(a.Printer, "GROUP\tSTATE\tCOORDINATOR", rows, func(r row) []any { return []any{r.Group, r.State, r.Coordinator} })
		}),
	}
}

type groupDescription struct {
	Group       string         `json:"group"`
	State       string         `json:"state"`
	Coordinator int32          `json:"coordinator"`
	Balancer    string         `json:"balancer"`
	Members     int            `json:"members"`
	Lag         int64          `json:"lag"`
	LagSeconds  int64          `json:"lag_seconds"`
	Partitions  []partitionLag `json:"partitions"`
}

// A partitionLag has -1 for a number that is not known, such as the lag where there is no commit.
type partitionLag struct {
	Topic      string `json:"topic"`
	Partition  int32  `json:"partition"`
	Committed  int64  `json:"committed"`
	End        int64  `json:"end"`
	Lag        int64  `json:"lag"`
	LagSeconds int64  `json:"lag_seconds"`
	Member     string `json:"member,omitempty"`
	Host       string `json:"host,omitempty"`
}

func groupDescribeCommand(f *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "describe GROUP",
		Short: "Show a group's members, commits and lag",
		Long: `Show a group's members, commits and lag. LAG counts the events past its commits. BEHIND BY is how long
the oldest of those has waited at least, by the store's clock, and can be about half a minute short.`,
		Example: "  driftlog group describe ledger",
		Args:    cobra.ExactArgs(1),
		RunE: f.admin(func(ctx context.Context, a adminCall, args []string) error {
			d, err := describeGroup(ctx, a.Client, args[0])
			if err != nil {
				return groupError(args[0], err)
			}
			if addSeconds(ctx, a.kafka, &d); d.Lag < 0 {
				a.Warn("the lag of group %q is not known, because some of its partitions do not answer", d.Group)
			}
			return a.Print(d, d.print)
		}),
	}
}

func describeGroup(ctx context.Context, admin *kadm.Client, group string) (groupDescription, error) {
	lags, err := admin.Lag(ctx, group)
	g := lags[group]
	if err := cmp.Or(err, g.Error()); err != nil || g.State == "Dead" {
		// Each version of the protocol has its own way to say that there is no such group.
		if listed, listErr := admin.ListGroups(ctx); err == nil || listErr == nil && listed[group].Group == "" {
			err = kerr.GroupIDNotFound
		}
		return groupDescription{}, err
	}
	d := groupDescription{group, g.State, g.Coordinator.NodeID, g.Protocol, len(g.Members), 0, 0, []partitionLag{}}
	whole := true
	for _, l := range g.Lag.Sorted() {
		p := partitionLag{Topic: l.Topic, Partition: l.Partition, Committed: l.Commit.At, End: l.End.Offset, Lag: -1}
		switch lag, counts := monitor.PartitionLag(l.Start.Offset, l.End.Offset, l.Commit.At); {
		case l.Err != nil || counts && l.Start.Err != nil:
			whole = false
		case counts:
			p.Lag, d.Lag = lag, d.Lag+lag
		}
		if l.Member != nil {
			p.Member, p.Host = l.Member.MemberID, l.Member.ClientHost
		}
		d.Partitions = append(d.Partitions, p)
	}
	if !whole {
		d.Lag = -1 // a sum of the others would look better than it is
	}
	return d, nil
}

// ifKnown prints a dash for a number that is not known.
func ifKnown(n int64) string {
	if n < 0 {
		return "-"
	}
	return strconv.FormatInt(n, 10)
}

func (d groupDescription) print(w io.Writer) {
	fmt.Fprintf(w, "GROUP\t%s\nSTATE\t%s\nCOORDINATOR\t%d\nBALANCER\t%s\nMEMBERS\t%d\nLAG\t%s\nBEHIND BY\t%s\n",
		cli.Inert(d.Group), d.State, d.Coordinator, cli.Inert(cmp.Or(d.Balancer, "-")), d.Members, ifKnown(d.Lag), knownSeconds(d.LagSeconds))
	cli.WriteTable(w, "\nTOPIC\tPARTITION\tCOMMITTED\tEND\tLAG\tMEMBER\tHOST\tBEHIND BY", d.Partitions, func(p partitionLag) []any {
		return []any{p.Topic, p.Partition, ifKnown(p.Committed), ifKnown(p.End), ifKnown(p.Lag), cmp.Or(p.Member, "-"), cmp.Or(p.Host, "-"), knownSeconds(p.LagSeconds)}
	})
}

func groupSeekCommand(f *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "seek GROUP --to POSITION",
		Aliases: []string{"reset"},
		Short:   "Move the commits of a group that has no members",
		Long:    "Move the commits of a group that has no members.\n\n" + positionHelp,
		Example: "  driftlog group seek ledger --to @-1h --dry-run",
		Args:    cobra.ExactArgs(1),
	}
	var to position
	cmd.Flags().Var(&to, "to", "where the group is to resume")
	topics := cmd.Flags().StringSliceP("topics", "t", nil, "these topics, rather than all in which the group has commits")
	partitions := cmd.Flags().Int32SliceP("partitions", "p", nil, "only these partitions")
	dryRun := cmd.Flags().Bool("dry-run", false, "show the new commits and change nothing")
	cli.NeverEmpty(cmd.Flags(), "topics")
	cmd.RunE = f.admin(func(ctx context.Context, a adminCall, args []string) error {
		group := args[0]
		places, err := planSeek(ctx, a, group, to, *topics, *partitions)
		if err != nil {
			return err
		}
		if err := to.checkReached(places); err != nil { // a slip must not skip every event
			return fmt.Errorf("%w; nothing was changed. Choose partitions with --partitions, or skip everything with --to end", err)
		}
		if err := to.checkRetained(places); err != nil {
			a.Warn("%v; using its start", err)
		}
		if *dryRun {
			return a.printPlaces("WOULD RESUME AT", places)
		}
		responses, err := a.CommitOffsets(ctx, group, offsetsOf(places))
		return a.printChanged("RESUMES AT", places, func(p place) error {
			if response, found := responses.Lookup(p.Topic, p.Partition); !found || response.Err != nil {
				return groupError(group, cmp.Or[error](response.Err, err, kerr.RequestTimedOut))
			}
			return nil
		})
	}, kgo.ClientID(auditlog.ResetClientID))
	return cmd
}

func planSeek(ctx context.Context, a adminCall, group string, to position, topics []string, partitions []int32) ([]place, error) {
	if to.text == "" {
		return nil, errors.New(`say where with --to; see "driftlog group seek --help"`)
	}
	if len(topics) == 0 {
		commits, err := fetchCommits(ctx, a.Client, group)
		if err != nil {
			return nil, err
		}
		if topics = slices.Sorted(maps.Keys(commits)); len(topics) == 0 {
			return nil, fmt.Errorf(`group %q has no commits; see "driftlog group list", or name its topics with --topics`, group)
		}
	}
	var all []place
	for _, topic := range topics {
		places, err := to.locate(ctx, a.kafka, topic, partitions, true)
		if err != nil {
			return nil, err
		}
		all = append(all, places...)
	}
	return all, nil
}

func groupDeleteCommand(f *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "delete GROUP...",
		Short:   "Delete groups that have no members, and their commits",
		Example: "  driftlog group delete ledger",
		Args:    cobra.MinimumNArgs(1),
		RunE: f.deleteEach("group", func(ctx context.Context, admin *kadm.Client, group string) error {
			if _, err := admin.DeleteGroup(ctx, group); err != nil {
				return groupError(group, err)
			}
			return nil
		}),
	}
}
