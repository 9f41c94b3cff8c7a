"""An operator types producer_byte_rate=100 for 100MB, sees the mistake, and removes the quota 3 s later. A stock Java producer that sent one 100 KB event
meanwhile was told to wait 1,000 s, and obeys: its open connection sends nothing more, and its next events fail after delivery.timeout.ms (shortened here to 20 s).
A new producer works at once. Only a restart of the client, or of the node, ends it sooner.

Promises: 321 (a change of a quota reaches open connections in a second), 320 (no error), 24.
Cause: internal/kafka/api/quotas.go, throttleMillis, sends the whole debt (up to 24 days) as throttle_time_ms. The node's own wait follows the change, but the client's cannot.
The node leaves the next request unread anyway, so it could cap what it tells clients at about a second.
CONTROL=1 sets the quota that was meant, 100MB, and passes."""

import os
import subprocess
import sys
import time

from dl import WORK, Node, procs, setup_failed

CONTROL = bool(os.environ.get("CONTROL"))
src = os.path.join(WORK, "Q.java")
open(src, "w").write("""
import java.util.*;import org.apache.kafka.clients.producer.*;import org.apache.kafka.common.serialization.*;
public class Q{public static void main(String[] a)throws Exception{
var p=new KafkaProducer<String,String>(Map.<String,Object>of("bootstrap.servers",a[0],"request.timeout.ms",10000,"delivery.timeout.ms",20000),new StringSerializer(),new StringSerializer());
for(var in=new Scanner(System.in);in.hasNextInt();){int n=in.nextInt();
try{System.out.println("stored at "+p.send(new ProducerRecord<>("payments","x".repeat(n))).get().offset());}catch(Exception e){System.out.println("failed: "+e.getCause());}}}}""")
n = Node("file://" + WORK + "/b")
n.cli("topic", "create", "payments")
j = subprocess.Popen(
    ["java", "-cp", os.environ["KAFKA_LIBS"] + "/*", src, n.addr], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
)
procs.append(j)


def send(size):
    t = time.time()
    j.stdin.write(f"{size}\n")
    j.stdin.flush()
    a = j.stdout.readline().strip()
    print(f"  {size} bytes: {a}, after {time.time() - t:.1f} s")
    return a.startswith("stored")


send(10) or setup_failed("the first event")
print(n.cli("quota", "set", "--each-user", "producer_byte_rate=" + ("100MB" if CONTROL else "100")).strip())
time.sleep(1.5)
send(100000) or setup_failed("the large event")
time.sleep(1.5)
print(n.cli("quota", "remove", "--each-user").strip())
time.sleep(3)
print("a new producer:", n.cli("produce", "payments", input="new\n").strip())
if not all([send(10), send(10)]):
    print("WRONG: there is no quota any more, and the running producer still cannot send")
    sys.exit(1)
