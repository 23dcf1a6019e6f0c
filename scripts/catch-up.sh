#!/bin/bash
# Measures how a store catches up, while a fleet is written and queried.
#
#   scripts/catch-up.sh DIR away SECONDS [KBIT]   kill a store, and start it again that much later
#   scripts/catch-up.sh DIR refill KBIT [GAP]     empty a store; then, GAP seconds apart (240), pause
#                                                 it, restart it, pause its source and restart that
#
# KBIT is the speed of the store's link, each way, in kbit/s. Bytes are counted by the
# kernel, and include headers, heartbeats, queries and the writes that arrive meanwhile.
# At the end the other two stores are paused, and the answers of the one that came back are
# checked against the oracle. DIR must be new. It needs root, nft, tc, jq and curl.
#
#   BIN   the folder of the programs (bin)
#   SEED  flags for `fanout-lab seed` (a million series, and over 4 GB on each store)
set -euo pipefail

if [ -z "${ISOLATED:-}" ]; then # in a network of its own, so that no rule outlives it
	ISOLATED=1 exec unshare --net "$0" "$@"
fi
dir=$1 mode=$2 bin=${BIN:-bin}
victim=store-2 # the last in line to lead
declare -A pid
helpers=()
trap 'set +e; kill -CONT "${pid[@]}" 2>/dev/null; kill "${helpers[@]}" "${pid[@]}" 2>/dev/null; wait' EXIT
trap 'exit 1' INT TERM HUP

say() { echo "$(date +%T) $*"; }
field() { jq -r ".nodes[] | select(.name == \"$1\") | .$2" "$dir/nodes.json"; }
metric() { curl -sf -m 5 "$(field "$1" http)/metrics" | awk -v name="$2" '$1 == name { printf "%.0f", $2 }'; }
received() { tc -s class show dev lo classid 1:1 | awk '/Sent/ { print $2 }'; }
status() { "$bin/fanout" status --url "http://$(field query-0 http)" 2>&1 || true; }
mb() { echo "$(($1 / 1000000)) MB"; }

# The victim runs in a Unix group of its own, which tells its connections from others on loopback.
start() {
	local argv group=0
	mapfile -t argv < <(field "$1" 'argv[]')
	[ "$1" != $victim ] || group=61000
	setpriv --regid $group --clear-groups "${argv[@]}" >>"$dir/logs/$1.log" 2>&1 &
	pid[$1]=$!
}

stop() {
	disown "${pid[$1]}" 2>/dev/null || true # or bash would report its death
	kill -KILL "${pid[$1]}"
	while kill -0 "${pid[$1]}" 2>/dev/null; do sleep 0.1; done
}

# shape sends packets to the victim through class 1:1, and those from it through 1:2.
shape() {
	local port to='meta priority set "1:1"' from='meta priority set "1:2"'
	port=$(field $victim rpc | cut -d: -f2)
	tc qdisc add dev lo root handle 1: htb
	for class in 1:1 1:2; do
		tc class add dev lo parent 1: classid $class htb rate "$1kbit" quantum 60000
		tc qdisc add dev lo parent $class bfifo limit $((($1 < 1000000 ? $1 : 1000000) * 32 + 30000)) # a quarter of a second
	done
	nft "table ip link { chain out { type filter hook output priority 0;
		ct state new meta skgid 61000 ct mark set 1
		tcp dport $port $to; ct mark 1 ct direction reply $to
		tcp sport $port $from; ct mark 1 ct direction original $from; }; }"
}

# watch reports on the victim until it is ready, or for some seconds.
watch() {
	local until=$((SECONDS + $1)) next=0 memory
	until curl -sf -m 2 -o /dev/null "$(field $victim http)/-/ready"; do
		((SECONDS < until)) || return 1
		memory=$(awk '/RssAnon/ { print $2 * 1024 }' "/proc/${pid[$victim]}/status")
		((memory < peak)) || peak=$memory
		if ((SECONDS >= next)); then
			next=$((SECONDS + (SECONDS - began < 120 ? 15 : 120)))
			say "received $(mb "$(received)"). $(status | grep -m 1 "^Shard .* on $victim" || true)"
		fi
		sleep 0.5
	done
}

