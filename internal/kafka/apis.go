package kafka

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/transport"
)

// servedAPIs is all that is advertised, and all that is answered.
func servedAPIs() []api {
	return []api{
		{kmsg.Produce, 0, 13, handler{produceCost, (*Server).startProduce}},
		{kmsg.Fetch, 4, 18, handler{fetchCost, (*Server).startFetch}},
		{kmsg.ListOffsets, 1, 11, asHeartbeat(concurrent((*Server).listOffsets))},
		{kmsg.OffsetForLeaderEpoch, 0, 4, concurrent((*Server).offsetForLeaderEpoch)},
		{kmsg.InitProducerID, 0, 5, concurrent((*Server).initProducerID)},

		{kmsg.ApiVersions, 0, 5, inOrder((*Server).apiVersions)},
		{kmsg.Metadata, 0, 13, concurrent((*Server).metadata)},
		{kmsg.DescribeCluster, 0, 2, concurrent((*Server).describeCluster)},
		{kmsg.DescribeTopicPartitions, 0, 0, concurrent((*Server).describeTopicPartitions)},
		{kmsg.DescribeLogDirs, 0, 4, concurrent((*Server).describeLogDirs)},

		{kmsg.CreateTopics, 0, 7, admin((*Server).createTopics)},
		{kmsg.DeleteTopics, 0, 6, admin((*Server).deleteTopics)},
		{kmsg.DeleteRecords, 0, 2, admin((*Server).deleteRecords)},
		{kmsg.CreatePartitions, 0, 3, admin((*Server).createPartitions)},
		{kmsg.DescribeConfigs, 0, 4, concurrent((*Server).describeConfigs)},
		{kmsg.AlterConfigs, 0, 2, admin((*Server).alterConfigs)},
		{kmsg.IncrementalAlterConfigs, 0, 1, admin((*Server).incrementalAlterConfigs)},
		{kmsg.ListConfigResources, 0, 1, concurrent((*Server).listConfigResources)},
		{kmsg.ElectLeaders, 0, 2, concurrent((*Server).electLeaders)},
		{kmsg.AlterPartitionAssignments, 0, 1, concurrent((*Server).alterPartitionReassignments)},
		{kmsg.ListPartitionReassignments, 0, 0, concurrent((*Server).listPartitionReassignments)},

		{kmsg.SASLHandshake, 0, 1, loggingIn((*Server).saslHandshake)},
		{kmsg.SASLAuthenticate, 0, 2, loggingIn((*Server).saslAuthenticate)},
		{kmsg.DescribeUserSCRAMCredentials, 0, 0, aboutUsers(auth.Describe)},
		{kmsg.AlterUserSCRAMCredentials, 0, 0, aboutUsers(auth.Alter)},
		{kmsg.DescribeClientQuotas, 0, 1, concurrent((*Server).describeClientQuotas)},
		{kmsg.DescribeACLs, 1, 3, aboutACLs(auth.Describe)},
		{kmsg.CreateACLs, 1, 3, aboutACLs(auth.Alter)},
		{kmsg.DeleteACLs, 1, 3, aboutACLs(auth.Alter)},

		{kmsg.FindCoordinator, 0, 6, concurrent((*Server).findCoordinator)},
		{kmsg.JoinGroup, 0, 9, inOrder((*Server).joinGroup)},
		{kmsg.SyncGroup, 0, 5, inOrder((*Server).syncGroup)},
		{kmsg.Heartbeat, 0, 4, inOrder((*Server).heartbeat)},
		{kmsg.LeaveGroup, 0, 5, concurrent((*Server).leaveGroup)},
		{kmsg.OffsetCommit, 0, 10, inOrder((*Server).offsetCommit)},
		{kmsg.OffsetFetch, 0, 10, asHeartbeat(concurrent((*Server).offsetFetch))},
		{kmsg.OffsetDelete, 0, 0, concurrent((*Server).offsetDelete)},
		{kmsg.ListGroups, 0, 5, concurrent((*Server).listGroups)},
		{kmsg.DescribeGroups, 0, 6, concurrent((*Server).describeGroups)},
		{kmsg.DeleteGroups, 0, 3, concurrent((*Server).deleteGroups)},
		{kmsg.ConsumerGroupHeartbeat, 0, 1, inOrder((*Server).consumerGroupHeartbeat)},
		{kmsg.ConsumerGroupDescribe, 0, 1, concurrent((*Server).consumerGroupDescribe)},
	}
}

