package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/cli"
	"driftlog/internal/tools/importer"
)

type importFlags struct {
	*clientFlags
	importer.Config
	from         []string
	fromSecurity securityFlags
	noGroups     bool
}

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import --from HOST:PORT",
		Short: "Copy topics from a Kafka cluster at the same offsets, with their settings and groups' commits",
		Long: `Copy topics from a Kafka cluster at the same offsets, with their settings and groups' commits.

A topic is locked against producers while it is imported. Without --follow the command copies
what is missing, compares the two sides, and makes the cutover: it unlocks the topics.
With --follow it keeps up with the source until such a run has made the cutover.
It can be stopped at any moment, and goes on where it was. docs/import.md has the steps.`,
		Example: `  driftlog import --from kafka:9092 --topics 'payments.*' --follow   # while the applications still use Kafka
  driftlog import --from kafka:9092 --topics 'payments.*'            # once they have stopped`,
		Args: cobra.NoArgs,
	}
	f := &importFlags{clientFlags: addClientFlags(cmd), fromSecurity: securityFlags{prefix: "from-"}}
	flags := cmd.Flags()
	flags.StringSliceVar(&f.from, "from", nil, "the address of any broker of the source; the flags that begin with --from- are for that cluster")
	f.fromSecurity.add(flags)
	flags.StringSliceVar(&f.Topics, "topics", []string{"*"}, "the topics to import, as names or patterns with *, ? and [a-z]")
	flags.StringSliceVar(&f.Exclude, "exclude", nil, "topics to leave out, likewise")
	flags.StringSliceVar(&f.Groups, "groups", []string{"*"}, "the groups whose commits in those topics are copied, likewise")
	flags.BoolVar(&f.noGroups, "no-groups", false, "copy no commits")
	flags.BoolVar(&f.Follow, "follow", false, "keep up with the source, and leave the cutover to another run")
	flags.BoolVar(&f.Snapshot, "snapshot", false, "make the cutover even though the source has producers, whose later events are left behind")
	flags.DurationVar(&f.Quiet, "quiet-for", 10*time.Second, "how long the source must have had no new event before a cutover; make it longer than any producer pauses")
	cli.NeverEmpty(flags, "from", "topics", "exclude", "groups")
	cli.OneOf(flags, "groups", "no-groups")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context(), cmd.ErrOrStderr()) }
	return cmd
}

func (f *importFlags) run(ctx context.Context, progress io.Writer) (err error) {
	switch {
	case len(f.from) == 0:
		return errors.New(`name the source with --from; see "driftlog import --help"`)
	case f.Follow && f.Snapshot:
		return errors.New("--follow makes no cutover, so it does not go with --snapshot")
	case f.Quiet < 0:
		return errors.New("--quiet-for cannot be negative")
	case f.noGroups:
		f.Groups = nil
	}
	if f.Source, err = reach(ctx, "--from", f.from, &f.fromSecurity); err != nil {
		return err
	}
	if f.Target, err = reach(ctx, "--brokers", f.brokers, &f.security); err != nil {
		return err
	}
	f.Config.Warn, f.Show = f.Printer.Warn, func(p importer.Progress) { f.showProgress(progress, p) }
	report, err := importer.Run(ctx, f.Config)
	_, mismatch := errors.AsType[importer.Mismatch](err)
	switch {
	case mismatch:
		return fmt.Errorf("%w\nNo topic was unlocked. Delete this one from the target to import it again, or leave it out with --exclude", err)
	case err == nil:
		return f.Print(report, func(w io.Writer) { f.write(w, report) })
	case ctx.Err() != nil && f.Follow:
		f.Printer.Warn("stopped; the topics stay locked until a run without --follow makes the cutover")
		return nil
	case ctx.Err() != nil:
		return errors.New("interrupted; run the command again to go on")
	case errors.Is(err, importer.ErrSourceInUse):
		return fmt.Errorf("%w\nThe topics stay locked. Stop the producers and run the command again, keep up with --follow, or leave their events behind with --snapshot", err)
	}
	return err
}

// reach returns the options for a cluster's clients once one has been answered, so that a wrong address fails at once.
func reach(ctx context.Context, flag string, brokers []string, security *securityFlags) ([]kgo.Opt, error) {
	options, err := security.options()
	if err != nil {
		return nil, err
	}
	options = append(options, kgo.SeedBrokers(brokers...))
	client, err := kgo.NewClient(options...)
	if err == nil {
		defer client.Close()
		err = client.Ping(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", flag, strings.Join(brokers, ","), cmp.Or(security.refusalAdvice(err), err))
	}
	return options, nil
}

func (f *importFlags) showProgress(w io.Writer, p importer.Progress) {
	if f.JSON {
		_ = json.NewEncoder(w).Encode(p) // the import matters more than its progress
		return
	}
	fmt.Fprintf(w, "copied %s events, %s, now %s/s; offsets left to copy: %s, to compare: %s\n", humanize.Comma(p.CopiedEvents),
		humanize.Bytes(uint64(p.CopiedBytes)), humanize.Bytes(uint64(p.BytesPerSecond)), humanize.Comma(p.ToCopy), humanize.Comma(p.ToCompare))
}

func (f *importFlags) write(w io.Writer, r *importer.Report) {
	cli.WriteTable(w, "TOPIC\tPARTITIONS\tSETTINGS NOT CARRIED OVER", r.Topics, func(t importer.Topic) []any {
		var lost []string
		for _, setting := range t.LostSettings {
			lost = append(lost, setting.Name)
		}
		return []any{t.Name, len(t.Ends), cmp.Or(strings.Join(lost, " "), "-")}
	})
	if len(r.Groups) > 0 {
		fmt.Fprintln(w)
		cli.WriteTable(w, "GROUP\tCOMMITS\tNOTES", r.Groups, func(g importer.Group) []any {
			return []any{fmt.Sprintf("%q", g.Name), g.Commits, cmp.Or(strings.Join(g.Notes, "; "), "-")}
		})
	}
	fmt.Fprintf(w, "\nThis run copied %s events (%s) and compared %s, in %.1f s.\n",
		humanize.Comma(r.CopiedEvents), humanize.Bytes(uint64(r.CopiedBytes)), humanize.Comma(r.ComparedEvents), r.Seconds)
	switch {
	case f.Follow:
		fmt.Fprintln(w, "Another run has unlocked the topics. Its result says whether the cutover is complete.")
	case f.Snapshot:
		fmt.Fprintln(w, "The two sides agree as far as was copied, and the topics are open to producers.")
	default:
		fmt.Fprintln(w, "The two sides agree, and the topics are open to producers.")
	}
}
