#!/bin/bash
# crowded-trial.sh STORE_CORES RATE DESIGN...: runs each design side by side, on four cores of its own. Six stores of four threads share STORE_CORES of those.
root=$(cd "$(dirname "$0")/.." && pwd) n=$1 rate=$2; shift 2
round=$(cat $root/bin/round 2>/dev/null || echo 0); echo $((round + 1)) >$root/bin/round
run() {
	local c=$(($2 % 8 * 4)) dir=/dev/shm/trial-$1-$round bin=$root/bin/fanout
	[ "$1" != old ] || bin=$OLD
	taskset -c $c-$((c + 3)) "$bin-lab" seed --dir "$dir" --dataset medium --stores 6 --aged --history 24h --short-history 25m --late-region >/dev/null 2>&1
	FANOUT_TRIAL=$1 GOMAXPROCS=6 taskset -c $((c + 2))-$((c + 3)) "$bin" up --dir "$dir" --listen 127.0.0.1:0 --memory-limit 900MiB --query-memory-limit 2GiB >"$dir/up.log" 2>&1 &
	until [ -e "$dir/cluster.json" ]; do ((SECONDS < 45)) || { echo "$1 $(tail -1 "$dir/up.log" | cut -c1-180)"; kill $!; rm -rf "$dir"; return; }; sleep 0.2; done
	for pid in $(awk '/"role"/ { store = /"store"/ } store && /"pid"/ { print $2 + 0, $2 + 0 }' "$dir/cluster.json"); do taskset -apc $c-$((c + n - 1)) "$pid" >/dev/null; done
	timeout 55 taskset -c $((c + 2))-$((c + 3)) "$root/bin/fanout-lab" load --dir "$dir" --fault none --timeout 10s --checks 0 --mix people-outage --rate "$rate" --rule-rate 56 \
		--warm-up 8s --duration 25s --seed $((round + 11)) 2>&1 | awk -v n="$1" '/^ +(rules|writes) / { o = o " | " $1 " " $3 "x " $4 $5 " " $6 $7 } /^dash / { d = $2 " " $(NF - 2) } /^cached .*new page/ { k = $2 } /^cores/ { w = $(NF - 4) " lag " $NF }
		END { print n, d, "cached", k, o, w }'
	kill $!
	wait
	rm -rf "$dir"
}
i=$round
for design; do
	i=$((i + 1))
	run "$design" $i &
done
wait
