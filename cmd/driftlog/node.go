package main

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"driftlog/internal/auth"
	"driftlog/internal/batch"
	"driftlog/internal/cluster/placement"
	"driftlog/internal/console"
	"driftlog/internal/log/budget"
	"driftlog/internal/log/lane"
	"driftlog/internal/monitor"
	"driftlog/internal/node"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/cli"
)

// maxPutPrice stands for a flush in about half a second.
const maxPutPrice = 100

func nodeCommand() *cobra.Command {
	config := node.Config{Limits: lane.DefaultLimits, MemoryBytes: 2 << 30, Chains: chains}
	var logger func() *slog.Logger
	putPrice := budget.AmazonPutPrice
	config.Console = func(source monitor.Source) http.Handler {
		source.Discount = 1 - putPrice/budget.AmazonPutPrice
		return console.New(source)
	}
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node",
		Long: `Run one node. Nodes that are given the same --store find each other through it, and
need nothing else: no id, no seed list, no disk. Credentials come from the cloud's usual chain.`,
		Example: "  driftlog node --store s3://my-bucket/driftlog --listen 0.0.0.0:9092 --http 0.0.0.0:8080 --allow-open",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.Logger, config.Twins = logger(), driver.TwinsFor(config.Store, config.Twins)
			if !(putPrice >= 0 && putPrice <= maxPutPrice) {
				return fmt.Errorf("--put-price is in dollars for a million puts, from 0 to %d", maxPutPrice)
			} else if !cmd.Flags().Changed("flush-interval") {
				config.Limits.FlushInterval, config.FollowsStore = budget.IntervalAt(putPrice), true
			}
			if config.MemoryBytes >= node.MinMemoryBytes {
				adviseHugePages(config.HeapBytes())
				debug.SetMemoryLimit(config.HeapBytes())
			}
			batch.LimitInflation(config.InflationBytes())
			return node.Run(cmd.Context(), config, node.ThisMachine())
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	addNodeFlags(flags, &config, &putPrice)
	addSecurityFlags(flags, &config.Security)
	logger = addLogFlags(cmd)
	flags.BoolVar(&config.Profiling, "pprof", false, "serve Go's profiles under /debug/pprof/")
	return cmd
}

