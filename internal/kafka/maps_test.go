package kafka

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

func TestMetadataNamesTheClientsMemberAndListsTheOwnerFirst(t *testing.T) {
	s := startTCP(t)
	owner, member := s.fake.Self().ID, otherBroker.ID
	s.fake.change(func() {
		s.fake.crew, s.fake.ownerless = []Broker{otherBroker}, map[format.Partition]bool{events(2): true}
	})
	for version := range int16(14) {
		resp := ask[*kmsg.MetadataResponse](s.dial(), metadataRequest(version, "events"))
		for index, replicas := range [][]int32{{owner}, {owner, member}, {member}} {
			p := resp.Topics[0].Partitions[index]
			if p.ErrorCode != 0 || p.Leader != replicas[len(replicas)-1] || !slices.Equal(p.Replicas, replicas) || !slices.Equal(p.ISR, replicas) {
				t.Errorf("v%d: %+v", version, p)
			}
		}
		if !slices.ContainsFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == member }) {
			t.Errorf("v%d does not list the member: %+v", version, resp.Brokers)
		}
	}
}

func TestAClientIsKnownByItsAddressAndItsID(t *testing.T) {
	one := clientOf("10.0.0.1", "checkout")
	if one == clientOf("10.0.0.2", "checkout") || one == clientOf("10.0.0.1", "ledger") || one.Zone != "" {
		t.Errorf("%+v stands for others too", one)
	}
	if zone := clientOf("10.0.0.1", "checkout,zone=b,v2").Zone; zone != "b" {
		t.Errorf("its zone is %q", zone)
	}
}
