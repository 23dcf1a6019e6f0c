#!/usr/bin/env bash
# Does one host's part of a measurement on several machines.
#
#   scripts/machines.sh HOSTS 0 plan                     once, anywhere: writes the topology to HOSTS.yaml
#   scripts/machines.sh HOSTS INDEX seed END [FLAGS]     every host, with one END a little after the seeding will end
#   scripts/machines.sh HOSTS INDEX start [FLAGS]        stores, query nodes and senders; it runs until it is stopped
#   scripts/machines.sh HOSTS INDEX start-cold [FLAGS]   the same, with nothing left of a query node's cache
#   scripts/machines.sh HOSTS INDEX load BEGIN [FLAGS]   generators, with one BEGIN at least 30 s ahead; the first reports
#
# Copy HOSTS and HOSTS.yaml to every host. HOSTS has a line "ROLE HOST" for each. INDEX is this host's line,
# from 0. The roles are store-a, store-b and store-c (by zone), query, sender and generator.
# Times are Unix seconds. FLAGS go to the program. Faults are injected from outside.
#
# DIR      this host's data (/var/tmp/fanout)
# LOGS     its logs (DIR/logs)
# BIN      the folder of fanout and fanout-lab (bin)
# DATASET  standin, slice or full (standin). Give every step the same
# STORES   how many there are (402 of 1.5 GiB for full, 21 for slice, else 300 of 1 GiB)
set -euo pipefail

usage() { sed -n '2,/^set/ s/^# \?//p' "$0" >&2 && exit 2; }
[ $# -ge 3 ] || usage
hosts=$1 index=$2 action=$3
shift 3
: "${DIR:=/var/tmp/fanout}" "${LOGS:=$DIR/logs}" "${BIN:=$(dirname "$0")/../bin}"
case ${DATASET:=standin} in
full) stores=${STORES:-402} store_memory=1536MiB ;;
slice) stores=${STORES:-21} store_memory=1536MiB ;;
*) stores=${STORES:-300} store_memory=1GiB ;;
esac
topology=$hosts.yaml sender_port=9000 generator_port=9001
mkdir -p "$DIR" "$LOGS"

with() { awk -v role="$1" '$1 == role { print $2 }' "$hosts"; }
read -r role host < <(sed -n "$((index + 1))p" "$hosts")
rank=$(head -n "$index" "$hosts" | awk -v role="$role" '$1 == role { n++ } END { print n + 0 }')
share=$rank/$(with "$role" | wc -l)
nodes() { awk -v at="$host:" '$2 == "name:" { name = $3 } $1 == "http:" && index($2, at) == 1 { print name }' "$topology"; }

# Stores are dealt to a zone's hosts in rounds, and each zone shifts each round by another amount. So the stores
# of one host have their replicas on many, and those can all take some of its reads.
plan() {
	local zones=(a b c) flags=() i in_zone round
	for ((i = 0; i < stores; i++)); do
		mapfile -t in_zone < <(with "store-${zones[i % 3]}")
		round=$((i / 3 / ${#in_zone[@]}))
		flags+=("--store=${in_zone[(i / 3 + i % 3 * round) % ${#in_zone[@]}]}:$((10000 + round))")
	done
	mapfile -t -O "${#flags[@]}" flags < <(with query | sed 's/^/--query=/')
	"$BIN/fanout" topology "${flags[@]}" >"$topology"
}

seed() {
	local end=$1 flags
	shift
	mapfile -t flags < <(nodes | sed 's/^/--store=/')
	[ "$role" = query ] || "$BIN/fanout-lab" seed --dir "$DIR" --dataset "$DATASET" --late-region --topology "$topology" --end "$end" \
		"${flags[@]}" "$@" 2>"$LOGS/seed.log" || { tail -n 3 "$LOGS/seed.log" >&2 && exit 1; }
}

start() {
	trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
	trap 'exit 0' INT TERM HUP
	if [ "$role" = sender ]; then
		"$BIN/fanout-lab" write --dir "$DIR" --topology "$topology" --balance --late-region --share "$share" --listen ":$sender_port" "$@" >>"$LOGS/sender.log" 2>&1 &
	fi
	# By default a node takes half of the machine, which several stores share.
	[[ $role != store-* || " $*" == *" --memory-limit"* ]] || set -- --memory-limit "$store_memory" "$@"
	for name in $(nodes); do
		"$BIN/fanout" "${role%-*}" --name "$name" --topology "$topology" --data "$DIR/$name" --insecure "$@" >>"$LOGS/$name.log" 2>&1 &
	done
	wait
}

load() {
	local flags=(--begin "$1" --share "$share" --writes external --balance)
	shift
	mapfile -t -O "${#flags[@]}" flags < <(with sender | sed "s|.*|--sender=http://&:$sender_port|")
	[[ " $*" =~ " --fault"[\ =] ]] || flags+=(--fault external)
	if [ "$rank" = 0 ]; then
		mapfile -t -O "${#flags[@]}" flags < <(with generator | sed "1d; s|.*|--peer=http://&:$generator_port|")
	else
		flags+=(--listen ":$generator_port")
	fi
	exec "$BIN/fanout-lab" load --dir "$DIR" --topology "$topology" "${flags[@]}" "$@"
}

case $action in
plan) plan ;;
seed) seed "$@" ;;
start) start "$@" ;;
start-cold) rm -rf "$DIR"/query-*/ && start "$@" ;;
load) load "$@" ;;
*) usage ;;
esac
