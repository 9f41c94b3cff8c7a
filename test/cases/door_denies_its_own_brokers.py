"""Behind a door, librdkafka's describe_cluster lists 12 brokers, and describe_configs fails for 8 of them with "no such broker". So a tool that reads each broker's settings fails, with no fault.

Promise: docs/compatibility.md, that stock clients work unchanged, and a node shows a broker's settings; docs/doors.md, that clients "see fixed brokers at the door's address".
Cause: doorConn.Metadata (internal/kafka/steer/door.go) lists further brokers to librdkafka, for the workaround fresh-brokers. describeBroker (internal/kafka/api/32_describe_configs.go) knows only those of doorConn.Brokers.
CONTROL=1 leaves out the door, and passes."""

import logging
import os
import sys

from confluent_kafka.admin import AdminClient, ConfigResource

from clients_groups import open_door
from dl import WORK, Node, setup_failed

n = Node("file://" + os.path.join(WORK, "bucket"), "--door-listen", "127.0.0.1:6999")
open_door("127.0.0.1:6999")
n.cli("topic", "create", "payments", "--partitions", "1")
admin = AdminClient({"bootstrap.servers": n.addr if os.environ.get("CONTROL") else "127.0.0.1:7000"}, logger=logging.Logger("", 100))
brokers, denied = [b.id for b in admin.describe_cluster(request_timeout=30).result().nodes], []
for b in brokers:
    try:
        [f.result() for f in admin.describe_configs([ConfigResource("broker", str(b))], request_timeout=30).values()]
    except Exception as e:
        if "no such broker" not in str(e):
            setup_failed(e)
        denied.append(b)
print(len(brokers), "brokers are listed")
if denied:
    print('WRONG: describe_configs says "no such broker" of', denied)
    sys.exit(1)
