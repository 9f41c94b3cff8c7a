package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/cli"
)

// clientPatience is how long a command retries before it gives up on the cluster.
const clientPatience = 30 * time.Second

// clientFlags are the flags of every command that is a Kafka client.
type clientFlags struct {
	*cli.Printer
	brokers  []string
	security securityFlags
}

func addClientFlags(cmd *cobra.Command) *clientFlags {
	f := &clientFlags{Printer: cli.AddPrinter(cmd)}
	cmd.PersistentFlags().StringSliceVarP(&f.brokers, "brokers", "b", []string{cli.DefaultBroker}, "the Kafka address of any node")
	cli.NeverEmpty(cmd.PersistentFlags(), "brokers")
	f.security.add(cmd.PersistentFlags())
	return f
}

func (f *clientFlags) clientOptions() ([]kgo.Opt, error) {
	security, err := f.security.options()
	all := append(bench.RecommendedOptions(),
		kgo.SeedBrokers(f.brokers...),
		kgo.ClientID("driftlog"),
		// One command may need several round trips to a slow store, and is in no hurry.
		kgo.RequestTimeoutOverhead(10*time.Second),
		kgo.RetryTimeout(clientPatience))
	return append(all, security...), err
}

func (f *clientFlags) newClient(options ...kgo.Opt) (*kgo.Client, error) {
	all, err := f.clientOptions()
	if err != nil {
		return nil, err
	}
	return kgo.NewClient(append(all, options...)...)
}

// connect returns a client that has reached the cluster, so that a wrong address fails at once.
func (f *clientFlags) connect(ctx context.Context, options ...kgo.Opt) (*kgo.Client, error) {
	client, err := f.newClient(options...)
	if err != nil {
		return nil, err
	}
	if err := client.Ping(ctx); err != nil {
		client.Close()
		if advice := f.security.refusalAdvice(err); advice != nil {
			return nil, advice
		}
		if network := new(net.OpError); errors.As(err, &network) {
			err = network.Err
		}
		return nil, fmt.Errorf(`no cluster answers at %s (%w); start one with "driftlog dev", or name one with --brokers`,
			strings.Join(f.brokers, ","), err)
	}
	return client, nil
}

// An adminCall is one run of a command that asks the cluster something and prints the answer.
type adminCall struct {
	*kadm.Client
	*cli.Printer
	kafka *kgo.Client
}

type runFunc = func(*cobra.Command, []string) error

// admin makes a command's RunE.
func (f *clientFlags) admin(run func(ctx context.Context, a adminCall, args []string) error, options ...kgo.Opt) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		client, err := f.connect(cmd.Context(), options...)
		if err != nil {
			return err
		}
		defer client.Close()
		return run(cmd.Context(), adminCall{kadm.NewClient(client), f.Printer, client}, args)
	}
}

// deleteEach makes the RunE of a command that deletes things of one kind by name.
func (f *clientFlags) deleteEach(kind string, remove func(context.Context, *kadm.Client, string) error) runFunc {
	return f.admin(func(ctx context.Context, a adminCall, names []string) error {
		return untilFailure(names, func(name string) error {
			if err := remove(ctx, a.Client, name); err != nil {
				return err
			}
			return a.Deleted(kind, name)
		})
	})
}

// untilFailure acts on each name in turn. Its error says which names it did not get to.
func untilFailure(names []string, act func(name string) error) error {
	for i, name := range names {
		if err := act(name); err != nil && i+1 < len(names) {
			return fmt.Errorf("%w\nNot attempted: %s", err, strings.Join(names[i+1:], " "))
		} else if err != nil {
			return err
		}
	}
	return nil
}

var errNoTopic = errors.New("there is no topic")

// topicError says what to try next. The message is the cluster's own, if it sent one.
func topicError(topic string, err error, message string) error {
	switch {
	case errors.Is(err, kerr.UnknownTopicOrPartition), errors.Is(err, kerr.UnknownTopicID):
		return fmt.Errorf(`%w %q; see "driftlog topic list", or make it with "driftlog topic create %s"`, errNoTopic, topic, topic)
	case errors.Is(err, kerr.TopicAlreadyExists):
		return fmt.Errorf(`topic %q exists already; see "driftlog topic describe %s"`, topic, topic)
	case message != "":
		return fmt.Errorf("topic %q: %s", topic, message)
	}
	return fmt.Errorf("topic %q: %w", topic, err)
}

// findTopic describes a topic, and checks that it has the partitions.
func findTopic(ctx context.Context, admin *kadm.Client, topic string, partitions ...int32) (kadm.TopicDetail, error) {
	topics, err := admin.ListTopicsWithInternal(ctx, topic)
	if err == nil {
		err = topics[topic].Err
	}
	if err != nil {
		return kadm.TopicDetail{}, topicError(topic, err, "")
	}
	detail := topics[topic]
	for _, partition := range partitions {
		if _, ok := detail.Partitions[partition]; !ok {
			return detail, fmt.Errorf(`topic %q has partitions 0 to %d, and no %d; see "driftlog topic add-partitions --help"`,
				topic, len(detail.Partitions)-1, partition)
		}
	}
	return detail, nil
}
