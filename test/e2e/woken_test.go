package e2e

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/pause"
	"driftlog/internal/tools/localcluster"
)

// A tool has one connection to one node, and retries nothing.
type tool struct {
	net.Conn
	t *testing.T
}

func dialTool(ctx context.Context, t *testing.T, node *localcluster.Node) tool {
	conn, err := net.Dial("tcp", node.KafkaAddr)
	must(t, err)
	context.AfterFunc(ctx, func() { conn.Close() })
	return tool{conn, t}
}

// send takes a version that is not flexible. What it returns waits for the answer, which is nil if the node hangs up.
func send[Response kmsg.Response](c tool, req kmsg.Request) (answer func() Response) {
	_, err := c.Write(new(kmsg.RequestFormatter).AppendRequest(nil, req, 0))
	must(c.t, err)
	return func() (none Response) {
		body, err := readReply(c)
		if err != nil {
			return none
		}
		resp := req.ResponseKind()
		must(c.t, resp.ReadFrom(body))
		return resp.(Response)
	}
}

// served returns once the node has taken the connection on.
func (c tool) served() tool {
	send[kmsg.Response](c, &kmsg.ApiVersionsRequest{})()
	return c
}

func (s *secured) dialTool(node *localcluster.Node) tool {
	config := s.ca.ClientConfig()
	config.ServerName, _, _ = net.SplitHostPort(node.KafkaAddr)
	c := tool{tls.Client(dialTool(s.ctx, s.t, node), config), s.t}
	send[kmsg.Response](c, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"})()
	return c
}

func (c tool) logIn(user, password string) (answer func() *kmsg.SASLAuthenticateResponse) {
	return send[*kmsg.SASLAuthenticateResponse](c, &kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00" + user + "\x00" + password)})
}

func (s *secured) toolOf(node *localcluster.Node, user, password string) tool {
	c := s.dialTool(node)
	must(s.t, kerr.ErrorForCode(c.logIn(user, password)().ErrorCode))
	return c
}

// freeze returns once the node has been stopped for long enough to count.
func freeze(t *testing.T, node *localcluster.Node) {
	node.Pause()
	t.Cleanup(node.Resume)
	time.Sleep(pause.Long + pause.Long/2)
}

var deleteAllPayments = &kmsg.DeleteRecordsRequest{Version: 1, TimeoutMillis: 60_000, Topics: []kmsg.DeleteRecordsRequestTopic{
	{Topic: "payments", Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: -1}}},
}}

var appendPayment = &kmsg.ProduceRequest{Version: 8, Acks: -1, Topics: []kmsg.ProduceRequestTopic{
	{Topic: "payments", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batchtest.Of([]byte("paid"))}}},
}}

func wantCode(t *testing.T, what string, got int16, want error) {
	t.Helper()
	if err := kerr.ErrorForCode(got); err != want {
		t.Errorf("%s got %v, want %v", what, err, want)
	}
}

func TestANodeThatWakesDeletesNoEventThatCameWhileItWasFrozen(t *testing.T) {
	inEachRole(t, func(t *testing.T, s shape, victimOf role) {
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, InMemory: true, Node: s.Options})
		payments := createTopic(ctx, t, cluster.Brokers(), "payments", 4)
		payments.produce(ctx, cluster.Brokers(), 8)
		victim := victimOf(ctx, t, cluster, payments.name)
		awake := []string{otherThan(victim, cluster).KafkaAddr}
		open := dialTool(ctx, t, victim).served()

		freeze(t, victim)
		inSocket := send[*kmsg.DeleteRecordsResponse](open, deleteAllPayments)
		inBacklog := send[*kmsg.DeleteRecordsResponse](dialTool(ctx, t, victim), deleteAllPayments)
		eventually(ctx, t, func() error {
			if view, err := admin(t, awake).BrokerMetadata(ctx); err != nil || len(view.Brokers) > 2 {
				return fmt.Errorf("the frozen node is still listed: %v", err)
			}
			return nil
		})
		payments.produce(ctx, awake, 8)
		victim.Resume()

		wantCode(t, "a deletion in a socket", inSocket().Topics[0].Partitions[0].ErrorCode, kerr.NotLeaderForPartition)
		wantCode(t, "a deletion in the backlog", inBacklog().Topics[0].Partitions[0].ErrorCode, kerr.NotLeaderForPartition)
		payments.audit(ctx, awake)
		eventually(ctx, t, func() error {
			return kerr.ErrorForCode(send[*kmsg.DeleteRecordsResponse](open, deleteAllPayments)().Topics[0].Partitions[0].ErrorCode)
		})
	})
}

