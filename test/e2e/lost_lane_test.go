package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/format"
)

func TestALaneThatHasLostEveryObjectIsNotBegunAgain(t *testing.T) { loseALane(t, false) }

func TestALaneThatHasOnlyItsOpenRecordBackIsNotBegunAgain(t *testing.T) { loseALane(t, true) }

func loseALane(t *testing.T, recordIsBack bool) {
	c, aside := layShortCatalog(t), t.TempDir()
	move := func(from, to string) {
		for _, folder := range []string{"packs", "checkpoint-parts", "checkpoints", "segments/00000"} {
			must(t, os.RemoveAll(filepath.Join(to, folder))) // which has only the seals of a takeover that was given up
			must(t, os.MkdirAll(filepath.Dir(filepath.Join(to, folder)), 0o755))
			if err := os.Rename(filepath.Join(from, folder), filepath.Join(to, folder)); !os.IsNotExist(err) {
				must(t, err)
			}
		}
	}
	move(c.bucket, aside)
	key, putBack := c.lose(format.OpenKey(0, 0))
	if recordIsBack {
		putBack()
		key = c.mark.Stored(format.SlotKey(0, format.Position{}))
		if report, err := runVerify(c.ctx, t, c.StoreURL); err == nil || report.Problems[0].Key != key {
			t.Errorf("verify finds %+v", report)
		}
	}
	node, err := c.NewNode()
	must(t, err)
	must(t, node.Start())
	client := connect(t, []string{node.KafkaAddr}, kgo.DefaultProduceTopic("payments"), kgo.DisableIdempotentWrite())
	comesToSay(c.ctx, t, func() string {
		briefly, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		if event, err := client.ProduceSync(briefly, kgo.StringRecord("new")).First(); err == nil {
			t.Fatalf("offset %d was given out", event.Offset)
		}
		return wholeLog(node)
	}, key)
	c.KillNodes()
	move(aside, c.bucket)
	putBack()
	replaceNodes(c.ctx, t, c.Cluster, 1)
	c.wantWhole()
}

func TestVerifyPassesALostLaneOnlyOnceAllItsEventsAreBack(t *testing.T) {
	c, aside := layShortCatalog(t), t.TempDir()
	whole, err := runVerify(c.ctx, t, c.StoreURL)
	must(t, err)
	for _, folder := range []string{"packs", "checkpoint-parts", "checkpoints", "segments", "epochs"} {
		if err := os.Rename(filepath.Join(c.bucket, folder), filepath.Join(aside, folder)); !os.IsNotExist(err) {
			must(t, err)
		}
	}
	report, err := runVerify(c.ctx, t, c.StoreURL)
	for ; err != nil; report, err = runVerify(c.ctx, t, c.StoreURL) {
		key := report.Problems[0].Key
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(c.bucket, key)), 0o700))
		must(t, os.Rename(filepath.Join(aside, key), filepath.Join(c.bucket, key)))
	}
	if report.Events < whole.Events {
		t.Errorf("verify passes with %d events of %d", report.Events, whole.Events)
	}
}

// chainKeys are the open record and the committed segments of a cluster that has had one owner, in order.
func (c *shortCatalog) chainKeys() []string {
	milestones, err := filepath.Glob(filepath.Join(c.bucket, format.LaneMilestonesPrefix(0)+"*"))
	if err != nil || len(milestones) == 0 {
		c.t.Fatalf("there is no milestone: %v", err)
	}
	newest, _ := format.CutMark(strings.TrimPrefix(milestones[0], c.bucket+"/"))
	end, err := format.ParseMilestoneKey(0, newest)
	must(c.t, err)
	keys := []string{format.OpenKey(0, end.Epoch)}
	for slot := range end.Slot {
		keys = append(keys, format.SlotKey(0, format.Position{Epoch: end.Epoch, Slot: slot}))
	}
	return keys
}

func TestALaneThatIsRestoredSlowlyBesideANodeIsTakenOnlyOnceItIsWhole(t *testing.T) {
	c := layShortCatalog(t)
	must(t, os.RemoveAll(filepath.Join(c.bucket, "checkpoints"))) // so that every segment is needed
	var stored []string
	var putBacks []func()
	for _, key := range c.chainKeys() {
		key, putBack := c.lose(key)
		putBack()
		stored, putBacks = append(stored, key), append(putBacks, putBack)
	}
	for _, folder := range []string{"segments", "epochs"} {
		must(t, os.RemoveAll(filepath.Join(c.bucket, folder)))
	}
	node, err := c.NewNode()
	must(t, err)
	must(t, node.Start())
	for i, key := range stored {
		if i > 1 { // until then it may miss the checkpoints instead
			comesToSay(c.ctx, t, func() string { return wholeLog(node) }, key)
		}
		if _, err := os.Stat(filepath.Join(c.bucket, key)); err == nil {
			t.Fatalf("%s was written anew", key)
		}
		putBacks[i]()
	}
	must(t, node.WaitReady(c.ctx))
	c.wantWhole()
}
