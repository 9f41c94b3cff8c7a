package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

const parentPoll = 200 * time.Millisecond

func devCommand() *cobra.Command {
	config := localcluster.Config{Latency: localstore.DefaultLatency}
	var withDemo bool
	cmd := &cobra.Command{
		Use:   "dev [flags] [-- node flags]",
		Short: "Run the local store, a few nodes and a door on this machine",
		Long: `Run the local store, a few nodes and a door on this machine, each as a process of its own.

A process that dies is started again. Ctrl-C stops them all, and the data stays in --dir.`,
		Example: "  driftlog dev --demo\n  driftlog dev --nodes 5 --latency 5ms..20ms -- --memory 512MiB",
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q; flags for the nodes go after --", args[0])
			}
			if config.Nodes < 1 {
				return errors.New("--nodes must be 1 or more")
			}
			config.Node.Flags = args
			return runDev(cmd, config, withDemo)
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&withDemo, "demo", false, "add payment traffic, two groups, and ways to kill and freeze nodes")
	flags.IntVar(&config.Nodes, "nodes", 3, "how many nodes to run")
	flags.StringVar(&config.Dir, "dir", "driftlog-data", "where the store's objects and the processes' logs go")
	flags.Var(&config.Latency, "latency", "the time that a request to the store takes")
	flags.IntVar(&config.KafkaPort, "port", 9092, "where clients bootstrap; the door uses the 255 ports after it too; 0 for free ports")
	flags.BoolVar(&config.Door, "door", true, "with --door=false clients connect to the nodes, whose ports count up from --port")
	flags.IntVar(&config.HTTPPort, "http-port", 0, "the first node's HTTP port, which the others count up from (default: free ports)")
	flags.IntVar(&config.StorePort, "store-port", 0, "the store's port (default: a free one)")
	return cmd
}

func runDev(cmd *cobra.Command, config localcluster.Config, withDemo bool) error {
	out := cmd.OutOrStdout()
	ctx, cancel := context.WithCancel(cmd.Context())
	defer cancel()
	if underGoRun() {
		go whenParentEnds(cancel)
	}
	fmt.Fprintf(out, "Starting the local store and the nodes in %s ...\n", config.Dir)
	cluster, err := localcluster.Start(ctx, config)
	if errors.Is(err, localcluster.ErrNoDoor) && ctx.Err() == nil { // ports such as 9100 and 9200 are often taken
		fmt.Fprintf(out, "Clients will connect to the nodes, since %v. To have a door, choose other ports, as with --port 19092.\n", err)
		config.Door = false
		cluster, err = localcluster.Start(ctx, config)
	}
	switch {
	case errors.Is(err, localcluster.ErrPortInUse):
		return fmt.Errorf("%w; stop it (another \"driftlog dev\", or Kafka?), or choose other ports, as with --port 19092", err)
	case err != nil && ctx.Err() != nil:
		return nil // Ctrl-C came first
	case err != nil:
		return err
	}
	printDevWelcome(out, cluster, config)
	tasks, ctx := errgroup.WithContext(ctx)
	if withDemo {
		tasks.Go(func() error { return runDemo(ctx, cmd.InOrStdin(), out, cluster) })
	} else {
		printDevSuggestions(out, cluster, config)
	}
	cluster.Supervise(ctx, func(err error) { fmt.Fprintf(out, "%v. Starting it again.\n", err) })
	err = errors.Join(tasks.Wait(), cluster.Stop())
	fmt.Fprintf(out, "\nStopped. The data stays in %s.\n", config.Dir)
	return err
}

func printDevWelcome(out io.Writer, cluster *localcluster.Cluster, config localcluster.Config) {
	nodes := cluster.Nodes()
	fmt.Fprintf(out, "\nDriftlog is ready. Kafka clients connect to %s\n\n", cluster.Seeds()[0])
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	for _, d := range cluster.Doors() {
		fmt.Fprintf(table, "  %s\tpid %d\t%s\thttp://%s/metrics\n", d.Name, d.Pid(), d.KafkaAddr, d.HTTPAddr)
	}
	for _, n := range nodes {
		fmt.Fprintf(table, "  %s\tpid %d\t%s\thttp://%s\n", n.Name, n.Pid(), n.KafkaAddr, n.HTTPAddr)
	}
	fmt.Fprintf(table, "  store\tpid %d\t%s\t%s, %s a request\n", cluster.Store.Pid(), cluster.StoreURL, cluster.StoreEndpoint, config.Latency)
	table.Flush()
}

func printDevSuggestions(out io.Writer, cluster *localcluster.Cluster, config localcluster.Config) {
	nodes := cluster.Nodes()
	program, brokers := os.Args[0], ""
	if underGoRun() {
		program = "go run ./cmd/driftlog"
	}
	if config.KafkaPort != 9092 {
		brokers = " --brokers " + cluster.Seeds()[0]
	}
	fmt.Fprintf(out, `
Try this in another terminal:

  %[1]s topic create payments%[2]s
  echo hello | %[1]s produce payments%[2]s
  %[1]s consume payments%[2]s
  kill -9 %[3]d    # nothing that was acknowledged is lost

Any node serves any partition. Each node's http address is a console of the whole cluster,
which shows each lane's owner and the members of its crew.
An ack takes a round trip to the store, so one producer needs large batches to be fast. Give
kafka-producer-perf-test "--command-property batch.size=262144 linger.ms=25".
Logs are in %[4]s. Ctrl-C stops everything.
`, program, brokers, nodes[len(nodes)-1].Pid(), cluster.LogDir())
}

// underGoRun goes by the directories in which "go run" keeps what it builds.
func underGoRun() bool { return strings.Contains(os.Args[0], "/go-build") }

// whenParentEnds makes up for "go run", which does not pass on the signal that ends it.
func whenParentEnds(then func()) {
	for parent := os.Getppid(); os.Getppid() == parent; {
		time.Sleep(parentPoll)
	}
	then()
}
