package main

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"driftlog/internal/format"
	"driftlog/internal/tools/cli"
)

// release is also in deploy/ and CHANGELOG.md, and a test keeps them the same.
const release = "0.2.0"

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "version",
		Short:   "Show this build's version, and the newest format that it reads",
		Example: "  driftlog version --json",
		Args:    cobra.NoArgs,
	}
	out := cli.AddPrinter(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		commit, from := builtFrom(), ""
		if commit != "" {
			from = " from commit " + commit
		}
		return out.Done(
			map[string]any{"version": release, "format": format.Newest, "go": runtime.Version(), "commit": commit},
			"driftlog %s, format %d, built with %s%s", release, format.Newest, runtime.Version(), from)
	}
	return cmd
}

// builtFrom tells apart the builds between two releases. It is empty for one that was made outside a git checkout.
func builtFrom() (commit string) {
	build, known := debug.ReadBuildInfo()
	if !known {
		return ""
	}
	changes := ""
	for _, setting := range build.Settings {
		if setting.Key == "vcs.revision" {
			commit = setting.Value[:min(len(setting.Value), 12)]
		} else if setting.Key == "vcs.modified" && setting.Value == "true" {
			changes = "+dirty"
		}
	}
	return commit + changes
}
