#!/bin/sh
# Says which tests were skipped for want of another project's program.
for program in prometheus promtool vmagent vmalert prometheus-alertmanager versitygw chromium; do
	command -v $program >/dev/null || echo "skipped: the tests that need $program, which is not installed (.ci/run installs it)"
done
