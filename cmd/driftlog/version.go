package main

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"driftlog/internal/format"
)

func init() { commands = append(commands, versionCommand) }

func versionCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "version",
		Short:   "Show this build's version, and the format that it writes",
		Example: "  driftlog version --json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			version := "(unknown)"
			if build, known := debug.ReadBuildInfo(); known {
				version = build.Main.Version // Go takes it from the tag, or else the commit
			}
			return printer{cmd.OutOrStdout(), asJSON}.done(
				map[string]any{"version": version, "format": format.Version, "go": runtime.Version()},
				"driftlog %s, format %d, built with %s", version, format.Version, runtime.Version())
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
