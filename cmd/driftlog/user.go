package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/textio"
	"driftlog/internal/tools/cli"
)

const maxPasswordBytes = 1024

func userCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "user", Short: "Set, list and delete users", Long: "Set, list and delete users." + bucketHelp}
	f := addAccessFlags(cmd)
	return withSubcommands(cmd, userSetCommand(f), userListCommand(f), userDeleteCommand(f))
}

func userSetCommand(f *accessFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set USER",
		Aliases: []string{"create"},
		Short:   "Create a user or replace its password, which then works for every mechanism",
		Example: `  driftlog user set admin --store s3://my-bucket/driftlog
  driftlog user set ledger --password-stdin --user admin < ledger.password`,
		Args: cobra.ExactArgs(1),
	}
	fromInput := cmd.Flags().Bool("password-stdin", false, "read the new password from standard input (default: make one up and print it)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		user, password := args[0], rand.Text()
		if *fromInput {
			text, err := io.ReadAll(io.LimitReader(textio.NewReader(cmd.InOrStdin()), maxPasswordBytes))
			if password = firstLine(text); err != nil || password == "" || len(password) == maxPasswordBytes {
				return cmp.Or(err, fmt.Errorf("standard input must have a password of under %d bytes", maxPasswordBytes))
			}
		}
		req, err := auth.SetPassword(user, password)
		if err == nil {
			err = f.alterUser(cmd.Context(), req)
		}
		switch {
		case !*fromInput:
			return f.reportMadeUp(user, password, err)
		case err != nil:
			return fmt.Errorf("user %q: %w", user, err)
		}
		return f.Done(map[string]any{"user": user}, "Set the password of %s.", user)
	}
	return cmd
}

// reportMadeUp shows a password unless it is certain not to have been set, since nobody else has it.
func (f *accessFlags) reportMadeUp(user, password string, outcome error) error {
	if outcome == nil {
		return f.Done(map[string]any{"user": user, "password": password}, "The password of %s, which is not shown again: %s", user, password)
	}
	if errors.As(outcome, new(unknownOutcome)) {
		outcome = errors.Join(outcome, f.Done(map[string]any{"user": user, "unconfirmed_password": password},
			"The change was not confirmed. If it was made, the password of %s is now: %s", user, password))
	}
	return fmt.Errorf("user %q: %w", user, outcome)
}

func (f *accessFlags) alterUser(ctx context.Context, req *kmsg.AlterUserSCRAMCredentialsRequest) error {
	resp, err := administer[*kmsg.AlterUserSCRAMCredentialsResponse](ctx, f, req)
	if err != nil {
		return err
	}
	for _, result := range resp.Results {
		err = errors.Join(err, errorOf(result.ErrorCode, result.ErrorMessage))
	}
	return err
}

type userDescription struct {
	User       string   `json:"user"`
	Mechanisms []string `json:"mechanisms"`
}

// describeUsers takes no names to mean all.
func (f *accessFlags) describeUsers(ctx context.Context, names ...kmsg.DescribeUserSCRAMCredentialsRequestUser) ([]userDescription, error) {
	resp, err := administer[*kmsg.DescribeUserSCRAMCredentialsResponse](ctx, f, &kmsg.DescribeUserSCRAMCredentialsRequest{Users: names})
	if err != nil {
		return nil, err
	}
	var users []userDescription
	for _, result := range resp.Results {
		user := userDescription{User: result.User}
		for _, credential := range result.CredentialInfos {
			user.Mechanisms = append(user.Mechanisms, kadm.ScramMechanism(credential.Mechanism).String())
		}
		if user.Mechanisms != nil {
			users = append(users, user)
		}
	}
	return users, errorOf(resp.ErrorCode, resp.ErrorMessage)
}

func userListCommand(f *accessFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls"},
		Short:   "List users",
		Example: "  driftlog user list --user admin --password-file admin.txt",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			users, err := f.describeUsers(cmd.Context())
			if err != nil {
				return err
			}
			return cli.PrintTable(f.Printer, "USER\tCREDENTIALS", users, func(u userDescription) []any {
				return []any{u.User, strings.Join(u.Mechanisms, ", ")}
			})
		},
	}
}

func userDeleteCommand(f *accessFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "delete USER",
		Short:   "Delete a user and close its connections; its ACLs stay",
		Example: "  driftlog user delete checkout",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			user := args[0]
			found, err := f.describeUsers(cmd.Context(), kmsg.DescribeUserSCRAMCredentialsRequestUser{Name: user})
			if err != nil || len(found) == 0 {
				return cmp.Or(err, fmt.Errorf(`there is no user %q; see "driftlog user list"`, user))
			}
			req := kmsg.NewPtrAlterUserSCRAMCredentialsRequest()
			for _, mechanism := range found[0].Mechanisms {
				req.Deletions = append(req.Deletions, kmsg.AlterUserSCRAMCredentialsRequestDeletion{Name: user, Mechanism: auth.ScramMechanisms[mechanism]})
			}
			if err := f.alterUser(cmd.Context(), req); err != nil {
				return err
			}
			return f.Deleted("user", user)
		},
	}
}
