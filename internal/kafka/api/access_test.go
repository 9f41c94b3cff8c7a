package api

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/format"
)

const testPassword = "open sesame"

// guarded runs a test in virtual time, with the users "root", who is a super user, and "clerk".
func guarded(t *testing.T, test func(*testing.T, *testServer)) {
	guardedWith(t, Config{}, test)
}

func guardedWith(t *testing.T, config Config, test func(*testing.T, *testServer)) {
	var server *testServer
	config.Guard = auth.NewGuard(auth.Config{
		Mechanisms: []string{auth.Plain, auth.ScramSHA256},
		Policy:     func() *auth.Policy { return server.fake.Policy() }, Secret: func() []byte { return []byte("secret") },
	})
	inVirtualTime(t, config, func(t *testing.T, s *testServer) {
		server = s
		s.fake.ChangePolicy(t.Context(), func(p *auth.Policy) format.AccessChange {
			return p.SecuredBy(format.Security{Passwords: true, SuperUsers: []string{"User:root"}})
		})
		for _, user := range []string{"root", "clerk"} {
			req, _ := auth.SetPassword(user, testPassword)
			auth.Administer(t.Context(), s.fake, req)
		}
		test(t, s)
	})
}

func plainMessage(user, password string) []byte { return []byte("\x00" + user + "\x00" + password) }

func (c *rawClient) tryLogin(user, password string) int16 {
	ask[*kmsg.SASLHandshakeResponse](c, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: auth.Plain})
	return ask[*kmsg.SASLAuthenticateResponse](c, &kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: plainMessage(user, password)}).ErrorCode
}

func (s *testServer) loginAs(user string) *rawClient {
	c := s.dial()
	expectCode(s.t, "login", c.tryLogin(user, testPassword), nil)
	return c
}

func clerkMay(op auth.Operation, r auth.Resource) []format.ACL {
	return []format.ACL{{
		Principal: "User:clerk", Host: "*", Resource: r.Type, Pattern: kmsg.ACLResourcePatternTypeLiteral,
		Name: r.Name, Operation: op, Permission: kmsg.ACLPermissionTypeAllow,
	}}
}

func (s *testServer) changeAccess(change format.AccessChange) {
	if err := s.fake.ChangePolicy(s.t.(*testing.T).Context(), func(*auth.Policy) format.AccessChange { return change }); err != nil {
		s.t.Fatal(err)
	}
}

func (s *testServer) grant(op auth.Operation, r auth.Resource) {
	s.changeAccess(format.AccessChange{Granted: clerkMay(op, r)})
}

// requestAbout is a request of any kind in which every list has one item and everything has one name.
func requestAbout(key kmsg.Key, version int16, name string) kmsg.Request {
	req := key.Request()
	fill(reflect.ValueOf(req).Elem(), "", name)
	req.SetVersion(version)
	return req
}

func fill(v reflect.Value, field, name string) {
	switch {
	case field == "TransactionID" || field == "TransactionalID" || field == "Cursor" || field == "ClusterID" || field == "UnknownTags":
	case field == "TopicID":
		v.Set(reflect.ValueOf(fakeUUID(name)))
	case field == "Acks" || field == "EndpointType":
		v.SetInt(1)
	case field == "ResourceType":
		v.SetInt(int64(kmsg.ConfigResourceTypeTopic))
	case v.Kind() == reflect.String:
		v.SetString(name)
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), "", name)
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), "", name)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), v.Type().Field(i).Name, name)
		}
	}
}

// errorCodesIn returns the distinct errors anywhere in a response.
func errorCodesIn(v reflect.Value) (codes []int16) {
	switch v.Kind() {
	case reflect.Pointer:
		return errorCodesIn(v.Elem())
	case reflect.Slice:
		for i := range v.Len() {
			codes = append(codes, errorCodesIn(v.Index(i))...)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).Name == "ErrorCode" && v.Field(i).Int() != 0 {
				codes = append(codes, int16(v.Field(i).Int()))
			}
			codes = append(codes, errorCodesIn(v.Field(i))...)
		}
	}
	return slices.Compact(codes)
}

func (c *rawClient) errorCodes(req kmsg.Request) []int16 {
	return errorCodesIn(reflect.ValueOf(ask[kmsg.Response](c, req)))
}

