#!/usr/bin/env bash
# Times the first start of an empty cluster on this machine, from `fanout up` until every node is ready.
#
#   scripts/first-start.sh [STORES (1200)] [QUERY NODES (12)] [MOST SECONDS (120)]
#
# FANOUT   the program to measure (bin/fanout)
# TMPDIR   where the cluster's folder is made
set -euo pipefail

fanout=${FANOUT:-$(dirname "$0")/../bin/fanout}
stores=${1:-1200} queries=${2:-12} most=${3:-120}
dir=$(mktemp -d)
began=$(date +%s%3N)
"$fanout" up --dir "$dir/cluster" --stores "$stores" --queries "$queries" --listen 127.0.0.1:0 2>"$dir/up.log" &
up=$!
trap 'kill $up; wait $up; rm -rf "$dir"' EXIT

until [ -e "$dir/cluster/cluster.json" ] || ((SECONDS >= most)) || ! kill -0 $up; do
	sleep 0.1
done
took=$(($(date +%s%3N) - began))
[ -e "$dir/cluster/cluster.json" ] && outcome=ready || outcome="NOT ready"
tail -n 3 "$dir/up.log" | cut -c 1-250
wc -lc "$dir"/cluster/logs/store-*.log | sort -nk 2 | tail -n 2 | awk 'NR == 1 { print "The longest log of a store has " $1 " lines and " $2 " bytes." }'
echo "$stores stores and $queries query nodes were $outcome after $took ms."
