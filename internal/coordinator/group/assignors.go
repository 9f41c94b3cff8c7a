package group

import (
	"bytes"
	"cmp"
	"slices"
)

// A TopicPartition is a partition as the consumer protocol names it.
type TopicPartition struct {
	Topic [16]byte
	Index int32
}

func (p TopicPartition) compare(q TopicPartition) int {
	return cmp.Or(bytes.Compare(p.Topic[:], q.Topic[:]), cmp.Compare(p.Index, q.Index))
}

// An Assignment is a sorted set of partitions. Once made, it is never modified.
type Assignment []TopicPartition

// NewAssignment makes one of the slice, which it keeps.
func NewAssignment(partitions []TopicPartition) Assignment {
	slices.SortFunc(partitions, TopicPartition.compare)
	return slices.Compact(partitions)
}

// TopicIndexes are some partitions of one topic.
type TopicIndexes struct {
	Topic   [16]byte
	Indexes []int32
}

// ByTopic is the form in which an assignment is sent and stored.
func (a Assignment) ByTopic() []TopicIndexes {
	var topics []TopicIndexes
	for i, p := range a {
		if i == 0 || p.Topic != a[i-1].Topic {
			topics = append(topics, TopicIndexes{Topic: p.Topic})
		}
		last := &topics[len(topics)-1]
		last.Indexes = append(last.Indexes, p.Index)
	}
	return topics
}

func (a Assignment) has(p TopicPartition) bool {
	_, found := slices.BinarySearchFunc(a, p, TopicPartition.compare)
	return found
}

func (a Assignment) filter(keep func(TopicPartition) bool) Assignment {
	var kept Assignment
	for _, p := range a {
		if keep(p) {
			kept = append(kept, p)
		}
	}
	return kept
}

func (a Assignment) without(b Assignment) Assignment {
	return a.filter(func(p TopicPartition) bool { return !b.has(p) })
}

// A claim is a member as an assignor sees it.
type claim struct {
	instance string
	topics   []topicShape
	previous Assignment
}

// An assignor gives each partition of each claimed topic to one of those who claim it.
type assignor func(claims []claim) []Assignment

const defaultAssignor = "uniform"

var assignors = map[string]assignor{"uniform": assignUniformly, "range": assignRanges}

// claimants returns the claimed topics, by id, and the indexes of the claims on each.
func claimants(claims []claim) ([]topicShape, map[[16]byte][]int) {
	var topics []topicShape
	byTopic := map[[16]byte][]int{}
	for i, claim := range claims {
		for _, topic := range claim.topics {
			if byTopic[topic.uuid] == nil {
				topics = append(topics, topic)
			}
			byTopic[topic.uuid] = append(byTopic[topic.uuid], i)
		}
	}
	slices.SortFunc(topics, func(a, b topicShape) int { return cmp.Compare(a.id, b.id) })
	return topics, byTopic
}

// assignRanges cuts each topic into runs, so that topics of one size are split alike and can be
// joined by key. Static members are ordered by instance, which outlasts a restart.
func assignRanges(claims []claim) []Assignment {
	shares := make([][]TopicPartition, len(claims))
	topics, byTopic := claimants(claims)
	for _, topic := range topics {
		members := byTopic[topic.uuid]
		slices.SortStableFunc(members, func(a, b int) int { return cmp.Compare(claims[a].instance, claims[b].instance) })
		each, extra := int(topic.partitions)/len(members), int(topic.partitions)%len(members)
		for rank, member := range members {
			for index := rank*each + min(rank, extra); index < (rank+1)*each+min(rank+1, extra); index++ {
				shares[member] = append(shares[member], TopicPartition{topic.uuid, int32(index)})
			}
		}
	}
	return asAssignments(shares)
}

// assignUniformly evens out the number of partitions, and moves no more of them than that takes.
func assignUniformly(claims []claim) []Assignment {
	topics, byTopic := claimants(claims)
	b := balance{shares: make([][]TopicPartition, len(claims)), claimants: byTopic}
	holders := map[TopicPartition]int{}
	for member, claim := range claims {
		for _, p := range claim.previous {
			holders[p] = member
		}
	}
	var free []TopicPartition
	for _, topic := range topics {
		for index := range topic.partitions {
			p := TopicPartition{topic.uuid, index}
			holder, held := holders[p]
			if _, claimed := slices.BinarySearch(byTopic[p.Topic], holder); held && claimed {
				b.shares[holder] = append(b.shares[holder], p)
			} else {
				free = append(free, p)
			}
		}
	}
	for _, p := range free {
		member := b.lightest(p.Topic)
		b.shares[member] = append(b.shares[member], p)
	}
	for b.moveOne() {
	}
	return asAssignments(b.shares)
}

// A balance is a uniform assignment in the making. Members are indexes of claims.
type balance struct {
	shares    [][]TopicPartition
	claimants map[[16]byte][]int
}

func (b balance) byLoad(x, y int) int { return cmp.Compare(len(b.shares[x]), len(b.shares[y])) }

func (b balance) lightest(topic [16]byte) int { return slices.MinFunc(b.claimants[topic], b.byLoad) }

// moveOne takes a partition from the heaviest member that can give one to a member with at least
// two fewer. Each move lowers the sum of the squared loads, so the moves come to an end.
func (b balance) moveOne() bool {
	members := make([]int, len(b.shares))
	for i := range members {
		members[i] = i
	}
	slices.SortStableFunc(members, b.byLoad)
	lightest := map[[16]byte]int{}
	var last struct { // a share has long runs of one topic
		topic [16]byte
		to    int
		known bool
	}
	taker := func(p TopicPartition) int {
		if !last.known || last.topic != p.Topic {
			to, known := lightest[p.Topic]
			if !known {
				to = b.lightest(p.Topic)
				lightest[p.Topic] = to
			}
			last.topic, last.to, last.known = p.Topic, to, true
		}
		return last.to
	}
	for _, from := range slices.Backward(members) {
		share := b.shares[from]
		movable := func(p TopicPartition) bool { return len(b.shares[taker(p)])+1 < len(share) }
		if len(share) == 0 || !movable(share[len(share)-1]) && !slices.ContainsFunc(share, movable) {
			continue
		}
		if !movable(share[len(share)-1]) { // those that must stay go to the front, so that the next moves need not pass them
			moving := Assignment(share).filter(movable)
			share = append(Assignment(share).filter(func(p TopicPartition) bool { return !movable(p) }), moving...)
		}
		p := share[len(share)-1]
		to := taker(p)
		b.shares[from], b.shares[to] = share[:len(share)-1], append(b.shares[to], p)
		return true
	}
	return false
}

func asAssignments(shares [][]TopicPartition) []Assignment {
	assignments := make([]Assignment, len(shares))
	for i, share := range shares {
		assignments[i] = NewAssignment(share)
	}
	return assignments
}
