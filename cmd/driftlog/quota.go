package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/quota"
	"driftlog/internal/tools/cli"
)

func quotaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "quota",
		Short: "Set, list and remove limits on users and client ids",
		Long: `Manage Kafka's client quotas. All but the last hold at each node by itself.

  producer_byte_rate   bytes a second in Produce requests
  consumer_byte_rate   bytes a second fetched
  request_percentage   percent of one core, spent on requests
  producer_id_rate     new idempotent or transactional producers a second
  max_connections      a user's open connections
  max_partitions       the partitions that a user has made, in the whole cluster` + bucketHelp,
		Example: `  driftlog quota set --each-user producer_byte_rate=20MB consumer_byte_rate=100MB
  driftlog quota set --for-user analytics --each-client request_percentage=25
  driftlog quota show analytics nightly-export
  driftlog quota remove --for-user analytics --each-client`,
	}
	f := addAccessFlags(cmd)
	return withSubcommands(cmd, quotaSetCommand(f), quotaListCommand(f), quotaShowCommand(f), quotaRemoveCommand(f))
}

type (
	entityPart = kmsg.AlterClientQuotasRequestEntryEntity
	quotaOp    = kmsg.AlterClientQuotasRequestEntryOp
)

// addEntityFlags returns the way to read them.
func addEntityFlags(cmd *cobra.Command) func() ([]entityPart, error) {
	flags := cmd.Flags()
	user := flags.String("for-user", "", "the user's `name`, or a certificate's subject")
	eachUser := flags.Bool("each-user", false, "the default, for each user who has no quota of their own")
	client := flags.String("for-client", "", "a client `id`")
	eachClient := flags.Bool("each-client", false, "the default, for each client id that has no quota of its own")
	cli.NeverEmpty(flags, "for-user")
	return func() (entity []entityPart, _ error) {
		add := func(entityType string, name *string, given bool) {
			if given {
				entity = append(entity, entityPart{Type: entityType, Name: name})
			}
		}
		add(auth.UserEntity, new(auth.UserOf(*user)), *user != "")
		add(auth.UserEntity, nil, *eachUser)
		add(auth.ClientIDEntity, client, flags.Changed("for-client") || *client != "")
		add(auth.ClientIDEntity, nil, *eachClient)
		if entity == nil {
			return nil, errors.New("say whose quota it is: pass --for-user or --each-user, --for-client or --each-client, or one of each")
		}
		return entity, nil
	}
}

func quotaSetCommand(f *accessFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use: "set QUOTA=VALUE...", Short: "Set some quotas, and leave the others as they are", Args: cobra.MinimumNArgs(1),
		Example: "  driftlog quota set --for-user analytics producer_byte_rate=5MB max_partitions=1000",
	}
	entity := addEntityFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var ops []quotaOp
		for _, arg := range args {
			key, text, _ := strings.Cut(arg, "=")
			value, err := strconv.ParseFloat(text, 64)
			if size := new(cli.ByteSize); err != nil && strings.HasSuffix(key, "_byte_rate") && size.Set(text) == nil {
				value, err = float64(*size), nil
			}
			if err != nil {
				return fmt.Errorf("%q is not a quota and its value, such as producer_byte_rate=1.5MB or request_percentage=50", arg)
			}
			ops = append(ops, quotaOp{Key: key, Value: value})
		}
		// Only setting refuses it, so that a quota which another tool has made under that name can be removed.
		for _, kind := range []string{"user", "client"} {
			if name, _ := cmd.Flags().GetString("for-" + kind); auth.UserOf(name) == auth.Wildcard {
				return fmt.Errorf("a quota's name is no pattern, so --for-%s %q would limit nobody: use --each-%[1]s", kind, name)
			}
		}
		return f.alterQuotas(cmd.Context(), entity, ops)
	}
	return cmd
}

func quotaRemoveCommand(f *accessFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use: "remove [QUOTA...]", Aliases: []string{"delete"}, Short: "Remove the quotas that are named, or all of an entity's",
		Example: "  driftlog quota remove --for-user analytics producer_byte_rate", ValidArgs: quota.Keys[:],
	}
	entity := addEntityFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, keys []string) error {
		if len(keys) == 0 {
			keys = quota.Keys[:]
		}
		var ops []quotaOp
		for _, key := range keys {
			ops = append(ops, quotaOp{Key: key, Remove: true})
		}
		return f.alterQuotas(cmd.Context(), entity, ops)
	}
	return cmd
}

