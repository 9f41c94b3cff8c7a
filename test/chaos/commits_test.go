package chaos

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
	"driftlog/test/known"
)

// Both brokers are faultless until the first dies, and the second would serve the group at once. No timer of the member's is due meanwhile.
func TestAFranzGoMemberOutlivesACoordinatorThatDiesWhileItAsksForItsCommits(t *testing.T) {
	dir := t.TempDir()
	s, err := beginSession(Load{Dir: dir}, 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	brokers, watch := &twoBrokers{outcome: make(chan error, 1)}, dialWatch{s, "member"}
	member, err := kgo.NewClient(kgo.SeedBrokers("second:9092"), kgo.Dialer(watch.numbering(brokers.dial)), kgo.WithLogger(watch), kgo.WithHooks(brokers),
		kgo.ConsumerGroup("ledger"), kgo.ConsumeTopics("payments"), kgo.Balancers(kgo.RangeBalancer()), kgo.DisableAutoCommit(),
		kgo.HeartbeatInterval(time.Minute), kgo.SessionTimeout(time.Hour), kgo.RetryBackoffFn(func(int) time.Duration { return time.Millisecond }))
	if err != nil {
		t.Fatal(err)
	}
	select {
	case err = <-brokers.outcome:
	case <-time.After(time.Minute):
		t.Error("it neither asked the second broker nor gave up")
	}
	member.Close()
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	if err == nil {
		return
	}
	for e := range history.Entries(filepath.Join(dir, HistoryFile)) {
		if e.Kind == history.CommitsRefused && e.Client == "member" && e.ID == dialOf(err) {
			known.Shows(t, "killed-while-asked", "%v", err)
			return
		}
	}
	t.Errorf("it gave up, and the history does not show that its OffsetFetch was refused: %v", err)
}

// twoBrokers have a group of one member. The first coordinates it, and dies of its OffsetFetch.
type twoBrokers struct {
	dead atomic.Bool
	// outcome has the error that ended the member's session, or nil if it asked the second broker before that.
	outcome chan error
	once    sync.Once
}

func (b *twoBrokers) OnGroupManageError(err error) { b.once.Do(func() { b.outcome <- err }) }

func (b *twoBrokers) dial(_ context.Context, _, address string) (net.Conn, error) {
	first := address == "first:9092"
	if first && b.dead.Load() {
		return nil, &net.OpError{Op: "dial", Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
	}
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		for size := uint32(0); binary.Read(far, binary.BigEndian, &size) == nil; {
			frame, _ := io.ReadAll(io.LimitReader(far, int64(size)))
			header := kbin.Reader{Src: frame}
			request, version, correlation, _ := kmsg.RequestForKey(header.Int16()), header.Int16(), header.Int32(), header.NullableString()
			request.SetVersion(version)
			if request.Key() != kmsg.ApiVersions.Int16() && request.ReadFrom(header.Src) != nil {
				return
			}
			response := b.answer(request, first)
			if first && b.dead.Load() {
				return
			}
			response.SetVersion(version)
			_, _ = far.Write(kbin.AppendBytes(nil, response.AppendTo(kbin.AppendInt32(nil, correlation)))) // the next read fails too
		}
	}()
	return resetAtItsEnd{near}, nil
}

// resetAtItsEnd ends as a killed node's connection does. franz-go would not retry after an early EOF, or a write to a closed pipe.
type resetAtItsEnd struct{ net.Conn }

func (c resetAtItsEnd) Read(bytes []byte) (int, error)  { return asReset(c.Conn.Read(bytes)) }
func (c resetAtItsEnd) Write(bytes []byte) (int, error) { return asReset(c.Conn.Write(bytes)) }

func asReset(n int, err error) (int, error) {
	if err != nil {
		err = os.NewSyscallError("pipe", syscall.ECONNRESET)
	}
	return n, err
}

// answer offers only versions with plain headers.
func (b *twoBrokers) answer(request kmsg.Request, first bool) kmsg.Response {
	living := []kmsg.MetadataResponseBroker{{NodeID: 1, Host: "first", Port: 9092}, {NodeID: 2, Host: "second", Port: 9092}}
	if b.dead.Load() {
		living = living[1:]
	}
	switch request := request.(type) {
	case *kmsg.ApiVersionsRequest:
		versions := &kmsg.ApiVersionsResponse{}
		for _, key := range []kmsg.Key{kmsg.Metadata, kmsg.OffsetFetch, kmsg.FindCoordinator, kmsg.JoinGroup, kmsg.SyncGroup, kmsg.Heartbeat, kmsg.LeaveGroup} {
			versions.ApiKeys = append(versions.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: key.Int16(), MaxVersion: 2})
		}
		return versions
	case *kmsg.MetadataRequest:
		topic := kmsg.MetadataResponseTopic{Topic: new("payments"), Partitions: []kmsg.MetadataResponseTopicPartition{{Leader: 2}}}
		return &kmsg.MetadataResponse{Brokers: living, ControllerID: 2, Topics: []kmsg.MetadataResponseTopic{topic}}
	case *kmsg.FindCoordinatorRequest:
		return &kmsg.FindCoordinatorResponse{NodeID: living[0].NodeID, Host: living[0].Host, Port: 9092}
	case *kmsg.JoinGroupRequest:
		chosen := request.Protocols[0]
		members := []kmsg.JoinGroupResponseMember{{MemberID: "member", ProtocolMetadata: chosen.Metadata}}
		return &kmsg.JoinGroupResponse{Generation: 1, Protocol: &chosen.Name, LeaderID: "member", MemberID: "member", Members: members}
	case *kmsg.SyncGroupRequest:
		return &kmsg.SyncGroupResponse{MemberAssignment: request.GroupAssignment[0].MemberAssignment}
	case *kmsg.OffsetFetchRequest:
		if first {
			b.dead.Store(true)
		} else {
			b.OnGroupManageError(nil)
		}
	}
	return request.ResponseKind()
}
