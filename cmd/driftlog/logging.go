package main

import (
	"log/slog"

	"github.com/spf13/cobra"
)

// addLogFlags returns what makes a server's logger, once the flags have been read.
func addLogFlags(cmd *cobra.Command) func() *slog.Logger {
	var level slog.Level
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	asJSON := cmd.Flags().Bool("log-json", false, "log one JSON object a line")
	return func() *slog.Logger {
		options := &slog.HandlerOptions{Level: level}
		if *asJSON {
			return slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), options))
		}
		return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), options))
	}
}
