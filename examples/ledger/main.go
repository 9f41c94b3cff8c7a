// Command ledger moves money between accounts exactly once, whatever is killed. See README.md.
package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	transfers = "transfers" // a topic of "FROM TO AMOUNT"
	balances  = "balances"  // a compacted topic, with an account as the key and its balance as the value
	ledger    = "ledger"    // the consumer group, and the transactional id
	// applied is one more key in balances, and the last of each transaction. Its value is how many transfers they add up.
	applied = "(transfers applied)"
)

func main() {
	brokers := flag.String("brokers", "127.0.0.1:9092", "addresses of some nodes, with commas between")
	flag.Parse()
	command := map[string]func(context.Context, kgo.Opt) error{"pay": pay, "run": run, "show": show}[flag.Arg(0)]
	if command == nil {
		log.Fatal("usage: ledger [-brokers HOST:PORT] pay|run|show")
	}
	ctx, cluster := context.Background(), kgo.SeedBrokers(strings.Split(*brokers, ",")...)
	if err := createTopics(ctx, cluster); err != nil {
		log.Fatal(err)
	}
	if err := command(ctx, cluster); err != nil {
		log.Fatal(err)
	}
}

// run starts again if a dead node has made the client give up, which is as safe as a restart of the process.
func run(ctx context.Context, cluster kgo.Opt) error {
	for {
		if err := keepBooks(ctx, cluster); !errors.Is(err, syscall.ECONNREFUSED) {
			return err
		}
	}
}

// keepBooks applies transfers. The new balances and the group's offset go into one transaction, so both are stored or neither is.
func keepBooks(ctx context.Context, cluster kgo.Opt) error {
	session, err := kgo.NewGroupTransactSession(cluster,
		kgo.TransactionalID(ledger), kgo.DefaultProduceTopic(balances),
		kgo.ConsumerGroup(ledger), kgo.ConsumeTopics(transfers), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.InstanceID(ledger), // takes an earlier run's place in the group at once
	)
	if err != nil {
		return err
	}
	defer session.Close()
	// This fences an earlier run, even one that is only paused, and ends its transaction. So the balances stay as we load them.
	if _, _, err := session.Client().ProducerID(ctx); err != nil {
		return err
	}
	books, err := load(ctx, cluster)
	if err != nil {
		return err
	}
	for {
		fetched := session.PollRecords(ctx, 1000)
		fetched.EachError(func(_ string, _ int32, err error) { log.Print(err) }) // the client tries again by itself
		if fetched.NumRecords() == 0 {
			continue
		}
		changed, events := apply(books, fetched.Records())
		if err := session.Begin(); err != nil {
			return err
		}
		stored := session.ProduceSync(ctx, events...).FirstErr() == nil
		committed, err := session.End(ctx, kgo.TransactionEndTry(stored))
		if err != nil {
			return err
		}
		if committed { // if not, the session fetches the same transfers again
			maps.Copy(books, changed)
			fmt.Println(books[applied], "transfers applied")
		}
	}
}

// apply returns the balances that some transfers change, and the events that record them.
func apply(books map[string]int64, batch []*kgo.Record) (changed map[string]int64, events []*kgo.Record) {
	moved := map[string]int64{}
	for _, transfer := range batch {
		var from, to string
		var amount int64
		if _, err := fmt.Sscan(string(transfer.Value), &from, &to, &amount); err != nil {
			log.Printf("skipping %q: %v", transfer.Value, err)
			continue
		}
		moved[from] -= amount
		moved[to] += amount
	}
	changed = map[string]int64{}
	set := func(key string, value int64) {
		changed[key] = value
		events = append(events, kgo.KeyStringRecord(key, strconv.FormatInt(value, 10)))
	}
	for account, amount := range moved {
		set(account, books[account]+amount)
	}
	set(applied, batch[len(batch)-1].Offset+1)
	return changed, events
}

// load reads the balances, up to the transaction that made the group's last commit.
func load(ctx context.Context, cluster kgo.Opt) (map[string]int64, error) {
	client, err := kgo.NewClient(cluster, kgo.ConsumeTopics(balances), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	if err != nil {
		return nil, err
	}
	defer client.Close()
	commits, err := kadm.NewClient(client).FetchOffsets(kadm.RequireStable(ctx), ledger)
	if err := cmp.Or(err, commits.Error()); err != nil && !errors.Is(err, kerr.GroupIDNotFound) {
		return nil, err
	}
	commit, _ := commits.Lookup(transfers, 0)
	books := map[string]int64{}
	for books[applied] < commit.At {
		for _, event := range client.PollRecords(ctx, 1).Records() {
			if books[string(event.Key)], err = strconv.ParseInt(string(event.Value), 10, 64); err != nil {
				return nil, err
			}
		}
	}
	return books, nil
}

func show(ctx context.Context, cluster kgo.Opt) error {
	books, err := load(ctx, cluster)
	for _, key := range slices.Sorted(maps.Keys(books)) {
		fmt.Printf("%-20s %10d\n", key, books[key])
	}
	return err
}

// pay appends a transfer for each line of its input.
func pay(ctx context.Context, cluster kgo.Opt) error {
	client, err := kgo.NewClient(cluster, kgo.DefaultProduceTopic(transfers))
	if err != nil {
		return err
	}
	defer client.Close()
	lines, outcome := bufio.NewScanner(os.Stdin), kgo.AbortingFirstErrPromise(client)
	for lines.Scan() {
		client.Produce(ctx, kgo.StringRecord(lines.Text()), outcome.Promise())
	}
	return cmp.Or(outcome.Err(), lines.Err())
}

func createTopics(ctx context.Context, cluster kgo.Opt) error {
	admin, err := kadm.NewOptClient(cluster)
	if err != nil {
		return err
	}
	defer admin.Close()
	for topic, policy := range map[string]string{transfers: "delete", balances: "compact"} {
		_, err := admin.CreateTopic(ctx, 1, -1, map[string]*string{"cleanup.policy": &policy}, topic)
		if err != nil && !errors.Is(err, kerr.TopicAlreadyExists) {
			return err
		}
	}
	return nil
}
