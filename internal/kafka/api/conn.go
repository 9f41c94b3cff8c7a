package api

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/part"
	"driftlog/internal/timing"
)

// A conn is what the APIs know of one client's connection. It is a [transport.Protocol].
type conn struct {
	*transport.Conn
	id       uint64 // tells its fetches from others'
	server   *Server
	ctx      context.Context // the server's, with the way back to caller
	accepted instant
	// caller is nil until the client has proved who it is.
	caller atomic.Pointer[auth.Session]
	// workarounds is the [compat.Set] that its ApiVersions matched.
	workarounds atomic.Uint64
	// unnamed says that its ApiVersions was too old to name its software, as KafkaJS's and kafka-go's are.
	unnamed atomic.Bool
	// greeting is one more than the version of its ApiVersions, or 0.
	greeting atomic.Int32

	// The reader's own.
	login    login
	clientID string
	writing  routeState
	origin   origin
	// transactingSince is before any of its transactional requests reached this machine.
	transactingSince time.Time
	// home is for [call.sendsHome].
	home *int32
	// introducedAt is for [conn.knowsNoOtherNode].
	introducedAt instant

	// visit is its part in the server's [Visits].
	visit atomic.Int32
	// awaited is its part in the server's [farewell], and has the same stages.
	awaited atomic.Int32
	// produced is for [conn.onlyWrites].
	produced atomic.Bool
	// discovered says that the client had this address from Metadata. It and askedAt are for [conn.awaitNews].
	discovered atomic.Bool
	askedAt    atomic.Int64
	// fetchedAt is when its last fetch was answered, or 0 if one is under way. It is for [conn.isStale].
	fetchedAt atomic.Int64
	// seeded is for [conn.closeSeed].
	seeded atomic.Bool
	// plain says that it has appended without idempotence.
	plain atomic.Bool
	// reverser is its client's key once a request [produce.reverses], and hushed says that it has been paused. They are for the server's [Drain].
	reverser atomic.Uint64
	hushed   atomic.Bool
	// These are guarded by the lock of the server's [senders].
	joined      *namesakes
	leftSenders bool
	// transactor is its place among the server's [transactors].
	transactor transactor
	// pipeline is for 00_produce_pipeline.go.
	pipeline pipeline
	// gaps is for [lane.Append.Repeated].
	gaps gaps
	runs runs
	// answers is for clients that conclude too much from them.
	answers answers
	// These belong to [produce.EncodeReply].
	spacing spacing
	window  windowWatch
	// widening is for wide.go.
	widening widening

	// These belong to the fetch, or the Metadata request, whose turn has come.
	session         *fetchSession
	reading, asking routeState
	course          course

	// member says that it has taken part in a group, and ownEpochs that it has committed a leader epoch. They are for [conn.hidesCommittedEpochs].
	member, ownEpochs atomic.Bool
	// renewed is for [conn.renew].
	renewed atomic.Pointer[part.Connection]
	// committing tells whether it waits on its commits.
	committing committing
	// offsetFetches tell whether it waits to be told of them.
	offsetFetches offsetFetches
	// failingSince is for [conn.staying].
	failingSince atomic.Int64
	// alarm is for 24_add_to_txn_wake.go.
	alarm atomic.Pointer[time.Timer]
	// lastHeartbeat is the last that the coordinator accepted, if any.
	lastHeartbeat atomic.Pointer[acceptedHeartbeat]
}

func (s *Server) open(accepted *transport.Conn) transport.Protocol {
	c := &conn{Conn: accepted, id: rand.Uint64(), server: s, accepted: s.now()}
	c.origin.since, c.transactingSince = accepted.NotBefore(), accepted.NotBefore()
	c.writing = newRouteState(s.snapshot.Load())
	c.reading, c.asking = c.writing, c.writing
	c.ctx = context.WithValue(s.ctx, connKey{}, c)
	if s.config.Guard == nil {
		c.caller.Store(auth.Unrestricted)
	}
	return c
}

// minFrameBytes is a header with no client id.
const minFrameBytes = 10

// Plan goes by the API's key and version, with which a request opens.
func (c *conn) Plan(frameBytes int, opening []byte) (plan transport.Plan, err error) {
	if c.login.bare {
		return planBareLogin(frameBytes)
	}
	if frameBytes < minFrameBytes {
		return plan, fmt.Errorf("a frame of %d bytes is too short for a request", frameBytes)
	}
	d := wire.Decoder{Rest: opening}
	api, err := c.server.apis.find(d.Int16(), d.Int16())
	if err != nil {
		return plan, err
	}
	plan = transport.Plan{Cost: api.handler.cost(frameBytes), Bulk: api.key == kmsg.Produce, Alone: api.isBarrier(), Greeting: api.key == kmsg.ApiVersions}
	switch most := c.server.transport.MaxCost(); {
	case plan.Cost <= most:
	case api.key == kmsg.Produce:
		plan.Cost, plan.Abridge = produceCost(0), true
	case api.handler.counted && frameBytes <= most/countedDivisor:
		plan.Cost = most
	default:
		return plan, tooLarge(api, frameBytes)
	}
	plan.RunsInTurn, plan.Lengthy = api.key == kmsg.Fetch, api.key == kmsg.JoinGroup || api.key == kmsg.SyncGroup
	plan.InTurn = plan.RunsInTurn && c.server.transport.Heavy(plan.Cost) // what is before it may be a JoinGroup, which waits for minutes
	if c.caller.Load() == nil {
		err = c.screenStranger(api.key, frameBytes)
	}
	c.settleCaller(api.key)
	c.noteAwake(api.key)
	return plan, err
}

// gets reports whether the client is one of those that a workaround is for.
func (c *conn) gets(w compat.Set) bool { return compat.Set(c.workarounds.Load()).Has(w) }

// inNoRow is true of a client that is not known, or only for how its batches are kept in order and how it finds new nodes.
func (c *conn) inNoRow() bool { return !c.gets(^(compat.ForOrder | compat.ListBootstrap)) }

// storeContext bounds a wait for the store.
func (c *conn) storeContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.ctx, timing.Request)
}
