package api

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/audit"
	"driftlog/internal/auth"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
)

// servedAPIs is all that is advertised, and all that is answered.
func servedAPIs() []api {
	return []api{
		{kmsg.Produce, 0, 13, appends, handler{cost: produceCost, start: (*Server).startProduce}},
		{kmsg.Fetch, 4, 18, reads, handler{cost: fetchCost, start: (*Server).startFetch}},
		{kmsg.ListOffsets, 1, 11, reads, asHeartbeat(weighed(decoding((*Server).startListOffsets), (*Server).weighSeeks))},
		{kmsg.OffsetForLeaderEpoch, 0, 4, reads, checksPositions(concurrent((*Server).offsetForLeaderEpoch))},

		{kmsg.InitProducerID, 0, 5, changesOrRefuses, concurrent((*Server).initProducerID)},
		{kmsg.AddPartitionsToTxn, 0, 3, changesOrRefuses, inOrder((*Server).addPartitionsToTxn)},
		{kmsg.AddOffsetsToTxn, 0, 4, changesOrRefuses, inOrder((*Server).addOffsetsToTxn)},
		{kmsg.TxnOffsetCommit, 0, 6, changesOrRefuses, inOrder((*Server).txnOffsetCommit)},
		{kmsg.EndTxn, 0, 5, changesOrRefuses, inOrder((*Server).endTxn)},
		{kmsg.DescribeTransactions, 0, 0, reads, weighed(concurrent((*Server).describeTransactions), (*Server).weighParts)},
		{kmsg.ListTransactions, 0, 2, reads, weighed(concurrent((*Server).listTransactions), (*Server).weighTransactions)},

		{kmsg.ApiVersions, 0, 5, reads, inOrder((*Server).apiVersions)},
		{kmsg.Metadata, 0, 13, changesOrRefuses, counted(weighed(staged((*Server).metadata), (*Server).weighMetadata), (*wire.ItemCounter).Metadata)}, // it can create topics
		{kmsg.DescribeCluster, 0, 2, reads, concurrent((*Server).describeCluster)},
		{kmsg.DescribeTopicPartitions, 0, 0, reads, weighed(concurrent((*Server).describeTopicPartitions), (*Server).weighPage)},
		{kmsg.DescribeProducers, 0, 0, reads, weighed(concurrent((*Server).describeProducers), (*Server).weighProducers)},
		{kmsg.DescribeLogDirs, 0, 4, reads, weighed(concurrent((*Server).describeLogDirs), (*Server).weighLogDirs)},

		{kmsg.CreateTopics, 0, 7, changes, weighed(admin((*Server).createTopics), (*Server).weighCreations)},
		{kmsg.DeleteTopics, 0, 6, changes, weighed(admin((*Server).deleteTopics), (*Server).weighTrash)},
		{kmsg.DeleteRecords, 0, 2, changesOrRefuses, admin((*Server).deleteRecords)},
		{kmsg.CreatePartitions, 0, 3, changes, admin((*Server).createPartitions)},
		{kmsg.DescribeConfigs, 0, 4, reads, counted(weighed(concurrent((*Server).describeConfigs), (*Server).weighDescribedConfigs), (*wire.ItemCounter).DescribeConfigs)},
		{kmsg.AlterConfigs, 0, 2, changes, admin((*Server).alterConfigs)},
		{kmsg.IncrementalAlterConfigs, 0, 1, changes, weighed(admin((*Server).incrementalAlterConfigs), (*Server).weighAlteredConfigs)},
		{kmsg.ListConfigResources, 0, 1, reads, weighed(concurrent((*Server).listConfigResources), (*Server).weighConfigResources)},
		{kmsg.ElectLeaders, 0, 2, reads, concurrent((*Server).electLeaders)},                             // it elects nobody
		{kmsg.AlterPartitionAssignments, 0, 1, reads, concurrent((*Server).alterPartitionReassignments)}, // it moves nothing
		{kmsg.ListPartitionReassignments, 0, 0, reads, concurrent((*Server).listPartitionReassignments)},

		{kmsg.SASLHandshake, 0, 1, reads, loggingIn((*Server).saslHandshake)},
		{kmsg.SASLAuthenticate, 0, 2, reads, loggingIn((*Server).saslAuthenticate)},
		{kmsg.DescribeUserSCRAMCredentials, 0, 0, reads, weighed(aboutUsers(auth.Describe), (*Server).weighPolicy)},
		{kmsg.AlterUserSCRAMCredentials, 0, 0, changes, aboutUsers(auth.Alter)},
		{kmsg.DescribeClientQuotas, 0, 1, reads, weighed(aboutUsers(auth.DescribeConfigs), (*Server).weighQuotas)},
		{kmsg.AlterClientQuotas, 0, 1, changes, aboutUsers(auth.AlterConfigs)},
		{kmsg.DescribeACLs, 1, 3, reads, weighed(aboutACLs(auth.Describe), (*Server).weighPolicy)},
		{kmsg.CreateACLs, 1, 3, changes, aboutACLs(auth.Alter)},
		{kmsg.DeleteACLs, 1, 3, changes, weighed(aboutACLs(auth.Alter), (*Server).weighPolicy)},

		{kmsg.FindCoordinator, 0, 6, reads, concurrent((*Server).findCoordinator)},
		{kmsg.JoinGroup, 0, 9, changesOrRefuses, counted(weighed(inOrder((*Server).joinGroup), (*Server).weighJoin), (*wire.ItemCounter).JoinGroup)},
		{kmsg.SyncGroup, 0, 5, changesOrRefuses, counted(weighed(inOrder((*Server).syncGroup), (*Server).weighSync), (*wire.ItemCounter).SyncGroup)},
		{kmsg.Heartbeat, 0, 4, reads, inOrder((*Server).heartbeat)}, // it only shows that a member was alive
		{kmsg.LeaveGroup, 0, 5, changesOrRefuses, inOrder((*Server).leaveGroup)},
		{kmsg.OffsetCommit, 0, 10, changesOrRefuses, inOrder((*Server).offsetCommit)},
		{kmsg.OffsetFetch, 0, 10, reads, asHeartbeat(weighed(stagedWith((*Server).weighWaitingCommits, (*Server).offsetFetch), (*Server).weighCommits))},
		{kmsg.OffsetDelete, 0, 0, changesOrRefuses, concurrent((*Server).offsetDelete)},
		{kmsg.ListGroups, 0, 5, reads, weighed(concurrent((*Server).listGroups), (*Server).weighGroups)},
		{kmsg.DescribeGroups, 0, 6, reads, weighed(concurrent((*Server).describeGroups), (*Server).weighClassicGroups)},
		{kmsg.DeleteGroups, 0, 3, changesOrRefuses, concurrent((*Server).deleteGroups)},
		{kmsg.ConsumerGroupHeartbeat, 0, 1, changesOrRefuses, weighed(inOrder((*Server).consumerGroupHeartbeat), (*Server).weighStanding)},
		{kmsg.ConsumerGroupDescribe, 0, 1, reads, weighed(concurrent((*Server).consumerGroupDescribe), (*Server).weighConsumerGroups)},
	}
}

