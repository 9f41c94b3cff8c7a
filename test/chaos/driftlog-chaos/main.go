// Driftlog-chaos is the fault rig: it breaks a cluster under load, and checks every promise.
// It is a program of its own, so that none of it is in the binary that users run.
package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"driftlog/internal/tools/cli"
	"driftlog/internal/tools/localstore"
	"driftlog/test/chaos"
	"driftlog/test/chaos/check"
	"driftlog/test/chaos/history"
	"driftlog/test/known"
)

func main() { cli.Run(rootCommand()) }

func rootCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "driftlog-chaos",
		Short: "Break a local cluster under load, and check every promise",
		Long: `Start a local cluster, put it under load, and kill, pause and cut off its nodes and its store
on a seeded schedule. Then audit it on fresh nodes, and check what the clients sent and got against
each promise in docs/guarantees.md. It exits with 1 if one was broken or not put to the test, and then
keeps the bucket. Ctrl-C ends the faults early, and goes on to the audit.`,
		Example: "  driftlog-chaos --duration 2m\n  driftlog-chaos --seed 7 --duration 1h --clients java,librdkafka",
		Args:    cobra.NoArgs,
	}
	load, cluster := addTimedLoadFlags(cmd), addClusterFlags(cmd, 256<<20, chaos.LaneLoad)
	cmd.Flags().BoolVar(&cluster.Secure, "secure", false, "use TLS, SCRAM and ACLs for every client and probe")
	cmd.Flags().IntVar(&cluster.Zones, "zones", 0, "deal the nodes into so many zones and put the readers in one")
	cmd.Flags().IntVar(&cluster.Doors, "doors", 0, "put so many doors behind one name, send half of the clients through them, and fail them too")
	var plan chaos.Plan
	cmd.Flags().StringSliceVar(&plan.Only, "only", nil, "deal only the episodes with these names, once the opening has put every promise to the test")
	cmd.Flags().DurationVar(&plan.Rest, "rest", 500*time.Millisecond, "the average time between one episode of faults and the next")
	gate, out := addGateFlags(cmd), cli.AddPrinter(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := prepareRun(cmd, load, cluster); err != nil {
			return err
		}
		if err := chaos.Run(cmd.Context(), *load, *cluster, plan, cmd.ErrOrStderr()); err != nil {
			return err
		}
		if err := judge(out, *gate, filepath.Join(load.Dir, chaos.HistoryFile)); err != nil {
			return fmt.Errorf("the run of seed %d failed, and its logs and bucket are in %s:\n%w", load.Seed, load.Dir, err)
		}
		return os.RemoveAll(filepath.Join(load.Dir, "store"))
	}
	cmd.AddCommand(failoverCommand(out), crowdCommand(out), stockCommand(out), recordCommand(out), auditCommand(out), checkCommand(out))
	return cli.Root(cmd)
}

func failoverCommand(out *cli.Printer) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "failover",
		Short: "Measure how long appends stall when a node fails",
		Long: `Fail one node of a local cluster again and again under load, and report the longest gap in acks on
any partition. Then count the takeovers that cuts between nodes, a slow store and busy cores cause.
busy-cpu crowds every core that this command may use. It exits with 1 if any trial misses a
target. test/chaos/README.md explains the report.`,
		Example: "  driftlog-chaos failover --only sigkill,pause --repeats 3",
		Args:    cobra.NoArgs,
	}
	var benchmark chaos.Benchmark
	load, cluster, flags := addLoadFlags(cmd, 10_000), addClusterFlags(cmd, 1<<30, chaos.AmpleLaneLoad), cmd.Flags()
	flags.IntVar(&benchmark.Repeats, "repeats", 10, "how many times to try each")
	flags.StringSliceVar(&benchmark.Only, "only", nil, "some of "+strings.Join(chaos.TrialNames(), ", "))
	flags.BoolVar(&benchmark.Stock, "stock", false, "run each client with its stock settings too")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := prepareRun(cmd, load, cluster); err != nil {
			return err
		}
		report, err := chaos.Failover(cmd.Context(), *load, *cluster, benchmark, cmd.ErrOrStderr())
		return errors.Join(err, out.Print(report, report.Write), report.Err())
	}
	return cmd
}

