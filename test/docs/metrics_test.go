package docs

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"driftlog/test/docs/generated"
)

var metricName = regexp.MustCompile(`"(driftlog_\w*)"`)

type metric struct {
	help      string
	labels    []string
	histogram bool
}

// The page is made from the source, since a scrape lacks each metric that has no series yet, or whose feature is off.
func TestTheMetricsPageIsCurrent(t *testing.T) {
	nodes, doors := map[string]metric{}, map[string]metric{}
	var mentioned []string
	for path, source := range filesEndingIn(t, ".go") {
		if !strings.HasPrefix(path, "internal/") || strings.HasSuffix(path, "_test.go") || !strings.Contains(source, `client_golang/prometheus"`) {
			continue
		}
		metrics := nodes
		if strings.HasPrefix(path, "internal/door/") {
			metrics = doors
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		maps.Copy(metrics, metricsIn(file))
		mentioned = append(mentioned, matches(metricName, source)...)
	}
	for _, name := range mentioned {
		if nodes[name].help == "" && doors[name].help == "" {
			t.Errorf("where %s is declared, write its whole name and then its help, as plain strings", name)
		}
	}
	generated.Check(t, "docs/metrics.md", "## Nodes\n\n"+metricsTable(nodes)+"\n## Doors\n\n"+metricsTable(doors))
}

func metricsTable(metrics map[string]metric) string {
	table := generated.Header("metric", "meaning")
	for _, name := range slices.Sorted(maps.Keys(metrics)) {
		m := metrics[name]
		if len(m.labels) > 0 {
			name += "{" + strings.Join(m.labels, ",") + "}"
		}
		if m.histogram {
			m.help = "A histogram. " + m.help
		}
		table += generated.Row(generated.Code(name), m.help)
	}
	return table
}

// metricsIn finds the calls whose strings are a metric's name, a sentence of help, and its labels.
func metricsIn(file *ast.File) map[string]metric {
	metrics, variables := map[string]metric{}, map[string][]string{}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.AssignStmt:
			for i, value := range node.Rhs {
				name, named := node.Lhs[i].(*ast.Ident)
				if list, listed := value.(*ast.CompositeLit); named && listed {
					variables[name.Name] = stringsIn(list.Elts, variables)
				}
			}
		case *ast.CallExpr:
			texts := stringsIn(node.Args, variables)
			help := slices.IndexFunc(texts, func(text string) bool { return strings.Contains(text, " ") })
			if help > 0 && strings.HasPrefix(texts[0], "driftlog_") {
				method, _ := node.Fun.(*ast.SelectorExpr)
				metrics[texts[0]] = metric{
					help:      texts[help],
					labels:    slices.Concat(texts[1:help], texts[help+1:]),
					histogram: method != nil && strings.Contains(method.Sel.Name, "Histogram"),
				}
				return false
			}
		}
		return true
	})
	return metrics
}

func stringsIn(expressions []ast.Expr, variables map[string][]string) (texts []string) {
	for _, expression := range expressions {
		switch e := expression.(type) {
		case *ast.BasicLit:
			if text, err := strconv.Unquote(e.Value); err == nil {
				texts = append(texts, text)
			}
		case *ast.Ident:
			texts = append(texts, variables[e.Name]...)
		case *ast.CompositeLit:
			texts = append(texts, stringsIn(e.Elts, variables)...)
		case *ast.CallExpr:
			texts = append(texts, stringsIn(e.Args, variables)...)
		case *ast.KeyValueExpr:
			part := e.Value
			if _, isLabel := e.Key.(*ast.BasicLit); isLabel {
				part = e.Key
			}
			texts = append(texts, stringsIn([]ast.Expr{part}, variables)...)
		}
	}
	return texts
}
