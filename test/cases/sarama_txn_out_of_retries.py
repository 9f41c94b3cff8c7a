"""Adding a node fails transactions of Sarama 1.62.0 with its stock retries. Nothing has failed. The producers commit and abort in turn.

Promises 94 (no move aborts a transaction) and 99 (a node's closing of a connection shows the application no error).
Cause: Sarama tries a batch four times. Nodes spend those on purpose: after an abort or a move they refuse a transactional batch on an old connection, and close
connections that Sarama shares between its batches and its coordinator, and a batch that meets a move gets REQUEST_TIMED_OUT. At each refusal Sarama closes that connection,
which costs its other batches a try too. Only Sarama before 1.41 is spared (one-connection, HasOneLeader in internal/kafka/compat/one_leader.go).

CONTROL=1 adds no node. CONTROL=retries sets Producer.Retry.Max=20. HOW=direct has no door. Needs github.com/IBM/sarama@v1.62.0 in Go's module cache."""

import collections
import os
import random
import re
import subprocess
import sys
import time

from dl import BIN, ENV, WORK, port, run, setup_failed, spawn, until
from user_rig import W, http, listening, start

control, parts = os.environ.get("CONTROL"), "4"
open(W("main.go"), "w").write("""package main
import ("fmt";"log";"math/rand";"os";"time";"github.com/IBM/sarama")
func loop(i int){c:=sarama.NewConfig();c.Producer.Idempotent=true;c.Producer.RequiredAcks=sarama.WaitForAll;c.Net.MaxOpenRequests=1;c.Producer.Transaction.ID=fmt.Sprint("ledger-",i)
 if os.Getenv("CONTROL")=="retries"{c.Producer.Retry.Max=20}
 p,err:=sarama.NewAsyncProducer(os.Args[1:2],c);if err!=nil{panic(err)};go func(){for range p.Errors(){}}()
 for n:=1;;n++{p.BeginTxn()
  for range 12{p.Input()<-&sarama.ProducerMessage{Topic:"out",Key:sarama.StringEncoder(fmt.Sprint(rand.Int())),Value:sarama.StringEncoder("v")};time.Sleep(20*time.Millisecond)}
  p.AddOffsetsToTxn(map[string][]*sarama.PartitionOffsetMetadata{"out":{{Offset:int64(n),LeaderEpoch:-1}}},fmt.Sprint("group-",i))
  if n%2==0{err=p.AbortTxn()}else if err=p.CommitTxn();err==nil{fmt.Println("committed",i)}
  if err==nil&&p.TxnStatus()&sarama.ProducerTxnFlagInError==0{continue}
  fmt.Println("FAILED",err);if p.AbortTxn()!=nil{return}}}
func main(){if os.Getenv("DEBUG")!=""{sarama.Logger=log.New(os.Stderr,"",log.Lmicroseconds)};for i:=range 32{go loop(i)};select{}}""")
for a in (("mod", "init", "ledger"), ("get", "github.com/IBM/sarama@v1.62.0"), ("build", "-o", "ledger", ".")):
    cache = subprocess.check_output(("go", "env", "GOMODCACHE"), text=True).strip()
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


open(W("nodes.log"), "w").close()
sp = port()
spawn("store", "--listen", f"127.0.0.1:{sp}", "--in-memory")
until(lambda: listening(sp), 60, "the store did not start")
ports = [(port(), port(), port()) for _ in range(3)]


def node(i):
    k, d, h = ports[i]
    return start(
        "nodes",
        BIN,
        "node",
        "--store",
        "s3://driftlog/log",
        "--s3-endpoint",
        f"http://127.0.0.1:{sp}",
        "--listen",
        f"127.0.0.1:{k}",
        "--door-listen",
        f"127.0.0.1:{d}",
        "--http",
        f"127.0.0.1:{h}",
        "--memory",
        "512MiB",
    )


nodes = [node(i) for i in range(3)]
[ready(p[2]) for p in ports]
addr = f"127.0.0.1:{ports[0][0]}"
run("topic", "create", "out", "--partitions", parts, "-b", addr)
time.sleep(2)
for p in nodes[1:]:
    p.terminate()
    p.wait()  # before any client, so that one node has three lanes to share out
time.sleep(2)
if os.environ.get("HOW") != "direct":
    h = port()
    addr = f"127.0.0.1:{random.randrange(40, 110) * 256}"
    start("door", BIN, "door", "--listen", addr, "--nodes", f"127.0.0.1:{ports[0][1]}", "--http", f"127.0.0.1:{h}")
    ready(h)
open(W("nodes.log"), "w").close()
app = start("app", W("ledger"), addr)


def lines(name, text):
    return [l.strip() for l in open(W(name + ".log")) if text in l]


until(lambda: len({l for l in lines("app", "committed") if l.startswith("comm")}) == 32, 60, "the producers did not start")
for i in (1, 2):
    if control != "1":
        node(i)
        ready(ports[i][2])
    time.sleep(8)
moves, stalls, failed = (
    len(lines("nodes", "lane released")),
    len(lines("nodes", "out of reach")),
    collections.Counter(re.sub(r"127[\d.:>-]+", "", l)[7:100] for l in lines("app", "FAILED")),
)
print(len(lines("app", "committed")), "commits;", moves, "planned moves;", stalls, "nodes suspected")
if failed and stalls:
    setup_failed(f"a node stalled, which is another trigger: {dict(failed)}")
if failed:
    print("WRONG:", sum(failed.values()), "transactions failed:", dict(failed))
    sys.exit(1)
if control != "1" and not moves:
    setup_failed("nothing moved")
