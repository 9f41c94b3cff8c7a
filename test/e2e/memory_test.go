package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

// Each test here gives a small node a great deal of one thing, and then has crowds ask for all of it. See crowd_test.go.

func TestMemoryHoldsWhenEveryAPIIsSentALongList(t *testing.T) {
	s := besiege(t)
	s.createTopics("wide", 1, 1000)
	for _, api := range s.ask(&kmsg.ApiVersionsRequest{}).(*kmsg.ApiVersionsResponse).ApiKeys {
		if key := kmsg.Key(api.ApiKey); key != kmsg.SASLHandshake && key != kmsg.SASLAuthenticate { // which end the connection
			for i, req := range longLists(key, api.MaxVersion) {
				s.withstand(attack{name: fmt.Sprint(key.Name(), " list ", i), request: req, clients: 16, mayFail: true})
			}
		}
	}
}

// longLists has a request for each list in an API's request and in that list's items, with as many
// empty items as a node of besiegedBytes takes. Where an item names a topic, it is one that exists.
func longLists(key kmsg.Key, version int16) (requests []kmsg.Request) {
	const frameBytes = 150_000
	build := func(path []int, items int) kmsg.Request {
		req := key.Request()
		req.SetVersion(version)
		if produce, ok := req.(*kmsg.ProduceRequest); ok {
			produce.Acks = -1
		}
		v := reflect.ValueOf(req).Elem()
		for _, field := range path[:len(path)-1] {
			v.Field(field).Set(reflect.MakeSlice(v.Field(field).Type(), 1, 1))
			v = v.Field(field).Index(0)
			if topic := v.FieldByName("Topic"); topic.Kind() == reflect.String {
				topic.SetString("wide-0")
			}
		}
		list := v.Field(path[len(path)-1])
		list.Set(reflect.MakeSlice(list.Type(), items, items))
		return req
	}
	var visit func(of reflect.Type, path []int)
	visit = func(of reflect.Type, path []int) {
		for i := range of.NumField() {
			field, path := of.Field(i).Type, append(path[:len(path):len(path)], i)
			if field.Kind() != reflect.Slice || field.Elem().Kind() == reflect.Uint8 {
				continue
			}
			if itemBytes := len(build(path, 2).AppendTo(nil)) - len(build(path, 1).AppendTo(nil)); itemBytes > 0 {
				requests = append(requests, build(path, frameBytes/itemBytes))
			}
			if field.Elem().Kind() == reflect.Struct {
				visit(field.Elem(), path)
			}
		}
	}
	visit(reflect.TypeOf(key.Request()).Elem(), nil)
	return requests
}

func TestMemoryHoldsWhenCrowdsAskAboutManyTopics(t *testing.T) {
	s := besiege(t)
	names := append(s.createTopics("device", 5000, 1), s.createTopics("wide", 3, 8000)...)
	replicas := strings.Repeat("0:1,", 8000)
	const heavyItems = 30
	for _, name := range names[:heavyItems] {
		s.ask(&kmsg.AlterConfigsRequest{Resources: []kmsg.AlterConfigsRequestResource{{
			ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name,
			Configs: []kmsg.AlterConfigsRequestResourceConfig{{Name: "leader.replication.throttled.replicas", Value: &replicas}},
		}}})
	}

	named := &kmsg.MetadataRequest{Version: 12}
	configs := &kmsg.DescribeConfigsRequest{Version: 4, IncludeSynonyms: true, IncludeDocumentation: true}
	creations := &kmsg.CreateTopicsRequest{Version: 7, ValidateOnly: true}
	wideCreations := &kmsg.CreateTopicsRequest{Version: 7, ValidateOnly: true}
	growth := &kmsg.CreatePartitionsRequest{Version: 3, ValidateOnly: true}
	changes := &kmsg.IncrementalAlterConfigsRequest{Version: 1, ValidateOnly: true}
	for i, name := range names {
		named.Topics = append(named.Topics, kmsg.MetadataRequestTopic{Topic: &name})
		configs.Resources = append(configs.Resources, kmsg.DescribeConfigsRequestResource{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name})
		if i < 300 {
			creations.Topics = append(creations.Topics, kmsg.CreateTopicsRequestTopic{Topic: "new-" + name, NumPartitions: 1, ReplicationFactor: 1})
		}
		if i < heavyItems {
			wideCreations.Topics = append(wideCreations.Topics, kmsg.CreateTopicsRequestTopic{Topic: "new-" + name, NumPartitions: 50_000, ReplicationFactor: 1})
			growth.Topics = append(growth.Topics, kmsg.CreatePartitionsRequestTopic{Topic: name, Count: 50_000})
			changes.Resources = append(changes.Resources, kmsg.IncrementalAlterConfigsRequestResource{
				ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name,
				Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{
					{Name: "leader.replication.throttled.replicas", Op: kmsg.IncrementalAlterConfigOpAppend, Value: new("1:1")},
				},
			})
		}
	}
	sessions := &kmsg.FetchRequest{Version: 12, MaxWaitMillis: 100, MinBytes: 1, MaxBytes: 1 << 20, Topics: []kmsg.FetchRequestTopic{{Topic: "wide-0"}}}
	for i := range int32(2000) {
		sessions.Topics[0].Partitions = append(sessions.Topics[0].Partitions, kmsg.FetchRequestTopicPartition{Partition: i, CurrentLeaderEpoch: -1})
	}
	for version := range int16(14) {
		s.withstand(attack{name: fmt.Sprint("Metadata v", version), request: &kmsg.MetadataRequest{Version: version}, clients: 2})
	}
	s.withstand(
		attack{name: "Metadata of all", request: &kmsg.MetadataRequest{Version: 8}, clients: 1000, stall: true, slowStore: true},
		attack{name: "Metadata of all, many on a connection", request: &kmsg.MetadataRequest{Version: 12}, clients: 8, each: 40},
		attack{name: "Metadata by name", request: named, clients: 100},
		attack{name: "DescribeTopicPartitions", request: &kmsg.DescribeTopicPartitionsRequest{ResponsePartitionLimit: 1 << 20}, clients: 200},
		attack{name: "DescribeLogDirs", request: &kmsg.DescribeLogDirsRequest{Version: 4}, clients: 40},
		attack{name: "DescribeConfigs", request: configs, clients: 12, stall: true},
		attack{name: "ListConfigResources", request: &kmsg.ListConfigResourcesRequest{Version: 1}, clients: 400},
		attack{name: "CreateTopics", request: creations, clients: 20},
		attack{name: "CreateTopics, wide", request: wideCreations, clients: 20},
		attack{name: "CreatePartitions", request: growth, clients: 50, slowStore: true},
		attack{name: "IncrementalAlterConfigs", request: changes, clients: 40},
		attack{name: "Fetch sessions", request: sessions, clients: 100},
	)
	s.withstandVisitors("/api/overview", 200)
}

