package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/chaos/history"
	"driftlog/test/clients"
)

// scriptSettings follow the recommended ones. A transaction does not linger, and a fetch must fit in its timeout.
// A consumer that is in no group may go back to its seed only by the rebootstrap timer, once all nodes are replaced. That has the value in docs/clients.md.
var scriptSettings = map[string]clients.Settings{
	"java":       {"consumer.request.timeout.ms": "3000", "consumer.fetch.max.wait.ms": "100", "consumer.metadata.recovery.rebootstrap.trigger.ms": "10000"},
	"librdkafka": {"producer.linger.ms": "5", "consumer.socket.timeout.ms": "3000", "consumer.fetch.wait.max.ms": "100", "consumer.metadata.recovery.rebootstrap.trigger.ms": "10000"},
}

// A scriptedClient is Java or librdkafka.
type scriptedClient struct {
	*clients.Handle
	name    string
	session *session
	life    context.Context

	mu   sync.Mutex
	read []*kgo.Record
}

func (s *session) scripted(name string, script *clients.Script) library {
	foreign := foreignClients[name]
	return library{name: name, open: func(life context.Context, r role) featureClient {
		settings := s.security.settings(foreign.Client)
		for setting, value := range foreign.recommended {
			settings["producer."+setting] = value
		}
		maps.Copy(settings, scriptSettings[name])
		maps.Copy(settings, clients.Settings{
			"bootstrap.servers": strings.Join(s.eitherSeeds(), ","), "client.id": r.name,
			"producer.compression.type": r.codec, "consumer.group.id": s.nameOf(history.Tellers),
		})
		if r.transactionalID != "" {
			settings["producer.transactional.id"], settings["producer.transaction.timeout.ms"] = r.transactionalID, fmt.Sprint(r.timeout.Milliseconds())
		}
		if s.rack != "" {
			settings["consumer.client.rack"] = s.rack
		}
		c := &scriptedClient{name: r.name, session: s, life: life}
		c.Handle = script.Open(settings, c.take)
		context.AfterFunc(life, c.Crash)
		return c
	}}
}

func (c *scriptedClient) take(r clients.ScriptReport) {
	if r.Kind == clients.Ack {
		c.session.stored(r.Name, r.Offset)
		return
	}
	record := &kgo.Record{
		Offset: r.Offset, Key: []byte(r.Key), Timestamp: time.UnixMilli(r.Timestamp), Headers: []kgo.RecordHeader{{Key: nameHeader, Value: []byte(r.Name)}},
	}
	if r.Value != nil {
		record.Value = []byte(*r.Value)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.read = append(c.read, record)
}

func (c *scriptedClient) ask(words ...any) (int64, error) {
	offset, err := c.Call(c.life, words...)
	if err != nil && (errors.Is(err, clients.ErrTimedOut) || c.life.Err() != nil) {
		err = fmt.Errorf("%w: %w", errNoAnswer, err)
	}
	return offset, err
}

func (c *scriptedClient) do(words ...any) error {
	_, err := c.ask(words...)
	return err
}

func (c *scriptedClient) init() error   { return c.do("init") }
func (c *scriptedClient) begin() error  { return c.do("begin") }
func (c *scriptedClient) flush() error  { return c.do("flush") }
func (c *scriptedClient) commit() error { return c.do("commit") }

func (c *scriptedClient) abort() error {
	repeats, err := c.ask("abort")
	if repeats > 0 {
		c.session.Record(history.Entry{Kind: history.AbortRepeated, Client: c.name, Value: repeats})
	}
	return err
}

func (c *scriptedClient) send(record *kgo.Record) {
	words := []any{"send", record.Topic, record.Partition, string(record.Headers[0].Value), record.Timestamp.UnixMilli(), string(record.Key)}
	if record.Value != nil {
		words = append(words, string(record.Value))
	}
	c.Tell(words...)
}

func (c *scriptedClient) offer(partition int32, offset int64) error {
	return c.do("offer", c.session.nameOf(history.Postings), partition, offset)
}

func (c *scriptedClient) committed(partition int32) (int64, error) {
	return c.ask("committed", c.session.nameOf(history.Postings), partition)
}

func (c *scriptedClient) scan(topic string, partition int32, from int64) (records []*kgo.Record, position int64, err error) {
	position, err = c.ask("read", topic, partition, from)
	c.mu.Lock()
	defer c.mu.Unlock()
	records, c.read = c.read, nil
	return records, position, err
}
