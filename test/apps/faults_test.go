//go:build apps

package apps

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// shortFreeze is long enough for a node to lose its lanes, and so short that its clients still await its answers when it wakes.
const shortFreeze = 4 * time.Second

const (
	// transactionTimeout is the clients' default. One that waits out two requests to a frozen node exceeds it, on Apache Kafka too.
	transactionTimeout = time.Minute
	// longFreeze outlasts every client's timeout for a request. It has to end: each new client may pick the frozen node to start from.
	longFreeze = 70 * time.Second
)

// Every fault strikes while payments flow, and ends with the application having committed all that came before.

func (r *rig) startNodes(down ...node) {
	for _, n := range down {
		r.must(n.Start())
	}
	r.waitForNodes()
}

func (r *rig) waitForNodes() {
	if r.cluster == nil {
		r.waitForReplicas()
		return
	}
	for _, n := range r.nodes {
		r.must(n.WaitReady(r.ctx))
	}
}

// settle returns once every instance of a fragile application has committed work since it was given its partitions.
// To have caught up is not enough: an instance also commits as its partitions are revoked, and another may still be starting.
func (r *rig) settle() {
	for r.fragile {
		members := r.waitForAStableGroup()
		if slices.Equal(members, r.settled) {
			return
		}
		r.catchUp("the group has new members")
		r.settled = members
	}
}

// waitForAStableGroup returns its members' ids.
func (r *rig) waitForAStableGroup() (members []string) {
	var g kadm.DescribedGroup
	r.ask("every instance to have partitions", func(ctx context.Context, admin *kadm.Client) error {
		groups, err := admin.DescribeGroups(ctx, group)
		if g = groups[group]; err == nil && (g.State != "Stable" || len(g.Members) != len(r.instances)) {
			err = fmt.Errorf("the group is %s, with %d members", g.State, len(g.Members))
		}
		return err
	})
	for _, m := range g.Members {
		members = append(members, m.MemberID)
	}
	return members
}

func (r *rig) killEachNode() {
	for _, n := range r.nodes {
		r.settle()
		n.Kill()
		r.catchUp("%s is killed", n.Name)
		r.startNodes(n)
	}
}

func (n node) freezeShortly() {
	n.Pause()
	time.Sleep(shortFreeze)
	n.Resume()
}

func (r *rig) freezeEachNodeShortly() {
	for _, n := range r.nodes {
		r.settle()
		n.freezeShortly()
		r.catchUp("%s was frozen", n.Name)
		r.waitForNodes()
	}
}

// freezeCoordinator wakes the node only once its clients have given up their requests, which it then finds.
func (r *rig) freezeCoordinator() {
	r.settle()
	n := r.coordinator()
	n.Pause()
	defer n.Resume()
	frozen, count := time.Now(), r.soFar()
	for _, i := range r.instances {
		i.lapsed = cmp.Or(i.lapsed, frozen.Add(transactionTimeout))
	}
	r.waitFor("the end of the freeze", func() error {
		if time.Since(frozen) > longFreeze {
			return nil
		}
		return r.missing(count)
	})
	n.Resume()
	r.freeze.address, r.freeze.from, r.freeze.to = n.address, frozen, time.Now()
	r.thawed = true
	r.catchUp("%s, a coordinator, was frozen for %.0f s", n.Name, time.Since(frozen).Seconds())
	r.thawed = false
	r.waitForNodes()
}

// newSession is the log of the franz-go loop, with the time and the reason.
var newSession = regexp.MustCompile(`(?m)^(.*) starting a new session: (.*)`)

// longTransaction is its log of one that the client's own default would have timed out, with its end and its length.
var longTransaction = regexp.MustCompile(`(?m)^(.*) outlasted the stock timeout: (.*)`)

func (r *rig) loggedAt(stamp string) time.Time {
	at, err := time.ParseInLocation("2006/01/02 15:04:05", stamp, time.Local)
	r.must(err)
	return at
}

func (r *rig) wantTimeoutsOnlyInTheLongFreeze() {
	const retries = 30 * time.Second      // so the freeze has room for two
	const leastRetries = 20 * time.Second // two requests' timeouts, after which there is room for a third
	for _, i := range r.instances {
		said, err := os.ReadFile(i.LogPath)
		r.must(err)
		// An instance that was frozen during a request can time out as it wakes, though the node has long since answered.
		noNodeWasLate := func(found []string) bool {
			at := r.loggedAt(found[1])
			overslept := strings.HasSuffix(found[2], "with its answer waiting") && at.After(i.slept.from) && at.Before(i.slept.to.Add(retries))
			return overslept || strings.Contains(found[2], "connection refused")
		}
		for n, found := range slices.DeleteFunc(newSession.FindAllStringSubmatch(string(said), -1), noNodeWasLate) {
			if at, f := r.loggedAt(found[1]), r.freeze; n >= 2 || at.Before(f.from.Add(leastRetries)) || at.After(f.to.Add(retries)) || !strings.Contains(found[2], f.address+": i/o timeout") {
				r.Errorf("the freeze of %s does not explain this line of %s: %s", f.address, i.Name, found[0])
			}
		}
		for _, found := range longTransaction.FindAllStringSubmatch(string(said), -1) {
			took, err := time.ParseDuration(found[2])
			r.must(err)
			ended := r.loggedAt(found[1])
			if open := (span{ended.Add(-took), ended}); !open.overlaps(r.freeze.span) && !open.overlaps(i.slept) {
				r.Errorf("no freeze explains this line of %s: %s", i.Name, found[0])
			}
		}
	}
}

