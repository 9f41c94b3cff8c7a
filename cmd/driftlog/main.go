// Driftlog is a partitioned event log that speaks Kafka's protocol and keeps everything in an
// object store. Each command is in a file of its own: flags in, text out.
package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"driftlog/internal/tools/cli"
)

func main() { cli.Run(rootCommand()) }

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "driftlog",
		Short: "A Kafka-compatible event log whose only source of truth is an object store",
		Long: `A Kafka-compatible event log whose only source of truth is an object store.

Start with "driftlog dev". Every flag is also an environment variable:
--peer-listen is DRIFTLOG_PEER_LISTEN.`,
	}
	root.AddCommand(
		nodeCommand(), doorCommand(), devCommand(), storeCommand(), upgradeCommand(), recoverCommand(), // servers
		produceCommand(), consumeCommand(), topicCommand(), groupCommand(), statusCommand(), clientsCommand(), clusterCommand(), userCommand(), aclCommand(), quotaCommand(), securityCommand(), auditCommand(), importCommand(), exportCommand(), // clients
		doctorCommand(), verifyCommand(), benchCommand(), versionCommand(), // checks
	)
	return cli.Root(root)
}

// withSubcommands makes a mistyped subcommand an error, where cobra would print help and exit 0.
func withSubcommands(parent *cobra.Command, children ...*cobra.Command) *cobra.Command {
	parent.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 {
			return fmt.Errorf("unknown command %q; see \"%s --help\"", args[0], cmd.CommandPath())
		}
		return cmd.Help()
	}
	parent.AddCommand(children...)
	return parent
}