func TestMemoryHoldsWhenCrowdsAskAboutLargeGroups(t *testing.T) {
	s := besiege(t)
	s.createTopics("wide", 1, 20_000)
	commit := func(group string, first, count int32, metadata string) *kmsg.OffsetCommitRequest {
		req := &kmsg.OffsetCommitRequest{Version: 8, Group: group, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "wide-0"}}}
		for i := range count {
			req.Topics[0].Partitions = append(req.Topics[0].Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: first + i, Offset: 1, Metadata: &metadata})
		}
		return req
	}
	var setUp []kmsg.Request
	for i := range int32(10) {
		setUp = append(setUp, commit("wide", i*2000, 2000, ""), commit("wordy", i*32, 32, strings.Repeat("m", 4096)))
	}
	for i := range 10_000 {
		setUp = append(setUp, commit(fmt.Sprint("group-", i), 0, 1, ""))
	}
	s.askAll(setUp)

	join := &kmsg.JoinGroupRequest{
		Version: 3, Group: "classic", SessionTimeoutMillis: 600_000, RebalanceTimeoutMillis: 1000, ProtocolType: "connect",
		Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "any", Metadata: make([]byte, 150_000)}},
	}
	joined := s.ask(join).(*kmsg.JoinGroupResponse)
	sync := &kmsg.SyncGroupRequest{Version: 3, Group: "classic", Generation: joined.Generation, MemberID: joined.MemberID}
	first := *sync
	first.GroupAssignment = []kmsg.SyncGroupRequestGroupAssignment{{MemberID: joined.MemberID, MemberAssignment: make([]byte, 150_000)}}
	s.ask(&first)
	beat := &kmsg.ConsumerGroupHeartbeatRequest{
		Version: 1, Group: "consumers", MemberID: "one", RebalanceTimeoutMillis: 1000,
		SubscribedTopicNames: []string{"wide-0"}, Topics: []kmsg.ConsumerGroupHeartbeatRequestTopic{},
	}
	s.ask(beat)

	repeated := commit(strings.Repeat("g", 1024), 0, 5000, "")
	for i := range repeated.Topics[0].Partitions {
		repeated.Topics[0].Partitions[i].Partition, repeated.Topics[0].Partitions[i].Offset = 0, int64(i)
	}
	s.ask(repeated) // each of the crowd's then goes back, and is audited; one that overtook the very first would be told to retry
	s.withstand(
		attack{name: "ConsumerGroupDescribe", request: &kmsg.ConsumerGroupDescribeRequest{Groups: []string{"consumers", "consumers"}}, clients: 400},
		attack{name: "ConsumerGroupHeartbeat", request: beat, clients: 100, each: 3},
		attack{name: "DescribeGroups", request: &kmsg.DescribeGroupsRequest{Version: 5, Groups: []string{"classic", "classic"}}, clients: 600, stall: true},
		attack{name: "SyncGroup", request: sync, clients: 100, each: 15, stall: true},
		attack{name: "ListGroups", request: &kmsg.ListGroupsRequest{Version: 5}, clients: 200},
		attack{name: "OffsetFetch of many", request: &kmsg.OffsetFetchRequest{Version: 7, Group: "wide"}, clients: 100},
		attack{name: "OffsetFetch of long", request: &kmsg.OffsetFetchRequest{Version: 8, Groups: []kmsg.OffsetFetchRequestGroup{{Group: "wordy", MemberEpoch: -1}}}, clients: 150},
		attack{name: "OffsetCommit", request: repeated, clients: 40},
	)
	s.withstandVisitors("/metrics", 200)
	s.withstandVisitors("/api/overview", 100)
}

