# Fuzz worlds in which nothing is excused, and keep no value from another evaluator

## Problem, and how we knew

A reader of the code found four answers that differed from a real Prometheus's, and that the [fuzzer](007-let-prometheus-judge.md) had missed:

| Difference | Cause | Why the fuzzer missed it |
| --- | --- | --- |
| `avg` of histograms of several schemas | each layout's sum was divided before they were added | the judge nudges the last bits of every mean |
| a histogram after a stale marker was marked "no reset" | histograms were read without the floats between them | the mark shows only if a selector has skipped the sample before, and the sum meets a reset at that step |
| a reset was marked where Prometheus has forgotten the sample before | our window moved past a sample at its end; the engine stops on it, and seeks | likewise |
| `absent(x{job!="a", job="b"})` | Prometheus's index sorts the query's matchers in place | no selector had such a pair |

Mending them raised a second problem. The disk cache was tied to the module's version, which is `(devel)` in every image, and a new node filled its cache
from old nodes. So a wrong value could have outlived the release that mended it.

## Options

For the fuzzer, four worlds in 17 now have only small whole numbers, short windows and few steps, and their judge nudges nothing. At 4b2dc28,
`-fuzz.first 13 -fuzz.worlds 4` fails 68 of its 1,000 queries: means, marks and `absent`.

For the version (none was measured):

| Option | |
| --- | --- |
| Refuse links between versions | no rolling upgrade |
| Put the version in the cache's keys | a value from old stores would still be filed under the new node's version |
| **Send it in each reply, and give a result from another version the least safe time** | the least safe time already passes through mergers, owners, helpers and nested cache entries |

## Choice

The last. The cache keeps no value that has that safe time, and deletes files of another version. It costs a byte a reply, and a cache that
does not fill until a rolling upgrade between two evaluator versions has ended. If that proves too slow, such values could be kept in memory
until the last old node has gone.

A test keeps a digest of the answers to 4,000 of the fuzzer's queries, and refuses to record another under the same version. It sees
only the changes that those queries show, and cannot tell if the generator changes in the same commit.

## What failed

With the four mended, 5 of 8,000 queries still failed. `limitk` below a sum was cached step by step, though its marks depend on the first step. All that
can pass a mark to a sum is now evaluated in one piece. After that no answer differed in 32,000.

## Wrong guesses

We had taken it that a cache key which reached 5 minutes further back made marks safe to cache. They depend on what the engine read, not only on the samples.

[115](115-end-hints-at-blocks-and-refuse-what-never-fits.md) replaces that reach of 5 minutes.
