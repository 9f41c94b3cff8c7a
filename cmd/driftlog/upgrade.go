package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"driftlog/internal/auth"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/node"
	"driftlog/internal/tools/cli"
)

// An upgrade is what the command found, and what it did.
type upgrade struct {
	WriteVersion format.Version `json:"write_version"`
	Newest       format.Version `json:"newest_version"`
	Raised       bool           `json:"raised"`
	// RecordsSecurity says that the raise makes the security flags the cluster's.
	RecordsSecurity bool        `json:"records_security"`
	Nodes           []nodeBuild `json:"nodes"`
	UntilRaised     []string    `json:"until_raised"`
	Refusal         string      `json:"refusal,omitempty"`

	flagsUnused bool
}

type upgradeFlags struct {
	bucket             bucketFlags
	security           node.Security
	noSecurity, dryRun bool
	// exactSubjects counts only if subjectsChosen.
	exactSubjects, subjectsChosen bool
}

var (
	errSecurityUnknown = errors.New("format 1 does not record whether clients must log in: " +
		"pass the nodes' security flags (--sasl or --tls-client-ca, with any --super-users, --tls-cert and --tls-key), or --no-security if anyone may connect")
	errSubjectsUnchosen = errors.New("a certificate now has the rights of any subject with the same parts in another order: " +
		"write grants and super users as \"openssl x509 -noout -subject -nameopt RFC2253\" prints them and pass --exact-subjects, or pass --exact-subjects=false to keep it so")
	errRaisedOpen = errors.New(`the bucket is past format 1, and its cluster does not require authentication: secure it with "driftlog security set"`)
)

type nodeBuild struct {
	Broker  int32          `json:"broker"`
	Address string         `json:"address"`
	Newest  format.Version `json:"newest_version"`
}

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Raise the cluster's write version to this build's, once every node has it",
		Long: `Raise the cluster's write version to this build's, once every node has it.

Until then, upgraded nodes write only what the old build reads, and you can put that back. Afterwards
you cannot: the write version never falls, and an old build does not start. The command refuses while
a live node is too old. It works on the bucket itself, and needs no login.

This build's nodes do not run on a bucket of format 1, such as release 0.1 made. Stop all its nodes first.
That format does not record how clients log in, so give this command the nodes' security flags, which
become the cluster's, or else --no-security. If it is interrupted, run it again.

A cluster that commit 7108f58 or an earlier one secured matches a certificate's subject in any order.
If it takes certificates, you must say with --exact-subjects whether that is to end. If it takes none, it ends.`,
		Example: `  driftlog upgrade --store s3://my-bucket/driftlog --dry-run
  driftlog upgrade --store s3://my-bucket/driftlog --sasl scram-sha-512 --super-users admin
  driftlog upgrade --store s3://my-bucket/driftlog --no-security`,
		Args: cobra.NoArgs,
	}
	var f upgradeFlags
	f.bucket.add(cmd.Flags(), storeUsage)
	addSecurityFlags(cmd.Flags(), &f.security)
	cmd.Flags().BoolVar(&f.noSecurity, "no-security", false, "raise a bucket of format 1 whose nodes do not authenticate clients")
	cmd.Flags().BoolVar(&f.exactSubjects, "exact-subjects", false, "from now on, grants and super users must name a certificate's subject in its own order")
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "show the versions and whether the raise would be refused, and change nothing")
	out := cli.AddPrinter(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), clientPatience)
		defer cancel()
		f.subjectsChosen = cmd.Flags().Changed("exact-subjects")
		u, err := f.raise(ctx)
		if err == nil {
			err = out.Print(u, u.print)
		}
		if err == nil && u.Refusal != "" {
			err = errors.New(u.Refusal)
		}
		return err
	}
	return cmd
}

