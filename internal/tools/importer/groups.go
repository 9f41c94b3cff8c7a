package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/format"
)

// A Group is what became of one consumer group's commits.
type Group struct {
	Name    string `json:"group"`
	Commits int    `json:"commits"`
	// Notes say where the target's commits are not the source's, or may not stay so.
	Notes []string `json:"notes,omitempty"`
}

// A commitCarrier copies commits. It is for one goroutine at a time.
type commitCarrier struct {
	source, target *link
	patterns       []string
	// whole is for a cutover, which must have every group. stable has it wait for the commits that open transactions hold.
	whole, stable bool
}

const (
	noteActive = "it still has members in the source: run the import again once they have stopped, and only then start them here"
	noteAhead  = "some of its commits in the target are ahead of the source's, and were left alone"
	noteBehind = "some of its commits in the target were made there and are behind the source's, and were left alone"
	noteBeyond = "some of its commits are past what has been copied, and were lowered to that"
	noteMoved  = "it has members in the target, so its commits there were left alone"
	noteName   = "the target takes no group with so long a name, so its commits were not copied"
	noteStale  = "the source no longer shows some commits that were copied earlier, and those were left alone"
)

// errOvertaken is for a commit whose group or topic has changed in the target since it was read.
var errOvertaken = errors.New("its commits keep changing in the target")

// carry takes how far each partition has been copied, and the topics that have been cut over.
func (c *commitCarrier) carry(ctx context.Context, ends map[place]int64, finished map[string]bool) ([]Group, error) {
	list := c.source.groups
	if c.whole {
		list = c.source.allGroups
	}
	listed, err := list(ctx, c.patterns)
	if err != nil {
		return nil, err
	}
	here, err := c.target.groups(ctx, c.patterns)
	if err != nil {
		return nil, err
	}
	sought := slices.Compact(slices.Sorted(slices.Values(append(listed.Groups(), namedInFull(c.patterns)...))))
	var groups []*Group
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append(here.Groups(), sought...)))) {
		if name != progressGroup {
			groups = append(groups, &Group{Name: name})
		}
	}
	for left, round := groups, 1; len(left) > 0; round++ {
		if round > maxRounds {
			return nil, c.target.groupFailure(left[0].Name, errOvertaken)
		} else if left, err = c.carryOnce(ctx, left, sought, ends, finished); err != nil {
			return nil, err
		}
	}
	var carried []Group
	for _, g := range groups {
		if state := listed[g.Name].State; g.Commits > 0 && state != "" && state != "Empty" && state != "Dead" {
			g.note(noteActive)
		}
		if g.Commits > 0 || g.Notes != nil {
			carried = append(carried, *g)
		}
	}
	return carried, nil
}

// carryOnce returns the groups that were overtaken. The source is asked only about those that are sought, which are sorted.
//
// The target is read first, and takes a commit only in place of the one that was read. So no run replaces another's with an older one.
func (c *commitCarrier) carryOnce(ctx context.Context, groups []*Group, sought []string, ends map[place]int64, finished map[string]bool) (overtaken []*Group, _ error) {
	var names []string
	for _, g := range groups {
		names = append(names, g.Name)
	}
	ours, err := c.target.commits(ctx, names, ends)
	if err != nil {
		return nil, err
	}
	theirs, err := c.theirs(ctx, slices.DeleteFunc(names, func(name string) bool {
		_, is := slices.BinarySearch(sought, name)
		return !is
	}), ends)
	if errors.Is(err, kerr.GroupAuthorizationFailed) {
		return nil, fmt.Errorf("%w\nAllow this user Describe on that group, or choose the others with --groups", err)
	} else if err != nil {
		return nil, err
	}
	unlocked, err := c.target.unlocked(ctx, slices.Collect(maps.Keys(ends)))
	if err != nil {
		return nil, err
	}
	const atOnce = 32
	var committing errgroup.Group
	committing.SetLimit(atOnce)
	again := make([]*Group, len(groups))
	for i, g := range groups {
		theirs, ours := theirs[g.Name], ours[g.Name]
		for _, commits := range []map[place]kadm.Offset{theirs, ours} { // a topic that has been cut over unknown to this run is no longer its to change
			maps.DeleteFunc(commits, func(at place, _ kadm.Offset) bool { return unlocked[at.topic] && !finished[at.topic] })
		}
		committing.Go(func() error {
			g.Commits, g.Notes = len(theirs), nil
			err := c.carryGroup(ctx, g, theirs, ours, ends, finished)
			if errors.Is(err, kerr.PolicyViolation) {
				again[i], err = g, nil
			}
			return err
		})
	}
	err = committing.Wait()
	return slices.DeleteFunc(again, func(g *Group) bool { return g == nil }), err
}

