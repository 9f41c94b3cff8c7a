// Package check judges a history against each promise in docs/guarantees.md. It knows nothing of
// how Driftlog works, and would judge any Kafka cluster the same way, given a record of what its store took.
//
// Promises of safety hold whatever the faults. A promise of time holds under conditions, which
// are all in conditions.go; an observation outside them is counted, and not judged.
package check

import (
	"fmt"
	"iter"
	"time"

	"driftlog/test/chaos/history"
)

// A checker takes entries in the order of their times, and keeps a few words for each event.
type checker struct {
	report *Report

	producers  map[uint32][]event
	partitions map[partitionKey]*partition
	batches    [][]history.EventID
	// abandoned are the events that were said not to be stored, and reused the acks under their sequences.
	abandoned, reused []history.Entry
	readers           map[string]map[partitionKey]position
	groups            map[groupKey]*groupPartition
	drained           map[string]bool
	lastDrop          map[string]history.Entry // by group
	rejoined          map[string]time.Duration // by client: the drop that last explained its assignment
	lostLookups       []history.Entry
	mortals           mortals
	seekers           seekers
	lookups           lookups
	deliveries        deliveries
	trail             trail
	commits           map[commitKey]*proof
	features          *features

	loaded      bool
	loadedAt    time.Duration
	lacks       []history.Means
	memoryBytes int64
	conditions  conditions
	suspensions []history.Entry
	// timed waits for the end, when every fault around it is known.
	timed, rerouted []history.Entry
	lags            []lag
}

// History checks a whole history. The error is about reading it; violations are in the Report.
func History(entries iter.Seq2[history.Entry, error]) (*Report, error) {
	c := &checker{
		report: newReport(), producers: map[uint32][]event{}, partitions: map[partitionKey]*partition{},
		readers: map[string]map[partitionKey]position{}, groups: map[groupKey]*groupPartition{},
		drained: map[string]bool{}, lastDrop: map[string]history.Entry{}, mortals: mortals{lives: map[string]history.Entry{}},
		commits: map[commitKey]*proof{}, deliveries: newDeliveries(),
	}
	c.rejoined = map[string]time.Duration{}
	c.lookups = lookups{tries: map[string][]history.Entry{}, complaints: map[string][]history.Entry{}, asking: map[string]history.Entry{}}
	c.features, c.seekers.rejoining = newFeatures(c), map[string]bool{}
	for e, err := range entries {
		if err != nil {
			return nil, err
		}
		c.take(e)
	}
	c.checkLogs()
	c.checkProofs()
	c.checkAbandoned()
	c.checkReused()
	c.checkGaps()
	c.checkBatches()
	c.checkGroups()
	c.mortals.check(c)
	c.checkTimes()
	c.checkLags()
	c.checkDeliveries()
	c.checkRerouting()
	c.features.check()
	c.report.exempt(c.lacks)
	return c.report, nil
}

func (c *checker) take(e history.Entry) {
	c.report.Duration = e.At
	c.trail.take(e)
	switch e.Kind {
	case history.Sent:
		c.sent(e)
	case history.Batched:
		c.batches = append(c.batches, e.Events)
	case history.Acked:
		c.acked(e)
	case history.Routed:
		c.met(Forwarded, e.Server != e.Node)
	case history.Landed:
		c.landed(e)
	case history.CaughtUp:
		c.caughtUp(e)
	case history.Refused:
		c.refused(e)
	case history.Abandoned:
		if !history.MayBeStored(e.Code) {
			c.abandoned = append(c.abandoned, e)
		}
	case history.Reused:
		c.reused = append(c.reused, e)
	case history.Overtaken:
		c.kept(MappedOrder)
	case history.Read, history.Audited:
		c.read(e)
	case history.AuditEnd:
		c.auditEnded(e)
	case history.Sought:
		c.expect(Seeks, e.Offset == e.Value, e.At, "a seek to %s in %v gives %d, and the first such event is at %d", e.Text, c.partition(e), e.Offset, e.Value)
	case history.Assigned:
		c.assigned(e)
		c.deliveries.followSession(e)
	case history.Commit, history.Committed, history.Resumed:
		c.groupPartition(e).take(c, e)
	case history.Latest, history.Earliest, history.EpochEnd, history.OutOfRange, history.NoTopic, history.StaleID:
		c.answered(e)
	case history.Begun, history.Wrote, history.Stored, history.Offered, history.Fenced, history.Committing, history.Ended,
		history.AbortRepeated, history.Scanned, history.Stable, history.GroupAt, history.Answered,
		history.Deleting, history.Deleted, history.StartsAt, history.Probed:
		c.features.take(e)
	default:
		c.takeNews(e)
	}
}

