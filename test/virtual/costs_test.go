//go:build synctests && !race

package virtual_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/node"
	"driftlog/test/virtual"
)

// This test makes each list in each API's request long, one at a time, with one item over and over and with items that differ.
// The race detector would slow some work far more than other work.

const (
	// A topic, a group and a transactional id all have the name that a request's strings are given.
	knownName       = "wide"
	knownPartitions = 200
	longList        = 50_000
)

// A filler gives a request's fields values that get it past the first checks. Each list has one item, but the long one.
type filler struct {
	long     string // the path of a list
	distinct bool
	topicID  [16]byte
	lists    []string // the paths that it has met
}

// Some numbers mean nothing at 0.
var fittingNumbers = map[string]int64{
	"Acks": -1, "ResourceType": 2, "ResourcePatternType": 3, "Operation": 3, "PermissionType": 3, "Mechanism": 1, "Iterations": 4096,
	"NumPartitions": -1, "ReplicationFactor": -1, "Generation": -1, "Count": knownPartitions + 1, "PartitionMaxBytes": 1 << 20, "MaxBytes": 1 << 20,
	"SessionTimeoutMillis": 10_000, "RebalanceTimeoutMillis": 10_000, "TimeoutMillis": 10_000,
}

// fill makes the nth of a long list's items, or else n is 0.
func (f *filler) fill(v reflect.Value, path string, n int) {
	field := path[strings.LastIndex(path, ".")+1:]
	switch v.Kind() {
	case reflect.Struct:
		if defaulted, is := v.Addr().Interface().(interface{ Default() }); is {
			defaulted.Default()
		}
		for i := range v.NumField() {
			if v.Field(i).CanSet() {
				f.fill(v.Field(i), path+"."+v.Type().Field(i).Name, n)
			}
		}
	case reflect.Pointer:
		if v.Type().Elem().Kind() == reflect.String && (field == "Topic" || field == "Value") {
			v.Set(reflect.New(v.Type().Elem()))
			f.fill(v.Elem(), path, n)
		}
	case reflect.Bool:
		v.SetBool(v.Bool() || path == "CreateTopics.ValidateOnly") // or the upkeep of those topics would count against later requests
	case reflect.String:
		v.SetString(fittingText(path, n))
	case reflect.Array:
		id := f.topicID
		binary.BigEndian.PutUint32(id[:], binary.BigEndian.Uint32(id[:])+uint32(n))
		v.Set(reflect.ValueOf(id))
	case reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		if number, has := fittingNumbers[field]; has {
			v.SetInt(number)
		} else if field == "Partition" || strings.HasSuffix(field, "[]") {
			v.SetInt(int64(n))
		}
	case reflect.Slice:
		f.fillList(v, path)
	}
}

func fittingText(path string, n int) string {
	text := knownName
	for ending, fitting := range map[string]string{".Principal": "User:alice", ".Host": "*", "Configs[].Name": "retention.ms", "Configs[].Value": "86400000"} {
		if strings.HasSuffix(path, ending) {
			text = fitting
		}
	}
	if n > 0 {
		return fmt.Sprintf("%s%06d", text, n)
	}
	return text
}

func (f *filler) fillList(v reflect.Value, path string) {
	if v.Type().Elem().Kind() == reflect.Uint8 {
		v.SetBytes(make([]byte, 32))
		return
	}
	items := 1
	if path == f.long {
		items = longList
	}
	if !slices.Contains(f.lists, path) {
		f.lists = append(f.lists, path)
	}
	v.Set(reflect.MakeSlice(v.Type(), items, items))
	for i := range items {
		if i == 0 || f.distinct {
			f.fill(v.Index(i), path+"[]", i)
		} else {
			v.Index(i).Set(v.Index(0))
		}
	}
}

func (f *filler) frame(key, version int16) []byte {
	req := kmsg.RequestForKey(key)
	f.fill(reflect.ValueOf(req).Elem(), kmsg.NameForKey(key), 0)
	req.SetVersion(version)
	return new(kmsg.RequestFormatter).AppendRequest(nil, req, 1)
}

// A cost is what the whole process spends until a request has its answer.
type cost struct {
	waited, computed       time.Duration
	allocated, answerBytes int64
}

func spentSoFar() (computed time.Duration, allocated int64) {
	var usage syscall.Rusage
	var memory runtime.MemStats
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // which fails only for bad arguments
	runtime.ReadMemStats(&memory)
	return time.Duration(usage.Utime.Nano()), int64(memory.TotalAlloc)
}

