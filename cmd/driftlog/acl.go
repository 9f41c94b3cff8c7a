package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/tools/cli"
)

func aclCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "acl",
		Short: "Allow, deny, list and remove access",
		Long:  "Manage Kafka ACLs. With authentication on, what no ACL allows is denied, and a denial wins." + bucketHelp,
		Example: `  driftlog acl allow checkout --topic payments --operation write
  driftlog acl allow ledger --topic payments --group ledger --operation read
  driftlog acl allow ledger --transactional-id ledger- --prefixed --operation write
  driftlog acl deny '*' --topic audit. --prefixed --operation delete
  driftlog acl remove ledger --topic payments`,
	}
	f := addAccessFlags(cmd)
	defer f.completeNames(cmd)
	return withSubcommands(cmd, aclAddCommand(f, "allow", "Allow a user to do something", kmsg.ACLPermissionTypeAllow),
		aclAddCommand(f, "deny", "Deny a user something, whatever other ACLs allow", kmsg.ACLPermissionTypeDeny),
		aclListCommand(f), aclRemoveCommand(f))
}

// aclFlags name ACLs. To list and remove, whatever is left out matches anything.
type aclFlags struct {
	topics, groups, ids, operations []string
	cluster, prefixed               bool
	host                            string
}

func addACLFlags(cmd *cobra.Command) *aclFlags {
	f, flags := &aclFlags{}, cmd.Flags()
	flags.StringSliceVar(&f.topics, "topic", nil, "topics' names, or * for all")
	flags.StringArrayVar(&f.groups, "group", nil, "a group's name, or * for all (repeatable)")
	flags.StringArrayVar(&f.ids, "transactional-id", nil, "a transactional id, or * for all (repeatable)")
	flags.BoolVar(&f.cluster, "cluster", false, "the cluster itself: users, ACLs, metrics")
	flags.BoolVar(&f.prefixed, "prefixed", false, "the names are prefixes")
	flags.StringSliceVar(&f.operations, "operation", nil, "read, write, create, delete, alter, describe, describe-configs, alter-configs or all")
	flags.StringVar(&f.host, "host", "", "the client's IP address (default: any)")
	cli.NeverEmpty(flags, "topic", "group", "transactional-id", "operation", "host")
	cli.Together(flags, "topic", "group", "transactional-id", "cluster")
	return f
}

type aclFilter = kmsg.DeleteACLsRequestFilter

func (f *aclFlags) resources() (resources []aclFilter) {
	add := func(r auth.Resource, prefixed bool) {
		pattern := kmsg.ACLResourcePatternTypeLiteral
		if prefixed {
			pattern = kmsg.ACLResourcePatternTypePrefixed
		}
		resources = append(resources, aclFilter{ResourceType: r.Type, ResourceName: &r.Name, ResourcePatternType: pattern})
	}
	for _, name := range f.topics {
		add(auth.Topic(name), f.prefixed)
	}
	for _, name := range f.groups {
		add(auth.Group(name), f.prefixed)
	}
	for _, name := range f.ids {
		add(auth.TransactionalID(name), f.prefixed)
	}
	if f.cluster {
		add(auth.Cluster, false)
	}
	return resources
}

// filters has one for each resource and operation, for the user in args if there is one.
func (f *aclFlags) filters(args []string) (filters []aclFilter, err error) {
	resources, operations := f.resources(), f.operations
	if resources == nil {
		resources = []aclFilter{{ResourceType: kmsg.ACLResourceTypeAny, ResourcePatternType: kmsg.ACLResourcePatternTypeAny}}
		if f.prefixed {
			resources[0].ResourcePatternType = kmsg.ACLResourcePatternTypePrefixed
		}
	}
	if operations == nil {
		operations = []string{"any"}
	}
	for _, filter := range resources {
		if filter.PermissionType = kmsg.ACLPermissionTypeAny; len(args) > 0 {
			filter.Principal = new(auth.Principal(args[0]))
		}
		if f.host != "" {
			filter.Host = &f.host
		}
		for _, name := range operations {
			if filter.Operation, err = kmsg.ParseACLOperation(name); err != nil {
				return nil, fmt.Errorf("--operation: %q is not one; see --help", name)
			}
			filters = append(filters, filter)
		}
	}
	return filters, nil
}

// checkCanMatch finds an ACL that the cluster may store, and that would never allow or deny anything.
func (f *aclFlags) checkCanMatch() error {
	address, _, _ := strings.Cut(f.host, "/")
	if _, err := netip.ParseAddr(address); err != nil && f.host != "" && f.host != auth.Wildcard {
		return fmt.Errorf("--host %s would match no client: give an IP address, or a range such as 10.0.0.0/8", f.host)
	}
	for _, topic := range f.topics {
		if all := topic == auth.Wildcard && !f.prefixed; !all && !catalog.IsLegalName(strings.ReplaceAll(topic, ".", "_")) { // dots alone may be a prefix
			return fmt.Errorf("--topic %q would match no topic: give a name, * alone, or the start of a name with --prefixed", topic)
		}
	}
	return nil
}

