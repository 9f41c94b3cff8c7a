//go:build apps

package apps

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
)

// kafkaSettings differ from Kafka's defaults only where Driftlog's do: every ack is durable, and Flink's transactions may last an hour.
// The cleaner also looks for work sooner.
const kafkaSettings = `
process.roles=broker,controller
controller.listener.names=CONTROLLER
default.replication.factor=3
min.insync.replicas=2
transaction.max.timeout.ms=3600000
log.cleaner.backoff.ms=1000
`

// startKafka starts brokers at an address of the test's own, so that no other program takes a port while one is down.
func (r *rig) startKafka(libs string) {
	host := fmt.Sprintf("127.1.%d.%d", rand.N(256), 1+rand.N(254))
	var voters []string
	for id := range nodes {
		voters = append(voters, fmt.Sprintf("%d@%s:%d", id, host, 9190+id))
	}
	for id := range nodes {
		name, address := fmt.Sprint("broker-", id), fmt.Sprintf("%s:%d", host, 9090+id)
		data := filepath.Join(r.workDir, name)
		file := data + ".properties"
		r.must(os.WriteFile(file, fmt.Appendf([]byte(kafkaSettings),
			"node.id=%d\nlisteners=PLAINTEXT://%s,CONTROLLER://%s:%d\ncontroller.quorum.voters=%s\nlog.dirs=%s\n",
			id, address, host, 9190+id, strings.Join(voters, ","), data), 0o644))
		format := r.java(libs, "kafka.tools.StorageTool", "format", "--cluster-id", "ZHJpZnRsb2ctYmVuY2gtMQ", "--config", file)
		if said, err := exec.CommandContext(r.ctx, format[0], format[1:]...).CombinedOutput(); err != nil {
			r.Fatalf("format %s: %v\n%s", name, err, said)
		}
		r.nodes = append(r.nodes, node{r.process(name, r.java(libs, "kafka.Kafka", file)), address})
	}
	r.startNodes(r.nodes...)
}

// waitForReplicas returns once Apache Kafka can lose another broker.
func (r *rig) waitForReplicas() {
	r.ask("every replica to be in sync", func(ctx context.Context, admin *kadm.Client) error {
		cluster, err := admin.Metadata(ctx)
		if err == nil && len(cluster.Brokers) < nodes {
			err = fmt.Errorf("there are %d brokers", len(cluster.Brokers))
		}
		cluster.Topics.EachPartition(func(p kadm.PartitionDetail) {
			if len(p.ISR) < len(p.Replicas) || p.Leader < 0 {
				err = fmt.Errorf("%s has %v in sync", p.Topic, p.ISR)
			}
		})
		return err
	})
}
