package known

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"driftlog/test/docs/generated"
)

var titles = map[Harm]string{
	Data:    "Lost, repeated or reordered data",
	Access:  "Access",
	Answer:  "Wrong answers",
	Service: "Stalls, errors and limits",
}

// usualFault is said once, above all the bugs that are not Driftlog's own.
const usualFault = "The client's. An independent run showed it on Apache Kafka 4.4."

func TestTheKnownIssuesPageIsCurrent(t *testing.T) {
	ours := func(harm Harm) string {
		return section("\n## "+titles[harm]+"\n", Bug.entry, func(b Bug) bool { return b.Harm == harm && b.Whose == "" })
	}
	theirs := section("\n## A client's or a store's own\n\nWe know of nothing more that a node can do about these. Each says how to avoid it.\nUnless it says otherwise, the fault is the client's, and an independent run showed it on Apache Kafka 4.4.\n",
		Bug.entry, func(b Bug) bool { return b.Whose != "" })
	generated.Check(t, "docs/known-issues.md", ours(Data)+ours(Access)+ours(Answer)+theirs+ours(Service))
}

// The README spells out each bug that harms data or access, whoever's it is, and folds the other names away.
func TestTheReadmePageIsCurrent(t *testing.T) {
	grave := func(b Bug) bool { return b.Harm == Data || b.Harm == Access }
	var text string
	for _, harm := range []Harm{Data, Access} {
		text += section("\n**"+titles[harm]+"**\n\n", Bug.line, func(b Bug) bool { return b.Harm == harm && b.Whose == "" })
	}
	text += section("\n**The same harms, by a client's or a store's own fault**\n\n", Bug.line, func(b Bug) bool { return grave(b) && b.Whose != "" })
	text += "\n<details>\n<summary>The other open bugs: wrong answers, stalls, errors and limits</summary>\n"
	for _, harm := range []Harm{Answer, Service} {
		anchor := strings.NewReplacer(",", "", " ", "-").Replace(strings.ToLower(titles[harm]))
		heading := fmt.Sprintf("\n**[%s](docs/known-issues.md#%s):**\n", titles[harm], anchor)
		text += section(heading, func(b Bug) string { return "`" + b.Name + "`\n" }, func(b Bug) bool { return b.Harm == harm })
	}
	generated.Check(t, "README.md", text+"\n</details>")
}

// section is empty, heading and all, if no bug belongs in it.
func section(heading string, item func(Bug) string, belongs func(Bug) bool) (text string) {
	for _, bug := range All() {
		if belongs(bug) {
			text += item(bug)
		}
	}
	if text == "" {
		return ""
	}
	return heading + text
}

func (b Bug) sentences() []string {
	return strings.SplitAfter(strings.ReplaceAll(b.Issue, "**", ""), ". ")
}

// entry says what happens and, unless the bug is a stall of Driftlog's own, what to do.
func (b Bug) entry() string {
	sentences := b.sentences()
	text := strings.TrimSpace(sentences[0])
	if (b.Harm != Service || b.Whose != "") && len(sentences) > 1 {
		text += " " + sentences[len(sentences)-1]
	}
	if len(b.Door) > 0 {
		text += " *Direct clients only.*"
	}
	if b.Whose != "" && b.Whose != usualFault {
		text += "\n\n*Whose fault:* " + b.Whose
	}
	return fmt.Sprintf("\n### [%s](../test/known/%s)\n%s\n", b.Name, b.path, text)
}

// A bug's own links lead from docs/, so the README has only their words.
var linkMarkup = regexp.MustCompile(`\[|\]\([^)]*\)`)

func (b Bug) line() string {
	return "- " + b.link() + ": " + strings.TrimSpace(linkMarkup.ReplaceAllString(b.sentences()[0], "")) + "\n"
}

func (b Bug) link() string { return fmt.Sprintf("[%s](docs/known-issues.md#%[1]s)", b.Name) }
