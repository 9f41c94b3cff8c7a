package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/spf13/cobra"
)

// A Printer writes a command's result, for a person or with --json for a program.
type Printer struct {
	cmd     *cobra.Command
	JSON    bool
	warning sync.Mutex
}

// AddPrinter gives --json to a command and those below it.
func AddPrinter(cmd *cobra.Command) *Printer {
	p := &Printer{cmd: cmd}
	cmd.PersistentFlags().BoolVar(&p.JSON, "json", false, "print JSON")
	return p
}

// Print writes the value if JSON was asked for, and otherwise the text, with its tabs aligned.
func (p *Printer) Print(value any, text func(w io.Writer)) error {
	if p.JSON {
		return json.NewEncoder(p.cmd.OutOrStdout()).Encode(value)
	}
	table := tabwriter.NewWriter(p.cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	text(table)
	return table.Flush()
}

// Done reports what has happened in one sentence, or as the value.
func (p *Printer) Done(value any, format string, args ...any) error {
	return p.Print(value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

// Warn says on standard error where a command departs from what was asked. Any goroutine may call it.
func (p *Printer) Warn(format string, args ...any) {
	p.warning.Lock()
	defer p.warning.Unlock()
	fmt.Fprintf(p.cmd.ErrOrStderr(), "%s: %s\n", p.cmd.Root().Name(), fmt.Sprintf(format, args...))
}

func (p *Printer) Deleted(kind, name string) error {
	return p.Done(map[string]any{kind: name, "deleted": true}, "Deleted %s %s.", kind, Inert(name))
}

// PrintTable prints rows as a table, or as a JSON array.
func PrintTable[Row any](p *Printer, heading string, rows []Row, cells func(Row) []any) error {
	if rows == nil {
		rows = []Row{} // and not null
	}
	return p.Print(rows, func(w io.Writer) { WriteTable(w, heading, rows, cells) })
}

// WriteTable takes a heading with tabs between its columns. Each cell is made [Inert].
func WriteTable[Row any](w io.Writer, heading string, rows []Row, cells func(Row) []any) {
	line := strings.Repeat("%v\t", strings.Count(heading, "\t")) + "%v\n"
	fmt.Fprintln(w, heading)
	for _, row := range rows {
		var texts []any
		for _, cell := range cells(row) {
			texts = append(texts, Inert(fmt.Sprint(cell)))
		}
		fmt.Fprintf(w, line, texts...)
	}
}

// Inert quotes text that could end a cell or a row, or act on a terminal. Clients choose many of the names that commands print.
func Inert(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}
