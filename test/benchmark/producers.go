package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/bench"
	"driftlog/test/clients"
)

// producersPerProcess is as many as one Python can poll within a millisecond or so.
const producersPerProcess = 250

var errNotStored = errors.New("the library failed it, or had not answered by the end")

// A library runs the bench's producers in another language. The bench still makes, times and checks every event.
//
// Each program takes the topic and then settings as NAME=VALUE. On its input an event is four big-endian 32-bit numbers (a ticket,
// and the lengths of the three parts that follow), a client id, a key and a value. It makes a producer for each new client id.
// On its output an answer is the ticket, the partition and a 64-bit offset. The partition is -1 if the append failed.
type library struct {
	command, settings []string
	queueEvents       int
	last              *process
	producers         int
}

func newLibrary(words, brokers []string, caFile string, w bench.Workload) (*library, error) {
	client, known := map[string]clients.Client{"java": clients.Java, "librdkafka": clients.Librdkafka}[words[0]]
	if !known {
		return nil, fmt.Errorf("--producers %s: want java or librdkafka", words[0])
	}
	folder, err := client.Folder()
	if err != nil {
		return nil, err
	}
	programs := filepath.Join("test", "benchmark", "producers")
	l := &library{
		command:     []string{filepath.Join(folder, "bin", "python"), filepath.Join(programs, "producers.py")},
		settings:    []string{"bootstrap.servers=" + strings.Join(brokers, ","), "enable.idempotence=true"},
		queueEvents: w.MaxBufferedMiB << 20 / w.EventBytes / (1 + w.Producers/producersPerProcess),
	}
	if words[0] == "java" {
		l.command = []string{"java", "-XX:+UseZGC", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", filepath.Join(folder, "*"), filepath.Join(programs, "Producers.java")}
	}
	if w.Compression != "" {
		l.settings = append(l.settings, "compression.type="+w.Compression)
	}
	if caFile != "" {
		for name, value := range client.WithTLS(caFile) {
			l.settings = append(l.settings, name+"="+value)
		}
	}
	l.settings = append(l.settings, words[1:]...)
	return l, nil
}

func (l *library) newProducer(topic, clientID string) (_ bench.Appender, err error) {
	if l.producers%producersPerProcess == 0 {
		l.last, err = startProcess(slices.Concat(l.command, []string{topic}, l.settings), l.queueEvents)
	}
	l.producers++
	return libraryProducer{l.last, clientID}, err
}

// A process has some of a library's producers. Events wait in its queue while the library has no room, as they would in an application.
type process struct {
	cmd   *exec.Cmd
	queue chan sending
	ended chan struct{}

	mu         sync.Mutex
	unanswered map[uint32]sending // nil once it has ended
	tickets    uint32
}

type sending struct {
	ticket   uint32
	clientID string
	record   *kgo.Record
	promise  func(*kgo.Record, error)
}

type libraryProducer struct {
	*process
	clientID string
}

func startProcess(command []string, queueEvents int) (*process, error) {
	p := &process{cmd: exec.Command(command[0], command[1:]...), queue: make(chan sending, queueEvents), ended: make(chan struct{}), unanswered: map[uint32]sending{}}
	p.cmd.Stderr = os.Stderr
	input, err := p.cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := p.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := p.cmd.Start(); err != nil {
		return nil, err
	}
	go p.write(bufio.NewWriterSize(input, 64<<10))
	go p.read(bufio.NewReader(output))
	return p, nil
}

func (p libraryProducer) TryProduce(_ context.Context, record *kgo.Record, promise func(*kgo.Record, error)) {
	if err := p.enqueue(sending{clientID: p.clientID, record: record, promise: promise}); err != nil {
		promise(record, err)
	}
}

func (p *process) enqueue(s sending) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unanswered == nil {
		return errNotStored
	} else if len(p.queue) == cap(p.queue) {
		return kgo.ErrMaxBuffered
	}
	p.tickets++
	s.ticket = p.tickets
	p.unanswered[s.ticket] = s
	p.queue <- s
	return nil
}

// write ignores errors, since read then finds the process gone.
func (p *process) write(input *bufio.Writer) {
	for s := range p.queue {
		frame := input.AvailableBuffer()
		for _, number := range []int{int(s.ticket), len(s.clientID), len(s.record.Key), len(s.record.Value)} {
			frame = binary.BigEndian.AppendUint32(frame, uint32(number))
		}
		_, _ = input.Write(append(append(append(frame, s.clientID...), s.record.Key...), s.record.Value...))
		if len(p.queue) == 0 {
			_ = input.Flush()
		}
	}
}

func (p *process) read(output io.Reader) {
	defer close(p.ended)
	var answer struct {
		Ticket    uint32
		Partition int32
		Offset    int64
	}
	for binary.Read(output, binary.BigEndian, &answer) == nil {
		p.mu.Lock()
		s := p.unanswered[answer.Ticket]
		delete(p.unanswered, answer.Ticket)
		p.mu.Unlock()
		if s.record.Partition, s.record.Offset = answer.Partition, answer.Offset; answer.Partition < 0 || answer.Offset < 0 {
			s.promise(s.record, errNotStored)
		} else {
			s.promise(s.record, nil)
		}
	}
	_ = p.cmd.Wait() // it ends by being killed
	p.mu.Lock()
	unanswered := p.unanswered
	p.unanswered = nil
	close(p.queue)
	p.mu.Unlock()
	for _, s := range unanswered {
		s.promise(s.record, errNotStored)
	}
}

// Close ends all the producers of the process. The bench closes them only together.
func (p *process) Close() {
	_ = p.cmd.Process.Kill() // another of them may have done so
	<-p.ended
}