func isDenial(code int16) bool {
	return code == codeTopicDenied || code == codeGroupDenied || code == codeTransactionDenied || code == errClusterDenied.Code
}

var loginAPIs = []kmsg.Key{kmsg.ApiVersions, kmsg.SASLHandshake, kmsg.SASLAuthenticate}

// everyVersion yields each version of each API in the dispatch table, but for those of logging in.
func everyVersion(yield func(kmsg.Key, int16) bool) {
	for _, a := range servedAPIs() {
		for version := a.minVersion; version <= a.maxVersion && !slices.Contains(loginAPIs, a.key); version++ {
			if !yield(a.key, version) {
				return
			}
		}
	}
}

func TestEveryAPIRefusesAnAnonymousClient(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		for key, version := range everyVersion {
			fresh, halfway := s.dial(), s.dial()
			ask[kmsg.Response](halfway, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: auth.Plain})
			for _, c := range []*rawClient{fresh, halfway} {
				go c.Write(frameOf(requestAbout(key, version, "events"), 2)) // which the closing cuts short
				c.expectClosed()
			}
		}
	})
}

func TestEveryAPIRefusesAnUnauthorisedClient(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		root, clerk := s.loginAs("root"), s.loginAs("clerk")
		expectCode(t, "commit", root.commitCode(commitRequest(9, "events", 1)), nil)
		for key, version := range everyVersion {
			req := requestAbout(key, version, "events")
			resp := ask[kmsg.Response](clerk, req)
			codes := errorCodesIn(reflect.ValueOf(resp))
			refused := codes != nil && !slices.ContainsFunc(codes, func(code int16) bool { return !isDenial(code) })
			switch resp := resp.(type) {
			case *kmsg.DescribeClusterResponse:
				refused = true // as in Kafka, any user may know the brokers
			case *kmsg.ListGroupsResponse:
				refused = len(resp.Groups) == 0
			case *kmsg.ListTransactionsResponse:
				refused = len(resp.TransactionStates) == 0
			case *kmsg.DescribeLogDirsResponse:
				refused = len(resp.Dirs) == 0
			}
			if !refused {
				t.Errorf("%s v%d: %+v", key.Name(), version, resp)
			}
			if absent := clerk.errorCodes(requestAbout(key, version, "absent")); !slices.Equal(absent, codes) && !namesTopicByID(req) {
				t.Errorf("%s v%d tells a topic that exists (%v) from one that does not (%v)", key.Name(), version, codes, absent)
			}
		}
		if s.fake.TopicByName("events") == nil || s.fake.TopicByName("absent") != nil || len(s.fake.logs) > 0 {
			t.Error("a refused request took effect")
		}
		for key, version := range everyVersion {
			if codes := root.errorCodes(requestAbout(key, version, "events")); slices.ContainsFunc(codes, isDenial) {
				t.Errorf("%s v%d refused a super user: %v", key.Name(), version, codes)
			}
		}
	})
}

// namesTopicByID finds the requests that can ask only about a topic whose random id the client has been told.
func namesTopicByID(req kmsg.Request) bool {
	id := fakeUUID("events")
	return bytes.Contains(req.AppendTo(nil), id[:])
}

