package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/catalog"
	"driftlog/internal/tools/cli"
)

func topicCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "topic", Short: "Create, list, describe, change, delete and undelete topics"}
	f := addClientFlags(cmd)
	defer f.completeNames(cmd)
	return withSubcommands(cmd, topicCreateCommand(f), topicListCommand(f), topicDescribeCommand(f),
		topicDeleteCommand(f), topicUndeleteCommand(f), topicPurgeCommand(f), topicAddPartitionsCommand(f), topicAlterCommand(f), topicTrimCommand(f))
}

func topicCreateCommand(f *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "create TOPIC...",
		Short:   "Create topics",
		Example: "  driftlog topic create payments -p 512 -c retention.ms=86400000",
		Args:    cobra.MinimumNArgs(1),
	}
	partitions := cmd.Flags().Int32P("partitions", "p", 1, "the number of partitions")
	replicas := cmd.Flags().Int16P("replicas", "r", -1, "the replication factor, which Driftlog ignores")
	settings := cmd.Flags().StringArrayP("config", "c", nil, "a setting as NAME=VALUE (repeatable)")
	ifNotExists := cmd.Flags().Bool("if-not-exists", false, "do not fail if a topic exists already")
	cmd.RunE = f.admin(func(ctx context.Context, a adminCall, topics []string) error {
		config, err := a.parseTopicSettings(*settings)
		if err != nil {
			return err
		}
		return untilFailure(topics, func(topic string) error {
			response, err := a.CreateTopic(ctx, *partitions, *replicas, config, topic)
			switch {
			case *ifNotExists && errors.Is(err, kerr.TopicAlreadyExists):
				return a.Done(map[string]any{"topic": topic, "created": false}, "Topic %s exists already.", topic)
			case err != nil:
				return topicError(topic, err, response.ErrMessage)
			}
			return a.Done(map[string]any{"topic": topic, "created": true}, "Created topic %s.", topic)
		})
	})
	return cmd
}

func (a adminCall) parseTopicSettings(settings []string) (map[string]*string, error) {
	config := map[string]*string{}
	for _, setting := range settings {
		name, value, ok := strings.Cut(setting, "=")
		if !ok {
			return nil, fmt.Errorf("setting %q: want NAME=VALUE, such as retention.ms=86400000", setting)
		}
		config[strings.TrimSpace(name)] = &value
	}
	if value := config["max.message.bytes"]; value != nil {
		if size, _ := strconv.Atoi(strings.TrimSpace(*value)); size > catalog.MaxBatchBytes {
			a.Warn("no batch over %d bytes is taken, however high max.message.bytes is", catalog.MaxBatchBytes)
		}
	}
	return config, nil
}

func topicListCommand(f *clientFlags) *cobra.Command {
	type row struct {
		Topic      string `json:"topic"`
		Partitions int    `json:"partitions"`
	}
	var deleted bool
	cmd := &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls"},
		Short:   "List topics",
		Example: "  driftlog topic list --json",
		Args:    cobra.NoArgs,
		RunE: f.admin(func(ctx context.Context, a adminCall, _ []string) error {
			if deleted {
				return a.listTrash(ctx)
			}
			topics, err := a.ListTopics(ctx)
			if err != nil {
				return err
			}
			var rows []row
			for _, topic := range topics.Sorted() {
				rows = append(rows, row{topic.Topic, len(topic.Partitions)})
			}
			return cli.PrintTable(a.Printer, "TOPIC\tPARTITIONS", rows, func(r row) []any { return []any{r.Topic, r.Partitions} })
		}),
	}
	cmd.Flags().BoolVar(&deleted, "deleted", false, "list the deleted topics that can still be brought back")
	return cmd
}

type topicDescription struct {
	Topic      string                 `json:"topic"`
	Settings   []settingDescription   `json:"settings"`
	Partitions []partitionDescription `json:"partitions"`
}

type settingDescription struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	Default bool   `json:"default"`
}