// delayedWorker is the log of a Connect worker that waited a minute for the frozen node, and so left its group by itself.
// It then takes its former self for another worker, and holds its tasks back for five minutes in case that one returns.
var delayedWorker = regexp.MustCompile(`(?s)due to worker poll timeout has expired.*with rebalance delay: 300000`)

// restartDelayedWorker does so once.
func (r *rig) restartDelayedWorker() {
	worker := r.instances[0]
	if worker.Name != "worker" {
		return
	}
	said, err := os.ReadFile(worker.LogPath)
	if r.must(err); delayedWorker.Match(said) {
		r.shows("connect-worker-delays-its-tasks", "it has joined anew, and has no tasks")
		worker.Kill()
		r.startAfresh(worker)
		r.thawed = false
	}
}

// coordinator is that of an open transaction, or of the group if the application has no transactions.
func (r *rig) coordinator() (found node) {
	r.ask("a coordinator", func(ctx context.Context, admin *kadm.Client) error {
		listed, err := admin.ListTransactions(ctx, nil, nil)
		if err != nil {
			return err
		}
		coordinators := admin.FindGroupCoordinators(ctx, group)
		if len(listed) > 0 {
			open := slices.DeleteFunc(listed.Sorted(), func(t kadm.ListedTransaction) bool { return t.State != "Ongoing" })
			if len(open) == 0 {
				return errors.New("no transaction is open")
			}
			coordinators = admin.FindTxnCoordinators(ctx, open[0].TxnID)
		}
		for _, c := range coordinators {
			if i := slices.Index(r.brokers(), fmt.Sprintf("%s:%d", c.Host, c.Port)); i >= 0 {
				found = r.nodes[i]
				return nil
			}
		}
		return fmt.Errorf("it is none of the nodes: %v", coordinators)
	})
	return found
}

// freezeInstance makes a zombie, which wakes in the middle of work that another instance has since done.
func (r *rig) freezeInstance() {
	r.waitForAStableGroup()
	r.catchUp("the group is stable")
	sleeper := r.instances[0]
	sleeper.slept.from = time.Now()
	sleeper.Pause()
	r.catchUp("%s is frozen", sleeper.Name)
	sleeper.lapsed, sleeper.slept.to = time.Now(), time.Now()
	sleeper.Resume()
	r.catchUp("it has woken")
}

// killEverything leaves only the bucket, and for Flink its checkpoints.
func (r *rig) killEverything() {
	for _, i := range r.instances {
		i.Kill()
	}
	for _, n := range r.nodes {
		n.Kill()
	}
	instances := r.instances
	r.instances = nil
	r.startNodes(r.nodes...)
	r.instances = instances
	for _, i := range r.instances {
		r.startAfresh(i)
	}
	r.catchUp("every process was killed, and local state deleted")
}

func (r *rig) killInstances() {
	for _, i := range r.instances {
		i.Kill()
		r.startAfresh(i)
	}
	r.catchUp("the application was killed, and local state deleted")
}

// hurryCompaction has topics cleaned although they are small.
func (r *rig) hurryCompaction(topics ...string) {
	lag := []kadm.AlterConfig{{Name: "max.compaction.lag.ms", Value: new("5000")}}
	for _, topic := range topics {
		r.ask("a change to "+topic, func(ctx context.Context, admin *kadm.Client) error {
			altered, err := admin.AlterTopicConfigs(ctx, lag, topic)
			if err != nil {
				return err
			}
			return altered[0].Err
		})
	}
}

// waitForCompaction returns once each topic has a gap in its offsets, so that a restore has to read what a pass has written.
func (r *rig) waitForCompaction(topics ...string) {
	for _, topic := range topics {
		r.waitFor(topic+" to be compacted", func() error {
			ctx, cancel := context.WithTimeout(r.ctx, 3*time.Second)
			defer cancel()
			client := r.connect(kgo.ConsumeTopics(topic), kgo.KeepControlRecords())
			defer client.Close()
			for due := map[int32]int64{}; ctx.Err() == nil; {
				for event := range client.PollFetches(ctx).RecordsAll() {
					if event.Offset > due[event.Partition] {
						return nil
					}
					due[event.Partition]++
				}
			}
			return errors.New("its offsets are dense")
		})
		r.note("%s is compacted", topic)
	}
}

// waitForTransactionsToEnd fails if one hangs. It returns where the topic ends.
func (r *rig) waitForTransactionsToEnd(topic string) (ends kadm.ListedOffsets) {
	r.ask("every transaction to end", func(ctx context.Context, admin *kadm.Client) error {
		stable, stableErr := admin.ListCommittedOffsets(ctx, topic)
		var err error
		ends, err = admin.ListEndOffsets(ctx, topic)
		err = cmp.Or(err, stableErr, ends.Error(), stable.Error())
		for p, end := range ends[topic] {
			if at := stable[topic][p].Offset; err == nil && at != end.Offset {
				err = fmt.Errorf("%s/%d is stable to %d, and ends at %d", topic, p, at, end.Offset)
			}
		}
		return err
	})
	return ends
}
