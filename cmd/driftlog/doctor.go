package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"driftlog/internal/doctor"
	"driftlog/internal/store"
)

func init() { commands = append(commands, doctorCommand) }

func doctorCommand() *cobra.Command {
	var storeURL string
	var options store.OpenOptions
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check that a store is fit for Driftlog",
		Long: `Check that a store is fit for Driftlog: its permissions, put-if-absent under races, consistency,
latency, lifecycle rules and versioning. It makes about 800 requests and leaves nothing behind, and
nodes may be running. The exit status is 1 if a check fails, but not for a warning.`,
		Example: "  driftlog doctor --store s3://my-bucket/driftlog",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			bucket, err := store.Open(cmd.Context(), storeURL, options)
			if err != nil {
				return err
			}
			findings := doctor.Run(cmd.Context(), bucket)
			err = adminCall{out: cmd.OutOrStdout(), json: asJSON}.print(findings, func(w io.Writer) {
				for _, f := range findings {
					fmt.Fprintf(w, "%s\t%s\t%s\n", f.Verdict, f.Check, f.Detail)
				}
			})
			if slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Verdict == doctor.Failed }) {
				return errors.New("do not run a cluster on this store as it is")
			}
			return err
		},
	}
	cmd.Flags().StringVar(&storeURL, "store", "", "s3://BUCKET/PREFIX or file:///DIR")
	cmd.Flags().StringVar(&options.S3Endpoint, "s3-endpoint", "", "an S3 service other than Amazon's, as http://HOST:PORT")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