type api struct {
	key                    kmsg.Key
	minVersion, maxVersion int16
	handler                handler
}

type handler struct {
	// cost is the most memory that a request of this size can take, which is charged before it
	// is read.
	cost func(frameBytes int) int
	// start runs in the connection's order, and holds later requests back until it returns.
	// Unless it returns an error, which ends the connection, it owns the call and must answer.
	start func(s *Server, c *call, body []byte) error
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
	maxAdminTimeout     = 2 * time.Minute
)

func decodedCost(frameBytes int) int { return goroutineBytes + maxDecodedRatio*frameBytes }

// inOrder is for requests whose effects must follow the connection's order. The handler calls
// reply once, at any time and from any goroutine. It may keep the request, but must then bound
// that memory itself, since the wait may be long.
func inOrder[Request kmsg.Request](handle func(*Server, *call, Request)) handler {
	return decoding(func(s *Server, c *call, req Request) {
		c.LowerChargeAfter(transport.CallBytes, func() { handle(s, c, req) })
	})
}

// concurrent is for requests that may wait for the store, and whose order does not matter.
func concurrent[Request kmsg.Request](handle func(*Server, context.Context, Request) kmsg.Response) handler {
	return withTimeout(func(kmsg.Request) time.Duration { return storeTimeout }, handle)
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
	return min(max(time.Duration(timed.Timeout())*time.Millisecond, storeTimeout), maxAdminTimeout)
}

func withTimeout[Request kmsg.Request](timeout func(kmsg.Request) time.Duration,
	handle func(*Server, context.Context, Request) kmsg.Response) handler {
	// A handler builds a few things for each one that it is asked about.
	const workingRatio = 4
	return decoding(func(s *Server, c *call, req Request) {
		c.LowerCharge(goroutineBytes + workingRatio*footprint(reflect.ValueOf(req)))
		go func() {
			ctx, cancel := context.WithTimeout(c.conn.ctx, timeout(req))
			defer cancel()
			c.reply(handle(s, context.WithValue(ctx, callKey{}, c), req))
		}()
	})
}

type callKey struct{}

// callOf is for a concurrent handler.
func callOf(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

func decoding[Request kmsg.Request](start func(*Server, *call, Request)) handler {
	return handler{decodedCost, func(s *Server, c *call, body []byte) error {
		req := c.api.key.Request()
		req.SetVersion(c.version)
		// kmsg points into what it decodes, and the frame goes back to its pool.
		if c.version <= c.api.maxVersion && req.ReadFrom(bytes.Clone(body)) != nil {
			return errMalformed
		}
		c.FreeFrame()
		start(s, c, req.(Request))
		return nil
	}}
}

// footprint estimates the memory that a decoded request points to.
func footprint(v reflect.Value) (bytes int) {
	const mapEntryBytes = 384
	switch v.Kind() {
	case reflect.String:
		bytes = v.Len()
	case reflect.Map:
		bytes = v.Len() * mapEntryBytes
	case reflect.Pointer:
		if !v.IsNil() {
			bytes = int(v.Type().Elem().Size()) + footprint(v.Elem())
		}
	case reflect.Slice:
		bytes = v.Cap() * int(v.Type().Elem().Size())
		for i := range v.Len() {
			bytes += footprint(v.Index(i))
		}
	case reflect.Struct:
		for i := range v.NumField() {
			bytes += footprint(v.Field(i))
		}
	}
	return bytes
}