type partitionDescription struct {
	Partition   int32 `json:"partition"`
	Owner       int32 `json:"owner"`
	Leader      int32 `json:"leader"`
	LeaderEpoch int32 `json:"leader_epoch"`
	Start       int64 `json:"start"`
	End         int64 `json:"end"`
}

func topicDescribeCommand(f *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "describe TOPIC",
		Short:   "Show a topic's settings, and each partition's owner, leader and offsets",
		Example: "  driftlog topic describe payments",
		Args:    cobra.ExactArgs(1),
		RunE: f.admin(func(ctx context.Context, a adminCall, args []string) error {
			d, err := describeTopic(ctx, a.Client, args[0])
			if err != nil {
				return err
			}
			return a.Print(d, d.print)
		}),
	}
}

func describeTopic(ctx context.Context, admin *kadm.Client, topic string) (d topicDescription, err error) {
	detail, err := findTopic(ctx, admin, topic)
	if err != nil {
		return d, err
	}
	places, err := new(position).resolve(ctx, admin, topic, nil)
	if err != nil {
		return d, err
	}
	configs, err := admin.DescribeTopicConfigs(ctx, topic)
	config, _ := configs.On(topic, nil)
	if err := cmp.Or(err, config.Err); err != nil {
		return d, topicError(topic, err, config.ErrMessage)
	}
	d.Topic = topic
	for _, c := range config.Configs {
		d.Settings = append(d.Settings, settingDescription{c.Key, c.MaybeValue(), c.Source != kmsg.ConfigSourceDynamicTopicConfig})
	}
	slices.SortFunc(d.Settings, func(a, b settingDescription) int { return strings.Compare(a.Name, b.Name) })
	for _, p := range places {
		leader := detail.Partitions[p.Partition]
		d.Partitions = append(d.Partitions, partitionDescription{p.Partition, ownerOf(leader), leader.Leader, leader.LeaderEpoch, p.start, p.end})
	}
	return d, nil
}

func (d topicDescription) print(w io.Writer) {
	cli.WriteTable(w, "SETTING\tVALUE", d.Settings, func(s settingDescription) []any {
		if s.Default {
			s.Value += " (default)"
		}
		return []any{s.Name, s.Value}
	})
	cli.WriteTable(w, "\nPARTITION\tOWNER\tLEADER\tEPOCH\tSTART\tEND", d.Partitions, func(p partitionDescription) []any {
		return []any{p.Partition, p.Owner, p.Leader, p.LeaderEpoch, p.Start, p.End}
	})
}

func topicAddPartitionsCommand(f *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "add-partitions TOPIC --num N",
		Short:   "Add partitions, which changes the partition that a key goes to",
		Example: "  driftlog topic add-partitions payments --num 64",
		Args:    cobra.ExactArgs(1),
	}
	count := cmd.Flags().Int32P("num", "n", 0, "how many to add")
	cmd.RunE = f.admin(func(ctx context.Context, a adminCall, args []string) error {
		topic := args[0]
		if *count < 1 {
			return fmt.Errorf(`say how many: "driftlog topic add-partitions %s --num 4"`, topic)
		}
		detail, err := findTopic(ctx, a.Client, topic)
		if err != nil {
			return err
		}
		total := min(len(detail.Partitions)+int(*count), math.MaxInt32)
		responses, err := a.UpdatePartitions(ctx, total, topic)
		if err := cmp.Or(err, responses[topic].Err); err != nil {
			return topicError(topic, err, responses[topic].ErrMessage)
		}
		return a.Done(map[string]any{"topic": topic, "partitions": total}, "Topic %s has %d partitions.", topic, total)
	})
	return cmd
}

