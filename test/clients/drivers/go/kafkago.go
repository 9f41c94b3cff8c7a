package main

import (
	"cmp"
	"context"
	"log"
	"maps"
	"sync"
	"time"

	"github.com/segmentio/kafka-go"
)

func init() {
	libraries["kafka-go"] = modes{"produce": produceWithKafkaGo, "consume": consumeWithKafkaGo}
}

const commitInterval = time.Second

func produceWithKafkaGo(j job) error {
	// By default, kafka-go asks for no acknowledgement. It cannot be idempotent.
	writer := &kafka.Writer{
		Addr: kafka.TCP(j.brokers...), Topic: j.topic, Balancer: &kafka.Hash{}, RequiredAcks: kafka.RequireAll,
		Async: true, ErrorLogger: log.Default(),
		Completion: func(messages []kafka.Message, err error) {
			for _, m := range messages {
				reportDelivery(m.Key, int32(m.Partition), m.Offset, err)
			}
		},
	}
	if err := writer.Compression.UnmarshalText([]byte(cmp.Or(j.settings["compression.type"], "none"))); err != nil {
		return err
	}
	for key, value := range input() {
		if err := writer.WriteMessages(context.Background(), kafka.Message{Key: key, Value: value}); err != nil {
			reportDelivery(key, 0, 0, err)
		}
	}
	return writer.Close()
}

// consumeWithKafkaGo uses a ConsumerGroup, as a Reader with a group id does, because that hides its assignment.
func consumeWithKafkaGo(j job) error {
	group, err := kafka.NewConsumerGroup(kafka.ConsumerGroupConfig{
		ID: j.settings["group.id"], Brokers: j.brokers, Topics: []string{j.topic}, ErrorLogger: log.Default(),
	})
	if err != nil {
		return err
	}
	for ctx := whileInputIsOpen(); ctx.Err() == nil; {
		generation, err := group.Next(ctx)
		if err != nil {
			log.Print(err)
			continue
		}
		member := &kafkaGoMember{job: j, generation: generation, positions: map[int]int64{}}
		generation.Start(member.run)
	}
	return group.Close()
}

// A kafkaGoMember reads for one generation of the group.
type kafkaGoMember struct {
	job
	generation *kafka.Generation

	mu        sync.Mutex
	positions map[int]int64
}

func (m *kafkaGoMember) run(ctx context.Context) {
	var partitions []int
	for _, assignment := range m.generation.Assignments[m.topic] {
		partitions = append(partitions, assignment.ID)
	}
	report("assigned", fields{"partitions": partitions})
	defer report("revoked", fields{"partitions": partitions})

	var readers sync.WaitGroup
	for _, assignment := range m.generation.Assignments[m.topic] {
		readers.Go(func() { m.read(ctx, assignment) })
	}
	for ; ctx.Err() == nil; time.Sleep(commitInterval) {
		m.commit()
	}
	readers.Wait()
	m.commit()
}

func (m *kafkaGoMember) read(ctx context.Context, assignment kafka.PartitionAssignment) {
	config := kafka.ReaderConfig{Brokers: m.brokers, Topic: m.topic, Partition: assignment.ID, ErrorLogger: log.Default()}
	if m.settings["isolation.level"] == "read_committed" {
		config.IsolationLevel = kafka.ReadCommitted
		config.Dialer = &kafka.Dialer{ClientID: "reader", Timeout: kafka.DefaultDialer.Timeout} // so that its name does not give it away
	}
	reader := kafka.NewReader(config)
	reader.SetOffset(assignment.Offset)
	for ctx.Err() == nil {
		event, err := reader.FetchMessage(ctx)
		if err != nil {
			log.Print(err)
			continue
		}
		reportEvent(event.Key, event.Value, int32(event.Partition), event.Offset)
		m.mu.Lock()
		m.positions[event.Partition] = event.Offset + 1
		m.mu.Unlock()
	}
	go reader.Close() // it waits out a long poll
}

func (m *kafkaGoMember) commit() {
	m.mu.Lock()
	positions := maps.Clone(m.positions)
	m.mu.Unlock()
	if len(positions) == 0 {
		return
	}
	if err := m.generation.CommitOffsets(map[string]map[int]int64{m.topic: positions}); err != nil {
		log.Print(err)
	}
}