type api struct {
	key                    kmsg.Key
	minVersion, maxVersion int16
	effect                 effect
	handler                handler
}

type handler struct {
	// cost is the most memory that a request of this size can take, which is charged before it
	// is read.
	cost func(frameBytes int) int
	// start runs in the connection's order, and holds later requests back until it returns.
	// Unless it returns an error, which ends the connection, it owns the call and must answer.
	start func(s *Server, c *call, body []byte) error
	// counted says that start refuses a request that takes more than it is charged.
	counted bool
}

// A servedAPI is an api, with what a connection needs at hand.
type servedAPI struct {
	api
	firstFlexible int16
	requests      prometheus.Counter
}

// An apiTable is indexed by key.
type apiTable [kmsg.MaxKey + 1]*servedAPI

func newAPITable(apis []api, m *metrics) (table apiTable) {
	for _, a := range apis {
		served := &servedAPI{api: a, requests: m.requests.WithLabelValues(a.key.Name())}
		for req := a.key.Request(); !req.IsFlexible() && served.firstFlexible <= a.maxVersion; {
			served.firstFlexible++
			req.SetVersion(served.firstFlexible)
		}
		table[a.key] = served
	}
	return table
}

func (t *apiTable) find(key, version int16) (*servedAPI, error) {
	if key < 0 || int(key) >= len(t) || t[key] == nil {
		return nil, fmt.Errorf("API %d (%s) is not supported", key, kmsg.NameForKey(key))
	}
	a := t[key]
	// A client cannot know which ApiVersions to send, so a newer one gets an answer too.
	if version < a.minVersion || version > a.maxVersion && a.key != kmsg.ApiVersions {
		return nil, fmt.Errorf("%s v%d is not supported", a.key.Name(), version)
	}
	return a, nil
}