func costOf(conn net.Conn, frame []byte) (spent cost, err error) {
	began := time.Now()
	computed, allocated := spentSoFar()
	var size uint32
	_ = conn.SetDeadline(began.Add(5 * time.Minute))
	if _, err = conn.Write(frame); err == nil {
		err = binary.Read(conn, binary.BigEndian, &size)
	}
	if err == nil {
		spent.answerBytes, err = io.CopyN(io.Discard, conn, int64(size))
	}
	spent.computed, spent.allocated = spentSoFar()
	return cost{time.Since(began), spent.computed - computed, spent.allocated - allocated, spent.answerBytes}, err
}

// timeToCompareAllPairs is what the cheapest quadratic work on a long list costs on this machine.
func timeToCompareAllPairs() time.Duration {
	const oneIn = 25
	var names []string
	for n := range longList {
		names = append(names, fittingText("", n))
	}
	before, _ := spentSoFar()
	for n := 0; n < longList; n += oneIn {
		runtime.KeepAlive(slices.Index(names, names[n]))
	}
	after, _ := spentSoFar()
	return oneIn * (after - before)
}

// A longRequest has one long list.
type longRequest struct {
	list     string
	distinct bool
	frame    []byte
}

// longRequests uses an API's newest version, or an old one for a list which that lacks.
func longRequests(api kmsg.ApiVersionsResponseApiKey, topicID [16]byte) (requests []longRequest) {
	var short filler
	short.frame(api.ApiKey, api.MaxVersion)
	for _, list := range short.lists {
		for _, distinct := range []bool{false, true} {
			f := filler{long: list, distinct: distinct, topicID: topicID}
			for _, version := range []int16{api.MaxVersion, max(api.MinVersion, min(3, api.MaxVersion))} {
				if frame := f.frame(api.ApiKey, version); len(frame) > longList {
					requests = append(requests, longRequest{list, distinct, frame})
					break
				}
			}
		}
	}
	return requests
}

func (r longRequest) warrants(quadratic time.Duration) cost {
	size := int64(len(r.frame))
	most := cost{waited: 2 * time.Second, computed: quadratic / 2, allocated: 512*size + 32<<20, answerBytes: 32 * size}
	if r.list == "CreateTopics.Topics" && r.distinct {
		most.waited, most.computed = 31*time.Second, 2*quadratic // each is a change of its own, until the deadline
	}
	return most
}

func TestNoRequestCostsMoreThanItsSizeWarrants(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		address, host := c.Start(1, func(c *node.Config) { c.MemoryBytes = 32 << 30 })[0].Address, c.ClientHost()
		c.CreateTopic(knownName, knownPartitions)
		client := c.Client(kgo.ConsumerGroup(knownName), kgo.ConsumeTopics(knownName))
		topics, err := client.Admin().ListTopics(t.Context(), knownName)
		if err != nil {
			t.Fatal(err)
		}
		apis, err := kmsg.NewPtrApiVersionsRequest().RequestWith(t.Context(), client)
		if err != nil {
			t.Fatal(err)
		}
		for p := range knownPartitions * 5 {
			client.Produce(t.Context(), &kgo.Record{Topic: knownName, Key: fmt.Append(nil, p)}, nil)
		}
		time.Sleep(5 * time.Second)
		client.PollFetches(t.Context())
		if err := client.CommitUncommittedOffsets(t.Context()); err != nil {
			t.Fatal(err)
		}
		deleting := slices.IndexFunc(apis.ApiKeys, func(api kmsg.ApiVersionsResponseApiKey) bool { return api.ApiKey == kmsg.DeleteTopics.Int16() })
		deletingLast := slices.Concat(apis.ApiKeys[:deleting], apis.ApiKeys[deleting+1:], apis.ApiKeys[deleting:deleting+1])
		quadratic := timeToCompareAllPairs()
		for _, api := range deletingLast {
			for _, r := range longRequests(api, topics[knownName].ID) {
				conn, err := host.Dial(t.Context(), "tcp", address)
				if err != nil {
					t.Fatal(err)
				}
				spent, err := costOf(conn, r.frame)
				conn.Close()
				most := r.warrants(quadratic)
				if err != nil || spent.waited > most.waited || spent.computed > most.computed || spent.allocated > most.allocated || spent.answerBytes > most.answerBytes {
					t.Errorf("%s, distinct %t, of %d bytes, cost %+v (%v), and warrants %+v", r.list, r.distinct, len(r.frame), spent, err, most)
				}
			}
		}
	})
}