func TestEachAPINeedsJustWhatKafkasDoes(t *testing.T) {
	topic, group := auth.Topic("events"), auth.Group("events")
	needs := map[kmsg.Key][]format.ACL{
		kmsg.InitProducerID: clerkMay(auth.Write, auth.Topic("other")),
		kmsg.OffsetCommit:   append(clerkMay(auth.Read, group), clerkMay(auth.Read, topic)...),
		kmsg.OffsetFetch:    append(clerkMay(auth.Describe, group), clerkMay(auth.Describe, topic)...),
		kmsg.OffsetDelete:   append(clerkMay(auth.Delete, group), clerkMay(auth.Read, topic)...),

		kmsg.ConsumerGroupHeartbeat: append(clerkMay(auth.Read, group), clerkMay(auth.Describe, topic)...),
	}
	all := func(op auth.Operation, r auth.Resource, keys ...kmsg.Key) {
		for _, key := range keys {
			needs[key] = clerkMay(op, r)
		}
	}
	all(auth.Write, topic, kmsg.Produce)
	all(auth.Read, topic, kmsg.Fetch)
	all(auth.Describe, topic, kmsg.Metadata, kmsg.ListOffsets, kmsg.OffsetForLeaderEpoch, kmsg.DescribeTopicPartitions)
	all(auth.Create, topic, kmsg.CreateTopics)
	all(auth.Alter, topic, kmsg.CreatePartitions)
	all(auth.Delete, topic, kmsg.DeleteTopics, kmsg.DeleteRecords)
	all(auth.DescribeConfigs, topic, kmsg.DescribeConfigs)
	all(auth.AlterConfigs, topic, kmsg.AlterConfigs, kmsg.IncrementalAlterConfigs)
	all(auth.Read, group, kmsg.JoinGroup, kmsg.SyncGroup, kmsg.Heartbeat, kmsg.LeaveGroup)
	all(auth.Describe, group, kmsg.FindCoordinator, kmsg.DescribeGroups, kmsg.ConsumerGroupDescribe)
	all(auth.Delete, group, kmsg.DeleteGroups)
	all(auth.Describe, auth.Cluster, kmsg.DescribeLogDirs, kmsg.ListPartitionReassignments, kmsg.DescribeACLs, kmsg.DescribeUserSCRAMCredentials)
	all(auth.Alter, auth.Cluster, kmsg.CreateACLs, kmsg.DeleteACLs, kmsg.AlterUserSCRAMCredentials, kmsg.ElectLeaders, kmsg.AlterPartitionAssignments)
	all(auth.DescribeConfigs, auth.Cluster, kmsg.ListConfigResources)
	for key, acls := range needs {
		t.Run(key.Name(), func(t *testing.T) {
			guarded(t, func(t *testing.T, s *testServer) {
				clerk, req := s.loginAs("clerk"), requestAbout(key, s.apis[key].maxVersion, "events")
				if s.changeAccess(format.AccessChange{Granted: acls}); slices.ContainsFunc(clerk.errorCodes(req), isDenial) {
					t.Errorf("refused with %+v", acls)
				}
			})
		})
	}
}

func TestListingsHideWhatAClientMayNotDescribe(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		s.fake.CreateTopic(t.Context(), "secret", 1, nil, false)
		root, clerk := s.loginAs("root"), s.loginAs("clerk")
		hidden := commitRequest(9, "secret", 1)
		hidden.Group = "secret"
		for _, commit := range []*kmsg.OffsetCommitRequest{commitRequest(9, "events", 1), commitRequest(9, "secret", 1), hidden} {
			expectCode(t, "commit", root.commitCode(commit), nil)
		}
		s.grant(auth.Read, auth.Topic("events"))
		s.grant(auth.Read, auth.Group(ledger))
		for visible, requests := range map[string][]kmsg.Request{
			ledger: {&kmsg.ListGroupsRequest{Version: 5}},
			"events": {
				&kmsg.MetadataRequest{Version: 12}, &kmsg.DescribeTopicPartitionsRequest{ResponsePartitionLimit: 100},
				&kmsg.OffsetFetchRequest{Version: 7, Group: ledger},
				&kmsg.ConsumerGroupHeartbeatRequest{
					Version: 1, Group: ledger, MemberID: "a", RebalanceTimeoutMillis: 1000,
					SubscribedTopicRegex: new(".*"), Topics: []kmsg.ConsumerGroupHeartbeatRequestTopic{},
				},
			},
		} {
			for _, req := range requests {
				if reply := ask[kmsg.Response](clerk, req).AppendTo(nil); bytes.Contains(reply, []byte("secret")) || !bytes.Contains(reply, []byte(visible)) {
					t.Errorf("%T: %q", req, reply)
				}
			}
		}
		metadata := ask[*kmsg.MetadataResponse](clerk, &kmsg.MetadataRequest{Version: 12, IncludeTopicAuthorizedOperations: true})
		if got := metadata.Topics[0].AuthorizedOperations; got != 1<<auth.Read|1<<auth.Describe {
			t.Errorf("authorized operations are %b", got)
		}
	})
}

