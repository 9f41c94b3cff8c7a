// What the handlers put in the audit log. Changes to the catalog record themselves, and need only an actor in their context.

package api

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/audit"
	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
	"driftlog/internal/timing"
)

// partitionsPerRecord keeps a record under 200 kB.
const partitionsPerRecord = 512

// errNotRecorded refuses a group's request whose record the store did not take. Clients retry it.
var errNotRecorded = kerr.CoordinatorLoadInProgress

func (c *conn) actor() audit.Actor {
	actor := audit.Actor{Host: c.Host(), Via: audit.ViaKafka}
	if caller := c.caller.Load(); caller != nil {
		actor.Principal, actor.OtherPrincipal = caller.Principal(), caller.OtherPrincipal()
	}
	return actor
}

func (c *call) actor() audit.Actor {
	actor := c.conn.actor()
	actor.ClientID = c.clientID
	return actor
}

// noteDenial is [auth.Session.Authorize] for topics, since the audit log's is denied to clients even while authentication is off.
func (c *conn) noteDenial(op auth.Operation, r auth.Resource) {
	c.server.config.Audit.Note(c.ctx, audit.Denial(c.actor(), op, r.Type, r.Name))
}

func (c *conn) noteFailedLogin(reason string) {
	c.server.config.Audit.Note(c.ctx, audit.FailedLogin(audit.Actor{Host: c.Host(), Via: audit.ViaKafka}, reason))
}

// StoppedReading implements [transport.Witness].
func (c *conn) StoppedReading(cause error) {
	if auth.RefusedCertificate(cause) {
		c.noteFailedLogin(auth.ReasonCertificate)
	}
}

// resultOf takes an error that clients retry to mean that the change may have been made.
func resultOf(err error) audit.Result {
	code, isCode := errors.AsType[*kerr.Error](err)
	switch {
	case err == nil:
		return audit.Result{Outcome: audit.Done}
	case !isCode:
		return audit.Result{Outcome: audit.Unknown, Reason: kerr.RequestTimedOut.Message}
	case code.Retriable:
		return audit.Result{Outcome: audit.Unknown, Reason: code.Message}
	}
	return audit.Result{Outcome: audit.Failed, Reason: code.Message}
}

// A partitionChange is one partition's share of a request, with what the record is to say of it.
type partitionChange struct {
	topic   string
	index   int32
	details audit.Details
}

// A partitionAttempt is a recorded change to some partitions. A nil one needed no record.
type partitionAttempt struct {
	*audit.Attempt
	// shares has the changes of each record.
	shares [][]partitionChange
}

// beginOnPartitions writes a record like the model for each topic. One that names no resource is about that topic.
func (s *Server) beginOnPartitions(ctx context.Context, model audit.Record, changes []partitionChange) (_ *partitionAttempt, err error) {
	a, records := &partitionAttempt{}, []audit.Record{}
	for len(changes) > 0 {
		r, topic := model, changes[0].topic
		var listed []audit.Details
		last, count := map[int32]audit.Details{}, 0
		for ; count < len(changes) && changes[count].topic == topic && len(listed) < partitionsPerRecord; count++ {
			change := changes[count]
			if change.details["partition"] = change.index; !maps.Equal(change.details, last[change.index]) { // a repeat says nothing new
				listed, last[change.index] = append(listed, change.details), change.details
			}
		}
		if r.Details = (audit.Details{"topic": topic, "partitions": listed}); r.Resource == "" {
			r.Resource, r.Name = "topic", topic
		}
		a.shares, records, changes = append(a.shares, changes[:count]), append(records, r), changes[count:]
	}
	if a.Attempt, err = s.config.Audit.Begin(ctx, records...); a.Attempt == nil {
		return nil, err
	}
	return a, nil
}

// end takes an error for the whole request, or else one for each change.
func (a *partitionAttempt) end(ctx context.Context, errs []error, err error) {
	if a == nil {
		return
	}
	if err != nil {
		a.End(ctx, resultOf(err))
		return
	}
	var results []audit.Result
	for _, share := range a.shares {
		type exception struct {
			index  int32
			reason string
		}
		result, exceptions, told := resultOf(errs[0]), []audit.Details{}, map[exception]bool{}
		for i, change := range share {
			own := resultOf(errs[i])
			if e := (exception{change.index, own.Reason}); own.Outcome != audit.Done && !told[e] {
				told[e] = true
				exceptions = append(exceptions, audit.Details{"partition": change.index, "outcome": string(own.Outcome), "reason": own.Reason})
			}
			if own.Outcome != result.Outcome || own.Reason != result.Reason {
				result = audit.Result{Outcome: audit.Partial}
			}
		}
		if result.Outcome == audit.Partial {
			result.Details = audit.Details{"errors": exceptions}
		}
		results, errs = append(results, result), errs[len(share):]
	}
	a.End(ctx, results...)
}

// beginCommits records commits from outside a group's members, if they move an offset back or are "driftlog group seek".
// It holds the connection back meanwhile, so that no later commit overtakes them. If it sees nothing
// to record, it marks them so that the shard checks that. A member's commits cost it nothing.
func (c *call) beginCommits(ctx context.Context, name string, from group.Identity, commits []group.Commit, transactional bool) (*partitionAttempt, error) {
	s := c.conn.server
	if from.Generation >= 0 || s.config.Audit == nil || len(commits) == 0 {
		return nil, nil
	}
	// A caller without the right may have gained it by the time that its request is judged, so its commits are marked too.
	var stood map[format.Partition]int64
	allowed := c.caller().Allows(auth.Read, auth.Group(name))
	if allowed {
		stood = c.furthest(ctx, name, commits)
	}
	model := audit.Record{Action: "offsets.rewind", Actor: c.actor(), Resource: "group", Name: name}
	if allowed && c.clientID == audit.ResetClientID {
		model.Action = "offsets.reset"
	} else if !movesBack(stood, commits) {
		for i := range commits {
			commits[i].OnlyForward = true
		}
		return nil, nil
	} else if transactional {
		model.Action = "offsets.rewind_in_transaction"
	}
	changes := make([]partitionChange, len(commits))
	for i, commit := range commits {
		changes[i] = partitionChange{index: commit.Partition.Index, details: audit.Details{"to": commit.Offset}}
		if topic := s.config.Groups.Topics().TopicByID(commit.Partition.Topic); topic != nil {
			changes[i].topic = topic.Name
		}
		if offset, known := stood[commit.Partition]; known {
			changes[i].details["from"] = offset
		}
	}
	return s.beginOnPartitions(ctx, model, changes)
}

// furthest asks the shard's memory, and finds nothing if the shard has no owner just now.
func (c *call) furthest(ctx context.Context, name string, commits []group.Commit) map[format.Partition]int64 {
	ctx, cancel := context.WithTimeout(ctx, timing.Brief)
	defer cancel()
	question := group.FetchRequest{Group: name, From: group.Identity{Generation: group.NoGeneration}, Furthest: true}
	for _, commit := range commits {
		question.Partitions = append(question.Partitions, commit.Partition)
	}
	found, _ := c.groups().Fetch(question).Wait(ctx)
	stood := make(map[format.Partition]int64, len(found))
	for _, commit := range found {
		stood[commit.Partition] = commit.Offset
	}
	return stood
}

func movesBack(stood map[format.Partition]int64, commits []group.Commit) bool {
	return slices.ContainsFunc(commits, func(commit group.Commit) bool {
		offset, known := stood[commit.Partition]
		return known && commit.Offset < offset
	})
}