func topicAlterCommand(f *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "alter-config TOPIC",
		Aliases: []string{"alter"},
		Short:   "Change a topic's settings",
		Example: "  driftlog topic alter-config payments --set retention.ms=3600000 --delete retention.bytes",
		Args:    cobra.ExactArgs(1),
	}
	settings := cmd.Flags().StringArrayP("set", "s", nil, "a setting as NAME=VALUE (repeatable)")
	deletes := cmd.Flags().StringArrayP("delete", "d", nil, "a setting to return to its default (repeatable)")
	cli.Together(cmd.Flags(), "set", "delete")
	cmd.RunE = f.admin(func(ctx context.Context, a adminCall, args []string) error {
		topic := args[0]
		config, err := a.parseTopicSettings(*settings)
		if err != nil {
			return err
		}
		var changes []kadm.AlterConfig
		for _, name := range slices.Sorted(maps.Keys(config)) {
			changes = append(changes, kadm.AlterConfig{Op: kadm.SetConfig, Name: name, Value: config[name]})
		}
		for _, name := range *deletes {
			if !catalog.IsTopicSetting(name) { // the cluster, like Kafka, would report success
				return fmt.Errorf(`there is no setting %q; "driftlog topic describe %s" lists them`, name, topic)
			}
			changes = append(changes, kadm.AlterConfig{Op: kadm.DeleteConfig, Name: name})
		}
		if len(changes) == 0 {
			return fmt.Errorf(`say what to change with --set or --delete; "driftlog topic describe %s" lists the settings`, topic)
		}
		responses, err := a.AlterTopicConfigs(ctx, changes, topic)
		response, _ := responses.On(topic, nil)
		if err := cmp.Or(err, response.Err); err != nil {
			return topicError(topic, err, response.ErrMessage)
		}
		return a.Done(map[string]any{"topic": topic, "altered": true}, "Changed the settings of topic %s.", topic)
	})
	return cmd
}

func topicTrimCommand(f *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "trim TOPIC --offset POSITION",
		Aliases: []string{"trim-prefix"},
		Short:   "Delete the events before a position",
		Long:    "Delete the events before a position, for good.\n\n" + positionHelp,
		Example: "  driftlog topic trim payments --offset @-24h --dry-run",
		Args:    cobra.ExactArgs(1),
	}
	var before position
	cmd.Flags().VarP(&before, "offset", "o", "the first position to keep")
	partitions := cmd.Flags().Int32SliceP("partitions", "p", nil, "trim only these partitions")
	dryRun := cmd.Flags().Bool("dry-run", false, "show the new start offsets and delete nothing")
	cmd.RunE = f.admin(func(ctx context.Context, a adminCall, args []string) error {
		topic := args[0]
		if before.text == "" {
			return errors.New(`say what to keep with --offset; see "driftlog topic trim --help"`)
		}
		places, err := before.locate(ctx, a.kafka, topic, *partitions, true)
		if err != nil {
			return err
		}
		if err := before.checkReached(places); err != nil { // a slip must not empty a partition
			return fmt.Errorf("%w; nothing was deleted. Choose partitions with --partitions, or delete everything with --offset end", err)
		}
		if *dryRun {
			return a.printPlaces("WOULD START AT", places)
		}
		responses, err := a.DeleteRecords(ctx, offsetsOf(places))
		if errors.Is(responses.Error(), kerr.PolicyViolation) && a.isProtected(ctx, topic) {
			return protectedError(topic)
		}
		return a.printChanged("START", places, func(p place) error {
			if response, found := responses.Lookup(topic, p.Partition); errors.Is(response.Err, kerr.PolicyViolation) {
				return fmt.Errorf("topic %q can be trimmed only if its cleanup.policy includes delete", topic)
			} else if !found || response.Err != nil {
				return topicError(topic, cmp.Or[error](response.Err, err, kerr.RequestTimedOut), "")
			}
			return nil
		})
	})
	return cmd
}

// ownerOf is -1 if there is none. The leader is only the node of the owner's crew that this client is sent to.
func ownerOf(p kadm.PartitionDetail) int32 {
	if p.Leader < 0 || len(p.ISR) == 0 {
		return -1
	}
	return p.ISR[0]
}