// takeNews takes the entries that are about the run and the nodes, rather than about the log.
func (c *checker) takeNews(e history.Entry) {
	switch e.Kind {
	case history.Began:
		c.memoryBytes, c.report.Name, c.report.Began, c.lacks = e.Value, e.Text, e.Wall, e.Lacks
		c.report.use(e.Features)
		c.report.useDoors(e.Doors)
	case history.Loaded:
		c.loaded, c.loadedAt = true, e.At
	case history.Waited:
		c.deliveries.waits = append(c.deliveries.waits, e)
	case history.KeptWaiting:
		c.deliveries.keptWaiting = append(c.deliveries.keptWaiting, e)
	case history.Dropped, history.Stranded:
		c.dropped(e)
		c.deliveries.followSession(e)
		c.mortals.take(c, e)
	case history.Member, history.Orphaned, history.Polled:
		c.mortals.take(c, e)
	case history.LookupLost:
		c.lostLookups = append(c.lostLookups, e)
	case history.DialFailed, history.LookupSent:
		c.lookups.tries[e.Client] = append(c.lookups.tries[e.Client], e)
	case history.JoinSent:
		c.lookups.joins = append(c.lookups.joins, e)
	case history.SyncSent, history.CommitsAsked, history.CommitsRefused:
		c.lookups.followQuestion(e)
	case history.Drained:
		c.drained[e.Group] = true
	case history.Fault:
		c.report.Faults[e.Text]++
		c.met(DoorEnded, e.Effect == history.DoorDown)
		c.met(DoorFroze, e.Effect == history.DoorFrozen)
		c.conditions.take(e)
		c.seekers.take(c, e)
	case history.Dialled, history.SeedSilent, history.Lapsed:
		c.seekers.take(c, e)
	case history.Requested:
		c.seekers.take(c, e)
		c.deliveries.redials.take(&c.conditions, e)
	case history.FetchRefused, history.Turned:
		c.deliveries.redials.take(&c.conditions, e)
	case history.Healed, history.Starved:
		c.conditions.take(e)
	case history.Suspended:
		c.suspensions = append(c.suspensions, e)
	case history.TookOver:
		c.deliveries.newOwnersAt = append(c.deliveries.newOwnersAt, e.At)
		if c.report.Takeovers += e.Value; c.loaded {
			c.kept(NoRebalance) // a takeover is what puts it to the test, and a rebalance is judged when it comes
		}
	case history.Moved:
		c.deliveries.newOwnersAt = append(c.deliveries.newOwnersAt, e.At)
		c.report.Moves += e.Value
		c.met(PartitionsMove, true)
	case history.Shaped:
		c.shaped(e)
	case history.Readable, history.Stopped:
		c.timed = append(c.timed, e)
	case history.Rerouted:
		c.rerouted = append(c.rerouted, e)
	case history.Sampled:
		c.sampled(e)
	case history.Failed:
		c.broken(NoClientErrors, e.At, "%s: %s", e.Client, e.Text)
	case history.Exited:
		c.broken(NoExits, e.At, "%s", e.Text)
	case history.Stuck:
		c.broken(Resumes, e.At, "%s", e.Text)
	case history.Verified:
		c.expect(BucketSound, e.Text == "", e.At, "%s", e.Text)
	}
}

func (c *checker) sampled(e history.Entry) {
	c.timed = append(c.timed, e)
	c.deliveries.sampled(e)
	c.kept(NoExits)
	c.report.PeakResidentBytes = max(c.report.PeakResidentBytes, e.Value)
	if c.memoryBytes > 0 && e.Value > 0 {
		c.expect(WithinMemory, e.Value <= c.memoryBytes, e.At, "%s has %d MiB resident", e.Node, e.Value>>20)
	}
}

func (c *checker) kept(p Promise) { c.report.Promises[p].Checked++ }

func (c *checker) broken(p Promise, at time.Duration, format string, args ...any) {
	c.brokenBy("", p, at, format, args...)
}

// brokenBy is broken for what may be the symptom of a known bug, which is named if so.
func (c *checker) brokenBy(bug string, p Promise, at time.Duration, format string, args ...any) {
	verdict := c.report.Promises[p]
	verdict.Checked++
	verdict.Broken++
	if verdict.Breaches == nil {
		verdict.Breaches = map[string]*Breaches{}
	}
	if verdict.Breaches[bug] == nil {
		verdict.Breaches[bug] = &Breaches{}
	}
	alike := verdict.Breaches[bug]
	if alike.Count++; alike.Count <= maxExamples {
		alike.Examples = append(alike.Examples, fmt.Sprintf("at %.3fs (%s): %s",
			at.Seconds(), c.report.clock(at), fmt.Sprintf(format, args...)))
	}
}

func (c *checker) expect(p Promise, holds bool, at time.Duration, format string, args ...any) {
	if holds {
		c.kept(p)
	} else {
		c.broken(p, at, format, args...)
	}
}