func TestMemoryHoldsWhenCrowdsAskAboutManyUsersAndACLs(t *testing.T) {
	s := besiege(t, "--sasl=scram-sha-256", "--super-users=root")
	for i := range 10 {
		acls, users := &kmsg.CreateACLsRequest{Version: 3}, &kmsg.AlterUserSCRAMCredentialsRequest{}
		for j := range 2000 {
			name := fmt.Sprint("device-", i, "-", j)
			acls.Creations = append(acls.Creations, kmsg.CreateACLsRequestCreation{
				ResourceType: kmsg.ACLResourceTypeTopic, ResourceName: name, ResourcePatternType: kmsg.ACLResourcePatternTypeLiteral,
				Principal: "User:" + name, Host: "*", Operation: kmsg.ACLOperationWrite, PermissionType: kmsg.ACLPermissionTypeAllow,
			})
			users.Upsertions = append(users.Upsertions, kmsg.AlterUserSCRAMCredentialsRequestUpsertion{
				Name: name, Mechanism: 1, Iterations: 4096, Salt: make([]byte, 16), SaltedPassword: make([]byte, 32),
			})
		}
		s.ask(acls)
		s.ask(users)
	}
	s.withstand(
		attack{name: "DescribeAcls", clients: 100, request: &kmsg.DescribeACLsRequest{
			Version: 3, ResourceType: kmsg.ACLResourceTypeAny, ResourcePatternType: kmsg.ACLResourcePatternTypeAny,
			Operation: kmsg.ACLOperationAny, PermissionType: kmsg.ACLPermissionTypeAny,
		}},
		attack{name: "DescribeUserScramCredentials", request: &kmsg.DescribeUserSCRAMCredentialsRequest{}, clients: 150},
		attack{name: "DeleteAcls", clients: 50, request: &kmsg.DeleteACLsRequest{Version: 3, Filters: []kmsg.DeleteACLsRequestFilter{{
			ResourceType: kmsg.ACLResourceTypeAny, ResourcePatternType: kmsg.ACLResourcePatternTypeAny,
			Operation: kmsg.ACLOperationAny, PermissionType: kmsg.ACLPermissionTypeAny,
		}}}},
	)
}

var tinyBatch = batchtest.Of(nil)

func produceTo(topic string, partition int32, batches ...[]byte) *kmsg.ProduceRequest {
	req := &kmsg.ProduceRequest{Version: 9, Acks: -1, Topics: []kmsg.ProduceRequestTopic{{Topic: topic}}}
	for _, b := range batches {
		req.Topics[0].Partitions = append(req.Topics[0].Partitions, kmsg.ProduceRequestTopicPartition{Partition: partition, Records: b})
	}
	return req
}

