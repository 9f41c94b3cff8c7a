package main

import (
	"fmt"
	"strings"
)

// An account says what became of each line of the input, so that whoever ran the command can go on from there.
type account struct {
	stored, inDoubt, notStored lineRanges
	// last is the last line that is stored, or may be.
	last int
}

// add takes lines in order.
func (a *account) add(l *line) {
	switch {
	case surelyNotStored(l.err):
		return
	case l.err == nil:
		a.stored.add(l.number, l.number)
	default:
		a.inDoubt.add(l.number, l.number)
	}
	if l.number > a.last+1 {
		a.notStored.add(a.last+1, l.number-1)
	}
	a.last = l.number
}

func (a *account) String() string {
	if a.last == 0 {
		return "Nothing was stored."
	}
	text := fmt.Sprintf("Stored: %v.\n", a.stored)
	if a.inDoubt != nil {
		text += fmt.Sprintf("Unacknowledged, and may or may not be stored: %v.\n", a.inDoubt)
	}
	if a.notStored != nil {
		return text + fmt.Sprintf("Not stored: %v, and everything from line %d on.", a.notStored, a.last+1)
	}
	return text + fmt.Sprintf("Not stored: everything from line %d on.", a.last+1)
}

// lineRanges are pairs of a first and a last line, in order.
type lineRanges [][2]int

func (r *lineRanges) add(first, last int) {
	if n := len(*r); n > 0 && (*r)[n-1][1] == first-1 {
		(*r)[n-1][1] = last
	} else {
		*r = append(*r, [2]int{first, last})
	}
}

func (r lineRanges) String() string {
	var parts []string
	for _, lines := range r {
		if lines[0] == lines[1] {
			parts = append(parts, fmt.Sprint(lines[0]))
		} else {
			parts = append(parts, fmt.Sprintf("%d-%d", lines[0], lines[1]))
		}
	}
	switch {
	case len(r) == 0:
		return "no lines"
	case len(r) == 1 && r[0][0] == r[0][1]:
		return "line " + parts[0]
	}
	return "lines " + strings.Join(parts, ", ")
}
