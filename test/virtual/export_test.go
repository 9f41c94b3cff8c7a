//go:build synctests

package virtual_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/exporter"
	"driftlog/test/virtual"
)

// A lake is a bucket that orders are exported to.
type lake struct {
	t       *testing.T
	c       *virtual.Cluster
	objects *driver.Memory
	// stepBytes are drawn for each exporter unless they are set. The least that can be drawn hold two events.
	stepBytes int
	// folder is nil unless it stands for one.
	folder exporter.Folder
	// through takes the place of a plain client, if it is set.
	through store.Client

	mu       sync.Mutex
	warnings []string
}

func (l *lake) client() store.Client {
	return driver.NewDriver(l.c.Store.ForATool(l.objects), driver.DriverOptions{})
}

func (l *lake) export(ctx context.Context, every time.Duration) (exporter.Report, error) {
	var seeds []string
	for _, n := range l.c.Nodes() {
		seeds = append(seeds, n.Address)
	}
	return exporter.Run(ctx, exporter.Config{
		Topic: orders, Client: []kgo.Opt{kgo.SeedBrokers(seeds...), kgo.Dialer(l.c.ClientHost().Dial)},
		To:    cmp.Or(l.through, l.client()),
		Every: every, Folder: l.folder, Workers: 2, StepBytes: cmp.Or(l.stepBytes, 500+rand.N(5000)), Show: func(exporter.Report) {},
		Warn: func(format string, args ...any) {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.warnings = append(l.warnings, fmt.Sprintf(format, args...))
		},
	})
}

func (l *lake) exportAll() exporter.Report {
	l.t.Helper()
	report, err := l.export(l.t.Context(), 0)
	if err != nil {
		l.t.Fatal(err)
	}
	return report
}

func (l *lake) files() (keys []string) {
	objects, _ := l.objects.List(l.t.Context(), "", "", math.MaxInt)
	for _, o := range objects {
		if strings.HasSuffix(o.Key, ".parquet") {
			keys = append(keys, o.Key)
		}
	}
	return keys
}

func rowOf(day string, partition int32, offset int64, value []byte) string {
	return fmt.Sprintf("%s %d/%d %s", day, partition, offset, value)
}

func (l *lake) wantRows(want []string) {
	l.t.Helper()
	type row struct {
		Partition int32  `parquet:"partition"`
		Offset    int64  `parquet:"offset"`
		Value     []byte `parquet:"value,optional"`
	}
	var got []string
	for _, key := range l.files() {
		file, _ := l.objects.Get(l.t.Context(), key, store.Range{})
		rows, err := parquet.Read[row](bytes.NewReader(file), int64(len(file)))
		if err != nil {
			l.t.Fatal(key, err)
		}
		for _, r := range rows {
			got = append(got, rowOf(strings.TrimPrefix(strings.Split(key, "/")[1], "day="), r.Partition, r.Offset, r.Value))
		}
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		l.t.Errorf("the files have %d rows, want %d:\n%q\n%q", len(got), len(want), got, want)
	}
}

// pay writes transactions whose events are of three days, and aborts some. It returns the rows of the others.
func pay(t *testing.T, c *virtual.Cluster, transactions int) (rows []string) {
	payer := c.Client(kgo.TransactionalID("payer"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	for i := range transactions {
		var records []*kgo.Record
		for range 10 {
			stamp := time.Now().Add(-rand.N(48 * time.Hour))
			records = append(records, &kgo.Record{Topic: orders, Partition: rand.N[int32](3), Value: fmt.Append(nil, i), Timestamp: stamp})
		}
		commit := rand.N(4) > 0
		if err := cmp.Or(payer.BeginTransaction(), payer.ProduceSync(t.Context(), records...).FirstErr(), payer.EndTransaction(t.Context(), kgo.TransactionEndTry(commit))); err != nil {
			t.Fatal(err)
		}
		for _, r := range records {
			if commit {
				rows = append(rows, rowOf(r.Timestamp.UTC().Format(time.DateOnly), r.Partition, r.Offset, r.Value))
			}
		}
	}
	return rows
}

func TestExportersThatAreKilledAndRaceWriteEachCommittedEventOnce(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(2)
		c.CreateTopic(orders, 3)
		l := &lake{t: t, c: c, objects: driver.NewMemory()}
		flaky := virtual.Flaky(0.2)
		heal := c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			if r.Node == nil {
				flaky(r, fate)
			}
		})
		paying, paid := context.WithCancel(t.Context())
		var exporters sync.WaitGroup
		for range 3 {
			exporters.Go(func() {
				for paying.Err() == nil {
					life, kill := context.WithTimeout(paying, rand.N(4*time.Second))
					if _, err := l.export(life, time.Second); life.Err() == nil {
						t.Errorf("an exporter has ended: %v", err)
						paid()
					}
					kill()
				}
			})
		}
		want := pay(t, c, 40)
		c.Owner(orders, 0).Kill()
		time.Sleep(5 * time.Second)
		paid()
		exporters.Wait()
		if heal(); len(l.files()) == 0 {
			t.Error("the exporters that were killed wrote nothing")
		}
		l.exportAll()
		l.wantRows(want)
	})
}

