//go:build clients

package clients

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localcluster"
)

var disaster = flag.Bool("disaster", false, "show what each client does if it outlives a recovery, for docs/recovery.md")

// Each phase appends so many events to one partition. Those of the second are lost, and the third's go past their offsets.
const keptEvents, lostEvents, newEvents = 50, 50, 150

// A client that is not restarted may fail, but must skip nothing in silence. One that is restarted must miss nothing.
func TestAClientThatOutlivesADisaster(t *testing.T) {
	if !*disaster {
		t.Skip("pass -disaster")
	}
	forEachClient(t, anyClient, func(t *testing.T, client Client) {
		t.Parallel()
		t.Run("directly", func(t *testing.T) { outliveDisaster(t, client, false) })
		t.Run("through a door", func(t *testing.T) { outliveDisaster(t, client, true) })
	})
}

func outliveDisaster(t *testing.T, client Client, throughDoor bool) {
	t.Parallel()
	dir := t.TempDir()
	bucket, lagging := filepath.Join(dir, "bucket"), filepath.Join(dir, "copy")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	r := &rig{T: t, ctx: ctx, name: "payments", storeURL: "file://" + bucket}
	var err error
	r.cluster, err = localcluster.Start(r.ctx, localcluster.Config{Binary: driftlog, Dir: t.TempDir(), Nodes: 1, StoreURL: r.storeURL, Door: throughDoor})
	r.must(err)
	r.Cleanup(func() { _ = r.cluster.Stop() })
	node := r.cluster.Nodes()[0]
	if r.brokers = []string{node.KafkaAddr}; throughDoor {
		r.brokers = []string{r.cluster.Doors()[0].KafkaAddr}
	}
	direct := func(options ...kgo.Opt) *kgo.Client {
		c, err := kgo.NewClient(append(options, kgo.SeedBrokers(node.KafkaAddr), kgo.DefaultProduceTopic(r.name))...)
		r.must(err)
		r.Cleanup(c.Close)
		return c
	}
	_, err = kadm.NewClient(direct()).CreateTopic(r.ctx, 1, -1, nil, r.name)
	r.must(err)
	consumer, producer := r.startConsumer(client, nil), r.startProducer(client, nil)
	send := func(name string, count int) {
		for i := range count {
			_ = Producer{producer.Driver}.Send(fmt.Sprint(name, i), "v") // it may have died
		}
	}
	send("kept", keptEvents)
	r.waitFor("the first events", func() bool { return len(consumer.all(Event)) >= keptEvents })
	node.Pause()
	time.Sleep(pollInterval)
	r.must(exec.Command("cp", "-a", bucket, lagging).Run())
	node.Resume()
	send("lost", lostEvents)
	r.waitFor("the lost events", func() bool {
		return len(consumer.all(Event)) >= keptEvents+lostEvents && len(producer.all(Ack)) >= keptEvents+lostEvents
	})

	node.Kill()
	r.must(os.RemoveAll(bucket))
	r.must(os.Rename(lagging, bucket))
	if said, err := exec.Command(driftlog, "recover", "--store", r.storeURL, "--yes").CombinedOutput(); err != nil {
		r.Fatalf("%v: %s", err, said)
	}
	// The worst order: the log has passed the consumer's position by the time that the consumer is back.
	other, err := r.cluster.AddNodes(r.ctx, 1)
	r.must(err)
	filler, err := kgo.NewClient(kgo.SeedBrokers(other[0].KafkaAddr), kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.DefaultProduceTopic(r.name))
	r.must(err)
	for i := range newEvents {
		filler.Produce(r.ctx, kgo.KeyStringRecord(fmt.Sprint("new", i), "v"), nil)
	}
	r.must(filler.Flush(r.ctx))
	filler.Close()
	r.must(other[0].Terminate())
	r.must(other[0].Wait())
	consumed, produced := len(consumer.all(Failure)), len(producer.all(Failure))
	r.must(node.Restart(r.ctx))
	r.restartDoors()
	send("later", lostEvents)
	time.Sleep(25 * time.Second)

	r.Logf("OUTCOME %s: the consumer read %d of %d new events%s; the producer had %d of %d acknowledged%s", t.Name(),
		distinct(consumer, "new"), newEvents, complaint(consumer, consumed), len(producer.all(Ack))-keptEvents-lostEvents, lostEvents, complaint(producer, produced))
	if distinct(consumer, "new") > 0 && complaint(consumer, consumed) == "" {
		r.waitFor("a member that has had no error to read all the new events", func() bool { return distinct(consumer, "new") == newEvents })
	}
	ownPosition := map[string]map[int32]kgo.Offset{r.name: {0: kgo.NewOffset().At(keptEvents + lostEvents)}}
	if next := direct(kgo.ConsumePartitions(ownPosition)).PollRecords(r.ctx, 1).Records(); len(next) == 0 || string(next[0].Key) != "new0" {
		r.Errorf("from a position of its own it read %v", next)
	}
	consumer.stopped, producer.stopped = true, true
	consumer.Kill()
	producer.Kill()
	restarted := r.startDriver("consumer", nil, func(config Config) (*Driver, error) { return client.StartConsumer(r.ctx, "restarted", config) })
	r.waitFor("a restarted consumer to read all", func() bool {
		return distinct(restarted, "new") == newEvents && distinct(restarted, "kept") == keptEvents
	})
	if lost := distinct(restarted, "lost"); lost > 0 {
		r.Errorf("%d lost events are back", lost)
	}
}

func distinct(rec *recorder, prefix string) int {
	var keys []string
	for _, event := range rec.all(Event) {
		if strings.HasPrefix(event.Key, prefix) {
			keys = append(keys, event.Key)
		}
	}
	return len(slices.Compact(slices.Sorted(slices.Values(keys))))
}

// complaint describes the last error after some.
func complaint(rec *recorder, after int) (text string) {
	if failures := rec.all(Failure)[after:]; len(failures) > 0 {
		text = fmt.Sprintf(", with %d errors such as %.160q", len(failures), failures[len(failures)-1].Error)
	}
	if rec.ended() {
		text += ", and ended"
	}
	return text
}
