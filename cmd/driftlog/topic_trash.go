package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/tools/cli"
	"driftlog/internal/tools/trash"
)

const trashHeading = "TOPIC\tID\tPARTITIONS\tDELETED\tKEPT UNTIL"

func trashRow(t format.TrashedTopic) []any {
	return []any{t.Name, t.ID, t.Partitions, t.DeletedAt.Format(time.RFC3339), t.KeptUntil.Format(time.RFC3339)}
}

func topicDeleteCommand(f *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "delete TOPIC...",
		Short: "Delete topics, which can be undeleted for a day",
		Long: `Delete topics. Their names are free at once.

A deleted topic stays in the trash for the cluster's trash.retention.ms, which is a day by default.
"driftlog topic undelete" brings it back, and "driftlog topic purge" ends its stay at once.`,
		Example: "  driftlog topic delete payments refunds",
		Args:    cobra.MinimumNArgs(1),
		RunE: f.admin(func(ctx context.Context, a adminCall, topics []string) error {
			return untilFailure(topics, func(topic string) error { return a.deleteTopic(ctx, topic) })
		}),
	}
}

// deleteTopic says that a topic can be brought back only if it has seen it in the trash.
func (a adminCall) deleteTopic(ctx context.Context, topic string) error {
	response, err := a.DeleteTopic(ctx, topic)
	if errors.Is(err, kerr.PolicyViolation) && a.isProtected(ctx, topic) {
		return protectedError(topic)
	} else if err != nil {
		return topicError(topic, err, response.ErrMessage)
	}
	kept, _ := trash.Find(ctx, a.kafka, topic, response.ID) // the deletion is done, whatever comes of this
	if kept == nil {
		return a.Deleted("topic", topic)
	}
	defer a.Warn(`"driftlog topic undelete %s" brings it back until %s.`, topic, kept.KeptUntil.Format(time.RFC3339))
	return a.Done(map[string]any{"topic": topic, "deleted": true, "id": kept.ID, "kept_until": kept.KeptUntil}, "Deleted topic %s.", topic)
}

// isProtected is for explaining a refusal, and so is false if it cannot tell.
func (a adminCall) isProtected(ctx context.Context, topic string) bool {
	configs, _ := a.DescribeTopicConfigs(ctx, topic)
	config, _ := configs.On(topic, nil)
	for _, c := range config.Configs {
		if c.Key == catalog.Protection {
			return c.MaybeValue() == "true"
		}
	}
	return false
}

func protectedError(topic string) error {
	return fmt.Errorf(`topic %q is protected, and nothing was deleted; "driftlog topic alter-config %s --set %s=false" lifts that`, topic, topic, catalog.Protection)
}

func (a adminCall) listTrash(ctx context.Context) error {
	topics, err := trash.List(ctx, a.kafka, "")
	if err != nil {
		return err
	}
	return cli.PrintTable(a.Printer, trashHeading, topics, trashRow)
}

func topicUndeleteCommand(f *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "undelete DELETED-TOPIC",
		Short: "Bring a deleted topic back, with its events, offsets, settings and commits",
		Long: `Bring a deleted topic back, with its events, offsets, settings and groups' commits.

"driftlog topic list --deleted" shows what can be brought back. This needs the right to alter the cluster.`,
		Example: "  driftlog topic undelete payments\n  driftlog topic undelete payments --id 7 --as payments-old",
		Args:    cobra.ExactArgs(1),
	}
	id := addTrashIDFlag(cmd)
	as := cmd.Flags().String("as", "", "another name for it, as when a new topic has its own")
	cli.NeverEmpty(cmd.Flags(), "as")
	cmd.RunE = f.admin(func(ctx context.Context, a adminCall, args []string) error {
		topic, name := args[0], cmp.Or(*as, args[0])
		chosen, err := a.chooseFromTrash(ctx, topic, id(), false)
		if err != nil {
			return err
		}
		switch err := trash.Restore(ctx, a.kafka, chosen[0].ID, name); {
		case errors.Is(err, kerr.TopicAlreadyExists):
			return fmt.Errorf(`another topic is called %q now, which a client may have created by using it: choose a name with --as, or stop such clients and delete that topic`, name)
		case err != nil:
			return trashError(topic, err)
		}
		return a.Done(map[string]any{"topic": name, "id": chosen[0].ID, "undeleted": true}, "Topic %s is back.", name)
	})
	return cmd
}

func topicPurgeCommand(f *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge DELETED-TOPIC",
		Short: "End a deleted topic for good, so that it cannot be brought back",
		Long: `End a deleted topic for good, so that it cannot be brought back.

It never touches a topic that has not been deleted. This needs the right to alter the cluster.`,
		Example: "  driftlog topic purge payments\n  driftlog topic purge scratch --all",
		Args:    cobra.ExactArgs(1),
	}
	id := addTrashIDFlag(cmd)
	all := cmd.Flags().Bool("all", false, "every deleted topic that had this name")
	cmd.MarkFlagsMutuallyExclusive("id", "all")
	cmd.RunE = f.admin(func(ctx context.Context, a adminCall, args []string) error {
		chosen, err := a.chooseFromTrash(ctx, args[0], id(), *all)
		for _, t := range chosen {
			if err := trash.Purge(ctx, a.kafka, t.ID); err != nil {
				return trashError(t.Name, err)
			}
			if err := a.Done(map[string]any{"topic": t.Name, "id": t.ID, "purged": true}, "Purged topic %s (id %d).", t.Name, t.ID); err != nil {
				return err
			}
		}
		return err
	})
	return cmd
}

// addTrashIDFlag returns the way to its value, which is nil if it was not given.
func addTrashIDFlag(cmd *cobra.Command) func() *int32 {
	id := cmd.Flags().Int32("id", 0, "which one, if several deleted topics had this name")
	return func() *int32 {
		if cmd.Flags().Changed("id") {
			return id
		}
		return nil
	}
}

// chooseFromTrash never guesses among topics of one name. The latest may well be an empty one that a client made after the mistake.
func (a adminCall) chooseFromTrash(ctx context.Context, name string, id *int32, all bool) ([]format.TrashedTopic, error) {
	topics, err := trash.List(ctx, a.kafka, name)
	topics = slices.DeleteFunc(topics, func(t format.TrashedTopic) bool { return t.Name != name || id != nil && int64(t.ID) != int64(*id) })
	switch {
	case err != nil:
		return nil, err
	case len(topics) == 0 && id != nil:
		return nil, fmt.Errorf(`no deleted topic %q with the id %d is in the trash; see "driftlog topic list --deleted"`, name, *id)
	case len(topics) == 0:
		return nil, fmt.Errorf(`no deleted topic %q is in the trash; see "driftlog topic list --deleted"`, name)
	case len(topics) > 1 && !all:
		var table strings.Builder
		aligned := tabwriter.NewWriter(&table, 0, 0, 2, ' ', 0)
		cli.WriteTable(aligned, trashHeading, topics, trashRow)
		_ = aligned.Flush() // into memory
		return nil, fmt.Errorf("%d deleted topics were called %q, so choose one with --id:\n%s", len(topics), name, strings.TrimSpace(table.String()))
	}
	return topics, nil
}

func trashError(topic string, err error) error {
	if errors.Is(err, kerr.ClusterAuthorizationFailed) {
		return fmt.Errorf("topic %q: this needs the right to alter the cluster", topic)
	}
	return fmt.Errorf("topic %q: %w", topic, err)
}
