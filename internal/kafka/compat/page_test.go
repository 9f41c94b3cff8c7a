package compat

import (
	"fmt"
	"strings"
	"testing"

	"driftlog/test/docs/generated"
)

func TestTheCompatibilityPageIsCurrent(t *testing.T) {
	text := generated.Header("workaround", "clients", "what you may notice")
	for _, w := range table {
		if w.notice != "" {
			text += generated.Row(w.name, w.clients(), w.notice)
		}
	}
	generated.Check(t, "docs/compatibility.md", text)
}

func TestTheWorkaroundsPageIsCurrent(t *testing.T) {
	generated.Check(t, "internal/kafka/compat/README.md",
		describe(true)+"\nThese were made for one client, and apply to all. They are not logged or counted.\n\n"+describe(false))
}

func describe(matchedByName bool) string {
	text := generated.Header("name", "client and versions", "what the client does", "upstream", "what Driftlog does")
	for _, w := range table {
		if (w.member != 0) != matchedByName {
			continue
		}
		var upstream []string
		for _, l := range w.upstream {
			upstream = append(upstream, fmt.Sprintf("[%s](%s)", l.text, l.url))
		}
		if w.direct {
			w.remedy = "*For direct clients alone.* " + w.remedy
		}
		if w.journal != "" {
			w.problem += fmt.Sprintf(" ([More](../../../journal/%s))", w.journal)
		}
		text += generated.Row(fmt.Sprintf("[%s](../../%s)", w.name, w.code), w.clients(), w.problem, strings.Join(upstream, ", "), w.remedy)
	}
	return text
}

func (w workaround) clients() string {
	var clients []string
	for _, r := range w.affects {
		clients = append(clients, r.describe())
	}
	return strings.Join(clients, ", ")
}

func (r releases) describe() string {
	text := r.client.name
	if r.from != "" {
		text += " from " + r.from
	}
	if r.before != "" {
		text += " before " + r.before
	}
	if r.unknown {
		text += " or of an unknown release"
	}
	return text
}
