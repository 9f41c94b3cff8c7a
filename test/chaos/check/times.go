package check

import (
	"net/http"
	"slices"
	"time"

	"driftlog/test/chaos/history"
)

const (
	readableBound = history.ReadableBound
	refusalBound  = 5 * time.Second
	stopBound     = 2 * time.Second
	// resumeBound is not a published figure. It tells a partition that is stuck from one that is
	// slow, and leaves room for several failures in a row and a stock client's timeouts.
	resumeBound = 45 * time.Second
)

func (c *checker) checkAck(e history.Entry, sent *event) {
	c.checkAcknowledgedInOutage(e, sent.sentAt)
	wait := e.At - sent.sentAt
	if e.Node != "" {
		return // a probe, which may have been sent to a frozen node
	}
	c.report.LongestWait = max(c.report.LongestWait, wait)
	if isStock(e.Client) {
		c.timed = append(c.timed, history.Entry{Kind: ackedByDoor, Client: e.Client, Event: e.Event, Asked: sent.sentAt, At: e.At})
	}
	if wait <= resumeBound/4 { // a longer one may be the margin
		c.kept(Resumes)
		return
	}
	e.Asked = sent.sentAt
	c.timed = append(c.timed, e)
}

// checkAcknowledgedInOutage sets an ack aside if its request was made in an outage that may still last.
func (c *checker) checkAcknowledgedInOutage(e history.Entry, asked time.Duration) {
	if slices.ContainsFunc(c.conditions.outages, func(f *fault) bool { return f.strikes(e.Node) && f.inner.from <= asked }) {
		e.Kind, e.Asked = ackedInOutage, asked
		c.timed = append(c.timed, e)
	}
}

// These are kinds of the checker's own.
const ackedInOutage, ackedByDoor history.Kind = "acked in an outage", "acked through a door"

func (c *checker) checkTimes() {
	for _, e := range c.timed {
		switch during := (span{e.Asked, e.At}); e.Kind {
		case ackedInOutage:
			c.checkAckInOutage(e)
		case ackedByDoor:
			c.checkThroughDoor(during, e, "the ack of event "+e.Event.String())
		case history.Acked:
			c.within(Resumes, span{c.conditions.boundedSince(during), e.At}, resumeBound, e, "the ack of event "+e.Event.String())
		case history.Earliest:
			c.within(ExpiresInTime, span{c.conditions.boundedSince(during), e.At}, history.ExpiryBound, e, "expiring "+c.partition(e).String())
		case history.Refused:
			c.checkRefusal(e)
		case history.Sampled:
			c.checkStuckUnready(e)
			if c.conditions.storeless(e.Node, span{e.Asked - refusalBound, e.At}) {
				c.expect(Unready, e.Code != http.StatusOK, e.At, "%s is ready after %v without the store", e.Node, refusalBound)
			}
		case history.Readable:
			c.checkReadable(e)
		case history.Stopped:
			c.checkStop(e)
		}
	}
}

func (c *checker) checkRefusal(e history.Entry) {
	during := span{e.Asked, min(e.At, e.Asked+refusalBound)}
	if !c.conditions.storeless(e.Node, during) || !c.conditions.running(e.Node, span{e.Asked, e.At}) {
		return
	}
	c.kept(NoFalseAcks)
	if e.Code == history.NoAnswer {
		c.broken(Refuses, e.At, "%s, with no store, left an append unanswered: %s", e.Node, e.Text)
		return
	}
	c.within(Refuses, span{e.Asked, e.At}, refusalBound, e, "refusing an append")
}

// checkReadable holds a reader that goes where Metadata says to the bound. If that led to a node whose trouble
// its peers cannot see, and the healthy node served the event itself in time, a miss is an open bug's.
func (c *checker) checkReadable(e history.Entry) {
	bug, took := "", e.At-e.Asked
	switch during := (span{e.Asked, min(e.At, e.Asked+readableBound)}); {
	case c.conditions.singleFault(during) && c.conditions.healthy(e.Node, during):
	case !c.conditions.readable(e, during):
		c.report.Promises[ReadableInTime].Unbound++
		return
	case e.Direct > 0 && e.Direct < e.At:
		if bug = c.conditions.misledBy(e, during); bug != "" {
			e.At, e.Server = e.Direct, e.Node
		}
	}
	c.met(ReadFromCopy, e.ByMember && e.At-e.Asked <= readableBound)
	c.report.SlowestReadable = max(c.report.SlowestReadable, took)
	what := "reading " + partitionKey{e.Topic, e.Partition}.String()
	if bug != "" && took > readableBound && e.At-e.Asked <= readableBound {
		c.noteMargin(ReadableInTime, e.At-e.Asked, readableBound, e)
		c.report.Promises[ReadableInTime].Worst = max(c.report.Promises[ReadableInTime].Worst, took)
		c.brokenBy(bug, ReadableInTime, e.At, "%s: %s by way of %q took %v. %s", e.Node, what, e.Named, took.Round(time.Millisecond), e.Text)
		return
	}
	c.within(ReadableInTime, span{e.Asked, e.At}, readableBound, e, what)
}

func (c *checker) checkStop(e history.Entry) {
	if e.Text != "" {
		c.broken(StopsCleanly, e.At, "%s", e.Text)
		c.report.crashed = true
		return
	}
	c.within(StopsCleanly, span{e.Asked, e.At}, stopBound, e, "stopping")
}

// within judges a time. What is late by less than the machine explains is not held against the cluster.
func (c *checker) within(p Promise, took span, bound time.Duration, e history.Entry, what string) {
	c.noteMargin(p, took.to-took.from, bound, e)
	c.withinOr("", p, took, bound, e, what)
}

// withinOr is within, and puts a miss down to a known bug if one is named. Its caller notes the margin.
func (c *checker) withinOr(bug string, p Promise, took span, bound time.Duration, e history.Entry, what string) {
	late := took.to - took.from - bound
	if late <= 0 {
		c.kept(p)
	} else if starved := c.conditions.starvation(took, e.Node, e.Server); late <= starved {
		c.report.Promises[p].Starved++
	} else {
		c.report.Promises[p].Worst = max(c.report.Promises[p].Worst, late+bound)
		c.brokenBy(bug, p, e.At, "%s%s: %s took %v, of which the machine explains %v. %s",
			e.Client, e.Node, what, (late + bound).Round(time.Millisecond), starved.Round(time.Millisecond), e.Text)
	}
}
