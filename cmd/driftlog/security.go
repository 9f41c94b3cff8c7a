package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/tools/cli"
)

type clusterSecurityFlags struct {
	*cli.Printer
	bucket bucketFlags
}

func securityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "security",
		Short: "Show or change what a cluster asks of its nodes, and its super users",
		Long: `Show or change what a cluster asks of its nodes, and its super users.

The first node that is started with --sasl or --tls-client-ca puts its settings in the bucket. From
then on a node with weaker flags does not start, and only this command changes them. It works on
the bucket itself, and needs no node and no login. Nodes see a change within five seconds.`,
	}
	f := &clusterSecurityFlags{Printer: cli.AddPrinter(cmd)}
	f.bucket.add(cmd.PersistentFlags(), storeUsage)
	show := &cobra.Command{
		Use: "show", Short: "Show how clients must log in, and who the super users are", Args: cobra.NoArgs,
		Example: "  driftlog security show --store s3://my-bucket/driftlog",
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.edit(cmd.Context(), toRead, nil) },
	}
	off := &cobra.Command{
		Use: "off", Short: "Let nodes without security flags serve again, until one with them next starts", Args: cobra.NoArgs,
		Example: "  driftlog security off --store s3://my-bucket/driftlog",
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.edit(cmd.Context(), toChange, func(s *format.Security) error {
				*s = format.Security{SuperUsers: s.SuperUsers, ExactSubjects: s.ExactSubjects} // for the nodes that still authenticate
				return nil
			})
		},
	}
	return withSubcommands(cmd, show, securitySetCommand(f), off)
}

func securitySetCommand(f *clusterSecurityFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set",
		Short: "Change the settings that are given; running nodes that are then too open stop serving",
		Example: `  driftlog security set --store s3://my-bucket/driftlog --super-users 'admin;CN=ops'
  driftlog security set --store s3://my-bucket/driftlog --logins password,certificate --require-tls`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	superUsers := flags.String("super-users", "", superUsersUsage)
	logins := flags.StringSlice("logins", nil, "the `ways` in which nodes may let clients log in: any of password, certificate and token")
	requireTLS := flags.Bool("require-tls", false, "nodes must serve Kafka's protocol over TLS")
	exactSubjects := flags.Bool("exact-subjects", false, "grants and super users must name a certificate's subject in its own order, as in any new cluster")
	cli.NeverEmpty(flags, "super-users")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if slices.ContainsFunc(*logins, func(way string) bool { return way != "password" && way != "certificate" && way != "token" }) {
			return errors.New("--logins takes any of password, certificate and token")
		}
		return f.edit(cmd.Context(), toBegin, func(s *format.Security) error {
			was := *s
			if flags.Changed("exact-subjects") {
				s.ExactSubjects = *exactSubjects
			} else if !s.Authenticates() && len(s.SuperUsers) == 0 {
				s.ExactSubjects = true
			}
			if flags.Changed("super-users") {
				s.SuperUsers = auth.Principals(splitSuperUsers(*superUsers))
			}
			if flags.Changed("logins") {
				s.Passwords, s.Certificates = slices.Contains(*logins, "password"), slices.Contains(*logins, "certificate")
				s.Tokens = slices.Contains(*logins, "token")
			}
			if flags.Changed("require-tls") {
				s.TLS = *requireTLS
			}
			if !s.Authenticates() {
				return errors.New(`the cluster would not require authentication: pass --logins, or use "driftlog security off"`)
			}
			return checkByTheWay(flags, was, *s)
		})
	}
	return cmd
}

// checkByTheWay refuses to let anyone in by a variable, in a command that is about another setting. An environment may be from long ago.
func checkByTheWay(flags *pflag.FlagSet, was, is format.Security) (err error) {
	aboutAnother := false
	for _, setting := range []struct {
		flag, effect string
		opens        bool
	}{
		{"super-users", "DRIFTLOG_SUPER_USERS would replace the cluster's super users", len(was.SuperUsers) > 0 && !slices.Equal(is.SuperUsers, was.SuperUsers)},
		{"logins", "DRIFTLOG_LOGINS would add a way to log in", was.Authenticates() && (is.Passwords && !was.Passwords || is.Certificates && !was.Certificates || is.Tokens && !was.Tokens)},
		{"require-tls", "DRIFTLOG_REQUIRE_TLS would let nodes serve without TLS", was.TLS && !is.TLS},
		{"exact-subjects", "DRIFTLOG_EXACT_SUBJECTS would let subjects share their rights", was.ExactSubjects && !is.ExactSubjects},
	} {
		if cli.OnCommandLine(flags, setting.flag) {
			aboutAnother = true
		} else if setting.opens {
			err = fmt.Errorf("%s as well: unset it, or pass --%s", setting.effect, setting.flag)
		}
	}
	if !aboutAnother {
		return nil
	}
	return err
}

// edit changes the cluster's security, unless change is nil, and prints what holds then.
func (f *clusterSecurityFlags) edit(ctx context.Context, use bucketUse, change func(*format.Security) error) error {
	ctx, cancel := context.WithTimeout(ctx, clientPatience)
	defer cancel()
	catalog, err := f.bucket.openCatalog(ctx, use)
	if err == nil {
		err = catalog.Snapshot().WriteVersion().Served() // format 1 has no record of it, whatever its nodes ask of clients
	}
	if err == nil && change != nil {
		err = catalog.ChangeSecurity(ctx, change)
	}
	if err != nil {
		return err
	}
	s := catalog.Snapshot().Policy().Security()
	logins := []string{}
	if s.Passwords {
		logins = append(logins, "password")
	}
	if s.Certificates {
		logins = append(logins, "certificate")
	}
	if s.Tokens {
		logins = append(logins, "token")
	}
	value := map[string]any{"authentication": s.Authenticates(), "logins": logins, "tls": s.TLS, "exact_subjects": s.ExactSubjects, "super_users": append([]string{}, s.SuperUsers...)}
	return f.Print(value, func(w io.Writer) {
		if !s.Authenticates() {
			fmt.Fprintln(w, "The cluster does not require authentication.")
			return
		}
		fmt.Fprintf(w, "clients log in by\t%s\nTLS is required\t%t\nsuper users\t%s\n", strings.Join(logins, " or "), s.TLS, strings.Join(s.SuperUsers, "; "))
		if s.Certificates {
			fmt.Fprintf(w, "exact subjects\t%t\n", s.ExactSubjects)
		}
	})
}

const superUsersUsage = "`users` whom no ACL limits, as 'admin;CN=ops,O=Kestrel'"

func splitSuperUsers(list string) (names []string) {
	for name := range strings.SplitSeq(list, ";") {
		if name = strings.TrimSpace(name); name != "" {
			names = append(names, name)
		}
	}
	return names
}
