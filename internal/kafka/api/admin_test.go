package api

import (
	"errors"
	"maps"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestCreateTopicsJudgesEachTopicByItself(t *testing.T) {
	s := startTCP(t)
	type asked = kmsg.CreateTopicsRequestTopic
	compacted := []kmsg.CreateTopicsRequestTopicConfig{{Name: "cleanup.policy", Value: new("compact,shred")}}
	cases := []struct {
		topic      asked
		partitions int32
		want       *kerr.Error
	}{
		{asked{Topic: "replicated", NumPartitions: 3, ReplicationFactor: 99}, 3, nil},
		{asked{Topic: "defaults", NumPartitions: -1, ReplicationFactor: -1}, 1, nil},
		{asked{Topic: "assigned", NumPartitions: -1, ReplicaAssignment: make([]kmsg.CreateTopicsRequestTopicReplicaAssignment, 2)}, 2, nil},
		{asked{Topic: "events", NumPartitions: 1}, -1, kerr.TopicAlreadyExists},
		{asked{Topic: "../escape", NumPartitions: 1}, -1, kerr.InvalidTopicException},
		{asked{Topic: "empty"}, -1, kerr.InvalidPartitions},
		{asked{Topic: "compacted", NumPartitions: 1, Configs: compacted}, -1, kerr.InvalidConfig},
		{asked{Topic: "twice", NumPartitions: 1}, -1, kerr.InvalidRequest},
		{asked{Topic: "twice", NumPartitions: 2}, -1, kerr.InvalidRequest},
	}
	req := &kmsg.CreateTopicsRequest{Version: 7}
	for _, c := range cases {
		req.Topics = append(req.Topics, c.topic)
	}
	for dryRun, wantTopics := range []int{1, 4} {
		req.ValidateOnly = dryRun == 0
		for i, got := range ask[*kmsg.CreateTopicsResponse](s.dial(), req).Topics {
			if expectCode(t, got.Topic, got.ErrorCode, cases[i].want); got.NumPartitions != cases[i].partitions {
				t.Errorf("%s has %d partitions", got.Topic, got.NumPartitions)
			}
		}
		if topics := len(s.fake.AllTopics()); topics != wantTopics {
			t.Errorf("there are %d topics, want %d", topics, wantTopics)
		}
	}
}

func TestTopicsGrowAndAreDeleted(t *testing.T) {
	s := startTCP(t)
	admin := kadm.NewClient(s.franz())
	grown, err := admin.UpdatePartitions(t.Context(), 6, "events", "absent")
	if err != nil || grown["events"].Err != nil || s.fake.TopicByName("events").Partitions() != 6 || grown["absent"].Err == nil {
		t.Errorf("growing: %+v, %v", grown, err)
	}
	if shrunk, _ := admin.UpdatePartitions(t.Context(), 2, "events"); !errors.Is(shrunk["events"].Err, kerr.InvalidPartitions) {
		t.Errorf("shrinking: %+v", shrunk)
	}

	s.fake.CreateTopic(t.Context(), "other", 1, nil, false)
	c := s.dial()
	byName := ask[*kmsg.DeleteTopicsResponse](c, &kmsg.DeleteTopicsRequest{Version: 5, TopicNames: []string{"events", "absent"}}).Topics
	byID := ask[*kmsg.DeleteTopicsResponse](c, &kmsg.DeleteTopicsRequest{Version: 6, Topics: []kmsg.DeleteTopicsRequestTopic{
		{TopicID: fakeUUID("other")}, {TopicID: fakeUUID("absent")},
	}}).Topics
	expectCode(t, "by name", byName[1].ErrorCode, kerr.UnknownTopicOrPartition)
	expectCode(t, "by id", byID[1].ErrorCode, kerr.UnknownTopicID)
	if byName[0].ErrorCode != 0 || byID[0].ErrorCode != 0 || len(s.fake.AllTopics()) != 0 {
		t.Errorf("not deleted: %+v, %+v", byName[0], byID[0])
	}
}

func TestSettingsAreChangedAndDescribed(t *testing.T) {
	admin := kadm.NewClient(startTCP(t).franz())
	expect := func(altered kadm.AlterConfigsResponses, err error) func(error, map[string]string) {
		return func(wantErr error, want map[string]string) {
			t.Helper()
			described, describeErr := admin.DescribeTopicConfigs(t.Context(), "events")
			if err != nil || describeErr != nil || !errors.Is(altered[0].Err, wantErr) {
				t.Fatalf("%+v, %v, %v; want %v", altered, err, describeErr, wantErr)
			}
			got := map[string]string{}
			for _, config := range described[0].Configs {
				if config.Source == kmsg.ConfigSourceDynamicTopicConfig {
					got[config.Key] = *config.Value
				}
			}
			if !maps.Equal(got, want) {
				t.Errorf("overrides are %v, want %v", got, want)
			}
		}
	}
	change := func(op kadm.IncrementalOp, name, value string) func(error, map[string]string) {
		return expect(admin.AlterTopicConfigs(t.Context(), []kadm.AlterConfig{{Op: op, Name: name, Value: &value}}, "events"))
	}
	retention := map[string]string{"retention.ms": "10000"}
	change(kadm.SetConfig, "retention.ms", "10000")(nil, retention)
	change(kadm.SetConfig, "retention.ms", "soon")(kerr.InvalidConfig, retention)
	change(kadm.AppendConfig, "retention.ms", "1")(kerr.InvalidConfig, retention)
	change(kadm.AppendConfig, "cleanup.policy", "shred")(kerr.InvalidConfig, retention)
	change(kadm.AppendConfig, "cleanup.policy", "compact")(nil, map[string]string{"retention.ms": "10000", "cleanup.policy": "delete,compact"})
	expect(admin.AlterTopicConfigsState(t.Context(), []kadm.AlterConfig{{Name: "segment.ms", Value: new("5")}}, "events"))(
		nil, map[string]string{"segment.ms": "5"})
	change(kadm.DeleteConfig, "segment.ms", "")(nil, nil)
}

func TestLogDirsGiveTheSizesOfTheNodesOwnPartitions(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.moved[events(1)], s.fake.settled = true, true })
	describe := func(topics ...kmsg.DescribeLogDirsRequestTopic) kmsg.DescribeLogDirsResponseDir {
		return ask[*kmsg.DescribeLogDirsResponse](s.dial(), &kmsg.DescribeLogDirsRequest{Version: 4, Topics: topics}).Dirs[0]
	}
	if all := describe(); all.ErrorCode != 0 || len(all.Topics) != 1 || len(all.Topics[0].Partitions) != 3 {
		t.Errorf("of all partitions: %+v", all)
	}
	some := describe(kmsg.DescribeLogDirsRequestTopic{Topic: "events", Partitions: []int32{99, 2, 1, 2}})
	if got := some.Topics[0].Partitions; some.ErrorCode != 0 || len(got) != 1 || got[0].Partition != 2 || got[0].Size != fakePartitionBytes {
		t.Errorf("of some partitions: %+v", some)
	}
	s.fake.change(func() { s.fake.faults[events(0)] = errors.New("the store is down") })
	expectCode(t, "with a size unknown", describe().ErrorCode, kerr.KafkaStorageError)
}