func crowdCommand(out *cli.Printer) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "crowd",
		Short: "Measure what a failure costs each of many small producers with stock settings",
		Long: `Run a crowd of producers that send 15 events a second each, and a consumer of each kind, all with stock
settings. Fail one node at a time, or with --every one after another, and report each producer's
longest ack. test/chaos/README.md explains the report.`,
		Example: "  driftlog-chaos crowd --only pause,sigkill --clients java,librdkafka\n  driftlog-chaos crowd --nodes 10 --only pause,pause-member --every 2s --repeats 30",
		Args:    cobra.NoArgs,
	}
	var crowd chaos.Crowd
	load, cluster, flags := addLoadFlags(cmd, 0), addClusterFlags(cmd, 256<<20, chaos.AmpleLaneLoad), cmd.Flags()
	flags.Lookup("rate").Hidden = true
	flags.IntVar(&crowd.Repeats, "repeats", 3, "how many times to try each, or with --every how many failures in all")
	flags.StringSliceVar(&crowd.Only, "only", nil, "some of the failures that the failover command has")
	flags.IntVar(&crowd.Franz, "franz", 60, "how many producers use franz-go")
	flags.IntVar(&crowd.Foreign, "foreign", 6, "how many use each of --clients")
	flags.DurationVar(&crowd.Lasting, "lasting", 6*time.Second, "how long a node stays failed")
	flags.DurationVar(&crowd.Every, "every", 0, "fail a node so often, without waiting for the last to come back")
	flags.DurationVar(&crowd.Rest, "rest", 7*time.Second, "the quiet before each trial")
	flags.BoolVar(&crowd.Logs, "logs", false, "keep each client's own log")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := prepareRun(cmd, load, cluster); err != nil {
			return err
		}
		report, err := chaos.FailoverOfCrowd(cmd.Context(), *load, *cluster, crowd, cmd.ErrOrStderr())
		return errors.Join(err, out.Print(report, report.Write))
	}
	return cmd
}

func stockCommand(out *cli.Printer) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stock",
		Short: "Measure what each failure costs stock clients of every library, through a door",
		Long: `Run three producers and a group of two of each library, all with stock settings and on one topic. Fail one
node at a time, and report each library's longest ack, its longest time from an ack until its group had the event,
and its rebalances. Every event is checked, and it exits with 1 if one was failed, lost, repeated or out of order.
test/chaos/README.md explains the report.`,
		Example: "  driftlog-chaos stock --only freeze,kill\n  driftlog-chaos stock --partitions 5000 --members 0 --only replace-all\n  driftlog-chaos stock --doors 0",
		Args:    cobra.NoArgs,
	}
	var stock chaos.Stock
	load, cluster, flags := addLoadFlags(cmd, 15), addClusterFlags(cmd, 1<<30, chaos.AmpleLaneLoad), cmd.Flags()
	flags.Lookup("rate").Usage = "events a second, of each producer"
	flags.Lookup("clients").Usage = "libraries, by their names in test/clients (default: the newest of the six main ones)"
	cluster.Nodes, flags.Lookup("nodes").DefValue = 4, "4"
	flags.IntVar(&cluster.Doors, "doors", 1, "how many doors stand behind one name; 0 for direct clients")
	flags.IntVar(&cluster.Zones, "zones", 0, "deal the nodes into so many zones, from zone-0 on")
	flags.IntVar(&stock.Repeats, "repeats", 1, "how many times to try each")
	flags.StringSliceVar(&stock.Only, "only", nil, "some of "+strings.Join(chaos.StockTrialNames(), ", ")+" (default: the first seven)")
	flags.StringSliceVar(&stock.Victims, "victims", chaos.StockVictims, "which nodes fail")
	flags.DurationVar(&stock.Within, "within", 0, "fail if any wait is longer, or a group rebalances")
	flags.Int32Var(&stock.Partitions, "partitions", 12, "of the topic")
	flags.IntVar(&stock.Producers, "producers", 3, "of each library")
	flags.IntVar(&stock.Members, "members", 2, "of each library's group; 0 for no groups")
	flags.StringToStringVar((*map[string]string)(&stock.Producer), "producer", nil, "settings for every producer, as NAME=VALUE")
	flags.StringToStringVar((*map[string]string)(&stock.Consumer), "consumer", nil, "settings for every consumer, as NAME=VALUE")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := prepareRun(cmd, load, cluster); err != nil {
			return err
		}
		report, err := chaos.FailoverOfStock(cmd.Context(), *load, *cluster, stock, cmd.ErrOrStderr())
		return errors.Join(err, out.Print(report, report.Write), report.Err())
	}
	return cmd
}