// With no other node, nothing but the node's own watch can keep its old requests from the store.
func TestAnOwnerThatKeepsItsLaneThroughAPauseActsOnNoOldRequest(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	node, client := cluster.Nodes()[0], admin(t, cluster.Brokers())
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	payments.produce(ctx, cluster.Brokers(), 5)
	commitAll(ctx, t, client, "ledger", payments, 4)
	requests := []kmsg.Request{
		appendPayment, deleteAllPayments,
		&kmsg.OffsetCommitRequest{Version: 5, Group: "ledger", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
			{Topic: "payments", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 1}}},
		}},
		&kmsg.OffsetDeleteRequest{Group: "ledger", Topics: []kmsg.OffsetDeleteRequestTopic{
			{Topic: "payments", Partitions: []kmsg.OffsetDeleteRequestTopicPartition{{}}},
		}},
		&kmsg.DeleteGroupsRequest{Groups: []string{"ledger"}},
		&kmsg.MetadataRequest{Version: 1, Topics: []kmsg.MetadataRequestTopic{{Topic: new("typo")}}},
	}
	var tools []tool
	for range requests {
		tools = append(tools, dialTool(ctx, t, node).served())
	}

	freeze(t, node)
	var answers []func() kmsg.Response
	for i, req := range requests {
		answers = append(answers, send[kmsg.Response](tools[i], req))
	}
	node.Resume()
	for i, answer := range answers {
		if answer() == nil {
			t.Errorf("%T lost its connection", requests[i])
		}
	}

	if events := payments.audit(ctx, cluster.Brokers()); events != 5 {
		t.Errorf("there are %d events", events)
	}
	commits, err := client.FetchOffsets(ctx, "ledger")
	if commit, _ := commits.Lookup("payments", 0); err != nil || commit.At != 4 {
		t.Errorf("the group is at %d: %v", commit.At, err)
	}
	if topics, err := client.ListTopics(ctx); err != nil || topics.Has("typo") {
		t.Errorf("the topics are %v: %v", topics.Names(), err)
	}
	// A stock client's retries get through, on the connections that it had.
	commitAll(ctx, t, client, "ledger", payments, 5)
	_, err = client.DeleteTopic(ctx, "payments")
	must(t, err)
}

func TestANodeThatIsPausedAgainAndAgainGetsItsWorkDoneAndKeepsItsProducersAndConsumers(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	node, payments := cluster.Nodes()[0], createTopic(ctx, t, cluster.Brokers(), "payments", 4)
	working, done := context.WithCancel(ctx)
	var starving sync.WaitGroup
	defer starving.Wait()
	defer done()
	starving.Go(func() {
		for ; working.Err() == nil; time.Sleep(pause.Long / 3) {
			freeze(t, node)
			node.Resume()
		}
	})
	producer, client := payments.producer(cluster.Brokers()), admin(t, cluster.Brokers())
	for round := range int64(8) {
		for range 20 {
			producer.send(ctx)
			time.Sleep(poll)
		}
		must(t, producer.Flush(ctx))
		commitAll(ctx, t, client, "ledger", payments, round)
	}
	done()
	starving.Wait()
	if events := payments.audit(ctx, cluster.Brokers()); events != 8*20 {
		t.Errorf("there are %d events", events)
	}
	if metrics := page(ctx, node, "/metrics"); strings.Contains(metrics, "\ndriftlog_kafka_dropped_connections_total") {
		t.Errorf("it dropped connections:\n%s", metrics)
	}
}

