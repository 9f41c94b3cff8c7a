package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"driftlog/internal/console"
	"driftlog/internal/tools/localcluster"
)

func TestListingsThroughADoorHaveEverythingOnceAndNameNoNode(t *testing.T) {
	const partitions, names = 24, 20
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, Door: true, InMemory: true})
	createTopic(ctx, t, cluster.Seeds(), "payments", partitions)
	direct, admin := kadm.NewClient(connect(t, cluster.Brokers())), kadm.NewClient(connect(t, cluster.Seeds()))
	var groups, ids []string
	for i := range names {
		var offsets kadm.Offsets
		offsets.AddOffset("payments", 0, 0, -1)
		groups, ids = append(groups, fmt.Sprintf("group-%02d", i)), append(ids, fmt.Sprintf("id-%02d", i))
		must(t, direct.CommitAllOffsets(ctx, groups[i], offsets))
		_, _, err := connect(t, cluster.Seeds(), kgo.TransactionalID(ids[i])).ProducerID(ctx)
		must(t, err)
	}

	listedGroups, err := admin.ListGroups(ctx)
	if must(t, err); !slices.Equal(listedGroups.Groups(), groups) {
		t.Errorf("the groups are %v", listedGroups.Groups())
	}
	listedIDs, err := admin.ListTransactions(ctx, nil, nil)
	if must(t, err); !slices.Equal(listedIDs.TransactionalIDs(), ids) {
		t.Errorf("the transactional ids are %v", listedIDs.TransactionalIDs())
	}
	eventually(ctx, t, func() error { // a partition that is moving may be at two brokers, or at none
		dirs, err := admin.DescribeAllLogDirs(ctx, nil)
		sized := 0
		dirs.Each(func(dir kadm.DescribedLogDir) { sized += len(dir.Topics["payments"]) })
		if err == nil && sized != partitions {
			err = fmt.Errorf("%d partitions have sizes", sized)
		}
		return err
	})

	brokers, err := admin.ListBrokers(ctx)
	must(t, err)
	configs, err := admin.DescribeBrokerConfigs(ctx, brokers.NodeIDs()...)
	must(t, err)
	described, err := admin.DescribeGroups(ctx, groups...)
	must(t, err)
	said, err := json.Marshal([]any{brokers, configs, described})
	must(t, err)
	for _, node := range cluster.Nodes() {
		_, port, _ := net.SplitHostPort(node.KafkaAddr)
		if regexp.MustCompile(":" + port + `\D`).Match(said) { // a door's broker ids begin as the port 10000 does
			t.Errorf("a door's client was told of %s: %s", node.KafkaAddr, said)
		}
	}
	for _, config := range configs {
		must(t, config.Err)
	}
}

func TestStatusListsDoorsWhicheverWayItComes(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, Door: true, InMemory: true})
	awaitDoorsNodes(ctx, t, cluster.Doors()[0], 2)
	for _, seeds := range [][]string{cluster.Brokers(), cluster.Seeds()} {
		eventually(ctx, t, func() error {
			said, err := exec.CommandContext(ctx, binary, "status", "--brokers", strings.Join(seeds, ",")).CombinedOutput()
			if text := string(said); err != nil || !strings.Contains(text, "\n"+cluster.Doors()[0].KafkaAddr) || !strings.Contains(text, "Nodes: 2") || strings.Contains(text, "no answer") {
				return fmt.Errorf("status at %v said %q: %v", seeds, said, err)
			}
			return nil
		})
	}
}

func TestTheConsoleListsDoors(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, Door: true, InMemory: true})
	eventually(ctx, t, func() error {
		page, _ := get(ctx, "http://"+cluster.Nodes()[0].HTTPAddr+"/api/overview")
		var overview console.Overview
		if json.Unmarshal([]byte(page), &overview); len(overview.Doors) != 1 || overview.Doors[0].Address != cluster.Doors()[0].KafkaAddr {
			return fmt.Errorf("the overview is %s", page)
		}
		return nil
	})
}

func TestADoorsWordOnItsClientCountsOnlyFromATrustedNetwork(t *testing.T) {
	const clientHost, doorHost = "127.0.0.77", "127.0.0.1"
	for seenAs, flags := range map[string][]string{clientHost: {"--door-trusted", doorHost + "/32"}, doorHost: nil} {
		t.Run(seenAs, func(t *testing.T) {
			ctx := begin(t)
			flags = append(flags, "--sasl", "scram-sha-512", "--super-users", "root")
			cluster := startCluster(ctx, t, localcluster.Config{Door: true, InMemory: true, Node: localcluster.Options{Flags: flags}})
			for _, user := range []string{"root", "till"} {
				set := exec.CommandContext(ctx, binary, "user", "set", user, "--password-stdin", "--store", cluster.StoreURL, "--s3-endpoint", cluster.StoreEndpoint)
				set.Stdin, set.Env = strings.NewReader(rootPassword), cluster.Environment("operator")
				must(t, set.Run())
			}
			_, err := cluster.AddNodes(ctx, 1)
			must(t, err)
			door, err := cluster.NewDoor(0)
			must(t, err)
			must(t, door.Restart(ctx))
			as := func(user string) *kgo.Client {
				dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(clientHost)}}
				return connect(t, []string{door.KafkaAddr}, kgo.SASL(scram.Auth{User: user, Pass: rootPassword}.AsSha512Mechanism()),
					kgo.Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
						return dialer.DialContext(ctx, network, address)
					}))
			}
			root := kadm.NewClient(as("root"))
			for _, host := range []string{clientHost, doorHost} { // each has a topic that only it may write
				_, err = root.CreateTopic(ctx, 1, 1, nil, host)
				must(t, err)
				_, err = root.CreateACLs(ctx, kadm.NewACLs().Topics(host).ResourcePatternType(kadm.ACLPatternLiteral).Operations(kadm.OpWrite).Allow("User:till").AllowHosts(host))
				must(t, err)
			}
			for _, host := range []string{clientHost, doorHost} {
				err := as("till").ProduceSync(ctx, &kgo.Record{Topic: host}).FirstErr()
				if host == seenAs && err != nil || host != seenAs && !errors.Is(err, kerr.TopicAuthorizationFailed) {
					t.Errorf("the topic for %s gave %v", host, err)
				}
			}

			// A denial holds whoever says where the client is.
			_, err = root.CreateTopic(ctx, 1, 1, nil, "denied")
			must(t, err)
			_, err = root.CreateACLs(ctx, kadm.NewACLs().Topics("denied").Groups("denied").ResourcePatternType(kadm.ACLPatternLiteral).Operations(kadm.OpAll).
				Allow("User:till").Deny("User:till").DenyHosts(clientHost))
			must(t, err)
			if err := as("till").ProduceSync(ctx, &kgo.Record{Topic: "denied"}).FirstErr(); !errors.Is(err, kerr.TopicAuthorizationFailed) {
				t.Errorf("an append from the denied host gave %v", err)
			}
			if _, err := kadm.NewClient(as("till")).FetchOffsets(ctx, "denied"); !errors.Is(err, kerr.GroupAuthorizationFailed) {
				t.Errorf("a group's offsets for the denied host gave %v", err)
			}
		})
	}
}
