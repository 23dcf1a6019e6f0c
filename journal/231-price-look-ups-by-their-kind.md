# Price look-ups by their kind, and count a tally by numbers

## Problem, and how we knew

Under `people-outage`, look-ups for Grafana's menus waited 4 to 12 s at p99, and 17% were refused. Each read the row of every series that matched. All were priced at 300 ns for each series that the index might match, which put them in the heavy classes.
`status/tsdb` took 13 s on 150 million series, since it built the labels of each series, and counted them by their strings.

## Choice

- Values come from [a packed column](229-keep-columns-and-windows-in-memory.md), and postings skip the gaps in the window's set.
- A series is priced at 8 ns for a label's values and 40 for names. Each value that may be sent adds 100 ns, and each that a regular expression must test adds 300.
- A tally counts the numbers of pairs in an array, and reads each string once. It ranks only each label's largest values.

## Figures

The command and data are those of 229. Milliseconds of CPU on one store; one run before, and two or three after, on a busy machine.

| Look-up, over an hour | Before | Its price | After | Its price |
| --- | --- | --- | --- | --- |
| Jobs of `http_requests_total` | 29 | 154 | 2.5 to 3.6 | 4.6 |
| The same, over a week | 82 | 154 | 8.6 to 8.9 | 4.6 |
| Its namespaces, with `region=~".+"` | 77 | 154 | 2.8 to 5.6 | 4.6 |
| One job's instances | 3.7 | 8.5 | 0.7 | 1.8 |
| Its labels' names | 18 | 154 | 13 to 19 | 21 |
| All jobs | 1.5 | 16 | 0.9 to 1.3 | 2.0 |
| All metrics | 5.8 | 16 | 3.2 to 7.3 | 3.5 |

Names, and look-ups without a selector, gained only a truer price.

The old tally was not timed here. Counted by numbers it took 0.5 s, of which rows took a fifth. Two thirds went on this fleet's many distinct values, 40% on ranking them alone. With the new ranking, one run took 0.42 s.

## Not built

For a label with few values, one could look for one matching series of each value, and stop. That is quickest when every value matches, and slowest when few do, as with one job's instances.
