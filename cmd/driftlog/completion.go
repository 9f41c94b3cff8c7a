package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"

	"driftlog/internal/catalog"
	"driftlog/internal/tools/cli"
)

// completionTimeout is how long someone who has pressed Tab will wait.
const completionTimeout = 2 * time.Second

// A lister asks a cluster for the names of one kind of thing.
type lister func(context.Context, *kadm.Client) ([]string, error)

func listTopics(ctx context.Context, admin *kadm.Client) ([]string, error) {
	topics, err := admin.ListTopics(ctx)
	return topics.Names(), err
}

func listGroups(ctx context.Context, admin *kadm.Client) ([]string, error) {
	groups, err := admin.ListGroups(ctx)
	return groups.Groups(), err
}

// completeNames lets the shell complete topics and groups in a command and those below it, wherever
// a usage line says TOPIC or GROUP, and after --topic and --group. Call it once they all exist.
func (f *clientFlags) completeNames(cmd *cobra.Command) {
	for kind, list := range map[string]lister{"topic": listTopics, "group": listGroups} {
		if strings.HasPrefix(cmd.Use, cmd.Name()+" "+strings.ToUpper(kind)) && cmd.Name() != "create" {
			cmd.ValidArgsFunction = f.completer(list)
		}
		for _, flag := range []string{kind, kind + "s"} {
			_ = cmd.RegisterFlagCompletionFunc(flag, f.completer(list)) // most have no such flag
		}
	}
	for _, child := range cmd.Commands() {
		f.completeNames(child)
	}
}

func (f *clientFlags) completer(list lister) cobra.CompletionFunc {
	return func(cmd *cobra.Command, given []string, begun string) ([]string, cobra.ShellCompDirective) {
		ctx, cancel := context.WithTimeout(cmd.Context(), completionTimeout)
		defer cancel()
		_ = cli.FlagsFromEnvironment(cmd.Flags()) // completion has nowhere to show an error
		client, err := f.connect(ctx)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		defer client.Close()
		names, _ := list(ctx, kadm.NewClient(client))
		// Clients choose groups' names, and shells do not all quote what they are given.
		return slices.DeleteFunc(names, func(name string) bool {
			return !strings.HasPrefix(name, begun) || slices.Contains(given, name) || !catalog.IsLegalName(name)
		}), cobra.ShellCompDirectiveNoFileComp
	}
}
