#!/usr/bin/env bash
# Seeds a cluster on this machine, starts it, loads it, checks the answers and cleans up.
#
#   scripts/measure.sh two-cores|slice|one-machine [FLAGS OF fanout-lab load]
#
# FANOUT       the program to measure (bin/fanout). The fanout-lab beside it seeds, since it knows its formats
# BUILT_IN     rules a second that the cluster evaluates itself, in place of those that are asked through HTTP
# SEED_FLAGS   flags for `fanout-lab seed`, such as "--history 8d". Like all flags here, they override the set-up's
# UP_FLAGS     flags for `fanout up`
# STORE_CORES  where the stores run (two-cores: 0-1; slice: 0-12). Three lists, such as "0-3 4-7 8-11", give each zone its own
# CORES        where the rest runs (two-cores: 2-7, and at most nine, or stores start more threads; slice: 13-20; one-machine: all)
# RESIZE       STORES,SECONDS: so long after the load begins, run `fanout resize`. Each store's series are printed at the end
# KEEP         a folder to seed once and keep. It can be used again until its last write is 100 minutes old
# REPORT       where the report is saved, as .txt, .json and .svg (reports/SETUP-TIME)
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
fanout=${FANOUT:-$root/bin/fanout}
setup=${1:-}
case $setup in
two-cores)
	: "${CORES:=2-7}" "${STORE_CORES:=0-1}"
	scratch=${TMPDIR:-/tmp} seed=(--dataset=medium) up=()
	defaults=(--rate=300 --rule-rate=56 --fault=none --warm-up=2m --duration=2m --timeout=30s --checks=20)
	;;
slice)
	: "${CORES:=13-20}" "${STORE_CORES:=0-12}"
	# The history ends about when the cluster is up, so that the sender begins without a backlog.
	scratch=${TMPDIR:-/dev/shm} seed=(--dataset=slice --aged --short-history=25m --end=+45s) up=(--memory-limit=1536MiB --query-memory-limit=8GiB)
	defaults=(--warm-up=2m --checks=40)
	;;
one-machine)
	: "${CORES:=0-$(($(nproc --all) - 1))}"
	STORE_CORES=$CORES
	scratch=${TMPDIR:-/dev/shm} seed=(--dataset=standin --short-history=25m) up=(--memory-limit=144MiB --query-memory-limit=4GiB)
	defaults=(--writes=long --warm-up=3m --duration=4m --checks=20)
	;;
*)
	sed -n '2,/^set/ s/^# \?//p' "$0" >&2
	exit 2
	;;
esac
shift

# Prints the arguments after the first, but for the flags that the first already has.
missing_from() {
	local given=" $1 " flag
	for flag in "${@:2}"; do
		[[ $given =~ " ${flag%%=*}"[\ =] ]] || printf '%s ' "$flag"
	done
}
read -ra seed <<<"${SEED_FLAGS:-} $(missing_from "${SEED_FLAGS:-}" "${seed[@]}")"
read -ra up <<<"${UP_FLAGS:-} $(missing_from "${UP_FLAGS:-}" "${up[@]}")"

flags=("$@")
[ -z "${BUILT_IN:-}" ] || flags+=(--rule-rate=0)
[[ " $* " != *" --cold "* ]] || flags+=(--warm-up=0s --fresh)
read -ra defaults <<<"$(missing_from "${flags[*]}" "${defaults[@]}")"
flags+=("${defaults[@]}")
[ -z "$(missing_from "$*" --out)" ] || flags+=("--out=${REPORT:-reports/$setup-$(date -u +%Y%m%d-%H%M%S)}")

dir=${KEEP:-$(mktemp -d "$scratch/fanout-XXXXXX")}
trap 'kill $(jobs -p) 2>/dev/null || true; wait; [ -n "${KEEP:-}" ] || rm -rf "$dir"' EXIT
trap 'exit 1' INT TERM HUP

[ -e "$dir/dataset.json" ] || taskset -c "$CORES,${STORE_CORES// /,}" "$(dirname "$fanout")/fanout-lab" seed --dir "$dir" --late-region "${seed[@]}"
rm -rf "$dir"/query-*/ "$dir/cluster.json"
if [ -n "${BUILT_IN:-}" ]; then
	"$root/bin/fanout-lab" rules --dir "$dir" --rule-rate "$BUILT_IN" >/dev/null
	up+=(--rule-files "$dir/rules.yml")
fi
taskset -c "$CORES" "$fanout" up --dir "$dir" --listen 127.0.0.1:0 "${up[@]}" 2>"$dir/up.log" >&2 &
until [ -e "$dir/cluster.json" ]; do
	kill -0 $! 2>/dev/null || { tail "$dir/up.log" >&2; exit 1; }
	sleep 0.2
done
read -ra zone_cores <<<"$STORE_CORES $STORE_CORES $STORE_CORES"

# Prints one field of each store in cluster.json.
of_stores() {
	awk -v field="\"$1\":" '/"role"/ { store = /"store"/ } store && $1 == field { gsub(/[",]/, "", $2); print $2 }' "$dir/cluster.json"
}
pin_stores() {
	awk -F '[": ,]+' '$2 == "role" { store = $3 == "store" } $2 == "zone" { zone = index("abc", $3) - 1 } store && $2 == "pid" { print zone, $3 }' "$dir/cluster.json" | while read -r zone pid; do
		# Twice, for the threads that began meanwhile.
		taskset -apc "${zone_cores[zone]}" "$pid" >/dev/null
		taskset -apc "${zone_cores[zone]}" "$pid" >/dev/null
	done
}
resize() {
	sleep "${RESIZE#*,}"
	SECONDS=0
	"$fanout" resize --dir "$dir" --stores "${RESIZE%,*}" >&2 &
	while kill -0 $! 2>/dev/null && [ "$(of_stores pid | wc -l)" -lt "${RESIZE%,*}" ]; do sleep 0.1; done
	pin_stores
	wait $!
	echo "resized in $SECONDS s" >&2
}
pin_stores
if [ -n "${RESIZE:-}" ]; then resize & fi

status=0
taskset -c "$CORES" "$root/bin/fanout-lab" load --dir "$dir" "${flags[@]}" &
wait $! || status=$?
if [ -n "${RESIZE:-}" ]; then
	of_stores http | while read -r http; do curl -s "$http/metrics" | awk '$1 == "fanout_samples_series" { printf "%d\n", $2 }'; done |
		sort -n | awk 'NR == 1 { least = $1 } { most = $1 } END { print NR " stores have from " least " to " most " series" }'
fi
exit $status
