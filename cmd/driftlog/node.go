package main

import (
	"log/slog"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"driftlog/internal/auth"
	"driftlog/internal/batch"
	"driftlog/internal/cluster/placement"
	"driftlog/internal/console"
	"driftlog/internal/log/lane"
	"driftlog/internal/node"
	"driftlog/internal/tools/cli"
)

func nodeCommand() *cobra.Command {
	config := node.Config{Limits: lane.DefaultLimits, MemoryBytes: 2 << 30, Console: console.New}
	var logLevel slog.Level
	var logJSON bool
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node",
		Long: `Run one node. Nodes that are given the same --store find each other through it, and
need nothing else: no id, no seed list, no disk. Credentials come from the usual AWS chain.`,
		Example: "  driftlog node --store s3://my-bucket/driftlog --listen 0.0.0.0:9092 --http 0.0.0.0:8080 --allow-open",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options := &slog.HandlerOptions{Level: logLevel}
			config.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), options))
			if logJSON {
				config.Logger = slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), options))
			}
			if config.MemoryBytes >= node.MinMemoryBytes {
				debug.SetMemoryLimit(config.HeapBytes())
			}
			batch.LimitInflation(config.InflationBytes())
			return node.Run(cmd.Context(), config, node.ThisMachine())
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	addNodeFlags(flags, &config)
	addSecurityFlags(flags, &config.Security)
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	flags.BoolVar(&logJSON, "log-json", false, "log one JSON object a line")
	flags.BoolVar(&config.Profiling, "pprof", false, "serve Go's profiles under /debug/pprof/")
	return cmd
}

func addNodeFlags(flags *pflag.FlagSet, config *node.Config) {
	flags.StringVar(&config.Store, "store", "", storeUsage)
	flags.StringVar(&config.S3Endpoint, "s3-endpoint", "", endpointUsage)
	flags.StringVar(&config.Listen, "listen", cli.DefaultBroker, "where to serve Kafka's protocol")
	flags.BoolVar(&config.Security.AllowOpen, "allow-open", false, "without --sasl or --tls-client-ca, let --listen and --http be beyond loopback: all who reach them have full access")
	flags.StringVar(&config.Advertise, "advertise", "", "what clients are told, if not --listen")
	flags.StringVar(&config.PeerListen, "peer-listen", "", "where to serve other nodes (default: a free port on --listen's host)")
	flags.StringVar(&config.PeerAdvertise, "peer-advertise", "", "what other nodes are told, if not --peer-listen")
	flags.StringVar(&config.HTTP, "http", "", "where to serve the console, /healthz, /readyz and /metrics (default: nowhere)")
	flags.Var((*cli.ByteSize)(&config.MemoryBytes), "memory", "resident memory stays under this")
	flags.StringVar(&config.Bootstrap, "bootstrap", "",
		"a name or load balancer that outlives the nodes, as HOST:PORT; clients that forget their seeds are told of it")
	flags.BoolVar(&config.HealthyBootstrap, "healthy-bootstrap", false,
		"clients bootstrap from a name that drops a silent node within a second, so Java producers may be sent back to it")
	flags.StringVar(&config.Zone, "zone", "",
		"this node's availability zone; readers that name it as their rack are served within it")
	flags.DurationVar(&config.Limits.FlushInterval, "flush-interval", config.Limits.FlushInterval,
		"the time between a lane's puts: shorter acknowledges sooner and costs more")
	flags.IntVar(&config.Limits.Window, "flush-window", config.Limits.Window, "how many of a lane's puts may be in flight; leave it alone, except to experiment")
	flags.IntVar(&config.Limits.SavedFlushes, "flush-savings", config.Limits.SavedFlushes,
		"how many flushes a quiet lane saves up, to make without waiting")
	config.LaneLoadBytes = placement.DefaultLaneLoad
	flags.Var((*cli.ByteSize)(&config.LaneLoadBytes), "lane-load", "the load a second, in bytes plus 1 KiB a batch, that is worth a lane; 0 for a lane a node")
	flags.Lookup("lane-load").Hidden = true
	flags.IntVar(&config.FirstLanes, "first-lanes", 0, "the most lanes that a new cluster begins with (default as many as it may have)")
	flags.Lookup("first-lanes").Hidden = true
	flags.DurationVar(&config.RetireAfter, "retire-after", 0, "how long a peak of load keeps its lanes (default 2m)")
	flags.Lookup("retire-after").Hidden = true
	flags.IntVar(&config.MaxConnections, "max-connections", 0, "the most clients' connections (default as many as files and memory allow)")
	flags.Lookup("max-connections").Hidden = true
	flags.Var(&config.Twins, "twins", "when to send a request to the store a second time: none, late, always (a busy lane's flushes at once, and half as many), or auto (always while the store has stragglers, else late); the last two also send flushes three times while a consumer waits on its commits")
	flags.DurationVar(&config.Limits.Spills.IdleFor, "producer-expiry", config.Limits.Spills.IdleFor,
		"how long an idle producer is kept in memory; after that its next append waits for a read from the store")
}

func addSecurityFlags(flags *pflag.FlagSet, s *node.Security) {
	flags.StringVar(&s.TLS.Cert, "tls-cert", "", "serve Kafka's protocol over TLS with this PEM certificate, reloaded when it changes")
	flags.StringVar(&s.TLS.Key, "tls-key", "", "the certificate's key")
	flags.StringVar(&s.TLS.ClientCA, "tls-client-ca", "", "authenticate clients by certificates from these CAs, and enforce ACLs")
	flags.BoolVar(&s.HTTPTLS, "http-tls", false, "serve --http over TLS too")
	cli.NeverEmpty(flags, "tls-cert", "tls-client-ca") // which would leave the node open
	flags.Func("sasl", "authenticate clients by password, and enforce ACLs: any of the `mechanisms` scram-sha-512,scram-sha-256,plain", func(list string) error {
		for name := range strings.SplitSeq(list, ",") {
			mechanism, err := auth.ParseMechanism(strings.TrimSpace(name))
			if err != nil {
				return err
			}
			s.Mechanisms = append(s.Mechanisms, mechanism)
		}
		return nil
	})
	flags.Func("super-users", superUsersUsage+`; once the cluster is secured, only "driftlog security set" changes them`, func(list string) error {
		s.SuperUsers = append(s.SuperUsers, splitSuperUsers(list)...)
		return nil
	})
}
