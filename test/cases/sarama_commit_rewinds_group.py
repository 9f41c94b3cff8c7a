"""A group that Sarama has committed for in a transaction goes back to old events when franz-go resumes it, if a node has ever been restarted.
Its commit is at 200. franz-go reports a loss of data that has not happened, and is given event 100 next, with a door or without.

Promises 33 (no fault resets an unexpired position) and 292.
Cause: Sarama 1.62's AddMessageToTxn always commits the leader epoch 0. Nodes store that, and endOfEpoch (internal/log/lane/lookup.go) says that epoch 0 ended at
the first takeover. The next consumer concludes that the log was cut there, though none ever is. The wrong epoch is the client's, and Kafka should do the same
after a change of leader (not run). Here the epoch also rises at each planned move, and nodes could drop an epoch that the offset contradicts.

CONTROL=1 restarts no node. Needs github.com/IBM/sarama@v1.62.0 and github.com/twmb/franz-go@v1.22.4 in Go's module cache."""

import os
import random
import subprocess
import sys

from dl import ENV, WORK, port, run, setup_failed, spawn, until
from user_rig import W, http, listening

open(W("main.go"), "w").write("""package main
import ("context";"fmt";"os";"github.com/IBM/sarama";"github.com/twmb/franz-go/pkg/kgo")
func must(err error){if err!=nil{panic(err)}}
func resume(){c,err:=kgo.NewClient(kgo.SeedBrokers(os.Args[2]),kgo.ConsumerGroup(os.Args[3]),kgo.ConsumeTopics("in"));must(err)
 for{f:=c.PollFetches(context.Background());if f.Err()!=nil{fmt.Fprintln(os.Stderr,f.Err())};if r:=f.Records();len(r)>0{fmt.Print(r[0].Offset);os.Exit(0)}}}
func main(){if os.Args[1]=="resume"{resume()};c:=sarama.NewConfig();c.Producer.Idempotent=true;c.Producer.RequiredAcks=sarama.WaitForAll;c.Net.MaxOpenRequests=1;c.Producer.Transaction.ID="ledger";c.Producer.Return.Successes=true
 r,err:=sarama.NewConsumer(os.Args[1:2],nil);must(err);in,err:=r.ConsumePartition("in",0,199);must(err);m:=<-in.Messages()
 p,err:=sarama.NewSyncProducer(os.Args[1:2],c);must(err);must(p.BeginTxn());_,_,err=p.SendMessage(&sarama.ProducerMessage{Topic:"out",Value:sarama.ByteEncoder(m.Value)});must(err)
 for _,g:=range os.Args[2:]{must(p.AddMessageToTxn(m,g,nil))};must(p.CommitTxn())}""")
cache = subprocess.check_output(("go", "env", "GOMODCACHE"), text=True).strip()
for a in (("mod", "init", "ledger"), ("get", "github.com/IBM/sarama@v1.62.0", "github.com/twmb/franz-go@v1.22.4"), ("build", "-o", "ledger", ".")):
    if (
        r := subprocess.run(
            ("go", *a),
            cwd=WORK,
            env={**ENV, "GOFLAGS": "-mod=mod", "GOPROXY": f"file://{cache}/cache/download", "GONOSUMDB": "*"},
            capture_output=True,
            text=True,
        )
    ).returncode:
        setup_failed(r.stderr)


def ready(h):
    return until(lambda: http(f"http://127.0.0.1:{h}/readyz", timeout=2)[0] == 200, 90, "not ready")


sp, k, d, h, dh = (port() for _ in range(5))
spawn("store", "--listen", f"127.0.0.1:{sp}", "--in-memory")
until(lambda: listening(sp), 60, "the store did not start")
direct = f"127.0.0.1:{k}"


def node():
    p = spawn(
        "node",
        "--store",
        "s3://driftlog/log",
        "--s3-endpoint",
        f"http://127.0.0.1:{sp}",
        "--listen",
        direct,
        "--door-listen",
        f"127.0.0.1:{d}",
        "--http",
        f"127.0.0.1:{h}",
        "--memory",
        "512MiB",
    )
    ready(h)
    return p


def produce(n):
    return run("produce", "in", "-b", direct, input="e\n" * n)


p = node()
run("topic", "create", "in", "out", "--partitions", "1", "-b", direct)
produce(100)
if os.environ.get("CONTROL") != "1":
    p.terminate()
    p.wait()
    node()
produce(110)
door = f"127.0.0.1:{random.randrange(40, 110) * 256}"
spawn("door", "--listen", door, "--nodes", f"127.0.0.1:{d}", "--http", f"127.0.0.1:{dh}")
ready(dh)
if (r := subprocess.run((W("ledger"), door, "a", "b"), capture_output=True, text=True, timeout=90)).returncode:
    setup_failed(r.stderr)


def franz(addr, group):
    r = subprocess.run((W("ledger"), "resume", addr, group), capture_output=True, text=True, timeout=90)
    print(r.stderr, end="")
    return int(r.stdout)


first = {"direct": franz(direct, "a"), "door": franz(door, "b")}
print("the commits were at 200; the first events were", first)
if set(first.values()) != {200}:
    print("WRONG: a group went back before its commit")
    sys.exit(1)
