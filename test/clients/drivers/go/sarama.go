package main

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"strings"
	"sync"
	"time"

	"github.com/IBM/sarama"
)

const rejoinPause = 100 * time.Millisecond

func init() {
	libraries["sarama"] = modes{"produce": produceWithSarama, "consume": consumeWithSarama}
	sarama.Logger = log.Default()
}

func produceWithSarama(j job) error {
	config := sarama.NewConfig()
	config.Producer.Return.Successes = true
	// Sarama refuses to be idempotent without the other two.
	config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = j.settings["enable.idempotence"] != "false", sarama.WaitForAll, 1
	if err := config.Producer.Compression.UnmarshalText([]byte(cmp.Or(j.settings["compression.type"], "none"))); err != nil {
		return err
	}
	config.Producer.Transaction.ID = j.settings["transactional.id"]
	var stall time.Duration
	if j.settings["slow.callbacks"] == "true" {
		stall = 20 * time.Millisecond
		sarama.Logger = slowValidation{log.Default(), stall + stall/2}
	}
	producer, err := newSaramaProducer(j, config)
	if err != nil {
		return err
	}
	// The producer is never closed, since that would fail the events that it is retrying.
	var undecided sync.WaitGroup
	go func() {
		for {
			select {
			case m := <-producer.Successes():
				reportDelivery(m.Key.(sarama.ByteEncoder), m.Partition, m.Offset, nil)
			case failure := <-producer.Errors():
				reportDelivery(failure.Msg.Key.(sarama.ByteEncoder), 0, 0, failure.Err)
			}
			undecided.Done()
		}
	}()
	if producer.IsTransactional() {
		if err := producer.BeginTxn(); err != nil {
			return err
		}
	}
	for key, value := range input() {
		if producer.IsTransactional() && string(key) == "end" {
			end := producer.AbortTxn
			if undecided.Wait(); string(value) == "commit" {
				end = producer.CommitTxn
			}
			if err := errors.Join(end(), producer.BeginTxn()); err != nil {
				return err
			}
			continue
		}
		undecided.Add(1)
		producer.Input() <- &sarama.ProducerMessage{Topic: j.topic, Key: sarama.ByteEncoder(key), Value: slowEncoder{sarama.ByteEncoder(value), stall}}
	}
	undecided.Wait()
	return nil
}

// A slowEncoder and a slowValidation stand for goroutines that lose their cores: the one that makes batches, and one that is about to dial.
type slowEncoder struct {
	sarama.ByteEncoder
	stall time.Duration
}

func (e slowEncoder) Encode() ([]byte, error) {
	time.Sleep(e.stall)
	return e.ByteEncoder.Encode()
}

type slowValidation struct {
	*log.Logger
	stall time.Duration
}

func (l slowValidation) Println(words ...any) {
	if strings.HasPrefix(fmt.Sprint(words...), "ClientID is the default") {
		time.Sleep(l.stall)
	}
	l.Logger.Println(words...)
}

// newSaramaProducer begins to dial the topic's leaders before any event is sent, if it is given connect.first=true.
// Otherwise each partition's goroutine does so, and one may send on a connection that another has yet to dial.
// Sarama fails that batch itself, and 1.38 sends it again behind the next: see journal/bugs/c-sarama-not-connected.md.
func newSaramaProducer(j job, config *sarama.Config) (sarama.AsyncProducer, error) {
	if j.settings["connect.first"] != "true" {
		return sarama.NewAsyncProducer(j.brokers, config)
	}
	client, err := sarama.NewClient(j.brokers, config)
	if err != nil {
		return nil, err
	}
	// The producer asks the same questions again, so an error here is left for it to meet.
	partitions, _ := client.WritablePartitions(j.topic)
	for _, partition := range partitions {
		_, _ = client.Leader(j.topic, partition)
	}
	return sarama.NewAsyncProducerFromClient(client)
}

func consumeWithSarama(j job) error {
	config := sarama.NewConfig()
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	config.RackID = j.settings["client.rack"]
	group, err := sarama.NewConsumerGroup(j.brokers, j.settings["group.id"], config)
	if err != nil {
		return err
	}
	// Consume returns at every rebalance, and when a broker is lost. Calling it again is the application's job.
	for ctx := whileInputIsOpen(); ctx.Err() == nil; {
		if err := group.Consume(ctx, []string{j.topic}, saramaMember{j.topic}); err != nil {
			log.Print(err)
			time.Sleep(rejoinPause)
		}
	}
	return group.Close()
}

type saramaMember struct{ topic string }

func (m saramaMember) Setup(session sarama.ConsumerGroupSession) error {
	report("assigned", fields{"partitions": session.Claims()[m.topic]})
	return nil
}

func (m saramaMember) Cleanup(session sarama.ConsumerGroupSession) error {
	report("revoked", fields{"partitions": session.Claims()[m.topic]})
	return nil
}

func (saramaMember) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for m := range claim.Messages() {
		reportEvent(m.Key, m.Value, m.Partition, m.Offset)
		session.MarkMessage(m, "")
	}
	return nil
}
