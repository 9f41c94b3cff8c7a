package main

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"
)

// A printer writes a command's result, for a person or with --json for a program.
type printer struct {
	out  io.Writer
	json bool
}

// print writes the value if JSON was asked for, and otherwise the text, with its tabs aligned.
func (p printer) print(value any, text func(w io.Writer)) error {
	if p.json {
		return json.NewEncoder(p.out).Encode(value)
	}
	table := tabwriter.NewWriter(p.out, 0, 0, 2, ' ', 0)
	text(table)
	return table.Flush()
}

// done reports a change in one sentence, or as the value.
func (p printer) done(value map[string]any, format string, args ...any) error {
	return p.print(value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}
