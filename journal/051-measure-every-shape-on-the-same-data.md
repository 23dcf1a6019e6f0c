# Measure every shape of query, with all subjects holding the same untidy data

This amends [017](017-stateless-dataset-and-batched-oracle.md).

## Problem, and how we knew

Our figures said that Fanout took 30 times less CPU than VictoriaMetrics. An outside trial with 95 shapes of query found 3.8 times, and no gain by the clock.
Three things had flattered us. Every panel that we measured had a kernel. The seeder sorted series by metric name, which no live store did, and that nearly
halved a cold read. And the peers held a smaller fleet than Fanout, with neither native histograms nor pushed series.

## Options

| | For | Against |
| --- | --- | --- |
| Add a few panels to the old list | comparable with old figures | we would pick them, knowing what is fast |
| Replay the 5,417 public queries | nobody picked them | their metrics do not exist in a synthetic fleet, so most return nothing |
| **A line for every function and operator, which a test checks against the parser** | nothing can be left out | a rare function weighs as much as a common one |

| Filling the subjects | For | Against |
| --- | --- | --- |
| Seed Fanout's files directly | seconds | tied to one format, so an old build cannot be measured; and it is not what a user's data goes through |
| **Through each subject's own API** | any build and any peer, with the same samples | minutes for each; `--keep` saves it |

## Choice

The last of each: [239 shapes](../internal/lab/cost/shapes.txt), under a fifth of them with a `sum(rate())`. The list was committed (`b00f69e`) before any work on speed, and has not changed.
The seeder now numbers series in order of arrival, and a test compares its files with the write path's. Since rare functions weigh heavily in the mean, the report also gives the mean of each group.
[Journal 175](175-keep-one-set-of-figures.md#every-shape-of-query) has the results.

## Wrong guesses

On this list `da280d1` takes about half of its peers' CPU, where our old panels had said a thirtieth.