func (f upgradeFlags) raise(ctx context.Context) (u upgrade, err error) {
	security, err := f.security.ForCluster()
	if err != nil {
		return u, err
	}
	if f.noSecurity && security.Authenticates() {
		return u, errors.New("--no-security does not go with --sasl or --tls-client-ca")
	}
	catalog, err := f.bucket.openCatalog(ctx, toChange)
	if errors.Is(err, errNoCluster) || err == nil && catalog.Snapshot().Slots() == 0 {
		return u, fmt.Errorf("%w in %s; a new one begins at the newest version", errNoCluster, f.bucket.url)
	} else if err != nil {
		return u, err
	}
	client := catalog.client
	var census roster.Census
	if f.dryRun {
		census, err = roster.PreviewCensus(ctx, client, time.Now)
	} else {
		census, err = roster.TakeCensus(ctx, client)
	}
	if err != nil {
		return u, err
	}
	u = upgrade{WriteVersion: catalog.Snapshot().WriteVersion(), Newest: format.Newest, Nodes: []nodeBuild{}}
	for _, h := range census {
		u.Nodes = append(u.Nodes, nodeBuild{h.Statement.Broker, h.Statement.Address(), h.Build.Newest})
	}
	refusal := census.Allows(u.WriteVersion, u.Newest)
	current := catalog.Snapshot().Policy().Security()
	if !u.WriteVersion.Has(format.SecurityRecord) {
		current = security
		if u.RecordsSecurity = security.Authenticates(); !u.RecordsSecurity && !f.noSecurity {
			refusal = errors.Join(refusal, errSecurityUnknown)
		}
	}
	if u.WriteVersion < u.Newest && current.Certificates && !current.ExactSubjects && !f.subjectsChosen {
		refusal = errors.Join(refusal, errSubjectsUnchosen)
	}
	security.ExactSubjects = f.exactSubjects || !f.subjectsChosen
	goesAhead, raises := refusal == nil && !f.dryRun, u.WriteVersion < u.Newest
	if goesAhead && (f.exactSubjects || raises && security.ExactSubjects) {
		if err := catalog.ChangePolicy(ctx, withExactSubjects); err != nil {
			return u, err
		}
	}
	if goesAhead && raises {
		if !u.WriteVersion.Has(format.PartSeries) {
			if err := fold.GuardParts(ctx, client, catalog.Snapshot().Lanes()); err != nil {
				return u, err
			}
		}
		if u.Raised, err = catalog.Raise(ctx, u.Newest, security); err != nil {
			return u, err
		}
		u.WriteVersion, u.RecordsSecurity = u.Newest, u.RecordsSecurity && u.Raised
	}
	// Another run may have raised the version with other flags, long ago or just now.
	if u.WriteVersion.Has(format.SecurityRecord) && security.Authenticates() && !catalog.Snapshot().Policy().Security().Authenticates() {
		refusal = errors.Join(refusal, errRaisedOpen)
	}
	if refusal != nil {
		u.Refusal = refusal.Error()
	}
	u.UntilRaised = append([]string{}, u.WriteVersion.Drawbacks()...)
	u.flagsUnused = !u.Raised && u.WriteVersion.Has(format.SecurityRecord) && (f.noSecurity || security.Authenticates())
	return u, nil
}

// withExactSubjects leaves a cluster alone that has never been secured, since that gets them when it is.
func withExactSubjects(p *auth.Policy) format.AccessChange {
	s := p.Security()
	if s.ExactSubjects || !s.Authenticates() && len(s.SuperUsers) == 0 {
		return format.AccessChange{}
	}
	s.ExactSubjects = true
	return format.AccessChange{Security: &s}
}

func (u upgrade) print(w io.Writer) {
	switch {
	case u.Raised:
		fmt.Fprintf(w, "Raised the write version to %d.\n", u.WriteVersion)
	case u.WriteVersion == u.Newest:
		fmt.Fprintf(w, "The write version is %d, which is this build's newest.\n", u.WriteVersion)
	case u.Refusal == "":
		fmt.Fprintf(w, "The write version is %d, and can be raised to %d.\n", u.WriteVersion, u.Newest)
	default:
		fmt.Fprintf(w, "The write version is %d, and cannot be raised to %d yet.\n", u.WriteVersion, u.Newest)
	}
	if len(u.UntilRaised) > 0 {
		fmt.Fprintln(w, "Until it is raised:")
	}
	for _, drawback := range u.UntilRaised {
		fmt.Fprintln(w, "  -", drawback)
	}
	if u.RecordsSecurity {
		fmt.Fprintln(w, `The raise makes the security flags the cluster's: see "driftlog security --help".`)
	}
	if u.flagsUnused {
		fmt.Fprintln(w, `The cluster's security is unchanged, since these flags apply only to format 1: see "driftlog security show".`)
	}
	cli.WriteTable(w, "\nNODE\tADDRESS\tREADS UP TO", u.Nodes, func(n nodeBuild) []any { return []any{n.Broker, n.Address, n.Newest} })
}
