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

// No topic can be renamed. One is here, to show whether a pattern goes through the old topics again.
func TestAPatternIsMatchedOnceAgainstEachTopic(t *testing.T) {
	r := newRig(t)
	old := r.topics.create("refunds", 100)
	staying, leaving := r.newReader("staying"), r.newReader("leaving")
	staying.pattern, leaving.pattern = new("pay.*"), new("none")
	staying.beat()
	leaving.beat()
	old.Name = "paybacks"

	answer(r, r.ConsumerHeartbeat(ConsumerHeartbeatRequest{Group: testGroup, From: Identity{Member: "leaving", Generation: LeaveEpoch}}))
	wantEqual(r, staying.beat(), 6)
	r.topics.create("payouts", 2)
	r.pass(ConsumerHeartbeatInterval)
	wantEqual(r, staying.beat(), 8)
	r.topics.delete("payouts")
	r.topics.create("payouts", 3)
	r.pass(ConsumerHeartbeatInterval)
	staying.beat()
	wantEqual(r, staying.beat(), 9)
}

func TestANewCoordinatorMatchesOnlyAFewPatternsInOneTurn(t *testing.T) {
	const members = 200
	r := newRig(t)
	for i := range members {
		reader := r.newReader(fmt.Sprint("reader", i))
		reader.pattern = new(fmt.Sprint("(.*){20}", i))
		reader.beat()
	}
	r.takeOver()
	matched := func() int { return len(r.machine().groups[testGroup].membership.(*consumer).matches) }
	for before, end := 0, r.storeTime.Add(2*ConsumerHeartbeatInterval); r.storeTime.Before(end); before = matched() {
		if r.pass(maxTickGap); matched()-before > 4 {
			t.Errorf("it matched %d", matched()-before)
		}
	}
}

func TestMembersWhosePatternsANewCoordinatorHasYetToMatchKeepTheirPartitionsAndThenShareALeavers(t *testing.T) {
	const members = 24
	r := newRig(t)
	r.topics.create("refunds", 1)
	var readers []*reader
	owned := func() (all Assignment) {
		for _, c := range slices.Repeat(readers, 3) {
			had := c.owned
			if c.beat(); len(had.without(c.owned)) > 0 {
				t.Fatalf("%s had %v, and has %v", c.Member, had, c.owned)
			}
			all = append(all, c.owned...)
		}
		return NewAssignment(all)
	}
	leaver := r.newReader("leaver")
	leaver.pattern = new("refunds")
	leaver.beat()
	for i := range members {
		c := r.newReader(fmt.Sprintf("reader%02d", i))
		if c.pattern = new(r.topics.create(c.Member, 1).Name); i == members-1 {
			*c.pattern += "|refunds"
		}
		readers = append(readers, c)
	}
	wantEqual(r, len(owned()), members)

	r.takeOver()
	leaver.Generation = LeaveEpoch
	answer(r, leaver.sendBare())
	owned()
	r.pass(ConsumerHeartbeatInterval)
	wantEqual(r, len(owned()), members+1)
}
