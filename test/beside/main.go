// Beside runs Java and librdkafka producers and groups on a topic of their own, beside a load from
// "driftlog bench", and checks what each group reads against every ack. See docs/benchmarks.md.
package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/auth"
	"driftlog/test/clients"
)

const (
	partitions, eventBytes = 64, 1000
	producersEach, members = 3, 2
	eventsPerSecond        = 50 // of each producer
	// drainTime is how long the last events have to be acknowledged and read.
	drainTime = 30 * time.Second
)

var kinds = []clients.Client{clients.Java, clients.Librdkafka}

type run struct {
	brokers          []string
	topic, logDir    string
	ca               string
	warmup, duration time.Duration
	record           *record
}

func main() {
	r := run{topic: fmt.Sprint("beside-", time.Now().Unix())}
	pflag.StringSliceVar(&r.brokers, "brokers", []string{"127.0.0.1:9092"}, "where the clients begin")
	pflag.DurationVar(&r.warmup, "warmup", 15*time.Second, "how long the clients have to start, before events are timed")
	pflag.DurationVar(&r.duration, "duration", time.Minute, "how long events are timed")
	pflag.StringVar(&r.logDir, "log-dir", os.TempDir(), "where the clients' own logs go")
	pflag.StringVar(&r.ca, "tls-ca", "", "connect with TLS, and trust the CA in this PEM file")
	install := pflag.Bool("install", false, "only fetch the clients")
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := errors.Join(clients.Java.Install(), clients.Librdkafka.Install())
	if err == nil && !*install {
		err = r.run(ctx)
	}
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "beside:", err)
		os.Exit(1)
	}
}

func (r *run) run(ctx context.Context) error {
	r.record = newRecord(time.Now().Add(r.warmup))
	loading, stopLoading := context.WithTimeout(ctx, r.warmup+r.duration)
	defer stopLoading()
	living, cancel := context.WithTimeout(ctx, r.warmup+r.duration+drainTime)
	defer cancel()
	if err := r.createTopic(loading); err != nil {
		return err
	}
	var producers errgroup.Group
	var consumers []*clients.Driver
	for _, kind := range kinds {
		for i := range members {
			consumer, err := r.consume(living, kind, fmt.Sprintf("%s-member-%d", kind.Name, i))
			if err != nil {
				return err
			}
			consumers = append(consumers, consumer)
		}
		for i := range producersEach {
			producers.Go(func() error { return r.produce(living, loading, kind, fmt.Sprintf("%s-producer-%d", kind.Name, i)) })
		}
	}
	err := producers.Wait()
	for !r.record.allRead() && living.Err() == nil {
		time.Sleep(time.Second / 2)
	}
	for _, consumer := range consumers {
		consumer.Kill()
	}
	return errors.Join(err, r.record.report(os.Stdout))
}

func (r *run) createTopic(ctx context.Context) error {
	options := []kgo.Opt{kgo.SeedBrokers(r.brokers...)}
	if r.ca != "" {
		roots, err := auth.LoadCAs(r.ca)
		if err != nil {
			return err
		}
		options = append(options, kgo.DialTLSConfig(&tls.Config{RootCAs: roots}))
	}
	client, err := kgo.NewClient(options...)
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = kadm.NewClient(client).CreateTopic(ctx, partitions, -1, nil, r.topic)
	return err
}

// config keeps the stock settings.
func (r *run) config(ctx context.Context, kind clients.Client, id string, onReport func(clients.Report)) (clients.Config, error) {
	log, err := os.Create(filepath.Join(r.logDir, id+".log"))
	context.AfterFunc(ctx, func() { log.Close() })
	settings := clients.Settings{"client.id": id}
	if r.ca != "" {
		maps.Copy(settings, kind.WithTLS(r.ca))
	}
	return clients.Config{Brokers: r.brokers, Topic: r.topic, Settings: settings, OnReport: onReport, Log: log}, err
}

func (r *run) consume(ctx context.Context, kind clients.Client, id string) (*clients.Driver, error) {
	config, err := r.config(ctx, kind, id, func(report clients.Report) { r.record.consumed(kind.Name, report) })
	if err != nil {
		return nil, err
	}
	return kind.StartConsumer(ctx, r.topic+"-"+kind.Name, config)
}

func (r *run) produce(ctx, loading context.Context, kind clients.Client, id string) error {
	config, err := r.config(ctx, kind, id, r.record.answered)
	if err != nil {
		return err
	}
	producer, err := kind.StartProducer(ctx, config)
	if err != nil {
		return err
	}
	load, began := clients.Load{Name: id, ValueBytes: eventBytes}, time.Now()
	for n := 0; loading.Err() == nil && err == nil; n++ {
		due := began.Add(time.Duration(n) * time.Second / eventsPerSecond)
		time.Sleep(time.Until(due))
		key, value := load.Key(n), load.Value(load.Key(n))
		r.record.sent(key, &event{kind: kind.Name, producer: id, number: n, value: value, due: due})
		err = producer.Send(key, value)
	}
	if err = errors.Join(err, producer.Stop()); err != nil {
		return fmt.Errorf("%s: %w", id, err)
	}
	return nil
}
