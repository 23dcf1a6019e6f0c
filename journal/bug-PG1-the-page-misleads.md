# PG1: The page misled in five small ways

**Found by:** models that read the page's code, on release 0.2.0.

**How it showed:** The last answer stayed, dimmed, under another query while the node hung. A list of metrics that never loaded had no error. NaN and infinities looked like no data.
A series' floats were listed before its histograms. A link made for Prometheus lost its `moment_input` and `res_step`, and so showed another time or step.

**Cause:** Each case was left out.

**Fix:** An answer stays only while the same is asked again. A list says so after 30 s, and goes on waiting. A graph counts what it cannot draw. Points are sorted, and both parameters are read.

**Test:** Those of `test/e2e/page_misleads_test.go`, in Chromium.
