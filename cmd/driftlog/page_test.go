package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"driftlog/test/docs/generated"
)

// sharedFlags are listed once, since many commands take them all.
type sharedFlags struct {
	title string
	lines []string
}

func TestTheCommandsPageIsCurrent(t *testing.T) {
	root := rootCommand()
	shared := []sharedFlags{
		{"Client", flagsInCommon(t, root, "produce", "topic", "acl", "status")},
		{"Store", flagsInCommon(t, root, "node", "acl")},
		{"Security", flagsInCommon(t, root, "node", "upgrade")},
		{"ACL", flagsInCommon(t, root, "acl allow", "acl list")},
		{"Quota", flagsInCommon(t, root, "quota set", "quota remove")},
	}
	// A node and an upgrade describe --store in the same words, but it is no flag of security.
	shared[2].lines = slices.DeleteFunc(shared[2].lines, func(line string) bool { return strings.HasPrefix(line, "- `--store ") })
	for i := range shared {
		for _, earlier := range shared[:i] {
			shared[i].lines = without(shared[i].lines, earlier.lines)
		}
	}
	var text strings.Builder
	for _, command := range root.Commands() {
		if command.IsAvailableCommand() {
			fmt.Fprintf(&text, "\n## %s\n", command.Name())
			describeCommand(&text, command, shared)
		}
	}
	for _, set := range shared {
		fmt.Fprintf(&text, "\n## %s flags\n\n%s", set.title, strings.Join(set.lines, ""))
	}
	generated.Check(t, "docs/commands.md", text.String())
}

func describeCommand(text *strings.Builder, command *cobra.Command, shared []sharedFlags) {
	fmt.Fprintf(text, "\n`%s %s`: %s.", command.Parent().CommandPath(), command.Use, command.Short)
	lines := flagLines(command)
	var links []string
	for _, set := range shared {
		if others := without(lines, set.lines); len(others)+len(set.lines) == len(lines) {
			lines, links = others, append(links, fmt.Sprintf("[%s flags](#%s-flags)", set.title, strings.ToLower(set.title)))
		}
	}
	if len(links) > 0 {
		text.WriteString(" " + strings.Join(links, ", ") + ".")
	}
	text.WriteString("\n")
	if len(lines) > 0 {
		text.WriteString("\n" + strings.Join(lines, ""))
	}
	for _, child := range command.Commands() {
		if child.IsAvailableCommand() {
			describeCommand(text, child, shared)
		}
	}
}

func without(lines, unwanted []string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(unwanted, line) })
}

func flagsInCommon(t *testing.T, root *cobra.Command, names ...string) (common []string) {
	for i, name := range names {
		command, _, err := root.Find(strings.Fields(name))
		if err != nil {
			t.Fatal(err)
		}
		common = slices.DeleteFunc(flagLines(command), func(line string) bool { return i > 0 && !slices.Contains(common, line) })
	}
	if len(common) == 0 {
		t.Fatalf("%q share no flag", names)
	}
	return common
}

// flagLines has a list item for each flag that the command does not inherit.
func flagLines(command *cobra.Command) (lines []string) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Hidden {
			return
		}
		name := "--" + flag.Name
		if flag.Shorthand != "" {
			name = "-" + flag.Shorthand + ", " + name
		}
		value, usage := pflag.UnquoteUsage(flag)
		if flag.NoOptDefVal == "" {
			name += " " + value
		}
		if !slices.Contains([]string{"", "false", "0", "0s", "0 B", "[]"}, flag.DefValue) {
			usage += " (default " + generated.Code(strings.Trim(flag.DefValue, "[]")) + ")"
		}
		lines = append(lines, "- "+generated.Code(name)+": "+usage+"\n")
	})
	return lines
}
