package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/textio"
	"driftlog/internal/tools/localstore"
)

const storeHelp = `Run the local store: an imitation of S3 that is slow, and fails on request.

Any S3 client can use it with path-style requests and any credentials. A client is known by its
access key id. Counters and faults are under /_admin/, for one client or all:

  curl localhost:9000/_admin/stats
  curl -X PUT 'localhost:9000/_admin/faults?client=node-1' -d '{"outage": "hang"}'
  curl -X PUT localhost:9000/_admin/faults -d '{"tail_share": 0.01, "tail_delay": "500ms..2s"}'
  curl -X DELETE localhost:9000/_admin/faults

For more than one machine can carry, run a store on each of several, and beside every client one
with --parts, which holds nothing and sends each key to its part.`

func storeCommand() *cobra.Command {
	config := localstore.Config{Latency: localstore.DefaultLatency}
	var listen string
	var secure storeTLS
	var inMemory bool
	var parts, apartParts []string
	var apart string
	cmd := &cobra.Command{
		Use:     "store",
		Short:   "Run the local store, an imitation of S3",
		Example: "  driftlog store --dir objects --latency 30ms..150ms",
		Long:    storeHelp,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(parts) > 0 {
				return runStoreRouter(cmd, listen, parts, apart, apartParts)
			}
			if inMemory == (config.Dir != "") {
				return errors.New("say where objects go: either --dir DIR or --in-memory")
			}
			return runStore(cmd, listen, secure, config)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&listen, "listen", "127.0.0.1:9000", "the address to serve on")
	flags.StringVar(&secure.listen, "tls-listen", "", "serve HTTPS too, on this address")
	flags.StringVar(&secure.file, "tls-cert", "", "a file with the certificate for that, and its key")
	flags.StringVar(&config.Dir, "dir", "", "keep objects in this directory")
	flags.BoolVar(&inMemory, "in-memory", false, "keep objects in memory, for benchmarks")
	flags.StringSliceVar(&parts, "parts", nil, "keep nothing, and spread keys over the stores at these endpoints")
	flags.StringVar(&apart, "apart", "", "with --parts: send keys with this prefix to --apart-parts instead")
	flags.StringSliceVar(&apartParts, "apart-parts", nil, "see --apart")
	flags.Var(&config.Latency, "latency", "the time that a request takes")
	flags.StringSliceVar(&config.Buckets, "bucket", []string{localstore.DefaultBucket}, "buckets that exist from the start")
	flags.BoolVar(&config.StrictBuckets, "strict-buckets", false, "answer NoSuchBucket, rather than make a bucket on first use")
	flags.StringVar(&config.AccessKey, "access-key", "", "refuse access key ids that do not begin with this")
	flags.DurationVar(&config.ClockSkew, "clock-skew", 0, "run the store's clock this far ahead")
	flags.StringVar(&config.CopyDir, "copy-dir", "", "for tests: leave a copy of each object in this directory as it is stored")
	flags.StringVar(&config.CopyKeys, "copy-keys", "", "with --copy-dir: copy only objects with this in their keys")
	flags.Uint64Var(&config.Seed, "seed", 1, "the seed of latencies and faults")
	addStoreFaultFlags(flags, &config.Faults)
	return cmd
}

func addStoreFaultFlags(flags *pflag.FlagSet, f *localstore.Faults) {
	f.TailDelay = localstore.Span{Min: 500 * time.Millisecond, Max: 2 * time.Second}
	f.LateWriteDelay = localstore.Span{Min: time.Second, Max: 20 * time.Second}
	flags.Float64Var(&f.TransferMBps, "transfer-mbps", 0, "add the time that a body takes at this many MB/s")
	flags.Float64Var(&f.TailShare, "tail-share", 0, "the share of requests, from 0 to 1, that take --tail-delay longer")
	flags.Float64Var(&f.InStepShare, "in-step-share", 0, "the share of conditional writes that are as slow as one to their key that is under way")
	flags.Float64Var(&f.OverlapConflictShare, "overlap-conflict-share", 0, "the share of conditional writes that get 409 if one to their key is under way")
	flags.Var(&f.TailDelay, "tail-delay", "see --tail-share")
	flags.Float64Var(&f.RateLimit, "rate-limit", 0, "answer 503 SlowDown beyond this many requests a second")
	flags.Float64Var(&f.KeyWriteRate, "key-write-rate", 0, "answer 429 beyond this many writes a second to one key; Google takes 1")
	flags.Float64Var(&f.ConflictShare, "conflict-share", 0, "the share of conditional writes that get 409")
	flags.Float64Var(&f.ErrorBeforeShare, "error-before-share", 0, "the share that get 500, and are not applied")
	flags.Float64Var(&f.ErrorAfterShare, "error-after-share", 0, "the share that are applied, and get 500")
	flags.Float64Var(&f.LostAnswerShare, "lost-answer-share", 0, "the share that are applied, and have their connection reset")
	flags.Float64Var(&f.SilentShare, "silent-share", 0, "the share that are applied, and never answered")
	flags.Float64Var(&f.LateWriteShare, "late-write-share", 0, "the share of writes that fail, and land --late-write-delay later")
	flags.Var(&f.LateWriteDelay, "late-write-delay", "see --late-write-share")
	flags.Float64Var(&f.DamagedBodyShare, "damaged-body-share", 0, "the share of puts that have one bit flipped on their way")
	flags.StringVar((*string)(&f.Outage), "outage", "", `start out of reach: "hang" or "reset"`)
}

// storeTLS is a second address, so that counters and faults need no certificate.
type storeTLS struct{ listen, file string }

func (s storeTLS) serve(ctx context.Context, server *localstore.Server) error {
	if s.listen == "" {
		return nil
	}
	pair, err := textio.LoadKeyPair(s.file, s.file)
	if err != nil {
		return fmt.Errorf("--tls-cert: %w", err)
	}
	listener, err := tls.Listen("tcp", s.listen, &tls.Config{Certificates: []tls.Certificate{pair}})
	if err != nil {
		return fmt.Errorf("%w; choose another address with --tls-listen", err)
	}
	return server.Serve(ctx, listener)
}

func runStore(cmd *cobra.Command, listen string, secure storeTLS, config localstore.Config) error {
	server, err := localstore.New(config)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return errors.Join(fmt.Errorf("%w; choose another address with --listen", err), server.Close())
	}
	fmt.Fprintf(cmd.OutOrStdout(), "The local store is at http://%s, with %d objects and a latency of %s.\n",
		listener.Addr(), server.Stats().Objects, config.Latency)
	serving, ctx := errgroup.WithContext(cmd.Context())
	serving.Go(func() error { return server.Serve(ctx, listener) })
	serving.Go(func() error { return secure.serve(ctx, server) })
	return errors.Join(serving.Wait(), server.Close())
}

func runStoreRouter(cmd *cobra.Command, listen string, parts []string, apart string, apartParts []string) error {
	router, err := localstore.NewRouter(parts)
	if err != nil {
		return fmt.Errorf("--parts: %w", err)
	}
	if apart != "" {
		if err := router.KeepApart(apart, apartParts); err != nil {
			return fmt.Errorf("--apart-parts: %w", err)
		}
	}
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return fmt.Errorf("%w; choose another address with --listen", err)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "The local store is at http://%s, in %d parts.\n", listener.Addr(), len(parts))
	return router.Serve(cmd.Context(), listener)
}
