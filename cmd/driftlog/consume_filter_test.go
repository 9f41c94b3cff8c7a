package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"

	"driftlog/internal/batch"
	"driftlog/internal/keyed"
	"driftlog/internal/tools/cli"
)

// send appends to the first partition.
func (s shell) send(topic string, records ...*kgo.Record) {
	s.t.Helper()
	client, err := kgo.NewClient(kgo.SeedBrokers(strings.Split(s.brokers, ",")...), kgo.DefaultProduceTopic(topic), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	if err == nil {
		defer client.Close()
		err = client.ProduceSync(s.t.Context(), records...).FirstErr()
	}
	if err != nil {
		s.t.Fatal(err)
	}
}

func consumeFinds(s shell) {
	s.run("topic create cards -p 16")
	s.pipe("a:1\nb:2\na:3\n", "produce cards -K : -H till=7 -H shop=x")
	s.pipe("a:4\n", "produce cards -K : -H till=8")
	s.pipe("a:5\n", "produce cards -K : -p 0")
	var said strings.Builder
	if got, err := s.tryWith(&said, "", "consume cards -e --key a"); err != nil || got != "1\n3\n4\n" ||
		!strings.Contains(said.String(), fmt.Sprintf("only partitions %v of the 16", keyed.Partitions([]byte("a"), 16))) {
		s.t.Errorf("a search printed %q and said %q (%v)", got, &said, err)
	}
	if got := strings.Fields(s.run("consume cards -e --key a --all-partitions")); len(got) != 4 {
		s.t.Errorf("a search of all partitions printed %q", got)
	}
	s.prints("consume cards -e --key a --header till=7 --header shop=x", "1 3")
	s.prints("consume cards -e --header till=8", "4")
	s.fails("consume cards --header till", "NAME=VALUE")
	s.fails("consume cards --key a -g ledger", "would commit past")
	s.fails("consume cards -o @-1h --until @-2h", "later than")

	// One event from a clock that is far ahead, and one that comes late, hide nothing.
	s.run("topic create times")
	until := time.Now().Add(-time.Hour).Truncate(time.Second)
	stamped := func(value string, after time.Duration) *kgo.Record {
		return &kgo.Record{Value: []byte(value), Timestamp: until.Add(after)}
	}
	records := []*kgo.Record{stamped("early", -time.Minute), stamped("ahead", time.Hour), stamped("at", 0)}
	for range 2 * pastUntilEvents {
		records = append(records, stamped("after", time.Second))
	}
	records = append(records, stamped("late", -time.Second))
	for range pastUntilEvents {
		records = append(records, stamped("long-after", pastUntil))
	}
	s.send("times", append(records, stamped("not-read", -time.Second))...)
	s.prints("consume times --until "+until.Format(time.RFC3339), "early late")
}

func consumeKeepsTimestamps(s shell) {
	s.run("topic create stamps")
	client, err := kgo.NewClient(kgo.SeedBrokers(strings.Split(s.brokers, ",")...))
	if err != nil {
		s.t.Fatal(err)
	}
	defer client.Close()
	s.send("stamps", &kgo.Record{Timestamp: time.UnixMilli(7)})
	topics, err := kadm.NewClient(client).ListTopics(s.t.Context(), "stamps")
	if err != nil {
		s.t.Fatal(err)
	}
	for _, millis := range []int64{1_800_000_000_123_456, 1<<57 + 1, 1_801_353_600_000_000_001} { // which the client cannot send
		req := kmsg.NewPtrProduceRequest()
		req.Acks, req.Topics = -1, []kmsg.ProduceRequestTopic{{
			Topic: "stamps", TopicID: topics["stamps"].ID, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch.OfOne(nil, nil, millis)}},
		}}
		if resp, err := req.RequestWith(s.t.Context(), client.Broker(int(topics["stamps"].Partitions[0].Leader))); err != nil || resp.Topics[0].Partitions[0].ErrorCode != 0 {
			s.t.Fatal(resp, err)
		}
	}
	s.prints(`consume stamps -e -f %d\n`, "7 1800000000123456 144115188075855873 1801353600000000001")
	s.prints(`consume stamps --until 2027-01-01 -f %d\n`, "7")
}

func TestProducesVariablesDoNotFilterConsume(t *testing.T) {
	t.Setenv("DRIFTLOG_KEY", "a")
	t.Setenv("DRIFTLOG_HEADER", "till=7")
	flags := consumeCommand().Flags()
	if err := cli.FlagsFromEnvironment(flags); err != nil || flags.Changed("key") || flags.Changed("header") {
		t.Errorf("consume takes a filter from the environment (%v)", err)
	}
}

func consumeDecodes(s shell) {
	registry := srfake.New()
	registry.SeedSchema("amounts-value", 1, 1, sr.Schema{Schema: `{"type":"record","name":"Payment","fields":[{"name":"amount","type":"long"}]}`})
	s.run("topic create amounts")
	s.send("amounts", kgo.StringRecord("\x00\x00\x00\x00\x01\x54"), kgo.StringRecord("text"), kgo.StringRecord("\x00\x00\x00\x00\x09"))
	s.prints("consume amounts -e --schema-registry "+registry.URL(), `{"amount":42} text `+"\x00\x00\x00\x00\x09")
	registry.Close()
	s.fails("consume amounts -e -g decoder --schema-registry "+registry.URL(), "schema registry")
	s.prints("consume amounts -n 1 -g decoder -f %o", "0")
}

func exportRefusesBadInput(s shell) {
	dir := filepath.Join(s.t.TempDir(), "tables")
	s.run("topic create rows")
	for line, want := range map[string]string{
		"rows": "--to", "missing --to " + dir: `no topic "missing"`, "rows --every 1m --to " + dir: "--follow",
		"rows --columns amount --to " + dir: "NAME:TYPE", "rows --workers 0 --to " + dir: "--workers",
		"rows --schema-registry registry:8081 --to " + dir: "http://", "rows --to ftp://host/dir": "no store URL",
	} {
		s.fails("export "+line, want)
	}
	if _, err := os.Stat(dir); err == nil {
		s.t.Error("a command that was refused has made its folder")
	}
	s.fails("export rows --columns auto --to "+dir, "no events")
	s.pipe(`{"amount":1}`, "produce rows")
	s.comesToPrint("export rows --columns auto --json --to "+dir, `"events":1,`)
	s.comesToPrint("export rows --json --to "+dir, `"events":0,`)
	s.fails("export rows --columns amount:string --to "+dir, "began with the columns [amount:int64]")
}
