package group

import (
	"encoding/binary"
	"errors"
	"fmt"

	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
)

// kinds are all the requests. Their numbers never change.
var kinds = map[byte]kind{
	1:  kindOf[JoinRequest, Joined](),
	2:  kindOf[SyncRequest, Synced](),
	3:  kindOf[HeartbeatRequest, struct{}](),
	4:  kindOf[LeaveRequest, []error](),
	5:  kindOf[CommitRequest, []error](),
	6:  kindOf[FetchRequest, []Commit](),
	7:  kindOf[DeleteCommitsRequest, []error](),
	8:  kindOf[DeleteRequest, struct{}](),
	9:  kindOf[DescribeRequest, Description](),
	10: kindOf[ConsumerHeartbeatRequest, Standing](),
	11: kindOf[ConsumerDescribeRequest, ConsumerDescription](),
	12: kindOf[ListRequest, []Listing](),
	13: kindOf[PendRequest, []error](),
	14: kindOf[AskingRequest, struct{}](),
	15: kindOf[LonerRequest, struct{}](),
}

type kind struct {
	is   func(Request) bool
	take func(c *Coordinator, id format.Shard, encoded []byte) deputy.Taken
}

func kindOf[R Request, Answer any]() kind {
	return kind{
		is: func(r Request) bool { _, is := r.(R); return is },
		take: func(c *Coordinator, id format.Shard, encoded []byte) deputy.Taken {
			var request R
			if deputy.Decode(encoded, &request) != nil {
				return deputy.NotTaken
			}
			taken := deputy.Answering(func() shard.Pending[Answer] { return askHere[Answer](c, id, request) })
			parked, extent := c.demands(id, request)
			taken.Parked, taken.Bytes = parked, extent.bytes()
			return taken
		},
	}
}

// Take is a [deputy.Tenant].
func (c *Coordinator) Take(id format.Shard, origin *deputy.Origin, body []byte) deputy.Taken {
	if len(body) == 0 || kinds[body[0]].take == nil {
		return deputy.NotTaken
	}
	return kinds[body[0]].take(c.For(origin), id, body[1:])
}

// Commits reports whether a request that a deputy has passed on is a [CommitRequest].
func Commits(body []byte) bool {
	return len(body) > 0 && kinds[body[0]].is != nil && kinds[body[0]].is(CommitRequest{})
}

// demands says whether a request waits for other members, and how much its answer holds beyond what the request does.
func (c *Coordinator) demands(id format.Shard, request Request) (parked bool, answer Extent) {
	switch r := request.(type) {
	case JoinRequest:
		return true, c.JoinedExtent(r)
	case SyncRequest:
		return true, Extent{Bytes: c.SyncedBytes(r.Group, r.From)}
	case ConsumerHeartbeatRequest:
		if r.RebalanceTimeout > 0 || r.Owned != nil { // any other brings an assignment only until the member has it
			return false, c.AssignmentExtent(r.Group, r.From.Member)
		}
	case FetchRequest:
		return false, c.CommitsExtent(r.Group)
	case DescribeRequest:
		return false, c.MembersExtent(r.Group)
	case ConsumerDescribeRequest:
		return false, c.MembersExtent(r.Group)
	case ListRequest:
		c.machines.InspectShard(id, answer.addGroups)
		return false, answer
	}
	return false, Extent{}
}

func (e Extent) bytes() int {
	const itemBytes = 128
	return itemBytes*e.Items + e.Bytes
}

func encodeRequest(request Request) []byte {
	for number, k := range kinds {
		if k.is(request) {
			return append([]byte{number}, deputy.Encode(request)...)
		}
	}
	panic(fmt.Sprintf("group: a %T has no kind", request))
}

// MarshalBinary keeps an empty assignment apart from none, which CBOR's null for a nil slice would not.
func (a Assignment) MarshalBinary() ([]byte, error) {
	return binary.Append([]byte{}, binary.BigEndian, []TopicPartition(a))
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (a *Assignment) UnmarshalBinary(encoded []byte) error {
	partitions := make([]TopicPartition, len(encoded)/binary.Size(TopicPartition{}))
	if n, err := binary.Decode(encoded, binary.BigEndian, partitions); err != nil || n != len(encoded) {
		return errors.New("a damaged assignment")
	}
	*a = partitions
	return nil
}