func (c *commitCarrier) carryGroup(ctx context.Context, g *Group, theirs, ours map[place]kadm.Offset, ends map[place]int64, finished map[string]bool) error {
	gone, err := c.withdrawals(ctx, g, theirs, ours, finished)
	if err != nil {
		return err
	}
	switch err := c.target.replace(ctx, g.Name, append(g.changes(theirs, ours, ends, finished), gone...)); {
	case errors.Is(err, kerr.UnknownMemberID):
		g.note(noteMoved)
	case errors.Is(err, kerr.InvalidGroupID):
		g.Commits = 0
		g.note(noteName)
	default:
		return err
	}
	return nil
}

func (c *commitCarrier) theirs(ctx context.Context, groups []string, places map[place]int64) (map[string]map[place]kadm.Offset, error) {
	if c.stable {
		if err := c.source.checkNonePending(ctx, groups, places); err != nil {
			return nil, err
		}
		ctx = kadm.RequireStable(ctx)
	}
	return c.source.commits(ctx, groups, places)
}

// checkNonePending names the places. Asked for all of a group's commits, Kafka passes over a partition whose first is still in a transaction.
func (l *link) checkNonePending(ctx context.Context, groups []string, places map[place]int64) error {
	const mostGroups, mostAnswers = 100, 20_000
	var topics []kmsg.OffsetFetchRequestGroupTopic
	for _, p := range slices.SortedFunc(maps.Keys(places), place.compare) {
		if n := len(topics); n == 0 || topics[n-1].Topic != p.topic {
			topics = append(topics, kmsg.OffsetFetchRequestGroupTopic{Topic: p.topic})
		}
		topics[len(topics)-1].Partitions = append(topics[len(topics)-1].Partitions, p.index)
	}
	for some := range slices.Chunk(groups, min(mostGroups, 1+mostAnswers/max(1, len(places)))) {
		req := kmsg.NewPtrOffsetFetchRequest()
		req.RequireStable = true
		for _, name := range some {
			req.Groups = append(req.Groups, kmsg.OffsetFetchRequestGroup{Group: name, MemberEpoch: -1, Topics: slices.Clone(topics)})
		}
		resp, err := req.RequestWith(ctx, l)
		if err != nil {
			return l.wrap(err)
		}
		for _, group := range resp.Groups {
			code := group.ErrorCode
			for _, topic := range group.Topics {
				for _, p := range topic.Partitions {
					code = cmp.Or(code, p.ErrorCode)
				}
			}
			if code != 0 && code != kerr.GroupIDNotFound.Code && code != kerr.InvalidGroupID.Code {
				return l.groupFailure(group.Group, kerr.ErrorForCode(code))
			}
		}
	}
	return nil
}

func (g *Group) note(text string) {
	if at, has := slices.BinarySearch(g.Notes, text); !has {
		g.Notes = slices.Insert(g.Notes, at, text)
	}
}

// A change is a commit for the target, with what it was decided on.
type change struct {
	place
	offset   int64
	metadata string
	premise  format.Premise
}

// changes moves a commit back only if it is the importer's own. Any other is from consumers that have moved, and would repeat events.
// After the cutover it moves no other forward either: someone has rewound that group, and it would skip events.
func (g *Group) changes(theirs, ours map[place]kadm.Offset, ends map[place]int64, finished map[string]bool) (changes []change) {
	for at, commit := range theirs {
		has, exists := ours[at]
		foreign, end := exists && has.LeaderEpoch != format.ImportedCommit, ends[at]
		if !exists {
			has.At = format.NoCommit
		} else if !foreign {
			end = max(end, has.At) // another run may have copied more
		}
		if commit.At > end {
			commit.At = end
			g.note(noteBeyond)
		}
		switch {
		case has.At == commit.At && has.Metadata == commit.Metadata:
		case foreign && has.At > commit.At:
			g.note(noteAhead)
		case foreign && finished[at.topic]:
			if has.At < commit.At {
				g.note(noteBehind)
			}
		default:
			changes = append(changes, change{at, commit.At, commit.Metadata, format.Premise{Replaces: has.At, Locked: !finished[at.topic]}})
		}
	}
	return changes
}

