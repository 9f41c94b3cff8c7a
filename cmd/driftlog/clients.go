package main

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"driftlog/internal/format"
	"driftlog/internal/tools/cli"
)

func clientsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "clients",
		Short: "List the clients that are connected to any node",
		Long: `List the clients that are connected to any node. Connections with the same user, address, client.id and
software count as one client. Rates are in bytes a second, and are measured for one second. ISSUES has the
names, in docs/known-issues.md, of the defects that a client's release has in the ways in which it is used.
It needs Describe on the cluster. The exit status is 1 if some node's clients are missing.`,
		Example: "  driftlog clients\n  driftlog clients --flagged --match checkout --json",
		Args:    cobra.NoArgs,
	}
	var q format.ClientsQuestion
	cmd.Flags().StringVar(&q.Match, "match", "", "only those with this text in their user, address, client.id, software or version")
	cmd.Flags().BoolVar(&q.Flagged, "flagged", false, "only those that have an issue, are refused, or append without idempotence")
	cmd.RunE = addClientFlags(cmd).admin(func(ctx context.Context, a adminCall, _ []string) error {
		var clients []format.Client
		var silent []string
		for more := true; more; more = q.After != nil {
			page, err := askByTag[format.ClientsPage](ctx, a.kafka, format.ClientsTag, q)
			if page == nil {
				return cmp.Or(err, errors.New("this broker does not list its clients: it is not Driftlog, or is an earlier build"))
			}
			if clients, q.After = append(clients, page.Clients...), page.Next; len(page.Silent) > len(silent) {
				silent = page.Silent
			}
		}
		err := cli.PrintTable(a.Printer, "USER\tADDRESS\tCLIENT ID\tSOFTWARE\tVERSION\tCONNECTIONS\tAPPENDS\tREADS\tIDEMPOTENT\tISSUES", clients, clientRow)
		if err == nil && silent != nil {
			err = errors.New("the clients of these nodes are missing, since no answer came: " + strings.Join(silent, ", "))
		}
		return err
	})
	return cmd
}

func clientRow(c format.Client) []any {
	idempotent, issues := "-", c.Issues
	if c.Idempotent != nil {
		idempotent = map[bool]string{true: "yes", false: "no"}[*c.Idempotent]
	}
	if c.Refused {
		issues = append([]string{"REFUSED"}, issues...)
	}
	return []any{
		word(c.User), word(c.Address), word(cmp.Or(c.ClientID, "-")), word(cmp.Or(c.Software, "-")), word(cmp.Or(c.Version, "-")),
		c.Connections, c.Produced, c.Consumed, idempotent, cmp.Or(strings.Join(issues, ","), "-"),
	}
}
