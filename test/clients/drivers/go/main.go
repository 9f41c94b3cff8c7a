// Command driver drives one of three Go clients. Its first argument names the client, and the rest
// follow the contract in test/clients/README.md. It is a module of its own so that Driftlog does not
// depend on these clients.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"iter"
	"log"
	"os"
	"strings"
	"time"
)

type job struct {
	brokers  []string
	topic    string
	settings map[string]string
}

// A library is added by its own file, so that an old release can be built without the others: see ../Makefile.
var libraries = map[string]modes{}

type modes map[string]func(job) error

func main() {
	args := os.Args[1:]
	j := job{brokers: strings.Split(args[2], ","), topic: args[3], settings: map[string]string{}}
	for _, pair := range args[4:] {
		name, value, _ := strings.Cut(pair, "=")
		j.settings[name] = value
	}
	if err := libraries[args[0]][args[1]](j); err != nil {
		log.Fatal(err)
	}
}

// input yields the key and value of each event to produce.
func input() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		lines := bufio.NewReader(os.Stdin)
		for {
			line, err := lines.ReadBytes('\n')
			key, value, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
			if err != nil || !yield(key, value) {
				return
			}
		}
	}
}

// whileInputIsOpen returns a context that ends when a consumer should stop.
func whileInputIsOpen() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		io.Copy(io.Discard, os.Stdin)
	}()
	return ctx
}

type fields map[string]any

// output keeps the lines of concurrent reports apart.
var output = log.New(os.Stdout, "", 0)

func report(kind string, f fields) {
	f["kind"], f["unix_ms"] = kind, time.Now().UnixMilli()
	line, _ := json.Marshal(f)
	output.Printf("%s", line)
}

func reportDelivery(key []byte, partition int32, offset int64, err error) {
	if err != nil {
		report("error", fields{"key": string(key), "error": err.Error()})
		return
	}
	report("ack", fields{"key": string(key), "partition": partition, "offset": offset})
}

func reportEvent(key, value []byte, partition int32, offset int64) {
	report("event", fields{"key": string(key), "value": string(value), "partition": partition, "offset": offset})
}
