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
	theirs, err := c.theirs(ctx, slices.Compact(slices.Sorted(slices.Values(append(listed.Groups(), namedInFull(c.patterns)...)))), ends)
	if err != nil {
		return nil, err
	}
	names := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(here.Groups(), maps.Keys(theirs)))))
	ours, err := c.target.commits(ctx, names, ends)
	if err != nil {
		return nil, err
	}
	unlocked, err := c.target.unlocked(ctx, slices.Collect(maps.Keys(ends)))
	if err != nil {
		return nil, err
	}
	for _, name := range names { // a topic that has been cut over unknown to this run is no longer its to change
		for _, commits := range []map[place]kadm.Offset{theirs[name], ours[name]} {
			maps.DeleteFunc(commits, func(at place, _ kadm.Offset) bool { return unlocked[at.topic] && !finished[at.topic] })
		}
	}
	const atOnce = 32
	var committing errgroup.Group
	committing.SetLimit(atOnce)
	groups := make([]Group, len(names))
	for i, name := range names {
		committing.Go(func() error {
			g := &groups[i]
			g.Name, g.Commits = name, len(theirs[name])
			if state := listed[name].State; g.Commits > 0 && state != "" && state != "Empty" && state != "Dead" {
				g.note(noteActive)
			}
			if err := c.carryGroup(ctx, g, theirs[name], ours[name], ends, finished); err != nil {
				return err
			}
			return c.withdraw(ctx, g, theirs[name], ours[name], finished)
		})
	}
	err = committing.Wait()
	return slices.DeleteFunc(groups, func(g Group) bool { return g.Commits == 0 && g.Notes == nil }), err
}

func (c *commitCarrier) theirs(ctx context.Context, groups []string, places map[place]int64) (map[string]map[place]kadm.Offset, error) {
	if c.stable {
		ctx = kadm.RequireStable(ctx)
	}
	return c.source.commits(ctx, groups, places)
}

func (g *Group) note(text string) {
	if at, has := slices.BinarySearch(g.Notes, text); !has {
		g.Notes = slices.Insert(g.Notes, at, text)
	}
}

// carryGroup moves a commit back only if it is the importer's own. Any other is from consumers that have moved, and would repeat events.
// After the cutover it moves no other forward either: someone has rewound that group, and it would skip events.
func (c *commitCarrier) carryGroup(ctx context.Context, g *Group, theirs, ours map[place]kadm.Offset, ends map[place]int64, finished map[string]bool) error {
	var changes kadm.Offsets
	for at, commit := range theirs {
		if commit.LeaderEpoch = format.ImportedCommit; commit.At > ends[at] { // the source's epochs mean nothing here
			commit.At = ends[at]
			g.note(noteBeyond)
		}
		has, exists := ours[at]
		foreign := exists && has.LeaderEpoch != format.ImportedCommit
		switch {
		case exists && has.At == commit.At && has.Metadata == commit.Metadata:
		case foreign && has.At > commit.At:
			g.note(noteAhead)
		case foreign && finished[at.topic]:
			if has.At < commit.At {
				g.note(noteBehind)
			}
		default:
			changes.Add(commit)
		}
	}
	switch err := c.target.commit(ctx, g.Name, changes); {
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

// withdraw deletes the importer's own commits that the source no longer has, as after a group is deleted to make it read again.
// It leaves those of a topic that has been cut over, or in which the group has committed here: the source is then only being tidied.
func (c *commitCarrier) withdraw(ctx context.Context, g *Group, theirs, ours map[place]kadm.Offset, finished map[string]bool) error {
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
		return nil
	}
	// A listing leaves out the groups that this user may not see, and another run may have copied a newer commit since.
	now, err := c.theirs(ctx, []string{g.Name}, stale)
	if errors.Is(err, kerr.GroupAuthorizationFailed) {
		g.note(noteStale)
		return nil
	} else if err != nil {
		return err
	}
	var gone kadm.TopicsSet
	for at := range stale {
		if _, kept := now[g.Name][at]; !kept {
			gone.Add(at.topic, at.index)
		}
	}
	deleted, err := kadm.NewClient(c.target.Client).DeleteOffsets(ctx, g.Name, gone)
	switch err = cmp.Or(err, deleted.Error()); {
	case errors.Is(err, kerr.GroupSubscribedToTopic), errors.Is(err, kerr.NonEmptyGroup):
		g.note(noteMoved)
	case !errors.Is(err, kerr.GroupIDNotFound):
		return c.target.groupFailure(g.Name, err)
	}
	return nil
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