# interrupt lets the copy run for a while, and then pauses or restarts one of its ends.
interrupt() {
	! watch "$gap" || { say "the copy ended before it could be interrupted"; exit 1; }
	local name=$victim
	[ "$2" = receiver ] || name=$(cat "$dir/$victim/raft/downloads/0.source")
	say "$1 the $2, $name, for 20 s"
	if [ "$1" = pause ]; then
		kill -STOP "${pid[$name]}" && sleep 20 && kill -CONT "${pid[$name]}"
	else
		stop "$name" && sleep 20 && start "$name"
	fi
}

ip link set lo up mtu 1500 gso_max_size 16000 # or a slow link would drop bursts of 64 KiB whole
# shellcheck disable=SC2086
"$bin/fanout-lab" seed --dir "$dir" --stores 3 ${SEED:---dataset medium --short-history 3h} 2>/dev/null
"$bin/fanout" up --dir "$dir" --queries 1 --memory-limit 1GiB 2>"$dir/up.log" &
helpers+=($!)
until cp "$dir/cluster.json" "$dir/nodes.json" 2>/dev/null; do kill -0 $! && sleep 0.2; done
for name in store-0 store-1 store-2; do pid[$name]=$(field $name pid); done

"$bin/fanout-lab" write --dir "$dir" --listen 127.0.0.1:9000 2>"$dir/logs/write.log" &
helpers+=($!)
until tail -n 1 "$dir/logs/write.log" | grep -q 'msg=written.* behind=\([0-4]\(\.[0-9]\)\?\|[0-9]*m\)s'; do sleep 1; done
(
	trap 'kill $! 2>/dev/null; exit' TERM
	for ((round = 1; ; round++)); do
		"$bin/fanout-lab" load --dir "$dir" --mix day --rate 2 --rule-rate 40 --warm-up 0s --duration 2m --checks 0 --fault none \
			--writes external --sender http://127.0.0.1:9000 --no-late-region --out "$dir/reports/$round" >/dev/null 2>>"$dir/logs/load.log" &
		wait $! || sleep 1
	done
) &
helpers+=($!)
sleep 30

say "kill $victim, which holds $(mb "$(du -sbc "$dir/$victim"/shard-* | tail -n 1 | cut -f1)")"
logged=$(metric store-0 fanout_log_written_bytes_total) peak=0
stop $victim
if [ "$mode" = away ]; then
	sleep "$3" & helpers+=($!)
	wait $!
	missed=$(($(metric store-0 fanout_log_written_bytes_total) - logged))
	say "it missed $(mb $missed) of log; store-0 keeps an archive of $(mb "$(metric store-0 fanout_log_archive_bytes)")," \
		"and uses $(awk '/RssAnon/ { print int($2 / 1024) }' "/proc/${pid[store-0]}/status") MiB"
	shape "${4:-10000000}"
else
	rm -r "${dir:?}/$victim"
	shape "$3"
	gap=${4:-240}
fi
began=$SECONDS
start $victim
if [ "$mode" = refill ]; then
	interrupt pause receiver
	interrupt restart receiver
	interrupt pause source
	interrupt restart source
fi
watch 86400
say "READY after $((SECONDS - began)) s, having received $(mb "$(received)"); its anonymous memory peaked at $((peak >> 20)) MiB"
[ "$mode" = refill ] || say "that is $((100 * $(received) / missed))% of the log that it missed"

tc qdisc del dev lo root
end=$(date +%s)
sleep 40
say "$(status | tail -n 1) store-0 keeps an archive of $(mb "$(metric store-0 fanout_log_archive_bytes)")"
kill -STOP "${pid[store-0]}" "${pid[store-1]}"
sleep 3
say "the answers of $victim alone:"
"$bin/fanout-lab" check --dir "$dir" --uncached --end "$end" --range $((SECONDS + 600))s --step 1m 2>/dev/null
"$bin/fanout-lab" check --dir "$dir" --uncached --end "$end" --query 'sum by (region) (rate(http_requests_total[5m]))' 2>/dev/null