func TestAnExportWritesNoFileAgainThatWasMovedAway(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1)
		c.CreateTopic(orders, 3)
		l := &lake{t: t, c: c, objects: driver.NewMemory()}
		pay(t, c, 3)
		time.Sleep(time.Second) // for the last markers
		l.exportAll()
		operator{t: t}.did(nil, l.objects.Delete(t.Context(), l.files()))
		want := pay(t, c, 3)
		time.Sleep(time.Second)
		l.exportAll()
		l.wantRows(want)
	})
}

func TestAnExportNamesWhatWasDeletedBeforeItAndRefusesARemadeTopic(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1)
		c.CreateTopic(orders, 1)
		l, o, today := &lake{t: t, c: c, objects: driver.NewMemory()}, operator{t, c.Client()}, time.Now().UTC().Format(time.DateOnly)
		trim := func(offset int64) {
			o.did(o.Admin().DeleteRecords(t.Context(), kadm.Offsets{orders: {0: {Topic: orders, At: offset}}}))
		}
		appendTo(t, o.Client, orders, "0", "1")
		trim(1)
		if report := l.exportAll(); report.Skipped != 0 || l.warnings != nil {
			t.Errorf("what was deleted before the export began is reported: %+v %q", report, l.warnings)
		}
		appendTo(t, o.Client, orders, "2", "3", "4")
		trim(4)
		if report := l.exportAll(); report.Skipped != 2 || len(l.warnings) != 1 || !strings.Contains(l.warnings[0], "offsets 2 to 3 of partition 0") {
			t.Errorf("two offsets were deleted, and the export says %+v %q", report, l.warnings)
		}
		l.wantRows([]string{rowOf(today, 0, 1, []byte("1")), rowOf(today, 0, 4, []byte("4"))})

		o.deleteOrders()
		c.CreateTopic(orders, 1)
		if _, err := l.export(t.Context(), 0); err == nil || !strings.Contains(err.Error(), "another topic") {
			t.Errorf("the export of a new topic with the old one's name ends with %v", err)
		}
	})
}

func TestAnExportRecordsAGapThoughTheExporterThatFinishesTheStepSawNone(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1)
		c.CreateTopic(orders, 1)
		l, o := &lake{t: t, c: c, objects: driver.NewMemory(), stepBytes: 1 << 20}, operator{t, c.Client()}
		appendTo(t, o.Client, orders, "0", "1", "2")
		lose := func(suffix string) (heal func()) {
			return c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
				fate.Lost = fate.Lost || r.Node == nil && strings.HasSuffix(r.Key, suffix)
			})
		}
		exportUntilKilled := func() {
			life, kill := context.WithTimeout(t.Context(), 10*time.Second)
			defer kill()
			if _, err := l.export(life, 0); err == nil {
				t.Fatal("an export has finished without the store")
			}
		}
		// The first exporter reads all three events, and stalls before its file. The second writes that file after a trim.
		heal := lose(".parquet")
		exportUntilKilled()
		heal()
		o.did(o.Admin().DeleteRecords(t.Context(), kadm.Offsets{orders: {0: {Topic: orders, At: 2}}}))
		defer lose(".done")()
		exportUntilKilled()
		l.wantRows([]string{rowOf(time.Now().UTC().Format(time.DateOnly), 0, 2, []byte("2"))})

		// If the first were to wake now, it would finish the step with no word of the gap.
		records, _ := l.objects.List(t.Context(), orders+"/_export/0/", "", math.MaxInt)
		if !slices.ContainsFunc(records, func(o store.Object) bool {
			record, _ := l.objects.Get(t.Context(), o.Key, store.Range{})
			return bytes.Contains(record, []byte(`"deleted":[{"from":0,"until":2}]`))
		}) {
			t.Errorf("a file lacks offsets 0 and 1, and none of %v says so", records)
		}
	})
}
