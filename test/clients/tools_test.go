//go:build clients

package clients

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Kafka's tools often print an error and exit with 0, so each test reads what they print.

func TestTopicCommand(t *testing.T) {
	r := newRig(t, 1)
	name := r.name + "-refunds"
	topics := func(args ...string) string { return r.tool("TopicCommand", append(args, "--topic", name)...) }

	r.wantMatch(topics("--create", "--partitions", "3", "--config", "retention.ms=3600000"), "Created topic")
	r.wantMatch(topics("--list"), name)
	topics("--alter", "--partitions", "5")
	described := topics("--describe")
	r.wantMatch(described, `PartitionCount: 5\s.*Configs: .*retention.ms=3600000`)
	r.wantMatch(described, `Partition: 4\s+Leader: \d+\s+Replicas: \d+`)
	for _, trouble := range []string{"--unavailable-partitions", "--under-replicated-partitions", "--under-min-isr-partitions"} {
		r.wantMatch(topics("--describe", trouble), `^$`)
	}
	if atMin := topics("--describe", "--at-min-isr-partitions"); strings.Contains(atMin, "Exception") {
		t.Error(atMin)
	}
	topics("--delete")
	if listed := r.tool("TopicCommand", "--list"); strings.Contains(listed, name) {
		t.Errorf("a deleted topic is listed:\n%s", listed)
	}
}

func TestToolsSeeTheLeaderAsTheFirstOfTwoReplicas(t *testing.T) {
	r := newRig(t, fewPartitions, directly)
	for pattern, described := range map[string]string{
		`Leader: (\d+)\s+Replicas: (\d+),\d+\s+Isr: \d+,\d+\s`: r.tool("TopicCommand", "--describe", "--topic", r.name),
		`leader (\d+), replicas: (\d+),\d+, isrs: \d+,\d+\s`:   r.kcat("", "-L", "-t", r.name),
	} {
		lines := regexp.MustCompile(pattern).FindAllStringSubmatch(described, -1)
		if len(lines) != fewPartitions || slices.ContainsFunc(lines, func(ids []string) bool { return ids[1] != ids[2] }) {
			t.Error(described)
		}
	}
}

func TestConsumerGroupCommand(t *testing.T) {
	r := newRig(t, 1)
	groups := func(args ...string) string {
		return r.tool("consumer.group.ConsumerGroupCommand", append(args, "--group", r.name)...)
	}
	offsets := func(committed, lag int) string {
		return fmt.Sprintf(`%s\s+0\s+%d\s+100\s+%d\s`, r.name, committed, lag)
	}
	acks := r.produce(FranzGo, loadOf("paid", 100), nil)
	member := r.startConsumer(Java, Settings{"client.id": "ledger"})
	r.waitFor("the group to commit everything", r.committedToEnd)

	r.wantMatch(r.tool("consumer.group.ConsumerGroupCommand", "--list", "--state"), r.name+`\s+Stable`)
	r.wantMatch(groups("--describe"), offsets(100, 0)+`.*/127.0.0.1\s+ledger`)
	r.wantMatch(groups("--describe", "--members"), `ledger\s+1`)
	r.wantMatch(groups("--describe", "--state"), `range\s+Stable\s+1`)
	r.wantMatch(groups("--delete"), "GroupNotEmptyException")
	r.stop(member)

	groups("--reset-offsets", "--topic", r.name, "--to-offset", "40", "--execute")
	r.wantMatch(groups("--describe"), offsets(40, 60))
	member = r.startConsumer(Java, nil)
	r.waitToRead(acks[40:], member)
	r.stop(member)
	if first := member.all(Event)[0]; first.Offset != 40 {
		t.Errorf("after a reset to offset 40, the group read from %d", first.Offset)
	}

	r.wantMatch(groups("--reset-offsets", "--all-topics", "--to-datetime", "2020-01-01T00:00:00.000", "--execute"), `\s0\s+0\s`)
	r.wantMatch(groups("--delete-offsets", "--topic", r.name), `\s0\s+Successful`)
	groups("--reset-offsets", "--topic", r.name, "--to-latest", "--execute")
	r.wantMatch(groups("--delete"), "was successful")
	if listed := r.tool("consumer.group.ConsumerGroupCommand", "--list"); slices.Contains(strings.Fields(listed), r.name) {
		t.Errorf("a deleted group is listed:\n%s", listed)
	}
}

