//go:build synctests

package virtual_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/test/virtual"
)

// askByTag is what the operators' commands do.
func askByTag[Answer any](t *testing.T, client virtual.Client, tag uint32, question any) (answer Answer) {
	t.Helper()
	encoded, _ := json.Marshal(question)
	request := kmsg.NewPtrDescribeClusterRequest()
	request.UnknownTags.Set(tag, encoded)
	reply, err := request.RequestWith(t.Context(), client)
	if err == nil {
		reply.UnknownTags.Each(func(_ uint32, value []byte) { err = json.Unmarshal(value, &answer) })
	}
	if err != nil {
		t.Fatal(err)
	}
	return answer
}

func TestAStalledGroupsLagIsGivenInSecondsThroughTheLossOfEveryNode(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3)
		c.CreateTopic(orders, 1)
		producer, appended := c.Client(kgo.TransactionalID("till")), []time.Time{}
		for range 4 { // events at 0, 2, 4 and 6, each with its marker
			appended = append(appended, time.Now())
			event := &kgo.Record{Topic: orders, Timestamp: time.Unix(1e8, 0)}
			if err := producer.BeginTransaction(); err != nil || producer.ProduceSync(t.Context(), event).FirstErr() != nil || producer.EndTransaction(t.Context(), kgo.TryCommit) != nil {
				t.Fatal("a transaction has failed")
			}
			time.Sleep(time.Minute)
		}
		groups := []struct {
			name   string
			commit int64
			oldest int // in appended, or -1
		}{{"first", 0, 0}, {"past-an-event", 3, 2}, {"past-a-marker", 4, 2}, {"at-the-last-marker", 7, -1}, {"at-the-end", 8, -1}}
		commits := []format.LagCommit{{Topic: "no-such-topic"}, {Topic: orders, Partition: 9}, {Topic: orders, Partition: -1}}
		for _, g := range groups {
			if err := producer.Admin().CommitAllOffsets(t.Context(), g.name, kadm.Offsets{orders: {0: {Topic: orders, At: g.commit, LeaderEpoch: -1}}}); err != nil {
				t.Fatal(err)
			}
			commits = append(commits, format.LagCommit{Topic: orders, Offset: g.commit})
		}
		producer.Close()
		check := func() {
			told := askByTag[[]int64](t, c.Client(), format.LagTag, commits)
			if len(told) != len(commits) || fmt.Sprint(told[:3]) != "[-1 -1 -1]" {
				t.Fatalf("a client is told %v", told)
			}
			for i, g := range groups {
				series, shown, scraped := fmt.Sprintf(`driftlog_group_lag_seconds{group=%q,topic=%q}`, g.name, orders), 0, 0.0
				for _, n := range c.Nodes() {
					_, page := n.Get("/metrics")
					shown, scraped = shown+strings.Count(page, series), scraped+n.Metric(series)
				}
				most := 0.0
				if g.oldest >= 0 {
					most = time.Since(appended[g.oldest]).Seconds()
				}
				for _, got := range []float64{scraped, float64(told[3+i])} {
					if shown != 1 || got > most || got < most-45 {
						t.Errorf("group %s is %.0f s behind, and is given %.0f, with %d series", g.name, most, got, shown)
					}
				}
			}
		}
		check()
		c.KillAll()
		c.Start(2)
		time.Sleep(30 * time.Second)
		check()
	})
}
