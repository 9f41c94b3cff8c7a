package api

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/part"
	"driftlog/internal/timing"
)

var codeTransactionDenied = kerr.TransactionalIDAuthorizationFailed.Code

// ownEpochVersion is that of EndTxn from which it raises the epoch (KIP-890), and fencedVersion that
// from which it, AddPartitionsToTxn and AddOffsetsToTxn have PRODUCER_FENCED.
const ownEpochVersion, fencedVersion = 5, 2

// transactions is the coordinator, for as long as the call and its permit last.
func (c *call) transactions() *transaction.Coordinator {
	return c.conn.server.config.Transactions.For(c.shardOrigin())
}

// showConnection lets a shard judge the call by its connection. Only a handler that runs in order, or as a barrier, may call it.
func (c *call) showConnection() {
	shown := part.Connection{ID: c.conn.id | 1, Since: c.conn.transactingSince}
	if renewed := c.conn.renewed.Load(); renewed != nil {
		shown = *renewed
	}
	c.shardOrigin().Connection = shown
}

// dateByAdd is for an EndTxn that has shown its connection, if the client needs that kept open. Such a client sends none behind
// an Add that is unanswered, so this one was sent after the last such answer, however old its connection is.
func (c *call) dateByAdd(producerID int64) {
	shown := &c.shardOrigin().Connection
	if add := c.conn.lastAdd.Load(); add != nil && add.producerID == producerID && add.at.After(shown.Since) && c.request().NeedsItsConnection() {
		shown.Since = add.at
	}
}

// An answeredAdd is an AddPartitionsToTxn or AddOffsetsToTxn that has succeeded.
type answeredAdd struct {
	producerID int64
	at         time.Time
}

// dateByGreeting is for ApiVersions. If nothing has come behind it, no later request has waited in the listen backlog. It makes the
// connection no newer than its opening: franz-go 1.18 pings with one at any time, and sends EndTxn behind it without waiting.
func (c *conn) dateByGreeting() {
	if opened := c.server.transport.TimeOf(c.accepted); c.transactingSince.Before(opened) && !c.Followed() && !c.Unread() {
		c.transactingSince = opened
	}
}

// renew takes the place of closing a connection. What comes on it after this refusal is the client's answer to that,
// since a client that had given up on the request would have left the connection.
func (c *conn) renew(err error) (renewed bool) {
	if !errors.Is(err, deputy.ErrOldConnection) {
		return false
	}
	c.renewed.Store(&part.Connection{ID: rand.Uint64() | 1, Since: time.Now()})
	return true
}

// ifAllowedID asks the coordinator about a transactional id only if the client may do this to it.
func ifAllowedID[Request, Answer any](caller *auth.Session, op auth.Operation, id string,
	ask func(Request) shard.Pending[Answer], req Request) shard.Pending[Answer] {
	if !caller.Authorize(op, auth.TransactionalID(id)) {
		return shard.Refused[Answer](kerr.TransactionalIDAuthorizationFailed)
	}
	return ask(req)
}

// transactionCode is for the outcome of a producer's request to a shard. It closes a connection that the shard distrusts.
func (c *conn) transactionCode(err error, knowsFenced bool) int16 {
	switch {
	case errors.Is(err, deputy.ErrOldConnection):
		c.Reset("its transactional producer may have left it")
		return kerr.NotCoordinator.Code
	case errors.Is(err, kerr.ProducerFenced) && !knowsFenced:
		return kerr.InvalidProducerEpoch.Code
	}
	return compat.GroupCode(c.coordinatorError(err))
}

// groupDenial is the code for a producer that may not use a group, and [compat.Request.MaySkipAbort]. It waits until the transaction is doomed.
// The call must have shown its connection.
func (c *call) groupDenial(id string, from transaction.Epoch) int16 {
	ctx, cancel := c.conn.storeContext()
	defer cancel()
	_, err := c.transactions().Doom(transaction.DoomRequest{ID: id, From: from, IfBegun: true}).Wait(ctx)
	return cmp.Or(c.conn.transactionCode(err, false), codeGroupDenied)
}

