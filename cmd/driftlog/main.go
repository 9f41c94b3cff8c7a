// Driftlog is a partitioned event log that speaks Kafka's protocol and keeps everything in an
// object store. Each command is in a file of its own: flags in, text out.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// defaultBroker is where a node listens, and a client looks, unless told otherwise.
const defaultBroker = "127.0.0.1:9092"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "driftlog:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "driftlog",
		Short: "A Kafka-compatible event log whose only source of truth is an object store",
		Long: `A Kafka-compatible event log whose only source of truth is an object store.

Start with "driftlog dev". Every flag is also an environment variable:
--peer-listen is DRIFTLOG_PEER_LISTEN.`,
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return flagsFromEnvironment(cmd.Flags()) },
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see \"%s --help\"", err, cmd.CommandPath())
	})
	root.AddCommand(
		nodeCommand(), devCommand(), storeCommand(), upgradeCommand(), // servers
		produceCommand(), consumeCommand(), topicCommand(), groupCommand(), statusCommand(), userCommand(), aclCommand(), securityCommand(), // clients
		doctorCommand(), verifyCommand(), benchCommand(), chaosCommand(), versionCommand(), // checks
	)
	showUsageForWrongArgs(root)
	return root
}

// showUsageForWrongArgs replaces cobra's count of the arguments with the usage line, in a command and all below it.
func showUsageForWrongArgs(cmd *cobra.Command) {
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if check(cmd, args) != nil {
				return fmt.Errorf("usage: %s; see \"%s --help\"", cmd.UseLine(), cmd.CommandPath())
			}
			return nil
		}
	}
	for _, child := range cmd.Commands() {
		showUsageForWrongArgs(child)
	}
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

// flagsFromEnvironment fills in the flags that the command line left out.
func flagsFromEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		name := "DRIFTLOG_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		if value, set := os.LookupEnv(name); set && !f.Changed && err == nil {
			if err = flags.Set(f.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", name, err)
			}
		}
	})
	return err
}
