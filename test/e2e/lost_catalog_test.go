package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/verify"
)

// A shortCatalog is a stopped cluster with two topics that have events. The last slot of its catalog made the second.
type shortCatalog struct {
	*localcluster.Cluster
	t      *testing.T
	ctx    context.Context
	bucket string
	topics []*topic
	mark   format.Mark
	last   int64
}

func layShortCatalog(t *testing.T) *shortCatalog {
	c := &shortCatalog{t: t, ctx: begin(t), bucket: t.TempDir()}
	c.Cluster = startCluster(c.ctx, t, localcluster.Config{Nodes: 1, StoreURL: "file://" + c.bucket})
	for _, name := range []string{"payments", "refunds"} {
		topic := createTopic(c.ctx, t, c.Brokers(), name, 1)
		topic.produce(c.ctx, c.Brokers(), 3)
		c.topics = append(c.topics, topic)
	}
	must(t, c.Nodes()[0].Terminate())
	slots, err := filepath.Glob(filepath.Join(c.bucket, format.CatalogPrefix, "0*.*"))
	must(t, err)
	_, c.mark = format.CutMark(slots[0])
	c.last = int64(len(slots) - 1)
	return c
}

// lose takes objects out of the bucket. It wants verify to name the first, and returns what puts that back.
func (c *shortCatalog) lose(keys ...string) (stored string, putBack func()) {
	stored = c.mark.Stored(keys[0])
	object, err := os.ReadFile(filepath.Join(c.bucket, stored))
	must(c.t, err)
	for _, key := range keys {
		must(c.t, os.RemoveAll(filepath.Join(c.bucket, c.mark.Stored(key))))
	}
	report, err := runVerify(c.ctx, c.t, c.StoreURL)
	if err == nil || !slices.ContainsFunc(report.Problems, func(p verify.Problem) bool { return p.Key == stored }) {
		c.t.Errorf("without %s, verify finds %+v", stored, report)
	}
	return stored, func() {
		whole := filepath.Join(c.t.TempDir(), "slot")
		must(c.t, os.WriteFile(whole, object, 0o644))
		must(c.t, os.MkdirAll(filepath.Dir(filepath.Join(c.bucket, stored)), 0o700))
		must(c.t, os.Rename(whole, filepath.Join(c.bucket, stored)))
	}
}

func (c *shortCatalog) wantWhole() {
	for _, topic := range append(c.topics, createTopic(c.ctx, c.t, c.Brokers(), "fresh", 1)) {
		topic.produce(c.ctx, c.Brokers(), 1)
		topic.audit(c.ctx, c.Brokers())
	}
}

func TestANodeStartsWithAllOfACatalogThatHasLostItsLastSlot(t *testing.T) {
	c := layShortCatalog(t)
	c.lose(format.CatalogKey(c.last))
	replaceNodes(c.ctx, t, c.Cluster, 1)
	c.wantWhole()
}

func TestNoNodeStartsAtAGapInTheCatalogUntilItIsFilled(t *testing.T) {
	c := layShortCatalog(t)
	key, putBack := c.lose(format.CatalogKey(c.last-1), format.CatalogCopyKey(c.last-1))
	for _, args := range [][]string{{"user", "set", "eve"}, {"user", "list"}, {"node", "--listen=127.0.0.1:0"}} {
		wantOneLineAndExit1(t, exec.CommandContext(c.ctx, binary, append(args, "--store", c.StoreURL)...), key)
	}
	putBack()
	replaceNodes(c.ctx, t, c.Cluster, 1)
	c.wantWhole()
}

// So it is with a bucket whose catalog was copied before its lanes were.
func TestANodeWhoseLaneIsAheadOfTheCatalogRefusesUntilTheSlotIsBack(t *testing.T) {
	c := layShortCatalog(t)
	key, putBack := c.lose(format.CatalogKey(c.last), format.CatalogCopyKey(c.last))
	node, err := c.NewNode()
	must(t, err)
	must(t, node.Start())
	client := admin(t, []string{node.KafkaAddr})
	comesToSay(c.ctx, t, func() string {
		briefly, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		if _, err := client.CreateTopic(briefly, 1, 1, nil, "early"); err == nil {
			t.Fatal("a new topic has taken the place of the lost one")
		}
		return page(c.ctx, node, "/readyz")
	}, key)
	putBack()
	must(t, node.WaitReady(c.ctx))
	c.wantWhole()
}

func TestNoCommandTakesALostSlotOfWhichOnlyALaneKnows(t *testing.T) {
	c := layShortCatalog(t)
	key, putBack := c.lose(format.CatalogKey(c.last), format.CatalogCopyKey(c.last))
	for _, args := range [][]string{{"user", "set", "eve"}, {"user", "list"}} {
		wantOneLineAndExit1(t, exec.CommandContext(c.ctx, binary, append(args, "--store", c.StoreURL)...), key)
	}
	putBack()
	must(t, exec.CommandContext(c.ctx, binary, "user", "list", "--store", c.StoreURL).Run())
	replaceNodes(c.ctx, t, c.Cluster, 1)
	c.wantWhole()
}
