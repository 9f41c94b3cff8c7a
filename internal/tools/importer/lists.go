package importer

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// readLists takes the patterns as people type them, with spaces after the commas.
func (c *Config) readLists() error {
	for _, list := range []*[]string{&c.Topics, &c.Exclude, &c.Groups} {
		*list = slices.Clone(*list)
		for i, pattern := range *list {
			(*list)[i] = strings.TrimSpace(pattern)
			if _, err := path.Match((*list)[i], ""); err != nil {
				return fmt.Errorf("%q: %w", pattern, err)
			}
		}
	}
	return nil
}

func matches(patterns []string, name string) bool {
	plain := func(s string) string { return strings.ReplaceAll(s, "/", "\x00") } // a group's name may have slashes
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		matched, _ := path.Match(plain(pattern), plain(name))
		return matched || pattern == name
	})
}

func unmatched(patterns, names []string) []string {
	return slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return matches([]string{pattern}, name) })
	})
}

// wants takes a name that begins as Kafka's own do only if it is spelled out.
func (im *importer) wants(topic kmsg.MetadataResponseTopic) bool {
	name := *topic.Topic
	return !topic.IsInternal && !matches(im.Exclude, name) &&
		(slices.Contains(im.Topics, name) || !strings.HasPrefix(name, "__") && matches(im.Topics, name))
}

// checkLists reports the entries that match nothing. One among the groups stops a cutover,
// since the group that was meant would start here without its commits.
func (im *importer) checkLists(ctx context.Context) error {
	const syntax = "a pattern has *, ? and [a-z], and is no regular expression"
	resp, err := im.source.metadata(ctx)
	if err != nil {
		return err
	}
	var topics []string
	for _, topic := range resp.Topics {
		topics = append(topics, *topic.Topic)
	}
	groups, err := im.source.allGroups(ctx, im.Groups)
	if im.Follow && lasting(err) {
		im.Warn("the cutover will be refused: %v", err)
		groups, err = im.source.groups(ctx, im.Groups)
	}
	if err != nil {
		return err
	}
	for _, pattern := range unmatched(im.Exclude, topics) {
		im.Warn("the source shows no topic to exclude that matches %q; %s", pattern, syntax)
	}
	for _, pattern := range unmatched(im.Groups, groups.Groups()) {
		switch {
		case pattern == "*": // a source need have no groups
		case im.Follow:
			im.Warn("the source shows no group that matches %q; %s", pattern, syntax)
		default:
			return refuse("the source shows no group that matches %q; %s", pattern, syntax)
		}
	}
	return nil
}
