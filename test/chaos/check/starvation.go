package check

import (
	"slices"
	"sort"
	"time"

	"driftlog/test/chaos/history"
)

// maxExcuse is the most lateness that a starved machine can explain. One that is worse off than
// that cannot show that a bound is kept, and the run fails.
const maxExcuse = 250 * time.Millisecond

// starvation is how much of a span the machine explains: the longest that it held back the tool,
// the store or one of the nodes involved.
func (c *conditions) starvation(during span, nodes ...string) time.Duration {
	return c.starvationOf(during, append([]string{history.TheTool}, nodes...))
}

// storeStarvation counts the store alone.
func (c *conditions) storeStarvation(during span) time.Duration { return c.starvationOf(during, nil) }

// starvationOf counts the store and some other processes.
func (c *conditions) starvationOf(during span, others []string) (longest time.Duration) {
	byVictim := map[string]time.Duration{}
	for _, e := range c.starved[sort.Search(len(c.starved), func(i int) bool { return c.starved[i].At >= during.from }):] {
		if e.At-c.longestStarved > during.to {
			break
		}
		held := span{e.Asked, e.At}
		if held.overlaps(during) && c.involves(e.Text, held, others) {
			byVictim[e.Text] += min(time.Duration(e.Value), min(held.to, during.to)-max(held.from, during.from))
			longest = max(longest, byVictim[e.Text])
		}
	}
	return min(longest, maxExcuse)
}

func (c *conditions) involves(victim string, held span, others []string) bool {
	if victim == history.TheStore {
		return !c.any(held, (*fault).spoilsWholeStore)
	}
	return slices.Contains(others, victim)
}

// spoilsWholeStore says that a slow put is this fault's doing, and not the machine's.
func (f *fault) spoilsWholeStore() bool {
	return f.node == "" && (f.effect == history.Storeless || f.effect == history.StoreTrouble)
}