// withdrawals delete the importer's own commits that the source no longer has, as after a group is deleted to make it read again.
// It leaves those of a topic that has been cut over, or in which the group has committed here: the source is then only being tidied.
func (c *commitCarrier) withdrawals(ctx context.Context, g *Group, theirs, ours map[place]kadm.Offset, finished map[string]bool) (gone []change, _ error) {
	moved, stale := map[string]bool{}, map[place]int64{}
	for at, commit := range ours {
		moved[at.topic] = moved[at.topic] || commit.LeaderEpoch != format.ImportedCommit
	}
	for at, commit := range ours {
		if _, kept := theirs[at]; kept || finished[at.topic] || commit.LeaderEpoch != format.ImportedCommit {
			continue
		} else if moved[at.topic] {
			g.note(noteStale)
		} else {
			stale[at] = commit.At
		}
	}
	if len(stale) == 0 {
		return nil, nil
	}
	// A listing leaves out the groups that this user may not see.
	now, err := c.theirs(ctx, []string{g.Name}, stale)
	if errors.Is(err, kerr.GroupAuthorizationFailed) {
		g.note(noteStale)
		return nil, nil
	}
	for at, offset := range stale {
		if _, kept := now[g.Name][at]; !kept {
			gone = append(gone, change{place: at, offset: format.NoCommit, premise: format.Premise{Replaces: offset, Locked: true}})
		}
	}
	return gone, err
}

// replace stores the commits with no epoch of the source's, since those mean nothing here.
func (l *link) replace(ctx context.Context, group string, changes []change) (failure error) {
	if len(changes) == 0 {
		return nil
	}
	req := kmsg.NewPtrOffsetCommitRequest()
	req.Group = group
	slices.SortFunc(changes, func(a, b change) int { return a.compare(b.place) })
	for _, c := range changes {
		if n := len(req.Topics); n == 0 || req.Topics[n-1].Topic != c.topic {
			req.Topics = append(req.Topics, kmsg.OffsetCommitRequestTopic{Topic: c.topic})
		}
		commit := kmsg.OffsetCommitRequestTopicPartition{Partition: c.index, Offset: c.offset, LeaderEpoch: format.ImportedCommit, Metadata: &c.metadata}
		commit.UnknownTags.Set(format.PremiseTag, c.premise.Encode())
		topic := &req.Topics[len(req.Topics)-1]
		topic.Partitions = append(topic.Partitions, commit)
	}
	resp, err := req.RequestWith(ctx, l)
	if err != nil {
		return l.groupFailure(group, err)
	}
	for _, topic := range resp.Topics {
		for _, answer := range topic.Partitions {
			failure = cmp.Or(failure, kerr.ErrorForCode(answer.ErrorCode))
		}
	}
	return l.groupFailure(group, failure)
}

// commits has only the groups that have some in the places.
func (l *link) commits(ctx context.Context, groups []string, places map[place]int64) (map[string]map[place]kadm.Offset, error) {
	const perRequest = 100
	all := map[string]map[place]kadm.Offset{}
	for some := range slices.Chunk(groups, perRequest) {
		for name, answer := range kadm.NewClient(l.Client).FetchManyOffsets(ctx, some...) {
			err := answer.Err
			answer.Fetched.Each(func(o kadm.OffsetResponse) {
				at := place{o.Topic, o.Partition}
				if _, wanted := places[at]; wanted && o.Err != nil {
					err = o.Err
				} else if wanted && o.At >= 0 {
					if all[name] == nil {
						all[name] = map[place]kadm.Offset{}
					}
					all[name][at] = o.Offset
				}
			})
			if err != nil && !errors.Is(err, kerr.GroupIDNotFound) && !errors.Is(err, kerr.InvalidGroupID) {
				return nil, l.groupFailure(name, err)
			}
		}
	}
	return all, l.confirm(ctx, l, slices.Collect(maps.Keys(places)))
}

func (l *link) commit(ctx context.Context, group string, offsets kadm.Offsets) error {
	if len(offsets) == 0 {
		return nil
	}
	return l.groupFailure(group, kadm.NewClient(l.Client).CommitAllOffsets(ctx, group, offsets))
}

func (l *link) groupFailure(group string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s, group %q: %w", l.side, group, err)
}
