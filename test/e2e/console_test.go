package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/console"
	"driftlog/internal/monitor"
	"driftlog/internal/tools/localcluster"
)

// get returns an error that holds the status, unless that is 200.
func get(ctx context.Context, url string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, body)
	}
	return string(body), err
}

// comesToShow waits for a URL's JSON to satisfy a condition.
func comesToShow[T any](ctx context.Context, t *testing.T, url string, satisfied func(T) bool) {
	t.Helper()
	eventually(ctx, t, func() error {
		var shown T
		body, err := get(ctx, url)
		if err == nil && (json.Unmarshal([]byte(body), &shown) != nil || !satisfied(shown)) {
			err = fmt.Errorf("%s shows %s", url, body)
		}
		return err
	})
}

func commitAll(ctx context.Context, t *testing.T, client *kadm.Client, group string, tp *topic, offset int64) {
	var commits kadm.Offsets
	for partition := range tp.partitions {
		commits.AddOffset(tp.name, partition, offset, -1)
	}
	eventually(ctx, t, func() error { return client.CommitAllOffsets(ctx, group, commits) })
}

func TestOneNodesConsoleShowsNodesThatServeNoHTTP(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true, Node: s.Options})
		site := "http://" + cluster.Nodes()[0].HTTPAddr
		silent, err := cluster.NewNode()
		must(t, err)
		silent.Flags = append(silent.Flags, "--http=")
		must(t, silent.Start())
		comesToShow(ctx, t, site+"/api/overview", func(o console.Overview) bool {
			return len(o.Nodes) == 2 && !slices.ContainsFunc(o.Nodes, func(n console.Node) bool { return !n.Answered || n.Condition != "ready" })
		})
		payments := createTopic(ctx, t, cluster.Brokers()[:1], "payments", 4)
		producer, began := payments.producer(cluster.Brokers(), kgo.ProducerBatchCompression(kgo.ZstdCompression())), time.Now()
		for i := range 4 * 40 {
			producer.Produce(ctx, &kgo.Record{Partition: int32(i % 4), Value: fmt.Append(nil, i), Timestamp: began.Add(time.Duration(i/4) * time.Second)}, nil)
		}
		must(t, producer.Flush(ctx))
		commitAll(ctx, t, admin(t, cluster.Brokers()), "ledger", payments, 10)

		comesToShow(ctx, t, site+"/api/overview", func(o console.Overview) bool {
			var working []int32 // as an owner or a member
			for _, l := range o.Lanes {
				if l.Owner != nil && l.Standby != nil {
					working = append(append(working, *l.Owner), l.Members...)
				}
			}
			return len(o.Lanes) == s.owners(2) && len(working) == 2 && working[0] != working[1] &&
				len(o.Topics) == 1 && o.Topics[0].Events == 160 && len(o.Groups) == 1 && o.Groups[0].Lag == 120
		})
		for partition := range 4 {
			for seek, from := range map[string]int{"offset=3": 3, "offset=-2": 38, fmt.Sprint("time=", began.UnixMilli()+6500): 7} {
				comesToShow(ctx, t, fmt.Sprintf("%s/api/events?topic=payments&partition=%d&%s", site, partition, seek), func(p monitor.Page) bool {
					return len(p.Events) == min(40-from, monitor.PageEvents) && string(p.Events[0].Value.Start) == fmt.Sprint(4*from+partition)
				})
			}
		}
	})
}

func TestTheConsoleShowsOnlyWhatACLsAllow(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512")
	s.asRoot("topic create payments salaries")
	s.asRoot("group seek ledger --topics payments --to start")
	s.asRoot("group seek payroll --topics payments --to start")
	site := "http://" + url.UserPassword("watcher", s.addUser("watcher")).String() + "@" + s.Nodes()[0].HTTPAddr
	s.asRoot("acl allow watcher --cluster --topic payments --group ledger --operation describe")
	comesToShow(s.ctx, t, site+"/api/overview", func(o console.Overview) bool {
		return len(o.Topics) == 1 && o.Topics[0].Name == "payments" && len(o.Groups) == 1 && o.Groups[0].Name == "ledger"
	})
	events := site + "/api/events?topic=payments&partition=0&offset=0"
	if _, err := get(s.ctx, events); err == nil || !strings.HasPrefix(err.Error(), "403") {
		t.Errorf("reading without an ACL: %v", err)
	}
	s.asRoot("acl allow watcher --topic payments --operation read")
	comesToShow(s.ctx, t, events, func(monitor.Page) bool { return true })
}

func TestEveryMetricInTheDashboardAndAlertsExists(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, Door: true, InMemory: true})
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 4)
	payments.produce(ctx, cluster.Brokers(), 40)
	commitAll(ctx, t, admin(t, cluster.Brokers()), "ledger", payments, 3)
	tooLarge := &kgo.Record{Value: make([]byte, 2<<20)}
	payments.producer(cluster.Brokers(), kgo.ProducerBatchMaxBytes(4<<20), kgo.ProducerBatchCompression(kgo.NoCompression())).ProduceSync(ctx, tooLarge)

	wanted := []string{`driftlog_group_lag_events{group="ledger",topic="payments"} 28`}
	for _, file := range []string{"alerts.yaml", "dashboard.json"} {
		text, err := os.ReadFile(repository + "/deploy/monitoring/" + file)
		must(t, err)
		wanted = append(wanted, regexp.MustCompile(`\b(driftlog|process|go)_\w+`).FindAllString(string(text), -1)...)
	}
	eventually(ctx, t, func() error {
		scraped, _ := get(ctx, "http://"+cluster.Doors()[0].HTTPAddr+"/metrics")
		for _, n := range cluster.Nodes() {
			body, _ := get(ctx, "http://"+n.HTTPAddr+"/metrics")
			scraped += body
		}
		missing := slices.DeleteFunc(slices.Clone(wanted), func(name string) bool {
			return strings.Contains(scraped, "\n"+name+" ") || strings.Contains(scraped, "\n"+name+"{") || strings.Contains(scraped, "\n"+name+"\n")
		})
		if len(missing) > 0 {
			return fmt.Errorf("no node has %q", missing)
		}
		return nil
	})
}