// leastRepeats is enough for a lane that has been lost to close its shards. From then on the deputy holds a request for the next owner.
const leastRepeats = 4

// replyAfterRepeats is replyWhenStored for a request that its client may send only once. After one of the passing errors the node asks again, as
// any other client would, until its patience is up. The request must be a barrier, or one that only a barrier could harm by overtaking it.
func replyAfterRepeats[Answer any](c *call, attempt func() shard.Pending[Answer], respond func(Answer, error) kmsg.Response, patience time.Duration, passing ...error) {
	first, until := attempt(), time.Now().Add(patience)
	c.RaiseCharge(c.Charged() + goroutineBytes)
	go func() {
		ctx, cancel := context.WithTimeout(c.conn.ctx, patience+timing.Request)
		defer cancel()
		answer, err := first.Wait(ctx)
		got := func(other error) bool { return errors.Is(err, other) }
		for i := 0; (i < leastRepeats || !c.conn.isEnding()) && slices.ContainsFunc(passing, got) && !c.permit.Refused() && ctx.Err() == nil && time.Now().Before(until); i++ {
			time.Sleep(timing.Tick)
			answer, err = attempt().Wait(ctx)
		}
		c.reply(respond(answer, err))
	}()
}

func (c *conn) isEnding() bool {
	select {
	case <-c.Ending():
		return true
	default:
		return false
	}
}

// transactionState is a connection's part in transactions.
type transactionState struct {
	// transactingSince is before any of its transactional requests reached this machine. It belongs to the reader.
	transactingSince time.Time
	// added is for [conn.sentSince].
	added addedPartitions
	// lastAdd is for [call.dateByAdd].
	lastAdd atomic.Pointer[answeredAdd]
	// uncommitted is the epoch of its last Add, answered or not, unless a commit has followed that.
	uncommitted atomic.Pointer[transaction.Epoch]
	// renewed is for [conn.renew].
	renewed atomic.Pointer[part.Connection]
	// transactor is its place among the server's [transactors].
	transactor transactor
	// alarm is for [conn.awaitOffsets] and [conn.awaitUse], and describing for [conn.noteLookup].
	alarm      atomic.Pointer[alarm]
	describing atomic.Bool
}

// After an abort before KIP-890, a partition's owner refuses the producer's batches on the connections that it had. A client that
// notices when an idle connection closes is spared that error: its connections are closed while it waits for AddPartitionsToTxn.

// transactors are the connections of such clients, by the producer id of their last transactional batch.
type transactors struct {
	mu   sync.Mutex
	byID map[int64]map[*conn]bool
	// endings is for [Server.AwaitEndings].
	endings atomic.Int32
}

// A transactor is guarded by transactors.mu. Only its connection's reader changes id and joined, so that reads them freely.
type transactor struct {
	id                       int64
	joined, hungUpOn, closed bool
}

// HangUpOn closes a producer's connections, once what they have in flight is answered. It does not wait.
func (s *Server) HangUpOn(producerID int64) {
	ts := &s.transactors
	ts.mu.Lock()
	conns := ts.byID[producerID]
	delete(ts.byID, producerID)
	for c := range conns {
		c.transactor.hungUpOn = true
	}
	ts.mu.Unlock()
	for c := range conns {
		go c.Finish() // closing a TLS connection writes to it
	}
}

func (ts *transactors) join(c *conn, producerID int64) {
	if c.transactor.joined && c.transactor.id == producerID {
		return
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if c.transactor.closed {
		return
	}
	ts.removeLocked(c)
	if ts.byID[producerID] == nil {
		ts.byID[producerID] = map[*conn]bool{}
	}
	ts.byID[producerID][c], c.transactor.id, c.transactor.joined = true, producerID, true
}

func (ts *transactors) leave(c *conn) (hungUpOn bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	c.transactor.closed = true
	ts.removeLocked(c)
	return c.transactor.hungUpOn
}

func (ts *transactors) removeLocked(c *conn) {
	conns := ts.byID[c.transactor.id]
	if delete(conns, c); len(conns) == 0 {
		delete(ts.byID, c.transactor.id)
	}
}
