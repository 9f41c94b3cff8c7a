package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// A printer writes a command's result, for a person or with --json for a program.
type printer struct {
	cmd  *cobra.Command
	json bool
}

// addPrinter gives --json to a command and those below it.
func addPrinter(cmd *cobra.Command) *printer {
	p := &printer{cmd: cmd}
	cmd.PersistentFlags().BoolVar(&p.json, "json", false, "print JSON")
	return p
}

// print writes the value if JSON was asked for, and otherwise the text, with its tabs aligned.
func (p *printer) print(value any, text func(w io.Writer)) error {
	if p.json {
		return json.NewEncoder(p.cmd.OutOrStdout()).Encode(value)
	}
	table := tabwriter.NewWriter(p.cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	text(table)
	return table.Flush()
}

// done reports what has happened in one sentence, or as the value.
func (p *printer) done(value any, format string, args ...any) error {
	return p.print(value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

func (p *printer) deleted(kind, name string) error {
	return p.done(map[string]any{kind: name, "deleted": true}, "Deleted %s %s.", kind, name)
}

// printTable prints rows as a table, or as a JSON array.
func printTable[Row any](p *printer, heading string, rows []Row, cells func(Row) []any) error {
	if rows == nil {
		rows = []Row{} // and not null
	}
	return p.print(rows, func(w io.Writer) { writeTable(w, heading, rows, cells) })
}

// writeTable takes a heading with tabs between its columns.
func writeTable[Row any](w io.Writer, heading string, rows []Row, cells func(Row) []any) {
	line := strings.Repeat("%v\t", strings.Count(heading, "\t")) + "%v\n"
	fmt.Fprintln(w, heading)
	for _, row := range rows {
		fmt.Fprintf(w, line, cells(row)...)
	}
}