func TestGetOffsetShell(t *testing.T) {
	r := newRig(t, 1)
	r.produce(FranzGo, loadOf("paid", 100), nil)
	r.produce(FranzGo, loadOf("last", 1), nil)
	for time, offset := range map[string]int{"earliest": 0, "latest": 101, "max-timestamp": 100, "1": 0} {
		r.wantMatch(r.tool("GetOffsetShell", "--topic", r.name, "--time", time), fmt.Sprintf(`^%s:0:%d\n$`, r.name, offset))
	}
}

func TestConfigCommand(t *testing.T) {
	r := newRig(t, 1)
	configs := func(args ...string) string { return r.tool("ConfigCommand", append(args, "--topic", r.name)...) }

	r.wantMatch(configs("--alter", "--add-config", "retention.ms=60000"), "Completed updating config")
	r.wantMatch(configs("--describe"), `retention.ms=60000 `)
	r.wantMatch(configs("--describe", "--all"), `cleanup.policy=delete `)
	configs("--alter", "--delete-config", "retention.ms")
	if described := configs("--describe"); strings.Contains(described, "retention.ms") {
		t.Errorf("a deleted setting is still the topic's own:\n%s", described)
	}
	r.wantMatch(r.tool("ConfigCommand", "--describe", "--all", "--entity-type", "brokers"), `All configs for broker \d+ are`)
}

func TestPerformanceTools(t *testing.T) {
	r := newRig(t, fewPartitions)
	r.wantMatch(r.tool("ProducerPerformance", "--topic", r.name, "--num-records", "5000", "--record-size", "1000", "--throughput", "-1"),
		"(?m)^5000 records sent")
	r.wantStored(5000)
	r.wantMatch(r.tool("ConsumerPerformance", "--topic", r.name, "--num-records", "5000", "--timeout", "60000"), ", 5000, ")
	r.wantMatch(r.tool("EndToEndLatency", "--topic", r.name, "--num-records", "10", "--producer-acks", "all", "--record-size", "100"),
		"Percentiles")
}

func TestConsoleProducerAndConsumer(t *testing.T) {
	r := newRig(t, 1)
	r.toolWithInput("one\ntwo\n", "ConsoleProducer", "--topic", r.name)
	r.wantMatch(r.tool("consumer.ConsoleConsumer", "--topic", r.name, "--from-beginning", "--max-messages", "2"), "(?m)^one\ntwo$")
}

func TestToolsThatDescribeTheCluster(t *testing.T) {
	r := newRig(t, 1)
	r.produce(FranzGo, loadOf("paid", 100), nil)
	r.wantMatch(r.tool("ClusterTool", "cluster-id"), `Cluster ID: \S+`)
	r.wantMatch(r.tool("BrokerApiVersionsCommand"), `Produce\(0\): \d+ to \d+ \[usable`)
	r.wantMatch(r.tool("LogDirsCommand", "--describe", "--topic-list", r.name), `"partition":"`+r.name+`-0","size":[1-9]`)
}

func (r *rig) tool(class string, args ...string) string {
	r.Helper()
	return r.toolWithInput("", class, args...)
}

func (r *rig) toolWithInput(input, class string, args ...string) string {
	r.Helper()
	cmd, err := KafkaTool(r.ctx, class, append(args, "--bootstrap-server", strings.Join(r.seeds(), ","))...)
	r.must(err)
	return r.run(cmd, input)
}