func (f *accessFlags) alterQuotas(ctx context.Context, readEntity func() ([]entityPart, error), ops []quotaOp) error {
	entity, err := readEntity()
	if err != nil {
		return err
	}
	req := &kmsg.AlterClientQuotasRequest{Entries: []kmsg.AlterClientQuotasRequestEntry{{Entity: entity, Ops: ops}}}
	resp, err := administer[*kmsg.AlterClientQuotasResponse](ctx, f, req)
	if err != nil {
		return err
	}
	for _, entry := range resp.Entries {
		if err := errorOf(entry.ErrorCode, entry.ErrorMessage); err != nil {
			return err
		}
	}
	var rows []quotaRow
	for _, op := range ops {
		q := format.Quota{Key: op.Key, Value: op.Value}
		q.Entity, _ = auth.EntityOf(entity) // which the cluster has taken
		rows = append(rows, rowOf(q))
	}
	verb := map[bool]string{false: "Set", true: "Removed"}[ops[0].Remove]
	return f.Done(rows, "%s quotas for user %s and client id %s.", verb, rows[0].User, rows[0].ClientID)
}

// A quotaName is printed in quotes, so that none can pass for the default.
type quotaName struct {
	Match string  `json:"match"`
	Name  *string `json:"name,omitempty"`
}

func (n quotaName) String() string {
	if n.Name != nil {
		return strconv.Quote(*n.Name)
	}
	return "(" + n.Match + ")"
}

type quotaRow struct {
	User     quotaName `json:"user"`
	ClientID quotaName `json:"client_id"`
	Quota    string    `json:"quota"`
	Value    float64   `json:"value,omitempty"`
}

func rowOf(q format.Quota) quotaRow {
	name := func(n format.QuotaName) quotaName {
		return [...]quotaName{format.NameLeftOut: {"all", nil}, format.NameDefault: {"each", nil}, format.NameGiven: {"name", &n.Text}}[n.Kind]
	}
	return quotaRow{name(q.Entity.User), name(q.Entity.ClientID), q.Key, q.Value}
}

func (f *accessFlags) printQuotas(quotas []format.Quota) error {
	var rows []quotaRow
	for _, q := range quotas {
		rows = append(rows, rowOf(q))
	}
	return cli.PrintTable(f.Printer, "USER\tCLIENT ID\tQUOTA\tVALUE", rows, func(r quotaRow) []any {
		return []any{r.User, r.ClientID, r.Quota, strconv.FormatFloat(r.Value, 'f', -1, 64)}
	})
}

func (f *accessFlags) allQuotas(ctx context.Context) (quotas []format.Quota, _ error) {
	resp, err := administer[*kmsg.DescribeClientQuotasResponse](ctx, f, kmsg.NewPtrDescribeClientQuotasRequest())
	if err != nil {
		return nil, err
	}
	for _, entry := range resp.Entries {
		var parts []entityPart
		for _, part := range entry.Entity {
			parts = append(parts, entityPart(part))
		}
		entity, err := auth.EntityOf(parts)
		if err != nil {
			continue // Kafka has quotas for addresses too
		}
		for _, v := range entry.Values {
			quotas = append(quotas, format.Quota{Entity: entity, Key: v.Key, Value: v.Value})
		}
	}
	return quotas, errorOf(resp.ErrorCode, resp.ErrorMessage)
}

func quotaListCommand(f *accessFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list", Aliases: []string{"ls"}, Short: "List all quotas", Args: cobra.NoArgs, Example: "  driftlog quota list",
		RunE: func(cmd *cobra.Command, _ []string) error {
			quotas, err := f.allQuotas(cmd.Context())
			if err != nil {
				return err
			}
			return f.printQuotas(quotas)
		},
	}
}

func quotaShowCommand(f *accessFlags) *cobra.Command {
	return &cobra.Command{
		Use: "show USER [CLIENT-ID]", Short: "Show which quotas apply to a client", Args: cobra.RangeArgs(1, 2),
		Example: "  driftlog quota show analytics nightly-export",
		RunE: func(cmd *cobra.Command, args []string) error {
			quotas, err := f.allQuotas(cmd.Context())
			if err != nil {
				return err
			}
			table, err := (*quota.Table)(nil).With(quotas)
			if err != nil {
				return err
			}
			var inForce []format.Quota
			for key, name := range quota.Keys {
				if value, entity := table.Find(quota.Key(key), auth.UserOf(args[0]), strings.Join(args[1:], "")); value != 0 {
					inForce = append(inForce, format.Quota{Entity: entity, Key: name, Value: value})
				}
			}
			return f.printQuotas(inForce)
		},
	}
}