func addNodeFlags(flags *pflag.FlagSet, config *node.Config, putPrice *float64) {
	flags.StringVar(&config.Store, "store", "", storeUsage)
	addReachFlags(flags, &config.S3Endpoint, &config.S3KMSKey)
	flags.StringVar(&config.Listen, "listen", cli.DefaultBroker, "where to serve Kafka's protocol")
	flags.BoolVar(&config.Security.AllowOpen, "allow-open", false, "without --sasl or --tls-client-ca, let --listen and --http be beyond loopback: all who reach them have full access")
	flags.StringVar(&config.Advertise, "advertise", "", "what clients are told, if not --listen")
	flags.StringVar(&config.PeerListen, "peer-listen", "", "where to serve other nodes (default: a free port on --listen's host)")
	flags.StringVar(&config.PeerAdvertise, "peer-advertise", "", "what other nodes are told, if not --peer-listen")
	flags.StringVar(&config.DoorListen, "door-listen", "", "where to serve doors and their clients (default: nowhere)")
	flags.StringVar(&config.DoorAdvertise, "door-advertise", "", "what doors are told, if not --door-listen")
	flags.Func("door-trusted", "the `networks` whose doors are believed about their clients' addresses, as 10.0.0.0/8,... (default: none)", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			network, err := netip.ParsePrefix(strings.TrimSpace(text))
			if err != nil {
				return fmt.Errorf("%q is not a network such as 10.1.0.0/16, or 10.1.2.3/32 for one address", text)
			}
			config.DoorTrusted = append(config.DoorTrusted, network)
		}
		return nil
	})
	flags.StringVar(&config.HTTP, "http", "", "where to serve the console, /healthz, /readyz and /metrics (default: nowhere)")
	flags.Var((*cli.ByteSize)(&config.MemoryBytes), "memory", "resident memory stays under this")
	flags.StringVar(&config.Bootstrap, "bootstrap", "",
		"a name or load balancer that outlives the nodes, as HOST:PORT; clients that forget their seeds are told of it")
	flags.BoolVar(&config.HealthyBootstrap, "healthy-bootstrap", false,
		"clients bootstrap from a name that drops a silent node within a second, so Java producers may be sent back to it")
	flags.StringVar(&config.Zone, "zone", "",
		"this node's availability zone; readers that name it as their rack are served within it")
	flags.Float64Var(putPrice, "put-price", *putPrice,
		"what the store charges for a million puts, in `dollars`; nodes make more of cheaper ones, and acknowledge sooner if the store is fast; 0 for a store of your own")
	flags.DurationVar(&config.Limits.FlushInterval, "flush-interval", config.Limits.FlushInterval,
		"the time between a lane's puts, in place of what --put-price makes it: shorter acknowledges sooner and costs more")
	flags.IntVar(&config.Limits.Window, "flush-window", config.Limits.Window, "how many of a lane's puts may be in flight; leave it alone, except to experiment")
	flags.IntVar(&config.Limits.SavedFlushes, "flush-savings", config.Limits.SavedFlushes,
		"how many flushes a quiet lane saves up, to make without waiting")
	config.LaneLoadBytes = placement.DefaultLaneLoad
	flags.Var((*cli.ByteSize)(&config.LaneLoadBytes), "lane-load", "the load a second, in bytes plus 1 KiB a batch, that is worth a lane; 0 for a lane a node")
	flags.Lookup("lane-load").Hidden = true
	flags.Var((*cli.ByteSize)(&config.Limits.Link), "link-rate", "for a scaled-down cluster: the bytes a second of each node's link, if under 500MB; packs, cuts and lanes' loads shrink with it")
	flags.Lookup("link-rate").Hidden = true
	flags.IntVar(&config.FirstLanes, "first-lanes", 0, "how many lanes a new cluster begins with, one a node at most (default by its size)")
	flags.Lookup("first-lanes").Hidden = true
	flags.DurationVar(&config.RetireAfter, "retire-after", 0, "how long a peak of load keeps its lanes (default 2m)")
	flags.Lookup("retire-after").Hidden = true
	flags.IntVar(&config.MaxConnections, "max-connections", 0, "the most clients' connections (default as many as files and memory allow)")
	flags.Lookup("max-connections").Hidden = true
	flags.Var(&config.Twins, "twins", "when to send a request to the store more than once: none, late (only when the first is), auto (also as many copies of a flush at once as make acks quickest for the same bill), or always (at least two copies of a busy lane's flushes)")
	flags.DurationVar(&config.Limits.Spills.IdleFor, "producer-expiry", config.Limits.Spills.IdleFor,
		"how long an idle producer is kept in memory; after that its next append waits for a read from the store")
}

func addSecurityFlags(flags *pflag.FlagSet, s *node.Security) {
	flags.StringVar(&s.TLS.Cert, "tls-cert", "", "serve Kafka's protocol over TLS with this PEM certificate, reloaded when it changes")
	flags.StringVar(&s.TLS.Key, "tls-key", "", "the certificate's key")
	flags.StringVar(&s.TLS.ClientCA, "tls-client-ca", "", "authenticate clients by certificates from these CAs, and enforce ACLs")
	flags.BoolVar(&s.HTTPTLS, "http-tls", false, "serve --http over TLS too")
	cli.NeverEmpty(flags, "tls-cert", "tls-client-ca") // which would leave the node open
	flags.Func("sasl", "authenticate clients by password or token, and enforce ACLs: any of the `mechanisms` scram-sha-512,scram-sha-256,plain,oauthbearer", func(list string) error {
		for name := range strings.SplitSeq(list, ",") {
			mechanism, err := auth.ParseMechanism(strings.TrimSpace(name))
			if err != nil {
				return err
			}
			s.Mechanisms = append(s.Mechanisms, mechanism)
		}
		return nil
	})
	flags.StringVar(&s.OIDC.Issuer, "oidc-issuer", "", "for oauthbearer, the provider's `URL`, exactly as in its tokens")
	flags.StringSliceVar(&s.OIDC.Audiences, "oidc-audience", nil, "a token must be for one of these `audiences`, or if it names none, have one of them as its client_id")
	flags.StringVar(&s.OIDC.UserClaim, "oidc-user-claim", "", "the `claim` that names the user (default sub)")
	flags.StringVar(&s.OIDC.KeysURL, "oidc-keys", "", "the `URL` of the provider's keys (default: as the issuer says)")
	flags.StringVar(&s.OIDCCA, "oidc-ca", "", "for the provider, trust the CAs in this PEM `file`, and not the system's")
	flags.Func("super-users", superUsersUsage+`; once the cluster is secured, only "driftlog security set" changes them`, func(list string) error {
		s.SuperUsers = append(s.SuperUsers, splitSuperUsers(list)...)
		return nil
	})
}
