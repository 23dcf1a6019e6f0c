#!/bin/sh
# Lints the page's sources, checks their types, and bundles them into internal/api/web/static.
# With --check it changes nothing, and fails if that bundle is stale.
# It works on a copy, because some npm packages have Go files, which Go's tools would take for ours.
set -eu

web=$PWD/internal/api/web
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -R "$web/ui" "$copy"
cd "$copy/ui"
npm ci --ignore-scripts --no-audit --no-fund --loglevel error
npm run --silent lint
npm run --silent build
if [ "${1:-}" != --check ]; then
	cp ../static/* "$web/static"
elif ! diff -rq ../static "$web/static"; then
	echo "The page's bundle is stale: run make web." >&2
	exit 1
fi
