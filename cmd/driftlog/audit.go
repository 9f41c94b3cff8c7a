package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	auditlog "driftlog/internal/audit"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/timing"
)

type auditFlags struct {
	*accessFlags
	from   position
	follow bool
	out    io.Writer
}

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Show who changed the cluster, and who was refused",
		Long: `Show who changed the cluster, and who was refused.

Each change has two records: one as it is attempted, and one with its outcome. They are kept for ever.
Any Kafka consumer can read them too, as the topic ` + format.AuditTopic + `. In a secured cluster that
takes a super user, or an ACL that names the topic. With --store it needs no node and no login.

` + positionHelp,
		Example: `  driftlog audit --from -20
  driftlog audit --from @-24h --json
  driftlog audit --store s3://my-bucket/driftlog --follow`,
		Args: cobra.NoArgs,
	}
	f := &auditFlags{accessFlags: addAccessFlags(cmd), from: position{text: "start"}}
	cmd.Flags().Var(&f.from, "from", "the first record to show")
	cmd.Flags().BoolVarP(&f.follow, "follow", "f", false, "go on showing new records until interrupted")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		read := f.readTopic
		if f.out = cmd.OutOrStdout(); f.bucket.given() {
			read = f.readBucket
		}
		switch err := read(cmd.Context()); {
		case f.follow && cmd.Context().Err() != nil:
			return nil
		case errors.Is(err, kerr.TopicAuthorizationFailed):
			return fmt.Errorf(`only super users may read the audit log, and those who were given "driftlog acl allow USER --topic %s --operation read"`, format.AuditTopic)
		case errors.Is(err, errNoTopic):
			return errors.New("this node has no audit log: upgrade it, or pass --store")
		default:
			return err
		}
	}
	return cmd
}

func (f *auditFlags) readTopic(ctx context.Context) error {
	client, err := f.connect(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	places, err := f.from.locate(ctx, client, format.AuditTopic, nil, false)
	if err != nil {
		return err
	}
	next, end := places[0].Offset, places[0].end
	client.AddConsumePartitions(map[string]map[int32]kgo.Offset{format.AuditTopic: {0: kgo.NewOffset().At(next)}})
	for err == nil && (f.follow || next < end) {
		poll, cancel := context.WithTimeout(ctx, clientPatience)
		fetches := client.PollFetches(poll)
		cancel()
		for _, r := range fetches.Records() {
			next, err = r.Offset+1, cmp.Or(err, f.print(r.Offset, r.Value))
		}
		if failed := fetches.Err(); failed != nil && !(f.follow && errors.Is(failed, context.DeadlineExceeded)) {
			return fmt.Errorf("reading the audit log at offset %d: %w", next, failed)
		}
	}
	return err
}

// readBucket writes nothing, so it works with credentials that only read.
func (f *auditFlags) readBucket(ctx context.Context) error {
	bucket, err := f.bucket.open(ctx)
	if err != nil {
		return err
	}
	client := driver.NewDriver(bucket, driver.DriverOptions{})
	mark, used, err := roster.ReadMark(ctx, store.Impatient(client))
	if err != nil || !used {
		return cmp.Or(err, fmt.Errorf("there is no cluster in %s", f.bucket.url))
	}
	client.UseMark(mark, nil)
	log := auditlog.ForCommand(store.Impatient(client))
	end, err := log.End(ctx)
	if err != nil {
		return err
	}
	next, err := f.firstIn(ctx, log, end)
	for err == nil {
		if err = log.Each(ctx, next, end, f.print); err != nil || !f.follow || !sleep.For(ctx, timing.Brief) {
			break
		}
		next = end
		end, err = log.End(ctx)
	}
	return err
}

func (f *auditFlags) firstIn(ctx context.Context, log *auditlog.Log, end int64) (int64, error) {
	switch {
	case !f.from.time.IsZero():
		slot, err := log.Search(ctx, f.from.time.UnixMilli(), end)
		if slot == nil {
			return end, err
		}
		return slot.First, nil
	case f.from.fromEnd:
		return max(0, end+f.from.offset), nil
	}
	return min(f.from.offset, end), nil
}

// print gives a record one line, whatever a client put in it.
func (f *auditFlags) print(offset int64, record []byte) error {
	var r struct {
		auditlog.Record
		Details json.RawMessage `json:"details"`
	}
	if err := json.Unmarshal(record, &r); err != nil {
		return fmt.Errorf("the record at offset %d: %w", offset, err)
	}
	if f.JSON {
		_, err := fmt.Fprintf(f.out, "{\"offset\":%d,%s\n", offset, record[1:])
		return err
	}
	line := fmt.Sprintf("%d %s %s %s", offset, r.Time.Format(time.RFC3339), word(r.Action), word(string(r.Outcome)))
	for _, field := range [][2]string{{r.Resource, r.Name}, {"by", r.Principal}, {"from", r.Host}, {"via", r.Via}, {"reason", r.Reason}} {
		if field[1] != "" {
			line += " " + word(field[0]) + "=" + word(field[1])
		}
	}
	if r.Count > 1 {
		line += fmt.Sprintf(" count=%d", r.Count)
	}
	if len(r.Details) > 0 {
		line += " " + strings.Map(printable, string(r.Details))
	}
	_, err := fmt.Fprintln(f.out, line)
	return err
}

// word quotes text that could pass for several fields, or act on a terminal.
func word(text string) string {
	if quoted := strconv.Quote(text); quoted[1:len(quoted)-1] != text || strings.Contains(text, " ") {
		return quoted
	}
	return text
}

func printable(r rune) rune {
	if !strconv.IsPrint(r) {
		return '\uFFFD'
	}
	return r
}
