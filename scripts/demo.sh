#!/bin/sh
# Seeds a small fleet, serves it with live writes and a few rules, and asks it one question.
# It runs until it is interrupted, and leaves nothing behind.
set -eu

mkdir -p demo
dir=$(mktemp -d demo/XXXXXX)
jobs=
trap 'kill $jobs 2>/dev/null || true; wait; rm -rf "$dir"' EXIT
trap 'exit 0' INT TERM HUP

bin/fanout-lab seed --dir "$dir" --stores 6 --dataset small
bin/fanout up --dir "$dir" --listen "${LISTEN:-127.0.0.1:9090}" --rule-files scripts/demo-rules.yml --log-level warn &
cluster=$!
jobs=$cluster
until [ -e "$dir/cluster.json" ]; do
	kill -0 $cluster 2>/dev/null || exit 1
	sleep 0.1
done
url=http://$(sed -n '/"query-0"/,$ s/.*"http": "\(.*\)",/\1/p' "$dir/cluster.json" | head -n 1)

bin/fanout-lab write --dir "$dir" >"$dir/logs/write.log" 2>&1 &
jobs="$! $cluster"

echo
bin/fanout ask --url "$url" --range 7d --step 10m 'sum by (region) (rate(http_requests_total[5m]))'
cat <<END

The query page is at $url. In Grafana, add that URL as a Prometheus data source.
The rules are in scripts/demo-rules.yml, and $url/alerts shows the one that fires.
Nodes are listed in $dir/cluster.json, and log to $dir/logs.
Samples keep arriving. Ctrl-C stops the cluster and deletes its data.
END
wait $cluster
