package group

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
)

func TestAPatternMatchesWhatPackageRegexpWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(most int, parts ...string) (text string) {
		for range random.IntN(most + 1) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	var names []string
	for range 100 {
		names = append(names, draw(5, "a", "b", "A", "-", ".", "1"))
	}
	for range 5000 {
		pattern := draw(7, "a", "b", "-", ".", "*", "+", "?", "|", "(", ")", "(a|b)", "(?i)", "(?s)", "[^a]", "[a-b]", "{1,2}", "^", "$", `\b`, `\B`, `\.`, `\d`)
		program := compilePattern(pattern)
		if _, err := regexp.Compile(pattern); (err == nil) != (program != nil) {
			t.Fatalf("%q: package regexp says %v", pattern, err)
		} else if err != nil {
			continue
		}
		whole := regexp.MustCompile("^(?:" + pattern + ")$")
		want := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !whole.MatchString(name) })
		if got := matchAll(program, slices.Clone(names)); !slices.Equal(got.names, want) || got.tooCostly {
			t.Fatalf("%q gives %+v, want %q", pattern, got, want)
		}
	}
}

func TestAPatternThatWouldHoldUpItsShardIsRefusedAndALongListIsNot(t *testing.T) {
	r := newRig(t)
	early, late, listing := r.newReader("early"), r.newReader("late"), r.newReader("listing")
	early.pattern, late.pattern = new("(.*){1000}payments"), new("(.*){1000}x")
	wantEqual(r, early.beat(), 6)

	var some []string
	for i := range 5000 {
		name := fmt.Sprintf("%c%x.checkout.events", 'a'+i%26, i*7919)
		if r.topics.create(name, 1); i < 150 {
			some = append(some, name)
		}
	}
	r.pass(ConsumerHeartbeatInterval)
	wantRefusal(r, late.send(), kerr.InvalidRegularExpression)
	wantRefusal(r, r.ConsumerHeartbeat(ConsumerHeartbeatRequest{Group: testGroup, From: early.Identity}), kerr.InvalidRegularExpression)
	listing.pattern = new("(" + strings.Join(some, "|") + ").*")
	wantEqual(r, listing.beat(), len(some))
}
