"""export --follow never writes a file again if --every is longer than its credentials last (as with --every 1h and an hour's token) and a renewal takes
over about 2 s, as one by credential_process or by a cloud's command line can. Each round begins with expired credentials, is given up before the new ones
come, and leaves those to expire before the next. It warns and keeps running.
Here credentials last 10 s, rounds are 20 s apart, and a renewal takes 3 s.
Promises 343 and 445; export.md ("with a node's credentials"; "fails within about a minute", where this fails in 2 s).
Cause: internal/store/remote/renewer.go, Renewer.Current, renews only once a request is made, and internal/store/impatient.go, Call.Spent, gives up
after ten refusals; internal/tools/exporter/exporter.go, follow, then sleeps for the whole interval.
CONTROL=1 renews at once, and passes. Needs confluent-kafka."""

import os
import sys
import time

import dl
from dl import WORK, Node, setup_failed, spawn, until
from reports_registry import send
from reports_s3 import proxied_store

files_put = []


def check(h):
    if float(h.headers.get("X-Amz-Security-Token", 0)) < time.time():
        return 400, "<Error><Code>ExpiredToken</Code><Message>The provided token has expired.</Message></Error>"
    if h.command == "PUT" and ".parquet" in h.path:
        files_put.append(h.path)


endpoint = proxied_store(check)
n = Node("file://" + os.path.join(WORK, "bucket"))
n.cli("topic", "create", "payments", "--partitions", "1")
send(n, "payments", [b"first"])
program = os.path.join(WORK, "credentials")
open(program, "w").write(f"""#!/bin/sh
sleep {0 if os.environ.get("CONTROL") else 3}; end=$(($(date +%s)+10))
echo '{{"Version":1,"AccessKeyId":"any","SecretAccessKey":"any","SessionToken":"'$end'","Expiration":"'$(date -u -d @$end +%FT%TZ)'"}}'
""")
os.chmod(program, 0o700)
open(WORK + "/config", "w").write(f"[default]\ncredential_process = {program}\n")
del dl.ENV["AWS_ACCESS_KEY_ID"], dl.ENV["AWS_SECRET_ACCESS_KEY"]
p = spawn(
    "export",
    "payments",
    "--to",
    "s3://lake/events",
    "--s3-endpoint",
    endpoint,
    "--follow",
    "--every",
    "20s",
    "-b",
    n.addr,
    env={"AWS_CONFIG_FILE": WORK + "/config", "AWS_SHARED_CREDENTIALS_FILE": WORK + "/none"},
)
until(lambda: files_put, 60, "the first round wrote nothing")
time.sleep(2)
first = set(files_put)
send(n, "payments", [b"second"])
end = time.time() + 90
while time.time() < end and set(files_put) == first:
    time.sleep(0.5)
warnings = [l.strip() for l in open(WORK + "/log") if "next round" in l]
print(len(set(files_put) - first), "later files;", len(warnings), "rounds failed", warnings[-1:])
if p.poll() is not None:
    setup_failed("the export ended")
if set(files_put) == first:
    print("WRONG: four rounds on a healthy store, with credentials renewed in each, exported nothing")
    sys.exit(1)
