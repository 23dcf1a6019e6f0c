#!/usr/bin/env bash
# Times the first start of an empty cluster on this machine, from `fanout up` until every node is ready,
# and then measures what the cluster costs while it is idle, and perhaps under a little load.
#
#   scripts/first-start.sh [STORES (1200)] [QUERY NODES (12)] [MOST SECONDS (120)]
#
# FANOUT   the program to measure (bin/fanout)
# IDLE     seconds to measure for, after 10 in which the cluster settles (10)
# LOAD     if it is set, writes and then rules are measured for as long
# TMPDIR   where the cluster's folder is made
set -euo pipefail

# cpu_of prints the seconds of CPU that the nodes of a role have used.
cpu_of() {
	pgrep -P "$up" -f " $1 --name" | sed 's|.*|/proc/&/stat|' | xargs cat | awk -v hz="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { print sum / hz }'
}

loopback() { awk '$1 == "lo:" { print $2, $3 }' /proc/net/dev; }

# measure prints what the cluster costs while a command is begun each second.
measure() {
	local name=$1 before commands=()
	shift
	before="$(cpu_of store) $(cpu_of query) $(loopback) $EPOCHREALTIME"
	for ((i = 0; i < ${IDLE:-10}; i++)); do
		"$@" &
		commands+=($!)
		sleep 1
	done
	for command in "${commands[@]}"; do wait "$command"; done
	echo "$before $(cpu_of store) $(cpu_of query) $(loopback) $EPOCHREALTIME" | awk -v name="$name" '{
		s = $10 - $5
		printf "%s: %.2f cores (stores %.2f, query nodes %.2f); %.2f MB and %d packets a second on loopback.\n",
			name, ($6 + $7 - $1 - $2) / s, ($6 - $1) / s, ($7 - $2) / s, ($8 - $3) / s / 1e6, ($9 - $4) / s }'
}

write() {
	seq 2000 | sed 's/.*/{"timeUnixNano":"'"$(date +%s%N)"'","asDouble":1,"attributes":[{"key":"i","value":{"stringValue":"&"}}]}/' | paste -sd , |
		sed 's/.*/{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"m","gauge":{"dataPoints":[&]}}]}]}]}/' |
		curl -sSf -o /dev/null -H 'Content-Type: application/json' --data-binary @- "$url/api/v1/otlp/v1/metrics"
}

rules() { curl -sSf --fail-early --rate 10/s "$url/api/v1/query?query=sum(rate(m%5B[60-69]s%5D))" >/dev/null; }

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
	measure Idle sleep 1
	if [ -n "${LOAD:-}" ]; then
		url=$(awk '$1 == "role:" { role = $2 } role == "query" && $1 == "http:" { print $2; exit }' "$dir/cluster/topology.yaml")
		write && sleep 2
		measure "A write of 2,000 series each second" write
		measure "Ten small rules a second" rules
	fi
fi
wc -lc "$dir"/cluster/logs/store-*.log | sort -nk 2 | tail -n 2 | awk 'NR == 1 { print "The longest log of a store has " $1 " lines and " $2 " bytes." }'
echo "$stores stores and $queries query nodes were $outcome after $took ms."