func recordCommand(out *cli.Printer) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "record",
		Short: "Run the load alone, on a cluster that something else breaks",
		Long: `Run the load on a cluster that something else breaks, and check what can be without knowing
the faults. They must be over by the end of --duration. Then replace the nodes, and run "driftlog-chaos audit".`,
		Args: cobra.NoArgs,
	}
	load, cluster, gate := addTimedLoadFlags(cmd), addOutsideFlags(cmd), addGateFlags(cmd)
	cmd.Flags().StringSliceVar(&cluster.HTTP, "metrics", nil, "the nodes' --http addresses in the order of --brokers, for takeovers and memory")
	cmd.Flags().Var((*cli.ByteSize)(&cluster.MemoryBytes), "memory", "the nodes' --memory, to hold them to it")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := prepareLoad(cmd, load); err != nil {
			return err
		}
		if err := chaos.Record(cmd.Context(), *load, *cluster); err != nil {
			return err
		}
		return judge(out, *gate, filepath.Join(load.Dir, chaos.HistoryFile))
	}
	return cmd
}

func auditCommand(out *cli.Printer) *cobra.Command {
	cmd := &cobra.Command{Use: "audit HISTORY", Short: "Add what a cluster holds now to a history, and check that", Args: cobra.ExactArgs(1)}
	cluster, gate := addOutsideFlags(cmd), addGateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := chaos.Audit(cmd.Context(), args[0], *cluster); err != nil {
			return err
		}
		return judge(out, *gate, args[0])
	}
	return cmd
}

func checkCommand(out *cli.Printer) *cobra.Command {
	cmd := &cobra.Command{Use: "check HISTORY", Short: "Check a history again", Args: cobra.ExactArgs(1)}
	gate := addGateFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error { return judge(out, *gate, args[0]) }
	return cmd
}

func addGateFlags(cmd *cobra.Command) *check.Gate {
	gate := &check.Gate{}
	cmd.Flags().BoolVar(&gate.SafetyOnly, "safety-only", false, "report every promise, but fail only on those of safety, or if clients do not finish")
	cmd.Flags().BoolVar(&gate.Strict, "strict", false, "fail on the expected failures too, which test/known/bugs lists")
	cmd.Flags().BoolVar(&gate.AllFeatures, "require-all-features", false, "fail unless every feature and TLS were put to the test, but not for the rare cases that need a long run")
	cmd.MarkFlagsMutuallyExclusive("safety-only", "strict")
	return gate
}

func addTimedLoadFlags(cmd *cobra.Command) *chaos.Load {
	load := addLoadFlags(cmd, 1500)
	cmd.Flags().DurationVar(&load.Duration, "duration", 10*time.Minute, "how long the faults go on, not counting the opening that puts every promise to the test, or the crews' episodes")
	cmd.Flags().Func("features", "use some of transactions, compaction and deletion too, apart by commas; deletion needs the other two", func(names string) error {
		for name := range strings.SplitSeq(names, ",") {
			load.Features = append(load.Features, history.Feature(name))
		}
		return nil
	})
	cmd.Flags().BoolVar(&load.Uncapped, "uncapped", false, "cap no franz-go client below KIP-890, and so leave the older transaction protocol to librdkafka")
	return load
}

