package api

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/wire"
	"driftlog/test/known"
)

var (
	wholeCluster = resourceKey{kmsg.ConfigResourceTypeBroker, ""}
	thisBroker   = resourceKey{kmsg.ConfigResourceTypeBroker, "1"}
	someGroup    = resourceKey{kmsg.ConfigResourceTypeGroupConfig, "ledger"}
)

func (c *rawClient) settings(of resourceKey) (values map[string]string, code int16) {
	req := &kmsg.DescribeConfigsRequest{Version: 4, Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: of.kind, ResourceName: of.name}}}
	described := ask[*kmsg.DescribeConfigsResponse](c, req).Resources[0]
	values = map[string]string{}
	for _, config := range described.Configs {
		values[config.Name] = *config.Value
	}
	return values, described.ErrorCode
}

func (c *rawClient) alter(of resourceKey, op kmsg.IncrementalAlterConfigOp, name, value string) int16 {
	return ask[*kmsg.IncrementalAlterConfigsResponse](c, &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{
		{ResourceType: of.kind, ResourceName: of.name, Configs: []settingChange{{Op: op, Name: name, Value: &value}}},
	}}).Resources[0].ErrorCode
}

func TestBrokersAndGroupsShowTheirSettings(t *testing.T) {
	s := startOn(t, Config{Listen: "0.0.0.0:9092", TLS: true, SASL: true}, listenTCP(t))
	s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
	c := s.dial()
	const set, unset = kmsg.IncrementalAlterConfigOpSet, kmsg.IncrementalAlterConfigOpDelete
	expectCode(t, "the cluster's", c.alter(wholeCluster, set, "num.partitions", "6"), nil)
	expectCode(t, "one that is not kept", c.alter(wholeCluster, set, "num.io.threads", "6"), kerr.InvalidConfig)
	expectCode(t, "one broker's", c.alter(thisBroker, set, "num.partitions", "7"), kerr.InvalidConfig)
	expectCode(t, "a throttle that it never had", c.alter(thisBroker, unset, "leader.replication.throttled.rate", ""), nil)
	expectCode(t, "a group's", c.alter(someGroup, set, "consumer.session.timeout.ms", "50000"), kerr.InvalidConfig)

	for of, want := range map[resourceKey]map[string]string{
		wholeCluster: {"num.partitions": "6", "auto.create.topics.enable": ""},
		thisBroker: {
			"num.partitions": "6", "auto.create.topics.enable": "true", "node.id": "1", "message.max.bytes": "1048588",
			"listeners": "SASL_SSL://0.0.0.0:9092", "advertised.listeners": "SASL_SSL://" + s.fake.self.Host + fmt.Sprint(":", s.fake.self.Port),
		},
		{kmsg.ConfigResourceTypeBroker, "2"}: {"node.id": "2", "broker.rack": "b", "advertised.listeners": "SASL_SSL://other:9092"},
		someGroup:                            {"consumer.session.timeout.ms": "45000", "consumer.heartbeat.interval.ms": "1000"},
	} {
		got, code := c.settings(of)
		for name, value := range want {
			if code != 0 || got[name] != value {
				t.Errorf("%v has %s=%q, want %q (code %d)", of, name, got[name], value, code)
			}
		}
	}
	create := &kmsg.CreateTopicsRequest{Version: 7, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "new", NumPartitions: -1}}}
	if created := ask[*kmsg.CreateTopicsResponse](c, create).Topics[0]; created.NumPartitions != 6 {
		t.Errorf("%+v", created)
	}
}

func TestTheSettingsOfTheClusterAndOfGroupsNeedTheirOwnRights(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		clerk := s.loginAs("clerk")
		turnOff := func() int16 {
			return clerk.alter(wholeCluster, kmsg.IncrementalAlterConfigOpSet, "auto.create.topics.enable", "false")
		}
		describe := func() (code int16) { _, code = clerk.settings(someGroup); return code }
		s.grant(auth.DescribeConfigs, auth.Cluster)
		expectCode(t, "alter", turnOff(), kerr.ClusterAuthorizationFailed)
		expectCode(t, "describe", describe(), kerr.GroupAuthorizationFailed)
		s.grant(auth.AlterConfigs, auth.Cluster)
		s.grant(auth.DescribeConfigs, auth.Group(someGroup.name))
		expectCode(t, "alter", turnOff(), nil)
		expectCode(t, "describe", describe(), nil)
	})
}

func TestThereIsNothingToElectOrReassign(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.ownerless = map[format.Partition]bool{events(1): true} })
	c := s.dial()
	elected := ask[*kmsg.ElectLeadersResponse](c, &kmsg.ElectLeadersRequest{Version: 2, Topics: []kmsg.ElectLeadersRequestTopic{
		{Topic: "events", Partitions: []int32{0, 1, 9}},
	}}).Topics[0].Partitions
	for i, want := range []*kerr.Error{kerr.ElectionNotNeeded, kerr.PreferredLeaderNotAvailable, kerr.UnknownTopicOrPartition} {
		expectCode(t, i, elected[i].ErrorCode, want)
	}
	reassigned := ask[*kmsg.AlterPartitionAssignmentsResponse](c, &kmsg.AlterPartitionAssignmentsRequest{Topics: []kmsg.AlterPartitionAssignmentsRequestTopic{
		{Topic: "events", Partitions: []kmsg.AlterPartitionAssignmentsRequestTopicPartition{{Replicas: []int32{1}}, {Replicas: []int32{2}}, {}, {Partition: 9}}},
	}}).Topics[0].Partitions
	for i, want := range []*kerr.Error{nil, kerr.UnsupportedVersion, kerr.NoReassignmentInProgress, kerr.UnknownTopicOrPartition} {
		expectCode(t, i, reassigned[i].ErrorCode, want)
	}
	if listed := ask[*kmsg.ListPartitionReassignmentsResponse](c, &kmsg.ListPartitionReassignmentsRequest{}); listed.ErrorCode != 0 || len(listed.Topics) > 0 {
		t.Errorf("%+v", listed)
	}
}

// MirrorMaker copies each setting that is neither a default nor read-only.
func TestMirrorMakerIsGivenNoSettingThatKafkaWouldRefuse(t *testing.T) {
	known.Expect(t, "mirror-of-a-protected-topic")
	inVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		var copied []string
		for _, setting := range s.describeTopic(map[string]string{
			"retention.ms": "-1", catalog.ImportLock: "true", catalog.ImportSource: "kafka", catalog.RequireIdempotence: "true", catalog.Protection: "true",
		}) {
			if setting.Name == catalog.Protection && !setting.ReadOnly {
				known.Shows(t, "mirror-of-a-protected-topic", "it would copy %s", setting.Name)
			} else if !setting.IsDefault && !setting.ReadOnly {
				copied = append(copied, setting.Name)
			}
		}
		if !slices.Equal(copied, []string{"retention.ms"}) {
			t.Errorf("it would copy %v", copied)
		}
	})
}
