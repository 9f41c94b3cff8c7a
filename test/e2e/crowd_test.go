package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/scram"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

const besiegedBytes = 256 << 20

// A siege is one small node, and the crowds that come to it one after another.
type siege struct {
	t       *testing.T
	ctx     context.Context
	cluster *localcluster.Cluster
	secured bool
	admin   *plainClient
}

// An attack is many clients that send the same request at once. All must be answered, within the node's memory.
type attack struct {
	name    string
	request kmsg.Request
	// Each client sends each requests before it reads, or one.
	clients, each int
	software      string
	// mayFail allows error codes in the answers.
	mayFail bool
	// stall adds a second crowd, which never reads. A newcomer must still be answered.
	stall bool
	// slowStore keeps the requests waiting side by side, as a real store would.
	slowStore bool
}

func besiege(t *testing.T, securityFlags ...string) *siege {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 4*patience)
	t.Cleanup(cancel)
	options := localcluster.Options{Flags: append(securityFlags, fmt.Sprintf("--memory=%dMiB", besiegedBytes>>20)), Env: []string{"GOMAXPROCS=2"}}
	s := &siege{t: t, ctx: ctx, secured: len(securityFlags) > 0}
	s.cluster = startCluster(ctx, t, localcluster.Config{InMemory: true, Node: options})
	if s.secured {
		cmd := exec.CommandContext(ctx, binary, "user", "set", "root", "--password-stdin", "--store", s.cluster.StoreURL, "--s3-endpoint", s.cluster.StoreEndpoint)
		cmd.Stdin, cmd.Env = strings.NewReader(rootPassword), s.cluster.Environment("operator")
		must(t, cmd.Run())
	}
	_, err := s.cluster.AddNodes(ctx, 1)
	must(t, err)
	s.admin = s.dial("")
	return s
}

func (s *siege) node() *localcluster.Node { return s.cluster.Running()[0] }

// A plainClient sends just what it is told to, and retries nothing.
type plainClient struct{ net.Conn }

func (s *siege) dial(software string) *plainClient {
	conn, err := net.Dial("tcp", s.node().KafkaAddr)
	must(s.t, err)
	context.AfterFunc(s.ctx, func() { conn.Close() })
	c := &plainClient{conn}
	if software != "" {
		_, err = c.ask(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software, ClientSoftwareVersion: "2.10.0"})
		must(s.t, err)
	}
	if s.secured {
		must(s.t, c.logIn(s.ctx))
	}
	return c
}

func (c *plainClient) logIn(ctx context.Context) error {
	mechanism := scram.Auth{User: "root", Pass: rootPassword}.AsSha256Mechanism()
	session, said, err := mechanism.Authenticate(ctx, "")
	if err == nil {
		_, err = c.ask(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: mechanism.Name()})
	}
	for done := false; !done && err == nil; {
		var resp kmsg.Response
		if resp, err = c.ask(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: said}); err == nil {
			done, said, err = session.Challenge(resp.(*kmsg.SASLAuthenticateResponse).SASLAuthBytes)
		}
	}
	return err
}

func frameOf(req kmsg.Request) []byte {
	return kmsg.NewRequestFormatter(kmsg.FormatterClientID("crowd")).AppendRequest(nil, req, 0)
}

func (c *plainClient) ask(req kmsg.Request) (kmsg.Response, error) {
	if _, err := c.Write(frameOf(req)); err != nil {
		return nil, err
	}
	return c.receive(req)
}

func (c *plainClient) replyBytes() (int, error) {
	size := make([]byte, 4)
	_, err := io.ReadFull(c, size)
	return int((&kbin.Reader{Src: size}).Int32()), err
}

// receive also returns the first error code that the response has.
func (c *plainClient) receive(req kmsg.Request) (kmsg.Response, error) {
	size, err := c.replyBytes()
	if err != nil {
		return nil, err
	}
	frame, resp, headerBytes := make([]byte, size), req.ResponseKind(), 4
	if _, err := io.ReadFull(c, frame); err != nil {
		return nil, err
	}
	if resp.IsFlexible() && req.Key() != kmsg.ApiVersions.Int16() {
		headerBytes++
	}
	if err := resp.ReadFrom(frame[headerBytes:]); err != nil {
		return nil, err
	}
	return resp, firstError(reflect.ValueOf(resp).Elem())
}

func (c *plainClient) discard() error {
	size, err := c.replyBytes()
	if err == nil {
		_, err = io.CopyN(io.Discard, c, int64(size))
	}
	return err
}

func firstError(v reflect.Value) (err error) {
	if code := v.FieldByName("ErrorCode"); code.IsValid() {
		err = kerr.ErrorForCode(int16(code.Int()))
	}
	for _, field := range v.Fields() {
		if field.Kind() == reflect.Slice && field.Type().Elem().Kind() == reflect.Struct {
			for i := 0; i < field.Len() && err == nil; i++ {
				err = firstError(field.Index(i))
			}
		}
	}
	return err
}

// ask is for setting up, and waits out the errors that clients retry.
func (s *siege) ask(req kmsg.Request) (resp kmsg.Response) {
	s.t.Helper()
	eventually(s.ctx, s.t, func() (err error) {
		if resp, err = s.admin.ask(req); !kerr.IsRetriable(err) {
			must(s.t, err)
		}
		return err
	})
	return resp
}

