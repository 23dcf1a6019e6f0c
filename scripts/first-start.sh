#!/usr/bin/env bash
# Times the first start of an empty cluster on this machine, from `fanout up` until every node is ready,
# and then measures what the cluster costs while it is idle.
#
#   scripts/first-start.sh [STORES (1200)] [QUERY NODES (12)] [MOST SECONDS (120)]
#
# FANOUT   the program to measure (bin/fanout)
# IDLE     seconds to measure for, after 10 in which the cluster settles (10)
# TMPDIR   where the cluster's folder is made
set -euo pipefail

# cpu_of prints the seconds of CPU that the nodes of a role have used.
cpu_of() {
	pgrep -P "$up" -f " $1 --name" | sed 's|.*|/proc/&/stat|' | xargs cat | awk -v hz="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { print sum / hz }'
}

loopback() { awk '$1 == "lo:" { print $2, $3 }' /proc/net/dev; }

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
if [ "$outcome" = ready ]; then
	sleep 10
	idle=${IDLE:-10}
	before="$(cpu_of store) $(cpu_of query) $(loopback)"
	sleep "$idle"
	echo "$before $(cpu_of store) $(cpu_of query) $(loopback)" | awk -v s="$idle" '{
		printf "Idle: %.2f cores (stores %.2f, query nodes %.2f); %.1f MB and %d packets a second on loopback.\n",
			($5 + $6 - $1 - $2) / s, ($5 - $1) / s, ($6 - $2) / s, ($7 - $3) / s / 1e6, ($8 - $4) / s }'
fi
wc -lc "$dir"/cluster/logs/store-*.log | sort -nk 2 | tail -n 2 | awk 'NR == 1 { print "The longest log of a store has " $1 " lines and " $2 " bytes." }'
echo "$stores stores and $queries query nodes were $outcome after $took ms."
