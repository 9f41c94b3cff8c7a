package main

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"driftlog/internal/format"
	"driftlog/internal/tools/cli"
)

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "version",
		Short:   "Show this build's version, and the newest format that it reads",
		Example: "  driftlog version --json",
		Args:    cobra.NoArgs,
	}
	out := cli.AddPrinter(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		version := "(unknown)"
		if build, known := debug.ReadBuildInfo(); known {
			version = build.Main.Version // Go takes it from the tag, or else the commit
		}
		return out.Done(
			map[string]any{"version": version, "format": format.Newest, "go": runtime.Version()},
			"driftlog %s, format %d, built with %s", version, format.Newest, runtime.Version())
	}
	return cmd
}
