# Refuse every request with an Origin outside the routes that read, and answer probes without a password

## Problem, and how we knew

In Chromium, a page of a foreign origin stored one sample by `write` and one by `backfill`: a page may send a POST with no `Content-Type` without asking first.
A user with no role could read `/metrics` and the profiles. And with passwords on, a kubelet's probes got 401.

## Options

Nothing was timed.

| | Stops a foreign page | Stops DNS rebinding |
| --- | --- | --- |
| demand a `Content-Type` (untried) | on the routes that have a body | no |
| `http.CrossOriginProtection` (untried) | yes | no: the page's origin then matches the host |
| **refuse any `Origin`, and a `Sec-Fetch-Site` of another site** | yes | yes, for all but a GET of a profile |

## Choice

The check is made where a route's permission is, so no new route can miss it. Fanout's own page only reads. A browser's telemetry must go through a collector, or a proxy that drops the header.
The same page in Chromium now stores nothing.

Stores take `--readers`, `--writers` and `--admins` too. `/metrics` is for readers, and profiles for admins. Probes without a password get the status, and not the reason.

## What failed

Prometheus's toolkit wraps the whole handler in its check of passwords, and can exempt no path. We wrap its handler in turn, from the server's `BaseContext`. An upgrade that broke this would fail `TestAUserDoesOnlyWhatItMay`.
