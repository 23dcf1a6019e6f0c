# Lay the packages out by role, and return what a cached value rests on

## Problem, and how we knew

An outside reading of `da280d1` could not tell which of 33 sibling folders belonged to a query node, which to a store and which to
neither. `internal/eval` held both roles, in 33 files and 5,175 lines that called each other in circles. A query went back and forth
between `query`, `eval` and `cache`, steered by four context values. One of them carried correctness: whatever read from the stores had
to record the safe times that it had read at, and a caller that forgot would have cached a value as valid for ever.

The same reading found a private language, in which nine words meant two or more things.

## Options

None of this is about speed, so the options were compared by reading, and only the chosen one was built.

| Option | For | Against |
| --- | --- | --- |
| Leave the folders, and add a map to the docs | no churn | nothing keeps the map true, and `eval` stays a knot |
| Folders by kind (`engine`, `net`, `disk`) | familiar | a reader's first question is on which node something runs, and this does not answer it |
| **Folders by role, with one direction of imports** | the path of a file says where it runs; a test can hold it | every import changed once |

| For the cache | For | Against |
| --- | --- | --- |
| Keep the context value, and assert that it was set | small | the assertion cannot tell a value that read nothing from one that forgot to say so |
| **The computation returns its `Version` with its value** | the compiler asks for it | each operator must combine the versions of its inputs |

## Choice

The last of each. `eval` became `query/root`, `query/shuffle`, `store/scan`, `promql/operator` and `promql/upstream`, of which only the last
touches the internals of Prometheus's engine. [test/layers](../test/layers/layers_test.go) holds the direction of imports, and fails if a package is
missing from the map in the docs. [The glossary](../docs/internals/glossary.md) maps the old words to the new.

*Seal*, *demand* and *vouch* stay although the field has other words, since users meet them in a header and in errors.

It cost no speed. The `week` mix ran on `medium` for 50 s, with all writes and rules and a zone paused and healed, three times on each commit in turn,
on a quiet machine of 32 cores:

| | p99 of dashboards, ms | Cores of stores | Cores of query nodes |
| --- | --- | --- | --- |
| Before, `fabfd52` | 38.6, 33.9, 43.9 | 5.3, 4.9, 5.3 | 2.3, 2.0, 2.2 |
| After, `70f2939` | 38.0, 34.8, 31.6 | 5.5, 5.1, 5.1 | 2.2, 2.1, 2.2 |

    fanout-lab load --dir DIR --without wild-shapes --without long-rules --warm-up 40s --duration 50s

## What failed

Moving folders while other work is in flight makes every open branch conflict in its imports. So `eval` was split and the words were
changed first, and the folders moved in one mechanical commit, once those branches had landed.
