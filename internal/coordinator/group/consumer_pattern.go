package group

import (
	"regexp/syntax"
	"slices"
)

// Patterns are matched under their shard's lock. Package regexp would take the pattern's size times the name's length for one
// such as (.*){1000}, and cannot be stopped. So a pattern's program is run here, where its steps are counted.

const (
	maxPatternBytes = 4096
	// maxPatternSteps bounds a pattern's compiled size, which repeats such as x{1000} multiply.
	maxPatternSteps = 10_000
	// Matching may take spareSteps, and stepsPerByte for the names. An ordinary pattern takes under 10 for a byte.
	spareSteps, stepsPerByte = 16 << 20, 64
)

// A matching is what a pattern has made of the topics. One that is tooCostly has not been through them all.
type matching struct {
	names     []string
	tooCostly bool
	// stepsLeft is what it may spend on further names, besides their own allowance.
	stepsLeft int
}

// Matching keeps the names that a client's pattern matches whole, byte by byte. It reports false if the pattern is wrong or too costly.
func Matching(pattern string, names []string) (matched []string, ok bool) {
	program := compilePattern(pattern)
	if program == nil {
		return nil, false
	}
	m := matchAll(program, names)
	return m.names, !m.tooCostly
}

// compilePattern returns nil if the pattern is wrong or too large.
func compilePattern(pattern string) *syntax.Prog {
	if len(pattern) > maxPatternBytes {
		return nil
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil || stepsOf(parsed) > maxPatternSteps { // before it is compiled, which may take hundreds of megabytes
		return nil
	}
	program, err := syntax.Compile(parsed.Simplify())
	if err != nil || len(program.Inst) > maxPatternSteps {
		return nil
	}
	return program
}

// stepsOf is about how large a pattern's program is, and stops counting once that is too large.
func stepsOf(pattern *syntax.Regexp) (steps int) {
	if pattern.Op == syntax.OpLiteral {
		return len(pattern.Rune)
	}
	for _, part := range pattern.Sub {
		steps += stepsOf(part)
	}
	if steps = max(steps, 1); pattern.Op == syntax.OpRepeat {
		steps *= max(pattern.Min, pattern.Max, 1)
	}
	return min(steps, maxPatternSteps+1)
}

// matchAll keeps those of the names that the program matches whole.
func matchAll(program *syntax.Prog, names []string) matching {
	return matching{stepsLeft: spareSteps}.and(program, names)
}

// and goes on with further names.
func (earlier matching) and(program *syntax.Prog, names []string) matching {
	m := matcher{program: program, visited: make([]int, len(program.Inst)), stepsLeft: earlier.stepsLeft}
	for _, name := range names {
		m.stepsLeft += stepsPerByte * len(name)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return m.stepsLeft < 0 || !m.matches(name) })
	return matching{slices.Concat(earlier.names, names), m.stepsLeft < 0, m.stepsLeft}
}

// A matcher follows every way through a program at once, a byte at a time. Topics' names are ASCII.
type matcher struct {
	program *syntax.Prog
	// ways are the instructions still to run before the byte at hand, and onward those for the next.
	ways, onward []uint32
	// visited has the last round in which each instruction ran. There is a round for each byte, and one for a name's end.
	visited          []int
	round, stepsLeft int
}

func (m *matcher) matches(name string) bool {
	const edge = -1
	m.onward = append(m.onward[:0], uint32(m.program.Start))
	last := rune(edge)
	for _, next := range name {
		if m.advance(last, next); len(m.onward) == 0 {
			return false
		}
		last = next
	}
	return m.advance(last, edge)
}

// advance runs the ways between two bytes, and reports whether one has reached the program's end there.
func (m *matcher) advance(last, next rune) (ended bool) {
	m.ways, m.onward, m.round = m.onward, m.ways[:0], m.round+1
	for len(m.ways) > 0 {
		at := m.ways[len(m.ways)-1]
		if m.ways = m.ways[:len(m.ways)-1]; m.visited[at] == m.round {
			continue
		}
		m.visited[at], m.stepsLeft = m.round, m.stepsLeft-1
		switch step := &m.program.Inst[at]; step.Op {
		case syntax.InstFail:
		case syntax.InstMatch:
			ended = true
		case syntax.InstAlt, syntax.InstAltMatch:
			m.ways = append(m.ways, step.Out, step.Arg)
		case syntax.InstCapture, syntax.InstNop:
			m.ways = append(m.ways, step.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(step.Arg)&^syntax.EmptyOpContext(last, next) == 0 {
				m.ways = append(m.ways, step.Out)
			}
		default:
			if step.MatchRune(next) {
				m.onward = append(m.onward, step.Out)
			}
		}
	}
	return ended
}
