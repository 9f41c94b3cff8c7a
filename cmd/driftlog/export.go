package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/twmb/franz-go/pkg/kadm"

	"driftlog/internal/cluster/roster"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/cli"
	"driftlog/internal/tools/exporter"
	"driftlog/internal/tools/schemas"
)

const (
	exportStepBytes  = 64 << 20
	maxExportWorkers = 256
	// workerBytes covers a step's events, its file, and the garbage of both.
	workerBytes = 250e6
)

type exportFlags struct {
	*clientFlags
	to       bucketFlags
	registry registryFlag
	columns  []string
	follow   bool
	every    time.Duration
	workers  int
}

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export TOPIC --to URL",
		Short: "Write a topic's committed events to Parquet files, each exactly once",
		Long: `Write a topic's committed events to Parquet files, each exactly once.

Files go to TOPIC/day=YYYY-MM-DD/ below --to, by each event's timestamp in UTC. The command can be
stopped at any moment, and goes on where it was. Several may run at once. docs/export.md has the columns.`,
		Example: `  driftlog export payments --to ./tables
  driftlog export payments --to s3://lake/events --columns amount:int64,currency:string --follow
  driftlog export payments --to s3://lake/events --columns auto --schema-registry http://registry:8081`,
		Args: cobra.ExactArgs(1),
	}
	f := &exportFlags{clientFlags: addClientFlags(cmd)}
	defer f.completeNames(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.to.url, "to", "", "a folder, or "+driver.URLForms)
	addReachFlags(flags, &f.to.options.S3Endpoint, &f.to.options.S3KMSKey)
	flags.StringSliceVar(&f.columns, "columns", nil, `fields of the values to make columns of, each NAME:TYPE with string, int64, double or boolean; "auto" takes those of the first events`)
	f.registry.add(flags)
	flags.BoolVar(&f.follow, "follow", false, "keep up with the topic")
	flags.DurationVar(&f.every, "every", 5*time.Minute, "how often --follow writes what is new")
	flags.IntVar(&f.workers, "workers", 8, "how many partitions are exported at once; each takes up to 250 MB of memory")
	cli.NeverEmpty(flags, "to", "columns")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cli.OnCommandLine(flags, "every") && !f.follow {
			return errors.New("--every goes with --follow")
		}
		return f.run(cmd.Context(), args[0], cmd.ErrOrStderr())
	}
	return cmd
}

// A registryFlag names a schema registry.
type registryFlag struct{ url string }

func (f *registryFlag) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.url, "schema-registry", "", "decode Avro, Protobuf and JSON Schema values with the registry at this URL, which may have USER:PASSWORD@")
	cli.NeverEmpty(flags, "schema-registry")
}

// open returns nil if none was named.
func (f registryFlag) open() (*schemas.Registry, error) {
	if f.url == "" {
		return nil, nil
	}
	return schemas.Open(f.url)
}

func (f *exportFlags) run(ctx context.Context, topic string, progress io.Writer) error {
	config, err := f.config(ctx, topic)
	if err != nil {
		return err
	}
	config.Show = func(r exporter.Report) {
		if f.JSON {
			_ = json.NewEncoder(progress).Encode(r) // the export matters more than its progress
		} else {
			fmt.Fprintf(progress, "%s; offsets left: %s\n", describeExport(r), humanize.Comma(r.Left))
		}
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(f.workers) * workerBytes))
	report, err := exporter.Run(ctx, config)
	if ctx.Err() != nil && !f.follow {
		return errors.New("interrupted; run the command again to go on")
	} else if ctx.Err() == nil && err != nil {
		return err
	}
	if report.Undecodable > 0 {
		f.Warn(`%s values did not decode in full; their rows have the bytes in "value", and the reason in "error"`, humanize.Comma(report.Undecodable))
	}
	if err := f.Done(report, "This run %s, in %.1f s.", describeExport(report), report.Seconds); err != nil || report.Skipped == 0 {
		return err
	}
	return fmt.Errorf("%s offsets were deleted from the topic before they were exported; export more often, or keep events for longer", humanize.Comma(report.Skipped))
}

func describeExport(r exporter.Report) string {
	return fmt.Sprintf("exported %s events (%s) to %s files (%s)",
		humanize.Comma(r.Events), humanize.Bytes(uint64(r.EventBytes)), humanize.Comma(r.Files), humanize.Bytes(uint64(r.FileBytes)))
}

// config touches the folder last, so that a mistake elsewhere leaves nothing behind.
func (f *exportFlags) config(ctx context.Context, topic string) (c exporter.Config, err error) {
	c = exporter.Config{Topic: topic, Workers: f.workers, StepBytes: exportStepBytes, Warn: f.Warn, InferColumns: slices.Equal(f.columns, []string{"auto"})}
	switch {
	case !f.to.given():
		return c, errors.New(`say where the files go with --to; see "driftlog export --help"`)
	case f.workers < 1 || f.workers > maxExportWorkers:
		return c, fmt.Errorf("--workers must be from 1 to %d", maxExportWorkers)
	case f.every < time.Second:
		return c, errors.New("--every must be 1s or more")
	case f.follow:
		c.Every = f.every
	}
	if !c.InferColumns {
		if c.Columns, err = exporter.ParseColumns(f.columns); err != nil {
			return c, fmt.Errorf("--columns: %w", err)
		}
	}
	if c.Registry, err = f.registry.open(); err != nil {
		return c, err
	}
	client, err := f.connect(ctx)
	if err != nil {
		return c, err
	}
	defer client.Close()
	if _, err = findTopic(ctx, kadm.NewClient(client), topic); err != nil {
		return c, err
	}
	if c.Client, err = f.clientOptions(); err != nil {
		return c, err
	}
	if c.To, c.Folder, err = f.reachFolder(ctx); err != nil {
		return c, fmt.Errorf("--to: %w", err)
	}
	return c, nil
}

// reachFolder refuses a store that does not honour put-if-absent, and a cluster's own, where a topic's name could be that of its data.
func (f *exportFlags) reachFolder(ctx context.Context) (store.Client, exporter.Folder, error) {
	if !strings.Contains(f.to.url, "://") {
		dir, err := filepath.Abs(f.to.url)
		if err != nil {
			return nil, nil, err
		}
		f.to.url = (&url.URL{Scheme: "file", Path: dir}).String()
	}
	bucket, err := f.to.open(ctx)
	if err == nil {
		err = driver.Prove(ctx, bucket)
	}
	if err != nil {
		return nil, nil, err
	}
	client := driver.NewDriver(bucket, driver.DriverOptions{Twins: store.TwinsLate})
	if _, used, err := roster.ReadMark(ctx, store.Impatient(client)); err != nil {
		return nil, nil, err
	} else if used {
		return nil, nil, errors.New("a cluster keeps its data there; choose another bucket or prefix")
	}
	folder, _ := bucket.(exporter.Folder)
	return client, folder, nil
}
