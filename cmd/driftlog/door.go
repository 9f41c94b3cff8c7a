package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"driftlog/internal/door"
	"driftlog/internal/tools/cli"
)

func doorCommand() *cobra.Command {
	var config door.Config
	var logger func() *slog.Logger
	cmd := &cobra.Command{
		Use:   "door",
		Short: "Run a door, which leads clients to living nodes",
		Long: `Run a door: a relay beside the clients, which they bootstrap from. They see fixed brokers
at its address and the 255 ports after it, and never a node. When a node fails, the door
resets its connections, and leads the next ones elsewhere. It needs no access to the bucket.`,
		Example: "  driftlog door --listen 0.0.0.0:9092 --nodes nodes.example.com:9095",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.Logger = logger()
			return door.Run(cmd.Context(), config)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.Listen, "listen", cli.DefaultBroker, "where clients bootstrap; the 255 ports after it are used too")
	flags.StringSliceVar(&config.Nodes, "nodes", nil, "nodes' --door-listen addresses, or names that lead to some of them, as `HOST:PORT,...`")
	flags.StringVar(&config.Advertise, "advertise", "", "what clients are told, as HOST:PORT (default: the address that each dialled)")
	flags.StringVar(&config.Zone, "zone", "", "this door's availability zone, whose nodes it prefers")
	flags.StringVar(&config.HTTP, "http", "", "where to serve /healthz, /readyz and /metrics (default: nowhere)")
	flags.IntVar(&config.MaxConnections, "max-connections", 0, "the most clients' connections (default as many as open files allow)")
	flags.IntVar(&config.LanesPerBroker, "lanes-per-broker", 1, "up to 4, for fewer connections to a large cluster; only for a door that no consumers use")
	flags.IPVar(&config.Source, "source", nil, "for tests: the address from which to dial nodes")
	flags.Lookup("source").Hidden = true
	logger = addLogFlags(cmd)
	return cmd
}