func TestANodeThatWakesUndoesNothingInTheCatalog(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512,plain")
	s.asRoot("topic create payments -p 1")
	s.asRoot("topic create refunds -p 1")
	s.asRoot("acl allow checkout --topic payments --operation write")
	victim := s.Running()[1]
	requests := []kmsg.Request{
		&kmsg.DeleteTopicsRequest{Version: 3, TopicNames: []string{"refunds"}},
		&kmsg.CreateTopicsRequest{Version: 3, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "abandoned", NumPartitions: 1}}},
		&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "payments", Count: 9}}},
		&kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
			ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "payments",
			Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: new("10000")}},
		}}},
		&kmsg.DeleteACLsRequest{Version: 1, Filters: []kmsg.DeleteACLsRequestFilter{{
			ResourceType: kmsg.ACLResourceTypeAny, ResourcePatternType: kmsg.ACLResourcePatternTypeAny,
			Operation: kmsg.ACLOperationAny, PermissionType: kmsg.ACLPermissionTypeAny,
		}}},
	}
	var tools []tool
	for range requests {
		tools = append(tools, s.toolOf(victim, "root", rootPassword))
	}

	freeze(t, victim)
	var answers []func() kmsg.Response
	for i, req := range requests {
		answers = append(answers, send[kmsg.Response](tools[i], req))
	}
	s.inBucket("acl allow checkout --topic refunds --operation write")
	victim.Resume()
	for i, answer := range answers {
		if resp := answer(); resp != nil {
			t.Errorf("%T got %+v", requests[i], resp)
		}
	}

	root := kadm.NewClient(s.connect(kgo.SASL(plain.Auth{User: "root", Pass: rootPassword}.AsMechanism())))
	if topics, err := root.ListTopics(s.ctx); err != nil || len(topics) != 2 || !topics.Has("refunds") || len(topics["payments"].Partitions) != 1 {
		t.Errorf("the topics are %v: %v", topics, err)
	}
	settings, err := root.DescribeTopicConfigs(s.ctx, "payments")
	must(t, err)
	for _, setting := range settings[0].Configs {
		if setting.Source == kmsg.ConfigSourceDynamicTopicConfig {
			t.Errorf("%s is %s", setting.Key, setting.MaybeValue())
		}
	}
	acls := s.asRoot("acl list checkout")
	s.wantSaid(acls, "LITERAL payments")
	s.wantSaid(acls, "LITERAL refunds")
}

func TestANodeThatWakesJudgesNobodyByTheUsersAndACLsThatItHad(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512,plain")
	s.asRoot("topic create payments -p 1")
	password, leaversPassword := s.addUser("clerk"), s.addUser("leaver")
	s.asRoot("acl allow clerk --topic payments --operation write,read")
	s.asRoot("acl allow clerk --cluster --operation describe")
	victim := s.Running()[1]
	console := func() int {
		req, _ := http.NewRequestWithContext(s.ctx, http.MethodGet, "http://"+victim.HTTPAddr+"/api/overview", nil)
		req.SetBasicAuth("clerk", password)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return 0
		}
		resp.Body.Close()
		return resp.StatusCode
	}
	if status := console(); status != http.StatusOK {
		t.Fatalf("the console says %d", status)
	}
	reader, asker, writer, leaver := s.toolOf(victim, "clerk", password), s.toolOf(victim, "clerk", password), s.toolOf(victim, "clerk", password), s.dialTool(victim)
	fetch := &kmsg.FetchRequest{Version: 4, ReplicaID: -1, MaxBytes: 1 << 20, Topics: []kmsg.FetchRequestTopic{
		{Topic: "payments", Partitions: []kmsg.FetchRequestTopicPartition{{PartitionMaxBytes: 1 << 20}}},
	}}
	eventually(s.ctx, t, func() error {
		return kerr.ErrorForCode(send[*kmsg.FetchResponse](reader, fetch)().Topics[0].Partitions[0].ErrorCode)
	})
	fetch.MinBytes, fetch.MaxWaitMillis = 1, 60_000
	parked := send[*kmsg.FetchResponse](reader, fetch)
	asker.served()

	freeze(t, victim)
	must(t, s.Admin.SetFaults(s.ctx, victim.Name, slowCatalog))
	s.inBucket("acl remove clerk")
	s.inBucket("user delete leaver")
	root := s.toolOf(otherThan(victim, s.Cluster), "root", rootPassword)
	eventually(s.ctx, t, func() error { // an event that the clerk must never see
		return kerr.ErrorForCode(send[*kmsg.ProduceResponse](root, appendPayment)().Topics[0].Partitions[0].ErrorCode)
	})
	login := leaver.logIn("leaver", leaversPassword)
	appended := send[*kmsg.ProduceResponse](writer, appendPayment)
	described := send[*kmsg.MetadataResponse](asker, &kmsg.MetadataRequest{Version: 1, Topics: []kmsg.MetadataRequestTopic{{Topic: new("payments")}}})
	var browsing sync.WaitGroup
	defer browsing.Wait()
	browsing.Go(func() {
		if status := console(); status != http.StatusForbidden {
			t.Errorf("the console says %d", status)
		}
	})
	victim.Resume()

	wantCode(t, "a parked fetch", parked().Topics[0].Partitions[0].ErrorCode, kerr.TopicAuthorizationFailed)
	wantCode(t, "an append", appended().Topics[0].Partitions[0].ErrorCode, kerr.TopicAuthorizationFailed)
	wantCode(t, "Metadata", described().Topics[0].ErrorCode, kerr.TopicAuthorizationFailed)
	if answer := login(); answer != nil { // or the pause outlasted its time to log in
		wantCode(t, "a login", answer.ErrorCode, kerr.SaslAuthenticationFailed)
	}
}