func addLoadFlags(cmd *cobra.Command, rate float64) *chaos.Load {
	load, flags := &chaos.Load{}, cmd.Flags()
	flags.SortFlags = false
	flags.Uint64Var(&load.Seed, "seed", 0, "fixes the schedule (default: a new one)")
	flags.Float64Var(&load.Rate, "rate", rate, "events a second, on average")
	flags.StringSliceVar(&load.Foreign, "clients", nil, "clients to run beside franz-go: java, librdkafka (needs a checkout)")
	flags.StringVar(&load.Compression, "compression", "", "the main topic's compression.type, with which its batches are merged (default: none)")
	flags.StringVar(&load.Dir, "dir", "", "a new folder for the history and logs (default: a temporary one)")
	return load
}

func addClusterFlags(cmd *cobra.Command, memoryBytes, laneLoadBytes int64) *chaos.Cluster {
	cluster, flags := &chaos.Cluster{MemoryBytes: memoryBytes, LaneLoadBytes: laneLoadBytes, Latency: localstore.DefaultLatency}, cmd.Flags()
	flags.IntVar(&cluster.Nodes, "nodes", 5, "how many nodes run, as a rule")
	flags.Var((*cli.ByteSize)(&cluster.MemoryBytes), "memory", "each node's --memory")
	flags.Var((*cli.ByteSize)(&cluster.LaneLoadBytes), "lane-load", "the load a second that is worth a lane; 0 for a lane a node, and so no crews")
	flags.Var(&cluster.Latency, "latency", "of the store; the time bounds are promised for the default")
	flags.StringVar(&cluster.Binary, "binary", "", "the driftlog program to test (default: the one beside this program)")
	flags.StringVar(&cluster.OlderBinary, "older-binary", "", "an earlier release, which the first nodes run, and a third of later ones")
	flags.StringArrayVar(&cluster.NodeFlags, "node-flag", nil, "a flag for every node, as --node-flag=--log-level=debug (repeatable)")
	return cluster
}

func addOutsideFlags(cmd *cobra.Command) *chaos.Outside {
	cluster := &chaos.Outside{}
	cmd.Flags().StringSliceVarP(&cluster.Brokers, "brokers", "b", []string{cli.DefaultBroker}, "the Kafka address of every node")
	return cluster
}

// prepareRun is prepareLoad for a cluster of our own, whose program it finds first.
func prepareRun(cmd *cobra.Command, load *chaos.Load, cluster *chaos.Cluster) error {
	if cluster.Binary == "" {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		cluster.Binary = filepath.Join(filepath.Dir(self), "driftlog")
	}
	if _, err := exec.LookPath(cluster.Binary); err != nil {
		return fmt.Errorf("no driftlog program to test (%w); run \"make build-chaos\", or name one with --binary", err)
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "testing", cluster.Binary)
	return prepareLoad(cmd, load)
}

// prepareLoad chooses the seed and the folder, if the flags did not, and says what they are.
func prepareLoad(cmd *cobra.Command, load *chaos.Load) (err error) {
	if load.Seed == 0 {
		load.Seed = 1 + rand.Uint64N(1e9)
	}
	if load.Dir == "" {
		if load.Dir, err = os.MkdirTemp("", "driftlog-chaos-"); err != nil {
			return err
		}
	} else if used, _ := os.ReadDir(load.Dir); len(used) > 0 {
		return fmt.Errorf("%s is not empty; give --dir a new folder", load.Dir)
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "seed %d, history in %s\n", load.Seed, filepath.Join(load.Dir, chaos.HistoryFile))
	return nil
}

func judge(out *cli.Printer, gate check.Gate, path string) error {
	report, err := check.History(history.Entries(path))
	if err != nil {
		return err
	}
	report.Gate = gate
	defer nameUntracedBugs(report)
	return errors.Join(out.Print(report, report.Write), report.Err())
}

// nameUntracedBugs points from a miss to an open bug whose cause is not known. That excuses nothing.
func nameUntracedBugs(report *check.Report) {
	name := func(p check.Promise, bug string) {
		if report.Promises[p].Breaches[""] != nil {
			fmt.Fprintln(os.Stderr, known.Beside(fmt.Sprintf("%q was broken for no known cause", p), bug))
		}
	}
	name(check.WithinMemory, "memory-under-http")
	if report.Promises[check.DoorsServe] != nil {
		name(check.DeliveredInTime, "late-in-the-door-run")
	}
}
