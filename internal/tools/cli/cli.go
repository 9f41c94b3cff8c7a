// Package cli is what driftlog and the fault rig share as commands: how they start and fail,
// flags from the environment, and results as text or JSON.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
)

// DefaultBroker is where a node listens, and a client looks, unless told otherwise.
const DefaultBroker = "127.0.0.1:9092"

// Run is a program's main. SIGINT and SIGTERM end the command's context, and an error exits with 1.
func Run(root *cobra.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
		os.Exit(1)
	}
}

// Root finishes a program's top command, once it has all its subcommands.
func Root(root *cobra.Command) *cobra.Command {
	root.SilenceUsage, root.SilenceErrors = true, true
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		return FlagsFromEnvironment(cmd.Flags())
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see \"%s --help\"", err, cmd.CommandPath())
	})
	showUsageForWrongArgs(root)
	readNumbersInDecimal(root)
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

// A ByteSize is a flag such as 512MiB or 2GB.
type ByteSize int64

func (b *ByteSize) String() string { return humanize.IBytes(uint64(*b)) }
func (b *ByteSize) Type() string   { return "size" }

// thousands matches a size whose commas cannot be decimal ones. The parser drops all commas, and would read 1,5MB as 15 MB.
var thousands = regexp.MustCompile(`^\d{1,3}((,\d{3}){2,}[^,\d][^,]*|(,\d{3})+ ?[bB]?)$`)

func (b *ByteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if strings.Contains(text, ",") && !thousands.MatchString(text) {
		return errors.New("write a fraction with a point, as in 1.5GiB")
	} else if err != nil || n >= 1<<62 {
		return errors.New("want a size such as 512MiB or 2GiB")
	}
	*b = ByteSize(n)
	return nil
}
