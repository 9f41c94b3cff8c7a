package e2e

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth/localca"
	"driftlog/internal/tools/localcluster"
)

// TLS and the least memory give a node its lowest limit, of about 800 connections.
func TestAStockProducerLeavesAMemberThatHasNoConnectionForIt(t *testing.T) {
	const partitions = 16
	ctx := begin(t)
	ca, err := localca.New(t.TempDir())
	must(t, err)
	issued, err := ca.Issue("node")
	must(t, err)
	flags, secured := []string{"--memory=128MiB", "--tls-cert", issued.File, "--tls-key", issued.File}, kgo.DialTLSConfig(ca.ClientConfig())
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true, Node: localcluster.Options{Flags: flags}})
	admin := kadm.NewClient(connect(t, cluster.Brokers(), secured))
	_, err = admin.CreateTopics(ctx, partitions, 1, nil, "payments", "silent")
	must(t, err)
	var member *localcluster.Node
	eventually(ctx, t, func() error {
		client := connect(t, cluster.Brokers(), secured)
		defer client.Close()
		view, err := kadm.NewClient(client).Metadata(ctx, "payments")
		for _, p := range view.Topics["payments"].Partitions {
			if member = runningNode(cluster, view.Brokers, p.Leader); member != nil && p.Leader != ownerID(p) {
				return nil
			}
		}
		return fmt.Errorf("no member leads a partition (%v)", err)
	})
	admin.Close()

	poll := frameOf(&kmsg.FetchRequest{Version: 11, MaxWaitMillis: int32(patience.Milliseconds()), MinBytes: 1, MaxBytes: 1, SessionEpoch: -1,
		Topics: []kmsg.FetchRequestTopic{{Topic: "silent", Partitions: []kmsg.FetchRequestTopicPartition{{CurrentLeaderEpoch: -1}}}}})
	for full := false; !full; {
		var conn net.Conn
		if conn, err = (&tls.Dialer{Config: ca.ClientConfig()}).DialContext(ctx, "tcp", member.KafkaAddr); err != nil {
			must(t, ctx.Err())
			metrics, _ := get(ctx, "http://"+member.HTTPAddr+"/metrics")
			full = !strings.Contains(metrics, "\ndriftlog_kafka_turned_away_total 0\n")
			continue
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		go func() {
			for c, err := (&plainClient{conn}), error(nil); err == nil; err = c.discard() {
				c.Write(poll)
			}
		}()
	}

	stock, err := kgo.NewClient(kgo.SeedBrokers(cluster.Brokers()...), secured, withRelease, kgo.RecordPartitioner(kgo.ManualPartitioner()))
	must(t, err)
	defer stock.Close()
	var records []*kgo.Record
	for partition := range int32(partitions) {
		records = append(records, &kgo.Record{Topic: "payments", Partition: partition})
	}
	must(t, stock.ProduceSync(ctx, records...).FirstErr())
}
