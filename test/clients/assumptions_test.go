//go:build clients

package clients

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
)

// kafka-go's writer is left out because its driver, like its default, asks for no topic.
func TestAProducerCreatesItsTopicOnFirstUse(t *testing.T) {
	forEachClient(t, func(c Client) bool { return c.Name != "kafka-go" }, func(t *testing.T, client Client) {
		r := newRig(t, 1)
		r.name += "-unborn"
		var settings Settings
		if client.is(FranzGo.Name) {
			settings = Settings{"allow.auto.create.topics": "true"}
		}
		r.waitToRead(r.produce(client, loadOf("first", 100), settings), r.startConsumer(FranzGo, nil))
	})
}

func TestEveryClientReadsWhatATopicHasRewritten(t *testing.T) {
	forEachClient(t, anyClient, func(t *testing.T, client Client) {
		r := newRig(t, 1)
		var acks []Report
		for i, codec := range append([]string{"uncompressed"}, client.Codecs...) {
			altered, err := r.admin.AlterTopicConfigs(r.ctx, []kadm.AlterConfig{
				{Name: "compression.type", Value: &codec}, {Name: "message.timestamp.type", Value: new("LogAppendTime")},
			}, r.name)
			r.must(err)
			r.must(altered[0].Err)
			var settings Settings
			if i == 0 {
				settings = Settings{"compression.type": "gzip"}
			}
			acks = append(acks, r.produce(client, loadOf(codec, 100), settings)...)
		}
		r.waitToRead(acks, r.startConsumer(client, nil))
	})
}

func TestConfigCommandSetsTheClustersDefaultsAndDescribesBrokersAndGroups(t *testing.T) {
	r := newRig(t, 1, directly)
	brokers := func(args ...string) string {
		return r.tool("ConfigCommand", append(args, "--entity-type", "brokers")...)
	}
	r.wantMatch(brokers("--alter", "--entity-default", "--add-config", "auto.create.topics.enable=false,num.partitions=3"), "Completed updating")
	r.wantMatch(brokers("--describe", "--entity-default"), `(?s)auto.create.topics.enable=false .*num.partitions=3 `)
	r.wantMatch(brokers("--describe", "--all"), `(?s)advertised.listeners=PLAINTEXT://`+r.brokers[0]+` .*listeners=PLAINTEXT://.*node.id=\d+ .*num.partitions=3 `)
	r.tool("TopicCommand", "--create", "--topic", r.name+"-plain")
	r.wantMatch(r.tool("TopicCommand", "--describe", "--topic", r.name+"-plain"), `PartitionCount: 3\s`)

	r.produce(FranzGo, loadOf("paid", 1), nil)
	r.startConsumer(FranzGo, nil)
	r.waitFor("the group to commit", r.committedToEnd)
	r.wantMatch(r.tool("ConfigCommand", "--describe", "--all", "--entity-type", "groups", "--entity-name", r.name), `consumer.session.timeout.ms=45000 `)
}

func TestToolsFindNothingToElectOrReassign(t *testing.T) {
	r := newRig(t, 1, directly)
	const reassign = "reassign.ReassignPartitionsCommand"
	r.wantMatch(r.tool(reassign, "--list"), "No partition reassignments found")
	r.wantMatch(r.tool("LeaderElectionCommand", "--election-type", "preferred", "--topic", r.name, "--partition", "0"), "Valid replica already elected")
	r.tool("LeaderElectionCommand", "--election-type", "unclean", "--all-topic-partitions")

	metadata, err := r.admin.Metadata(r.ctx, r.name)
	r.must(err)
	other := metadata.Brokers[0].NodeID
	if other == metadata.Topics[r.name].Partitions[0].Replicas[0] {
		other = metadata.Brokers[1].NodeID
	}
	plan := filepath.Join(t.TempDir(), "plan.json")
	r.must(os.WriteFile(plan, fmt.Appendf(nil, `{"version":1,"partitions":[{"topic":%q,"partition":0,"replicas":[%d]}]}`, r.name, other), 0o644))
	r.wantMatch(r.refusedTool(reassign, "--execute", "--reassignment-json-file", plan), "reassignment is not supported")
	r.wantMatch(r.tool(reassign, "--verify", "--reassignment-json-file", plan), "There is no active reassignment")
}

func TestToolsAreToldWhatIsNotSupported(t *testing.T) {
	r := newRig(t, 1)
	for _, command := range [][]string{
		{"ConfigCommand", "--alter", "--entity-type", "clients", "--entity-name", "ledger", "--add-config", "controller_mutation_rate=10"},
		{"ConfigCommand", "--alter", "--entity-type", "ips", "--entity-name", "127.0.0.1", "--add-config", "connection_creation_rate=10"},
		{"ConfigCommand", "--alter", "--entity-type", "groups", "--entity-name", "ledger", "--add-config", "consumer.session.timeout.ms=50000"},
		{"DelegationTokenCommand", "--describe", "--command-config", os.DevNull},
	} {
		said := r.refusedTool(command[0], command[1:]...)
		if r.wantMatch(said, `not support`); strings.Contains(strings.ToLower(said), "authoriz") {
			t.Errorf("%v:\n%s", command, said)
		}
		t.Log(regexp.MustCompile(`.*not support.*`).FindString(said))
	}
}

// refusedTool returns all that a tool says, however it ends.
func (r *rig) refusedTool(class string, args ...string) string {
	cmd, err := KafkaTool(r.ctx, class, append([]string{"--bootstrap-server", strings.Join(r.seeds(), ",")}, args...)...)
	r.must(err)
	said, _ := cmd.CombinedOutput() // some exit with 0 even so
	return string(said)
}