const (
	// maxDecodedRatio is the most that kmsg allocates for one byte of a request. The worst is
	// a map for each tagged field.
	maxDecodedRatio = 128
	// goroutineBytes is the stack, timer and context of a request that has its own goroutine.
	goroutineBytes = 8 << 10

	defaultAdminTimeout = 30 * time.Second
	// maxClientWait bounds the wait that any request may ask for.
	maxClientWait = 2 * time.Minute
)

func decodedCost(frameBytes int) int { return goroutineBytes + maxDecodedRatio*frameBytes }

// inOrder is for requests whose effects must follow the connection's order. The handler calls
// reply once, at any time and from any goroutine. It may keep the request, but must then bound
// that memory itself, since the wait may be long.
func inOrder[Request kmsg.Request](handle func(*Server, *call, Request)) handler {
	return decoding(func(s *Server, c *call, req Request) {
		if c.awaitRoomInOrder(req) {
			c.LowerChargeAfter(transport.CallBytes, func() { handle(s, c, req) })
		}
	})
}

// concurrent is for requests that may wait for the store. One that changes anything must be a barrier: see [api.isBarrier].
func concurrent[Request kmsg.Request](handle func(*Server, context.Context, Request) kmsg.Response) handler {
	return withTimeout(func(kmsg.Request) time.Duration { return timing.Request }, handle)
}

// admin is concurrent, with the timeout that the client asks for.
func admin[Request kmsg.Request](handle func(*Server, context.Context, Request) kmsg.Response) handler {
	return withTimeout(adminTimeout, handle)
}

func adminTimeout(req kmsg.Request) time.Duration {
	timed, ok := req.(kmsg.TimeoutRequest)
	if !ok || timed.Timeout() <= 0 {
		return defaultAdminTimeout
	}
	return min(max(time.Duration(timed.Timeout())*time.Millisecond, timing.Request), maxClientWait)
}

func withTimeout[Request kmsg.Request](timeout func(kmsg.Request) time.Duration,
	handle func(*Server, context.Context, Request) kmsg.Response) handler {
	return decoding(func(s *Server, c *call, req Request) { startTimed(s, c, req, timeout, handle) })
}

func startTimed[Request kmsg.Request](s *Server, c *call, req Request, timeout func(kmsg.Request) time.Duration,
	handle func(*Server, context.Context, Request) kmsg.Response) {
	asked, bound := footprintOf(req), c.bind()
	awaitRoom, admitted := c.admit(req, asked.bytes(), transport.Weight{Bytes: asked.weight()})
	if !admitted {
		return
	}
	inDoubt := c.mayHaveOutlived(req)
	go func() {
		if !awaitRoom(0) {
			return
		}
		left := timeout(req) - c.timeUsed(req)
		if inDoubt && !c.provesNew() {
			return
		}
		ctx, cancel := context.WithTimeout(bound, left)
		defer cancel()
		c.replyUnlessOld(handle(s, c.within(ctx), req))
	}()
}

type callKey struct{}

// within returns the context for the call's handler.
func (c *call) within(ctx context.Context) context.Context {
	if c.permit != nil {
		ctx = audit.By(ctx, c.actor())
	}
	return pause.With(context.WithValue(ctx, callKey{}, c), c.permit)
}

// callOf is for a concurrent handler.
func callOf(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

func decoding[Request kmsg.Request](start func(*Server, *call, Request)) handler {
	return handler{cost: decodedCost, start: func(s *Server, c *call, body []byte) error {
		req := c.api.key.Request()
		req.SetVersion(c.version)
		// kmsg points into what it decodes, and the frame goes back to its pool.
		if c.version <= c.api.maxVersion && req.ReadFrom(bytes.Clone(body)) != nil {
			return wire.ErrMalformed
		}
		c.FreeFrame()
		start(s, c, req.(Request))
		return nil
	}}
}
