package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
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
}

const (
	noteActive = "it still has members in the source: run the import again once they have stopped, and only then start them here"
	noteAhead  = "some of its commits in the target are ahead of the source's, and were left alone"
	noteBehind = "some of its commits in the target were made there and are behind the source's, and were left alone"
	noteBeyond = "some of its commits are past what has been copied, and were lowered to that"
	noteMoved  = "it has members in the target, so its commits there were left alone"
)

// carry takes how far each partition has been copied, and the topics that have been cut over.
func (c *commitCarrier) carry(ctx context.Context, ends map[place]int64, finished map[string]bool) ([]Group, error) {
	listed, err := kadm.NewClient(c.source.Client).ListGroups(ctx)
	if err != nil {
		return nil, c.source.wrap(err)
	}
	names := slices.DeleteFunc(listed.Groups(), func(name string) bool { return name == progressGroup || !matches(c.patterns, name) })
	theirs, err := c.source.commits(ctx, names, ends)
	if err != nil {
		return nil, err
	}
	ours, err := c.target.commits(ctx, slices.Sorted(maps.Keys(theirs)), ends)
	if err != nil {
		return nil, err
	}
	const atOnce = 32
	var committing errgroup.Group
	committing.SetLimit(atOnce)
	var mu sync.Mutex
	var groups []Group
	for name, commits := range theirs {
		committing.Go(func() error {
			notes, err := c.carryGroup(ctx, name, commits, ours[name], ends, finished)
			if state := listed[name].State; state != "" && state != "Empty" && state != "Dead" {
				notes = append(notes, noteActive)
			}
			mu.Lock()
			defer mu.Unlock()
			groups = append(groups, Group{name, len(commits), notes})
			return err
		})
	}
	err = committing.Wait()
	slices.SortFunc(groups, func(a, b Group) int { return strings.Compare(a.Name, b.Name) })
	return groups, err
}

// carryGroup moves a commit back only if it is the importer's own. Any other is from consumers that have moved, and would repeat events.
// After the cutover it moves no other forward either: someone has rewound that group, and it would skip events.
func (c *commitCarrier) carryGroup(ctx context.Context, name string, theirs, ours map[place]kadm.Offset, ends map[place]int64, finished map[string]bool) (notes []string, _ error) {
	var changes kadm.Offsets
	for at, commit := range theirs {
		if commit.LeaderEpoch = format.ImportedCommit; commit.At > ends[at] { // the source's epochs mean nothing here
			commit.At, notes = ends[at], append(notes, noteBeyond)
		}
		has, exists := ours[at]
		foreign := exists && has.LeaderEpoch != format.ImportedCommit
		switch {
		case exists && has.At == commit.At && has.Metadata == commit.Metadata:
		case foreign && has.At > commit.At:
			notes = append(notes, noteAhead)
		case foreign && finished[at.topic]:
			if has.At < commit.At {
				notes = append(notes, noteBehind)
			}
		default:
			changes.Add(commit)
		}
	}
	if err := c.target.commit(ctx, name, changes); errors.Is(err, kerr.UnknownMemberID) {
		notes = append(notes, noteMoved)
	} else if err != nil {
		return nil, err
	}
	slices.Sort(notes)
	return slices.Compact(notes), nil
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
			if err != nil && !errors.Is(err, kerr.GroupIDNotFound) {
				return nil, l.groupFailure(name, err)
			}
		}
	}
	return all, nil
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
