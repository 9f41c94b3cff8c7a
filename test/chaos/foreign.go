package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"driftlog/test/chaos/history"
	"driftlog/test/clients"
)

const foreignRate = 100

// A foreignClient is someone else's, run as a child process.
type foreignClient struct {
	clients.Client
	// recommended are a producer's settings, which test/chaos/README.md explains.
	recommended clients.Settings
	// restless are added for a second producer, unless the first asks for Metadata often as it is.
	restless clients.Settings
}

var foreignClients = map[string]foreignClient{
	"java":       {clients.Java, clients.Java.Recommended, clients.Settings{"metadata.max.age.ms": fmt.Sprint(restlessAge.Milliseconds())}},
	"librdkafka": {clients.Librdkafka, clients.Librdkafka.Recommended, nil},
}

func (c foreignClient) group() string { return history.SteadyPrefix + "-" + c.Name }

func findForeign(name string) (foreignClient, error) {
	client, found := foreignClients[name]
	if !found {
		return client, fmt.Errorf("there is no client %q; choose from %v", name, slices.Sorted(maps.Keys(foreignClients)))
	}
	return client, client.Install()
}

// startForeign starts a producer and a steady consumer of each kind that the load names.
func (s *session) startForeign(p *phases, load Load) error {
	for _, name := range load.Foreign {
		client, err := findForeign(name)
		if err != nil {
			return err
		}
		log, err := os.Create(filepath.Join(load.Dir, name+".log"))
		if err != nil {
			return err
		}
		context.AfterFunc(p.life, func() { log.Close() })
		config := clients.Config{Brokers: s.doorSeeds(), Topic: s.nameOf(history.Main), Log: log}
		if err := s.startForeignProducer(p, client, client.Name, config, nil); err != nil {
			return err
		}
		if client.restless != nil {
			if err := s.startForeignProducer(p, client, client.Name+"-restless", config, client.restless); err != nil {
				return err
			}
		}
		if err := s.startForeignConsumer(p, client, config); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) startForeignProducer(p *phases, client foreignClient, name string, config clients.Config, more clients.Settings) error {
	config.Settings = s.security.settings(client.Client)
	config.Settings["client.id"] = name
	maps.Copy(config.Settings, client.recommended)
	maps.Copy(config.Settings, more)
	config.OnReport = func(r clients.Report) {
		ack := history.Entry{Client: name, Topic: history.Main, Partition: r.Partition, Offset: r.Offset, Event: idOfKey([]byte(r.Key))}
		if r.Kind == clients.Ack {
			s.acked(ack)
		} else {
			s.Record(history.Entry{Kind: history.Failed, Client: name, Text: r.Key + " " + r.Error})
		}
	}
	driver, err := client.StartProducer(p.life, config)
	if err != nil {
		return err
	}
	go s.watchExit(p.writing, name, driver.Driver)
	events := s.newSeries()
	events.producer |= foreignProducer
	p.writers.Go(func() {
		s.pace(p.writing, s.random(uint64(events.producer)), foreignRate, func(mood) {
			_, record := events.next(history.Main)
			_ = driver.Send(string(record.Key), string(record.Value)) // watchExit says why it has ended
		})
		if err := driver.Stop(); err != nil && p.life.Err() == nil {
			s.Record(history.Entry{Kind: history.Failed, Client: name, Text: "the producer ended: " + err.Error()})
		}
	})
	return nil
}

// startForeignConsumer keeps the stock settings.
func (s *session) startForeignConsumer(p *phases, client foreignClient, config clients.Config) error {
	g := p.newGroup(client.group())
	switch {
	case s.doorName != "":
	case client.Name == clients.Java.Name && s.guardedSeed != "":
		config.Brokers = []string{s.guardedSeed} // see TestAStockJavaConsumerWaitsOverHalfItsSessionForASilentSeed
	case client.Name == clients.Librdkafka.Name && s.seekersSeed != "":
		config.Brokers = []string{s.seekersSeed}
	}
	config.Log = io.MultiWriter(config.Log, &logWatch{record: s.Record, client: client.Name + "-consumer", group: g.label})
	config.Settings = s.security.settings(client.Client)
	config.Settings["client.id"] = client.Name + "-consumer"
	if s.rack != "" {
		config.Settings["client.rack"] = s.rack
	}
	config.OnReport = func(r clients.Report) {
		e := history.Entry{Client: client.Name + "-consumer", Group: g.label, Topic: history.Main, Partition: r.Partition, Offset: r.Offset}
		switch r.Kind {
		case clients.Event:
			e.Kind, e.Events = history.Read, []history.EventID{idOf([]byte(r.Key), []byte(r.Value))}
			g.started.Store(true)
			defer g.received[r.Partition].raise(r.Offset + 1)
		case clients.Assigned:
			e.Kind = history.Assigned
		case clients.Failure:
			e.Kind, e.Text = history.Failed, r.Error
		default:
			return
		}
		s.Record(e)
	}
	driver, err := client.StartConsumer(p.life, s.nameOf(g.label), config)
	if err != nil {
		return err
	}
	p.readers.Go(func() {
		s.watchExit(p.life, client.Name+"-consumer", driver)
		<-driver.Exited()
	})
	return nil
}

// watchExit records it at once if a client ends before ctx does, whatever its exit status.
func (s *session) watchExit(ctx context.Context, name string, driver *clients.Driver) {
	if err := awaitExit(ctx, driver); err != nil {
		s.Record(history.Entry{Kind: history.Failed, Client: name, Text: err.Error()})
	}
}

// awaitExit returns nil if ctx ends first.
func awaitExit(ctx context.Context, driver *clients.Driver) error {
	select {
	case <-driver.Exited():
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("its process exited unasked: %w", cmp.Or(driver.Stop(), errors.New("status 0")))
}
