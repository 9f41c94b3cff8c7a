package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// A Kafka client retries most failures for ever, and says nothing. This file tells them from a topic that is only quiet.

// watchInterval is how often the command checks that it could read, and how long a check may take.
const watchInterval = 5 * time.Second

// lastingGroupErrors are those that joining again will not cure.
var lastingGroupErrors = []error{kerr.GroupAuthorizationFailed, kerr.TopicAuthorizationFailed, kerr.InvalidGroupID, kerr.InconsistentGroupProtocol}

// judge returns an error that ends the command. Of one that the client gets over, it only warns.
func (c *consumer) judge(failure kgo.FetchError) error {
	_, ofSession := errors.AsType[*kgo.ErrGroupSession](failure.Err)
	switch err := failure.Err; {
	case errors.Is(err, kerr.GroupMaxSizeReached):
		return fmt.Errorf(`the cluster has no room for group %q, or for another member of it; delete unused groups with "driftlog group delete": %w`, c.group, err)
	case ofSession && slices.ContainsFunc(lastingGroupErrors, func(lasting error) bool { return errors.Is(err, lasting) }):
		return fmt.Errorf("group %q: %w", c.group, err)
	case ofSession:
		c.Warn("joining group %q again: %v", c.group, err)
	case failure.Topic != "":
		return topicError(failure.Topic, fmt.Errorf("reading partition %d: %w", failure.Partition, err), "")
	case !errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("reading: %w", err)
	}
	return nil
}

// explainNoRoom rewords the error that a commit gets from a full cluster, since Kafka's text for it speaks of something else.
func explainNoRoom(err error) error {
	if errors.Is(err, kerr.InvalidCommitOffsetSize) {
		return fmt.Errorf(`the cluster has no room for more commits; delete unused groups with "driftlog group delete": %w`, err)
	}
	return err
}

// watch says when an obstacle to reading appears, and when it is gone. It returns an error if a topic is deleted.
func (c *consumer) watch(ctx context.Context, client *kgo.Client) error {
	for last := ""; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(watchInterval):
		}
		obstacle, err := c.findObstacle(ctx, client)
		kind, _, _ := strings.Cut(obstacle, ":") // what follows differs from node to node
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil:
			return err
		case kind != last && obstacle != "":
			c.Warn("%s; still trying", obstacle)
		case kind != last:
			c.Warn("reading again")
		}
		last = kind
	}
}

func (c *consumer) findObstacle(ctx context.Context, client *kgo.Client) (obstacle string, err error) {
	ctx, cancel := context.WithTimeout(ctx, watchInterval)
	defer cancel()
	for _, topic := range c.topics {
		places, err := new(position).resolveOnce(ctx, c.admin, topic, c.chosen[topic])
		if errors.Is(err, errNoTopic) {
			return "", err
		} else if err != nil {
			return fmt.Sprint("the cluster does not answer for ", err), nil
		}
		c.notePartitions(client, places)
	}
	advanced := c.advanced.Swap(false)
	_, generation := client.GroupMetadata()
	switch {
	case advanced:
	case c.group != "" && generation < 0:
		obstacle = fmt.Sprintf("group %q has not admitted this member yet", c.group)
	case c.group != "" && c.assigned.Load() == 0:
		obstacle = fmt.Sprintf("group %q has given this member no partitions", c.group)
	case c.exitAtEnd:
		obstacle = "some events have yet to come, as when a transaction is open or another member has their partition"
	}
	return obstacle, nil
}

// notePartitions keeps their starts, and reads from there those that have been added to a topic. A group adds them itself.
func (c *consumer) notePartitions(client *kgo.Client, places []place) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range places {
		c.advanceTo(p.in(), 0).start = p.start
		if _, known := c.starts[p.in()]; !known && c.group == "" {
			c.starts[p.in()] = p.start
			client.AddConsumePartitions(offsetsOf([]place{p}).KOffsets())
		}
	}
}

// countAssigned makes a callback that keeps count of the member's partitions.
func (c *consumer) countAssigned(sign int64) func(context.Context, *kgo.Client, map[string][]int32) {
	return func(_ context.Context, _ *kgo.Client, topics map[string][]int32) {
		c.mu.Lock()
		defer c.mu.Unlock()
		for topic, partitions := range topics {
			c.assigned.Add(sign * int64(len(partitions)))
			for _, partition := range partitions {
				c.advanceTo(topicPartition{topic, partition}, 0).elsewhere = true // one that is given counts once its commit is known
			}
		}
	}
}