func TestMemoryHoldsWhenCrowdsSeekAndFetch(t *testing.T) {
	const partitions = 64
	s := besiege(t)
	s.createTopics("large", 1, partitions)
	s.createTopics("tiny", 1, 1)
	value := make([]byte, 900_000)
	rand.NewChaCha8([32]byte{}).Read(value)
	seek := &kmsg.ListOffsetsRequest{Version: 7, ReplicaID: -1, Topics: []kmsg.ListOffsetsRequestTopic{{Topic: "large-0"}}}
	fetch := &kmsg.FetchRequest{Version: 12, MaxWaitMillis: 1000, MinBytes: 1, MaxBytes: 1 << 30, SessionEpoch: -1, Topics: []kmsg.FetchRequestTopic{{Topic: "large-0"}}}
	for i := range int32(partitions) {
		s.ask(produceTo("large-0", i, batchtest.Of(value)))
		seek.Topics[0].Partitions = append(seek.Topics[0].Partitions, kmsg.ListOffsetsRequestTopicPartition{Partition: i, CurrentLeaderEpoch: -1, Timestamp: 1 - 4*int64(i%2)})
		fetch.Topics[0].Partitions = append(fetch.Topics[0].Partitions, kmsg.FetchRequestTopicPartition{Partition: i, CurrentLeaderEpoch: -1, PartitionMaxBytes: 1 << 30})
	}
	var tiny [][]byte
	for range 5000 {
		tiny = append(tiny, tinyBatch)
	}
	for range 8 {
		s.ask(produceTo("tiny-0", 0, tiny...))
	}
	scraps := *fetch
	scraps.Topics = []kmsg.FetchRequestTopic{{Topic: "tiny-0", Partitions: fetch.Topics[0].Partitions[:1]}}
	attacks := func(from string) []attack {
		return []attack{
			{name: "ListOffsets by time" + from, request: seek, clients: 20},
			{name: "Fetch" + from, request: fetch, clients: 200, stall: true},
			{name: "Fetch of tiny batches" + from, request: &scraps, clients: 200, software: "librdkafka", stall: true},
		}
	}
	s.withstand(attacks(", from memory")...)
	s.leaveOnlyPacks()
	s.withstand(attacks(", from packs")...)
	s.withstandVisitors("/api/events?topic=large-0&partition=0&time=1", 100)
}

func TestMemoryHoldsWhenCrowdsSendBatchesThatInflate(t *testing.T) {
	s := besiege(t)
	s.createTopics("plain", 1, 1)
	s.ask(&kmsg.CreateTopicsRequest{Version: 7, Topics: []kmsg.CreateTopicsRequestTopic{{
		Topic: "inflated", NumPartitions: 1, ReplicationFactor: 1,
		Configs: []kmsg.CreateTopicsRequestTopicConfig{{Name: "compression.type", Value: new("uncompressed")}},
	}}})
	zeros := func(bytes int, codec batch.Codec) []byte {
		return batchtest.Seal(batchtest.Compress(batchtest.Draft(batchtest.Events(make([]byte, bytes))...), codec))
	}
	s.withstand(
		attack{name: "Produce, many entries", request: produceTo("unknown", 0, make([][]byte, 25_000)...), clients: 60, mayFail: true},
		attack{name: "Produce, snappy", request: produceTo("plain-0", 0, zeros(7<<20, batch.Snappy)), clients: 60},
		attack{name: "Produce, zstd", request: produceTo("plain-0", 0, zeros(40<<20, batch.Zstd)), clients: 20},
		// What there is no memory for gets a retriable error.
		attack{name: "Produce, recompressed", request: produceTo("inflated", 0, zeros(1_000_000, batch.Zstd)), clients: 100, each: 5, mayFail: true},
	)
}

func TestMemoryHoldsWhenClientsFillTheCatalog(t *testing.T) {
	long := func(n int) string { return fmt.Sprint(n, strings.Repeat("x", 240)) }
	topics := func(count int, partitions int32, settings ...kmsg.CreateTopicsRequestTopicConfig) func(int) kmsg.Request {
		return func(round int) kmsg.Request {
			req := &kmsg.CreateTopicsRequest{Version: 4}
			for i := range count {
				req.Topics = append(req.Topics, kmsg.CreateTopicsRequestTopic{Topic: long(round*count + i), NumPartitions: partitions, ReplicationFactor: 1, Configs: settings})
			}
			return req
		}
	}
	for name, more := range map[string]func(round int) kmsg.Request{
		"topics":   topics(500, 1),
		"settings": topics(5, 1, kmsg.CreateTopicsRequestTopicConfig{Name: "leader.replication.throttled.replicas", Value: new("0:" + strings.Repeat("9", 30_000))}),
		"ACLs": func(round int) kmsg.Request {
			req := &kmsg.CreateACLsRequest{Version: 3}
			for i := range 60 {
				name := strings.Repeat(long(round*60+i), 4)
				req.Creations = append(req.Creations, kmsg.CreateACLsRequestCreation{
					ResourceType: kmsg.ACLResourceTypeTopic, ResourceName: name, ResourcePatternType: kmsg.ACLResourcePatternTypeLiteral,
					Principal: "User:" + name, Host: name, Operation: kmsg.ACLOperationWrite, PermissionType: kmsg.ACLPermissionTypeAllow,
				})
			}
			return req
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := besiege(t, "--sasl=scram-sha-256", "--super-users=root")
			s.within("filling it", func() (err error) {
				for round := 0; err == nil || kerr.IsRetriable(err); round++ {
					_, err = s.admin.ask(more(round))
				}
				if errors.Is(err, kerr.PolicyViolation) {
					return nil
				}
				return err
			})
			s.withstand(attack{name: "Metadata of all", request: &kmsg.MetadataRequest{Version: 8}, clients: 20})
			s.within("starting from it", func() error { s.replaceNode(); return nil })
		})
	}
}