func TestARevokedACLStopsAFetchThatIsWaiting(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		s.grant(auth.Read, auth.Topic("events"))
		clerk := s.loginAs("clerk")
		session := ask[*kmsg.FetchResponse](clerk, incremental(0, 0, map[int32]int64{0: 0})).SessionID
		waiting := incremental(session, 1, nil)
		waiting.MaxWaitMillis = 30_000
		clerk.send(waiting)
		time.Sleep(time.Second)

		s.changeAccess(format.AccessChange{Revoked: clerkMay(auth.Read, auth.Topic("events"))})
		s.loginAs("root").append(eventOf(10))
		next := incremental(session, 2, nil)
		for _, resp := range []*kmsg.FetchResponse{receive[*kmsg.FetchResponse](clerk, waiting), ask[*kmsg.FetchResponse](clerk, next)} {
			if p := resp.Topics[0].Partitions[0]; p.ErrorCode != codeTopicDenied || len(p.RecordBatches) > 0 {
				t.Errorf("got %+v", p)
			}
		}
	})
}

func TestADeletedUsersConnectionIsClosed(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		root, clerk := s.loginAs("root"), s.loginAs("clerk")
		s.changeAccess(format.AccessChange{Forgotten: []format.Credential{{User: "clerk", Mechanism: auth.SHA256}, {User: "clerk", Mechanism: auth.SHA512}}})
		clerk.expectClosed()
		expectCode(t, "login", s.dial().tryLogin("clerk", testPassword), kerr.SaslAuthenticationFailed)
		root.append(eventOf(1))
	})
}

func TestAStrangerGetsLittleRoomTimeAndOneGuess(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		s.dial().expectClosed()

		large := s.dial()
		go large.Write(frameOf(&kmsg.SASLHandshakeRequest{Mechanism: string(make([]byte, maxStrangerFrameBytes))}, 1))
		large.expectClosed()

		guesser := s.dial()
		expectCode(t, "login", guesser.tryLogin("root", "wrong"), kerr.SaslAuthenticationFailed)
		guesser.expectClosed()

		refused := ask[*kmsg.SASLHandshakeResponse](s.dial(), &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: auth.ScramSHA512})
		expectCode(t, "a mechanism that is off", refused.ErrorCode, kerr.UnsupportedSaslMechanism)
		expectCode(t, "a second login", s.loginAs("clerk").tryLogin("root", testPassword), kerr.IllegalSaslState)
	})
}

func sized(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message...)
}

func TestAnOldClientLogsInWithBareFrames(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		c := s.dial()
		ask[kmsg.Response](c, &kmsg.SASLHandshakeRequest{Version: 0, Mechanism: auth.Plain})
		c.write(sized(plainMessage("root", testPassword)))
		if reply, err := readFrame(c); err != nil || len(reply) > 0 {
			t.Fatalf("read %q, %v", reply, err)
		}
		c.append(eventOf(1))
	})
}

func TestACLsAreRefusedWhileTheyWouldHaveNoEffect(t *testing.T) {
	codes := startTCP(t).dial().errorCodes(requestAbout(kmsg.CreateACLs, 3, "events"))
	expectCode(t, fmt.Sprint(codes), codes[0], kerr.SecurityDisabled)
}

// FuzzStranger sends anything but the password, and then an event, which must not be stored.
func FuzzStranger(f *testing.F) {
	for version := range int16(2) {
		for _, mechanism := range []string{auth.Plain, auth.ScramSHA256} {
			handshake := frameOf(&kmsg.SASLHandshakeRequest{Version: version, Mechanism: mechanism}, 1)
			for _, message := range [][]byte{plainMessage("root", "x"), []byte("n,,n=root,r=abc")} {
				f.Add(slices.Concat(handshake, sized(message)))
				f.Add(slices.Concat(handshake, frameOf(&kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: message}, 2)))
			}
		}
	}
	f.Fuzz(func(t *testing.T, sent []byte) {
		guarded(t, func(t *testing.T, s *testServer) {
			c := s.dial()
			go c.Write(slices.Concat(sent, frameOf(produceRequest(13, "events", eventOf(1)), 9)))
			io.Copy(io.Discard, c)
			if s.fake.change(func() {}); len(s.fake.logs) > 0 && !bytes.Contains(sent, []byte(testPassword)) {
				t.Error("a stranger appended")
			}
		})
	})
}