// askAll is ask for many requests, which share their round trips.
func (s *siege) askAll(requests []kmsg.Request) {
	s.t.Helper()
	s.ask(requests[0])
	go func() {
		for _, req := range requests {
			s.admin.Write(frameOf(req))
		}
	}()
	for _, req := range requests {
		_, err := s.admin.receive(req)
		must(s.t, err)
	}
}

// createTopics names them prefix-0, prefix-1 and so on.
func (s *siege) createTopics(prefix string, count int, partitions int32) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(prefix, "-", i))
	}
	for some := range slices.Chunk(names, 1000) {
		req := &kmsg.CreateTopicsRequest{Version: 4}
		for _, name := range some {
			req.Topics = append(req.Topics, kmsg.CreateTopicsRequestTopic{Topic: name, NumPartitions: partitions, ReplicationFactor: 1})
		}
		s.ask(req)
	}
	return names
}

// leaveOnlyPacks ends with a node that has none of the events in memory.
func (s *siege) leaveOnlyPacks() {
	eventually(s.ctx, s.t, func() error {
		if metrics, err := get(s.ctx, "http://"+s.node().HTTPAddr+"/metrics"); !strings.Contains(metrics, "\ndriftlog_unpacked_bytes 0\n") {
			return errors.Join(err, errors.New("not all is packed"))
		}
		return nil
	})
	s.replaceNode()
}

func (s *siege) replaceNode() {
	s.cluster.KillNodes()
	_, err := s.cluster.AddNodes(s.ctx, 1)
	must(s.t, err)
	s.admin = s.dial("")
	s.ask(&kmsg.OffsetFetchRequest{Version: 7, Group: "any"}) // which is answered once the node owns the lane
}

// within runs a step, and fails if the node's memory passes its limit meanwhile.
func (s *siege) within(name string, step func() error) {
	const resetPeak = "5"
	began := time.Now()
	err := step()
	peak := peakResidentBytes(s.node())
	s.t.Logf("%s: %d MiB, %v", name, peak>>20, time.Since(began).Round(time.Millisecond))
	if err != nil || peak > besiegedBytes {
		s.t.Errorf("%s: the node took %d MiB, and the clients got: %v", name, peak>>20, err)
	}
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", s.node().Pid()), []byte(resetPeak), 0) // or else later steps are blamed too
}

func (s *siege) withstand(attacks ...attack) {
	for _, a := range attacks {
		if a.slowStore {
			slow := localstore.Faults{Delay: localstore.Span{Min: 150 * time.Millisecond, Max: 300 * time.Millisecond}}
			must(s.t, s.cluster.Admin.SetFaults(s.ctx, localstore.Everyone, slow))
		}
		s.within(a.name, func() error { return s.answersAll(a) })
		must(s.t, s.cluster.Admin.Heal(s.ctx))
		if a.stall {
			s.within(a.name+", never read", func() error { return s.answersNewcomer(a) })
		}
	}
}

// gather has a crowd connect, and then send all at once.
func (s *siege) gather(a attack, frames []byte) (crowd []*plainClient) {
	for range a.clients {
		crowd = append(crowd, s.dial(a.software))
	}
	for _, c := range crowd {
		go c.Write(frames)
	}
	return crowd
}

// answersAll decodes only a few of the answers, which spares the machine.
func (s *siege) answersAll(a attack) error {
	var readers errgroup.Group
	each := max(a.each, 1)
	for i, c := range s.gather(a, slices.Repeat(frameOf(a.request), each)) {
		readers.Go(func() (err error) {
			defer c.Close()
			for j := 0; j < each && err == nil; j++ {
				if j == 0 && i%(1+a.clients/8) == 0 && !a.mayFail {
					_, err = c.receive(a.request)
				} else {
					err = c.discard()
				}
			}
			return err
		})
	}
	return readers.Wait()
}

func (s *siege) answersNewcomer(a attack) error {
	// The kernel holds some megabytes of answers for each client, which the node must make first.
	const maxStalled, beyondSockets = 40, 80
	a.clients = min(a.clients, maxStalled)
	for _, c := range s.gather(a, slices.Repeat(frameOf(a.request), beyondSockets)) {
		defer c.Close()
	}
	// The node has to drop some of them, for the others to have their turns.
	dropped := func() string {
		metrics, _ := s.scrape()
		_, after, _ := strings.Cut(metrics, "\ndriftlog_kafka_dropped_connections_total{")
		lines, _, _ := strings.Cut(after, "#")
		return lines
	}
	before := dropped()
	eventually(s.ctx, s.t, func() error {
		if dropped() == before {
			return fmt.Errorf("%s: nobody has been dropped", a.name)
		}
		return nil
	})
	newcomer := s.dial(a.software)
	defer newcomer.Close()
	began := time.Now()
	_, err := newcomer.ask(a.request)
	s.t.Logf("%s: a newcomer waited %v", a.name, time.Since(began).Round(time.Millisecond))
	return err
}

func (s *siege) scrape() (string, error) {
	return get(s.ctx, fmt.Sprintf("http://root:%s@%s/metrics", rootPassword, s.node().HTTPAddr))
}

func (s *siege) withstandVisitors(path string, visitors int) {
	s.within(path, func() error {
		var crowd errgroup.Group
		for range visitors {
			crowd.Go(func() error {
				_, err := get(s.ctx, "http://"+s.node().HTTPAddr+path)
				return err
			})
		}
		return crowd.Wait()
	})
}
