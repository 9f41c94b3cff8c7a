#!/bin/sh
# Prints how long lanes had no owner between a release and the next epoch, from the nodes' logs:
#
#   driftlog-chaos failover --only sigkill --repeats 12 --dir run && scripts/hand-over-gaps.sh run/logs
set -eu
cat "$1"/node* | grep -E 'msg="lane (released|taken)"' | sort | awk '
	{ split(substr($1, 17, 12), t, ":"); at = t[1] * 3600 + t[2] * 60 + t[3]; epoch = substr($6, 7) }
	/lane released/ { released[$5, epoch + 1] = at }
	/lane taken/ && ($5, epoch) in released { print at - released[$5, epoch] }
' | sort -n | awk '
	{ gap[NR] = $1 }
	END { printf "%d hand-overs: median %.2f s, 90th percentile %.2f s, longest %.2f s\n", NR, gap[int((NR + 1) / 2)], gap[int(NR * 0.9 + 0.5)], gap[NR] }'
