package chaos

import (
	"context"
	"fmt"
	"time"

	"driftlog/test/chaos/history"
	"driftlog/test/chaos/network"
)

const (
	// Half of all updates go to a partition's hotKeys. The rest go to passingKeys, of which one is
	// left for good in every keyTurnover, with whatever value or tombstone it had last.
	hotKeys, passingKeys = 20, 10
	keyTurnover          = 500 * time.Millisecond
	oneTombstoneIn       = 4
	// updatesAtOnce are sent between two flushes.
	updatesAtOnce = 16
)

func (s *session) startTables(p *phases, libraries []library) {
	for _, library := range append(libraries[1:len(libraries):len(libraries)], s.franz("franz-go-edge", network.DialEdge)) {
		a := s.newAuthor("updater", library)
		p.writers.Go(func() { a.updateTables(p) })
	}
}

func (a *author) update(topic string) history.Entry {
	e := history.Entry{Topic: topic, Partition: a.random.Int32N(tablePartitions), Tombstone: a.random.IntN(oneTombstoneIn) == 0}
	e.Key = oneOf(a.random, fmt.Sprint("hot", a.random.IntN(hotKeys)), fmt.Sprint("passing", int(a.Now()/keyTurnover)+a.random.IntN(passingKeys)))
	return e
}

// writesTrimmed leaves out Java and librdkafka, which can fail on a late retry of a deleted batch: see the known misses in docs/guarantees.md.
func (a *author) writesTrimmed() bool { return a.has(history.Deletion) && a.library.isFranz }

// updateTables has no transactions. It has a new client, with another codec, now and then, but never crashes: so every event's fate is known.
func (a *author) updateTables(p *phases) {
	for p.writing.Err() == nil {
		life, end := context.WithCancel(p.life)
		client := a.library.open(life, a.role())
		for until := a.Now() + between(a.random, 5*time.Second, 30*time.Second); a.Now() < until && sleep(p.writing, between(a.random, 0, commitLength)); {
			if a.idle.Load() {
				continue
			}
			for range updatesAtOnce {
				topic := history.Table
				if a.hasMixed() {
					topic = oneOf(a.random, history.Table, history.Table, history.Mixed)
				}
				if a.writesTrimmed() {
					topic = oneOf(a.random, topic, topic, history.Trimmed, history.TrimmedTable)
				}
				client.send(a.write(a.update(topic)))
			}
			if err := client.flush(); err != nil && life.Err() == nil {
				a.Record(history.Entry{Kind: history.Failed, Client: a.name, Text: "an update: " + err.Error()})
				break
			}
		}
		end()
	}
}
