#!/usr/bin/env bash
# Measures the CPU that one more query of a small job takes, in all processes of a nearly empty cluster on this machine.
#
#   scripts/query-cost.sh [STORES (21)] [SECONDS (6)]
#
# FANOUT   the program to measure (bin/fanout)
# TMPDIR   where the cluster's folder is made
set -euo pipefail

fanout=${FANOUT:-$(dirname "$0")/../bin/fanout}
stores=${1:-21} seconds=${2:-6}
dir=$(mktemp -d)
"$fanout" up --dir "$dir/cluster" --stores "$stores" --placement windows --listen 127.0.0.1:0 2>"$dir/up.log" &
up=$!
trap 'kill $up; wait $up; rm -rf "$dir"' EXIT
until [ -e "$dir/cluster/cluster.json" ]; do
	kill -0 $up || { tail -n 3 "$dir/up.log" >&2; exit 1; }
	sleep 0.1
done
url=$(awk '$1 == "role:" { role = $2 } role == "query" && $1 == "http:" { print $2; exit }' "$dir/cluster/topology.yaml")
for role in store query; do pgrep -P $up -f " $role --name" | sed 's|.*|/proc/&/stat|' >"$dir/$role"; done

# write gives a job 20 targets of 10 series, with a sample so many seconds ago.
write() {
	local points
	points=$(seq 10 | sed 's/.*/{"timeUnixNano":"'"$((EPOCHSECONDS - $1))"'000000000","asDouble":1,"attributes":[{"key":"i","value":{"stringValue":"&"}}]}/' | paste -sd ,)
	seq 20 | sed 's/.*/{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"j"}},{"key":"service.instance.id","value":{"stringValue":"&"}}]},"scopeMetrics":[{"metrics":[{"name":"m","gauge":{"dataPoints":['"$points"']}}]}]}/' |
		paste -sd , | sed 's/.*/{"resourceMetrics":[&]}/' |
		curl -sSf --retry 5 -o /dev/null -H 'Content-Type: application/json' --data-binary @- "$url/api/v1/otlp/v1/metrics"
}

cpu() { for role in store query; do xargs cat <"$dir/$role" | awk -v hz="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { printf "%.2f ", sum / hz }'; done; }

# ask has so many clients ask for the job's last hour, past the cache. It prints the answers, and the cores that the stores and the query nodes took.
ask() {
	local before answers began=$EPOCHREALTIME clients=$1
	shift
	before=$(cpu)
	answers=$(for _ in $(seq "$clients"); do
		timeout "$seconds" curl -sN "$@" -H 'Cache-Control: no-store' -w '\n' \
			"$url/api/v1/query_range?query=sum(rate(m%7Bjob=%22j%22%7D%5B5m%5D))&start=$((EPOCHSECONDS - 3600))&end=$EPOCHSECONDS&step=15&n=[1-9999999]" | grep -c '"values"' &
	done | awk '{ sum += $1 } END { print sum }')
	echo "$answers $before $(cpu) $began $EPOCHREALTIME" | awk '{ s = $7 - $6; print $1 / s, ($4 - $2) / s, ($5 - $3) / s }'
}

# measure takes off what the cluster costs with one query a second, before and after.
measure() {
	local before=$quiet busy
	busy=$(ask "${@:2}")
	quiet=$(ask 1 --rate 1/s)
	echo "$busy $before $quiet" | awk -v name="$stores stores, $1" '{
		more = $1 - ($4 + $7) / 2; s = 1000 * ($2 - ($5 + $8) / 2) / more; q = 1000 * ($3 - ($6 + $9) / 2) / more
		printf "%s: %.2f ms (stores %.2f, query nodes %.2f) at %d a second, beside %.2f cores\n", name, s + q, s, q, $1, $8 + $9 }'
}

sleep 5
for ago in 60 45 30 15 0; do write $ago; done
ask 1 --rate 1/s >/dev/null
quiet=$(ask 1 --rate 1/s)
measure "one client" 1
measure "16 clients" 16
measure "one client, strong" 1 -H "X-Read-Consistency: strong"
