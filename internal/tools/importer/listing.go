package importer

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// This file lists groups. Kafka leaves out, with no error, those whose coordinator is down and those that the user may not describe.

const (
	offsetsTopic = "__consumer_offsets"
	orNameThem   = "or name each group in full with --groups"
)

// namedInFull are the entries that are no patterns. Their commits can be asked for without a listing.
func namedInFull(patterns []string) []string {
	return slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool { return strings.ContainsAny(pattern, `*?[\`) })
}

// groups lists those that match, but for the importer's own.
func (l *link) groups(ctx context.Context, patterns []string) (kadm.ListedGroups, error) {
	if len(patterns) == 0 {
		return nil, nil
	}
	listed, err := kadm.NewClient(l.Client).ListGroups(ctx)
	maps.DeleteFunc(listed, func(name string, _ kadm.ListedGroup) bool { return name == progressGroup || !matches(patterns, name) })
	return listed, l.wrap(err)
}

// allGroups is like groups, but refuses a listing that may lack one which a pattern matches.
func (l *link) allGroups(ctx context.Context, patterns []string) (kadm.ListedGroups, error) {
	if len(namedInFull(patterns)) == len(patterns) {
		return l.groups(ctx, patterns)
	}
	if err := l.checkSeesAllGroups(ctx); err != nil {
		return nil, err
	}
	before, err := l.coordinators(ctx)
	if err != nil {
		return nil, err
	}
	listed, err := l.groups(ctx, patterns)
	if err != nil {
		return nil, err
	}
	after, err := l.coordinators(ctx)
	if err == nil && !maps.Equal(before, after) {
		err = l.wrap(errors.New("groups have moved between its brokers while they were listed"))
	}
	return listed, err
}

// checkSeesAllGroups asks for ACLs, since every release of Kafka allows that to just those whom it shows all groups.
func (l *link) checkSeesAllGroups(ctx context.Context) error {
	if can, err := l.speaks(ctx, kmsg.DescribeACLs, 0); err != nil {
		return err
	} else if !can {
		return refuse("%s does not say whether this user is shown all groups: name each in full with --groups", l.side)
	}
	req := kmsg.NewPtrDescribeACLsRequest()
	req.ResourceType, req.ResourceName, req.ResourcePatternType = kmsg.ACLResourceTypeGroup, new(progressGroup), kmsg.ACLResourcePatternTypeLiteral
	req.Operation, req.PermissionType = kmsg.ACLOperationAny, kmsg.ACLPermissionTypeAny
	resp, err := req.RequestWith(ctx, l)
	switch {
	case err != nil:
		return l.wrap(err)
	case resp.ErrorCode == kerr.ClusterAuthorizationFailed.Code:
		return refuse("%s may hide groups from this user, and those would lose their commits: allow it Describe on the cluster, %s", l.side, orNameThem)
	case resp.ErrorCode == kerr.SecurityDisabled.Code:
		return nil
	}
	return l.failure("DescribeAcls", resp.ErrorCode, resp.ErrorMessage)
}

type leadership struct{ broker, epoch int32 }

// coordinators has who leads each partition of the source's commits. Driftlog has no such topic, and fails a listing that is not whole.
func (l *link) coordinators(ctx context.Context) (map[int32]leadership, error) {
	resp, err := l.metadata(ctx, offsetsTopic)
	if err != nil {
		return nil, err
	}
	leaders := map[int32]leadership{}
	for _, topic := range resp.Topics {
		switch topic.ErrorCode {
		case 0, kerr.UnknownTopicOrPartition.Code:
		case kerr.TopicAuthorizationFailed.Code:
			return nil, refuse("%s does not show this user whether all groups' coordinators are up: allow it Describe on the topic %s, %s", l.side, offsetsTopic, orNameThem)
		default:
			return nil, l.failure(offsetsTopic, topic.ErrorCode, nil)
		}
		for _, p := range topic.Partitions {
			if !slices.ContainsFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == p.Leader }) {
				return nil, refuse("%s does not list the groups of %v, which has no leader, and those would lose their commits: start its brokers %v, %s",
					l.side, place{offsetsTopic, p.Partition}, p.Replicas, orNameThem)
			}
			leaders[p.Partition] = leadership{p.Leader, p.LeaderEpoch}
		}
	}
	return leaders, nil
}
