package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"

	"driftlog/internal/catalog"
	"driftlog/internal/tools/cli"
)

func clusterCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cluster", Short: "Show and change the settings of the whole cluster"}
	f := addClientFlags(cmd)
	return withSubcommands(cmd, clusterDescribeCommand(f), clusterAlterCommand(f))
}

func clusterDescribeCommand(f *clientFlags) *cobra.Command {
	type row struct {
		Name  string `json:"name"`
		Value string `json:"value"`
		Set   bool   `json:"set"`
	}
	return &cobra.Command{
		Use:     "describe",
		Short:   "Show the cluster's settings",
		Example: "  driftlog cluster describe --json",
		Args:    cobra.NoArgs,
		RunE: f.admin(func(ctx context.Context, a adminCall, _ []string) error {
			described, err := a.DescribeBrokerConfigs(ctx)
			given, _ := described.On("", nil)
			if err := cmp.Or(err, given.Err); err != nil {
				return err
			}
			var rows []row
			for _, setting := range (catalog.ClusterSettings{}).Known() {
				r := row{Name: setting.Name, Value: setting.Default}
				if i := slices.IndexFunc(given.Configs, func(c kadm.Config) bool { return c.Key == setting.Name }); i >= 0 {
					r.Value, r.Set = given.Configs[i].MaybeValue(), true
				}
				rows = append(rows, r)
			}
			return cli.PrintTable(a.Printer, "SETTING\tVALUE\tFROM", rows, func(r row) []any {
				return []any{r.Name, cmp.Or(r.Value, "-"), map[bool]string{true: "cluster", false: "default"}[r.Set]}
			})
		}),
	}
}

func clusterAlterCommand(f *clientFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "alter-config",
		Aliases: []string{"alter"},
		Short:   "Change the cluster's settings",
		Example: "  driftlog cluster alter-config --set 'refuse.clients=franz-go<1.20.7' --delete audit.reads",
		Args:    cobra.NoArgs,
	}
	settings := cmd.Flags().StringArrayP("set", "s", nil, "a setting as NAME=VALUE (repeatable)")
	deletes := cmd.Flags().StringArrayP("delete", "d", nil, "a setting to return to its default (repeatable)")
	cli.Together(cmd.Flags(), "set", "delete")
	cmd.RunE = f.admin(func(ctx context.Context, a adminCall, _ []string) error {
		var changes []kadm.AlterConfig
		for _, setting := range *settings {
			name, value, paired := strings.Cut(setting, "=")
			if !paired {
				return fmt.Errorf("give a setting as NAME=VALUE, not %q", setting)
			}
			changes = append(changes, kadm.AlterConfig{Op: kadm.SetConfig, Name: name, Value: &value})
		}
		for _, name := range *deletes {
			changes = append(changes, kadm.AlterConfig{Op: kadm.DeleteConfig, Name: name})
		}
		for _, change := range changes { // the cluster, like Kafka, would report that it has deleted any
			if !slices.ContainsFunc((catalog.ClusterSettings{}).Known(), func(s catalog.Setting[catalog.ClusterSettings]) bool { return s.Name == change.Name }) {
				return fmt.Errorf(`there is no setting %q; "driftlog cluster describe" lists them`, change.Name)
			}
		}
		if len(changes) == 0 {
			return errors.New(`say what to change with --set or --delete; "driftlog cluster describe" lists the settings`)
		}
		responses, err := a.AlterBrokerConfigs(ctx, changes)
		response, _ := responses.On("", nil)
		if err := cmp.Or(err, response.Err); err != nil && response.ErrMessage != "" {
			return errors.New(response.ErrMessage)
		} else if err != nil {
			return err
		}
		return a.Done(map[string]any{"altered": true}, "Changed the cluster's settings.")
	})
	return cmd
}
