"""Behind a door, Sarama's ClusterAdmin lists only some of the groups, with no error, after one node has been stopped in good order. It goes on so until it next asks for Metadata, by default in up to ten minutes.
The program does what a lag monitor does: it lists the groups, and asks for their commits.

Promise: docs/doors.md, "A listing of groups or transactions is whole, or it fails" (298 in test/promises.md). known-issues.md marks the short listing, moved-while-listed, "Direct clients only".
Cause: doorConn.Shards in internal/kafka/steer/door.go gives each of four brokers a quarter of the groups, since "every client knows of so many, whatever its Metadata's age".
Sarama forgets a broker whose connection fails under FindCoordinator (client.findCoordinator calls deregisterBroker), and a door ends connections whenever a node goes.
CONTROL=1 stops no node, and passes. Needs Go, and Sarama 1.62.0 in its module cache or at its proxy."""

import os
import subprocess
import sys
import time

from clients_groups import commit, go_build, open_door
from dl import WORK, Node, procs, until

monitor = go_build(
    """package main
import ("bufio";"fmt";"os";"github.com/IBM/sarama")
func main(){
  admin,err:=sarama.NewClusterAdmin(os.Args[1:],sarama.NewConfig());if err!=nil{panic(err)}
  for in,n:=bufio.NewScanner(os.Stdin),0;in.Scan();n++{
    admin.ListConsumerGroupOffsets(fmt.Sprint("g",n%24),nil)
    if groups,err:=admin.ListConsumerGroups();err!=nil{fmt.Println("error")}else{fmt.Println(len(groups))}
  }
}""",
    "github.com/IBM/sarama v1.62.0",
)
bucket = "file://" + os.path.join(WORK, "bucket")


def start(i):
    return Node(bucket, "--door-listen", f"127.0.0.1:{6990 + i}")


nodes = [start(i) for i in range(2)]
open_door("127.0.0.1:6990", "127.0.0.1:6991")
nodes[0].cli("topic", "create", "payments", "--partitions", "1")
for g in range(24):
    commit(nodes[0].port, f"g{g}", "payments", 1)
m = subprocess.Popen([monitor, "127.0.0.1:7000"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
procs.append(m)


def ask():
    m.stdin.write("\n")
    m.stdin.flush()
    time.sleep(0.5)
    return m.stdout.readline().strip()


until(lambda: ask() == "24", 30, "the groups were never all listed")
for i in range(4):
    if not os.environ.get("CONTROL"):
        nodes[i % 2].stop()
        nodes[i % 2] = start(i % 2)
    time.sleep(5)
    answers = [ask() for _ in range(10)]
    print("groups listed, of 24:", *answers)
    if short := [a for a in answers if a not in ("24", "error")]:
        print(f"WRONG: through a door, {len(short)} listings were short and had no error, the last with {short[-1]} of 24 groups")
        sys.exit(1)
