package group

import (
	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
)

// A Listing is one line about a group, in Kafka's words.
type Listing struct {
	Group        string
	Type         string // "classic" or "consumer"
	ProtocolType string
	State        string
	// Progress takes the place of all but Group, for a request that has a Reader.
	Progress *Progress `cbor:",omitempty"`
}

// A ListRequest lists a shard's groups. Its answer is a []Listing, by name.
type ListRequest struct {
	// Reader, unless it is nil, asks only for the progress of its groups in Partitions, in any order.
	Reader     *Client
	Partitions []format.Partition
}

func (r ListRequest) apply(m *machine, ticket shard.Ticket) error {
	if r.Reader != nil {
		m.state.ReplySoftly(shard.Reply{Ticket: ticket, Answer: m.listGroupsOf(*r.Reader, r.Partitions)})
		return nil
	}
	var listings []Listing
	for _, g := range sortedValues(m.groups) {
		m.hear(g.name, "")
		listings = append(listings, g.membership.listing())
	}
	m.answer(ticket, listings)
	return nil
}

// A DeleteRequest deletes an empty group and its commits, unless a transaction has offsets in it. Its answer is a struct{}.
type DeleteRequest struct{ Group string }

func (r DeleteRequest) apply(m *machine, ticket shard.Ticket) error {
	g, err := m.existingGroup(r.Group)
	if err != nil {
		return err
	}
	if !g.membership.empty() || len(g.parts) > 0 {
		return kerr.NonEmptyGroup
	}
	g.drop()
	m.answer(ticket, struct{}{})
	return nil
}

// existingGroup is for an operator's request.
func (m *machine) existingGroup(name string) (*group, error) {
	m.hear(name, "")
	if g := m.groups[name]; g != nil {
		return g, nil
	}
	return nil, kerr.GroupIDNotFound
}

// A DescribeRequest describes a classic group. Its answer is a Description.
type DescribeRequest struct{ Group string }

// A Description has a protocol, and members' metadata and assignments, only if the group is stable.
type Description struct {
	Listing
	Protocol string
	Members  []MemberDescription
}

// A MemberDescription is a member of a classic group.
type MemberDescription struct {
	ID, Instance         string
	Client               Client
	Metadata, Assignment []byte
}

func (r DescribeRequest) apply(m *machine, ticket shard.Ticket) error {
	g, err := m.existingGroup(r.Group)
	if err != nil {
		return err
	}
	c, ok := g.membership.(*classic)
	if !ok {
		return kerr.GroupIDNotFound
	}
	description := Description{Listing: c.listing(), Members: c.describeMembers()}
	if c.phase == stable {
		description.Protocol = c.protocol
	} else {
		for i := range description.Members {
			description.Members[i].Metadata, description.Members[i].Assignment = nil, nil
		}
	}
	m.answer(ticket, description)
	return nil
}
