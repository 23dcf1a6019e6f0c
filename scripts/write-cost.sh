#!/usr/bin/env bash
# Starts an empty server on this machine, sends it a million new series at once, and then their live samples.
# It prints what each costs. It needs Linux.
#
#   scripts/write-cost.sh fanout|victoria-metrics [FLAGS OF fanout-lab write, for the live samples]
#
# FANOUT        the program to measure (bin/fanout), as three stores and a query node
# SERVER_CORES  where the server runs (0-2)
# CORES         where the sender runs (3)
# REPLICAS      the senders of an HA group, such as "a b". Each sends all live samples, which count once
# DURATION      for how many seconds live samples are measured (260, which is from one flush to the next)
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
: "${FANOUT:=$root/bin/fanout}" "${SERVER_CORES:=0-2}" "${CORES:=3}" "${DURATION:=260}"
dir=$(mktemp -d "${TMPDIR:-/tmp}/fanout-XXXXXX")
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT
trap 'exit 1' INT TERM HUP

send=(taskset -c "$CORES" "$root/bin/fanout-lab" write)
case ${1:-} in
fanout)
	taskset -c "$SERVER_CORES" "$FANOUT" up --dir "$dir" --stores 3 --queries 1 --listen 127.0.0.1:0 --memory-limit 1536MiB 2>"$dir/up.log" >&2 &
	until [ -e "$dir/cluster.json" ]; do kill -0 $! && sleep 0.2 || exit 1; done
	copies=3 pids=$(awk '/"role"/ { node = 1 } node && /"pid"/ { print $2 + 0; node = 0 }' "$dir/cluster.json")
	;;
victoria-metrics)
	address=127.0.0.1:$((20000 + $$ % 10000))
	taskset -c "$SERVER_CORES" victoria-metrics -storageDataPath "$dir/data" -httpListenAddr "$address" 2>"$dir/up.log" >&2 &
	until curl -sf "$address/health" >/dev/null; do kill -0 $! && sleep 0.2 || exit 1; done
	copies=1 pids=$! send+=(--url "http://$address")
	;;
*)
	sed -n '2,/^set/ s/^# \?//p' "$0" >&2
	exit 2
	;;
esac
shift

# Prints the time, and the server's CPU seconds and bytes written so far.
usage() {
	for pid in $pids; do cat "/proc/$pid/stat" "/proc/$pid/io"; done |
		awk -v now="$EPOCHREALTIME" -v hz="$(getconf CLK_TCK)" 'NF > 15 { cpu += $14 + $15 } /^write_bytes/ { bytes += $2 } END { printf "%s %.2f %.0f\n", now, cpu / hz, bytes }'
}

read -ra replicas <<<"${REPLICAS:-}"
began=$(usage)
"${send[@]}" --dir "$dir" --replica="${replicas[0]:-}" --dataset medium --history 15s --until +0s 2>"$dir/new.log"
taken=$(usage)
series=$(sed -n 's/.*msg=stopped samples=\([0-9]*\).*/\1/p' "$dir/new.log")
echo "$began $taken" | awk -v n="$series" '{ printf "new series: %.0f a second; ", n / ($4 - $1) }'

for replica in "${replicas[@]:1}"; do
	own=$(mktemp -d "$dir/sender-XXXXXX")
	cp "$dir"/{cluster,dataset}.json "$own"
	"${send[@]}" --dir "$own" --replica="$replica" "$@" 2>"$own/live.log" &
done
"${send[@]}" --dir "$dir" --replica="${replicas[0]:-}" "$@" 2>"$dir/live.log" &
sleep 40
began=$(usage)
sleep "$DURATION"
echo "$began $(usage)" | awk -v n="$series" -v copies="$copies" '{
	samples = n * ($4 - $1) / 15
	printf "a sample: %.2f µs in all, and %.1f bytes to disk for each copy; ", 1e6 * ($5 - $2) / samples, ($6 - $3) / samples / copies
}'
awk '/^RssAnon/ { printf "%d MiB on a store; ", $2 / 1024 }' "/proc/${pids%%[!0-9]*}/status"
find "$dir" -maxdepth 2 -name live.log -exec tail -n 1 {} ';' | grep -o 'behind=.*'
