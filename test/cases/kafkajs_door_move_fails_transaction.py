"""Behind a door, adding a node makes KafkaJS's sendOffsets throw "Closed connection", so its transaction fails. Nothing has failed, and `kafkajs` is in its clientId.
The same producers see no error in the same move when they connect directly.

Promises 94 (no move aborts a transaction), 99 (a node's closing of a connection shows the application no error), 228 (keep-transaction-connection) and 292.
Cause: doorConn.CoordinatorError (internal/kafka/steer/door.go) resets the connection of any InNoRow client when its shard has moved. txnOffsetCommit calls it, through
conn.transactionCode, before compat.OffsetsCode can give KafkaJS the one code that it retries. KafkaJS repeats no TxnOffsetCommit whose connection closes.

CONTROL=1 adds no node. CONTROL=direct adds them, with no door. Needs kafkajs 2.2.4 in $NODE_PATH (npm install kafkajs@2.2.4)."""

import collections
import os
import random
import sys
import time

from dl import BIN, port, run, setup_failed, spawn, until
from user_rig import W, http, listening, start

control = os.environ.get("CONTROL")
sp = port()
spawn("store", "--listen", f"127.0.0.1:{sp}", "--in-memory")
until(lambda: listening(sp), 60, "the store did not start")
ports = [(port(), port(), port()) for _ in range(3)]


def ready(h):
    return until(lambda: http(f"http://127.0.0.1:{h}/readyz", timeout=2)[0] == 200, 90, "not ready")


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
[ready(p[2]) for p in ports[:3]]
addr = f"127.0.0.1:{ports[0][0]}"
run("topic", "create", "in", "out", "-b", addr)
time.sleep(2)
for p in nodes[1:]:
    p.terminate()
    p.wait()  # before any client, so that one node has three lanes to share out
time.sleep(2)
if control != "direct":
    h = port()
    addr = f"127.0.0.1:{random.randrange(40, 110) * 256}"
    start("door", BIN, "door", "--listen", addr, "--nodes", f"127.0.0.1:{ports[0][1]}", "--http", f"127.0.0.1:{h}")
    ready(h)
open(W("p.js"), "w").write("""const {Kafka,logLevel}=require('kafkajs')
async function loop(i){const p=new Kafka({clientId:'kafkajs-'+i,brokers:[process.argv[2]],logLevel:logLevel.NOTHING}).producer({transactionalId:'ledger-'+i,idempotent:true,maxInFlightRequests:1});let call='connect'
 try{await p.connect();for(let n=1;;n++){call='transaction';const t=await p.transaction();call='send';await t.send({topic:'out',messages:[{key:'k',value:''+n}]})
  call='sendOffsets';await t.sendOffsets({consumerGroupId:'group-'+i,topics:[{topic:'in',partitions:[{partition:0,offset:''+n}]}]});call='commit';await t.commit();console.log('committed',i)}}
 catch(e){console.log('THROWN by',call+':',e.message)}}
for(let i=0;i<24;i++)loop(i)""")
js = start("js", "node", W("p.js"), addr)


def lines(name, text):
    return [l.strip() for l in open(W(name + ".log")) if text in l]


until(lambda: js.poll() is not None or len(set(lines("js", "committed"))) == 24, 90, "the producers did not start")
if js.poll() is not None or lines("js", "THROWN"):
    setup_failed(open(W("js.log")).read()[-600:])
open(W("nodes.log"), "w").close()
for i in (1, 2):
    if control != "1":
        node(i)
        ready(ports[i][2])
    time.sleep(10)
    if lines("js", "THROWN"):
        break
moves, thrown = len(lines("nodes", "lane released")), collections.Counter(lines("js", "THROWN"))
print(
    len(lines("js", "committed")),
    "commits;",
    moves,
    "planned moves;",
    len(lines("nodes", "out of reach")),
    "nodes suspected;",
    len(lines("nodes", "no way to its coordinator")),
    'resets for "no way to its coordinator"',
)
if thrown and (lines("nodes", "out of reach") or not moves):
    setup_failed(f"a node stalled, which is another trigger: {dict(thrown)}")
if thrown:
    print("WRONG: of 24 producers:", dict(thrown))
    sys.exit(1)
if control != "1" and not moves:
    setup_failed("nothing moved")