func aclAddCommand(f *accessFlags, name, short string, permission kmsg.ACLPermissionType) *cobra.Command {
	cmd := &cobra.Command{Use: name + " USER", Short: short, Args: cobra.ExactArgs(1)}
	named := addACLFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		filters, err := named.filters(args)
		if err != nil || named.resources() == nil || named.operations == nil {
			return cmp.Or(err, errors.New("give --operation, and --topic, --group, --transactional-id or --cluster"))
		}
		if err := named.checkCanMatch(); err != nil {
			f.Warn("%v", err)
		}
		req, rows := kmsg.NewPtrCreateACLsRequest(), []aclRow{}
		for _, filter := range filters {
			c := kmsg.CreateACLsRequestCreation{
				ResourceType: filter.ResourceType, ResourceName: *filter.ResourceName, ResourcePatternType: filter.ResourcePatternType,
				Principal: *filter.Principal, Host: cmp.Or(named.host, auth.Wildcard), Operation: filter.Operation, PermissionType: permission,
			}
			req.Creations = append(req.Creations, c)
			rows = append(rows, aclRow{c.Principal, c.Host, permission, c.Operation, c.ResourceType, c.ResourcePatternType, c.ResourceName})
		}
		resp, err := administer[*kmsg.CreateACLsResponse](cmd.Context(), f, req)
		if err != nil {
			return err
		}
		var made []aclRow
		for i, result := range resp.Results {
			if refusal := errorOf(result.ErrorCode, result.ErrorMessage); refusal != nil {
				err = cmp.Or(err, refusal)
			} else {
				made = append(made, rows[i])
			}
		}
		return printChangedACLs(f.Printer, made, err)
	}
	return cmd
}

func aclListCommand(f *accessFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list [USER]",
		Aliases: []string{"ls"},
		Short:   "List ACLs",
		Example: "  driftlog acl list checkout",
		Args:    cobra.MaximumNArgs(1),
	}
	named := addACLFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		filters, err := named.filters(args)
		if err != nil {
			return err
		}
		var rows []aclRow
		for _, filter := range filters {
			resp, err := administer[*kmsg.DescribeACLsResponse](cmd.Context(), f, &kmsg.DescribeACLsRequest{
				ResourceType: filter.ResourceType, ResourceName: filter.ResourceName, ResourcePatternType: filter.ResourcePatternType,
				Principal: filter.Principal, Host: filter.Host, Operation: filter.Operation, PermissionType: filter.PermissionType,
			})
			if err == nil {
				err = errorOf(resp.ErrorCode, resp.ErrorMessage)
			}
			if err != nil {
				return err
			}
			for _, r := range resp.Resources {
				for _, a := range r.ACLs {
					rows = append(rows, aclRow{a.Principal, a.Host, a.PermissionType, a.Operation, r.ResourceType, r.ResourcePatternType, r.ResourceName})
				}
			}
		}
		return printACLs(f.Printer, rows)
	}
	return cmd
}

func aclRemoveCommand(f *accessFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove USER",
		Short: `Remove the ACLs that "list" shows with the same arguments, denials too`,
		Args:  cobra.ExactArgs(1),
	}
	named := addACLFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		filters, err := named.filters(args)
		if err != nil {
			return err
		}
		resp, err := administer[*kmsg.DeleteACLsResponse](cmd.Context(), f, &kmsg.DeleteACLsRequest{Filters: filters})
		if err != nil {
			return err
		}
		var rows []aclRow
		for _, result := range resp.Results {
			err = cmp.Or(err, errorOf(result.ErrorCode, result.ErrorMessage))
			for _, a := range result.MatchingACLs {
				rows = append(rows, aclRow{a.Principal, a.Host, a.PermissionType, a.Operation, a.ResourceType, a.ResourcePatternType, a.ResourceName})
			}
		}
		if rows == nil {
			return cmp.Or(err, errors.New(`no ACL matches; see "driftlog acl list"`))
		}
		return printChangedACLs(f.Printer, rows, err)
	}
	return cmd
}

type aclRow struct {
	Principal  string                      `json:"principal"`
	Host       string                      `json:"host"`
	Permission kmsg.ACLPermissionType      `json:"permission"`
	Operation  kmsg.ACLOperation           `json:"operation"`
	Resource   kmsg.ACLResourceType        `json:"resource"`
	Pattern    kmsg.ACLResourcePatternType `json:"pattern"`
	Name       string                      `json:"name"`
}

// printChangedACLs shows what has changed, even if the rest was refused.
func printChangedACLs(p *cli.Printer, changed []aclRow, refusal error) error {
	if len(changed) == 0 {
		return refusal
	}
	if err := printACLs(p, changed); refusal == nil {
		return err
	}
	return fmt.Errorf("only the ACLs that are listed were changed: %w", refusal)
}

func printACLs(p *cli.Printer, rows []aclRow) error {
	return cli.PrintTable(p, "PRINCIPAL\tHOST\tPERMISSION\tOPERATION\tRESOURCE\tPATTERN\tNAME", rows, func(r aclRow) []any {
		return []any{r.Principal, r.Host, r.Permission, r.Operation, r.Resource, r.Pattern, r.Name}
	})
}
