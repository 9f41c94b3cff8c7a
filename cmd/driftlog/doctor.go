package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"driftlog/internal/tools/cli"
	"driftlog/internal/tools/doctor"
)

func doctorCommand() *cobra.Command {
	var where bucketFlags
	var mended bool
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check that a store is fit for Driftlog",
		Long: `Check that a store is fit for Driftlog: its permissions, put-if-absent under races, consistency,
encryption, latency, lifecycle rules, versioning and soft delete. It makes about 1,000 requests and leaves
nothing behind, and nodes may be running. The exit status is 1 if a check fails, but not for a warning.

It sees the store through one address, so it cannot prove that several gateways are atomic together.
Nodes test that when they join. A node that finds the store unsafe records that in the bucket, and
nodes then refuse to run until --mended has removed the record.`,
		Example: "  driftlog doctor --store s3://my-bucket/driftlog",
		Args:    cobra.NoArgs,
	}
	out := cli.AddPrinter(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		bucket, err := where.open(cmd.Context())
		if err != nil {
			return err
		}
		findings := doctor.Run(cmd.Context(), bucket, mended)
		err = out.Print(findings, func(w io.Writer) {
			for _, f := range findings {
				fmt.Fprintf(w, "%s\t%s\t%s\n", f.Verdict, f.Check, f.Detail)
			}
		})
		if slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Verdict == doctor.Failed }) {
			return errors.New("do not run a cluster on this store as it is")
		}
		return err
	}
	where.add(cmd.Flags(), storeUsage)
	cmd.Flags().BoolVar(&mended, "mended", false, "if every check passes, remove the nodes' record that the store is unsafe")
	return cmd
}
