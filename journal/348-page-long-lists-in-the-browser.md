# Load a list whole, and search and page it in the browser

## Problem, and how we knew

A trial with the 1,399 rules of awesome-prometheus-alerts showed that the page could not manage them. Words such as `pending` broke across lines, firing looked like pending,
each list stopped at 20 rows, and the map was 2,700 pixels down. In the same trial twelve users opened one costly dashboard, and `status/costs` listed twelve users and no dashboard.

## Options

| Option | Result |
| --- | --- |
| Page on the server, with `group_limit` | Not built. The node gathers every group before it cuts a page, so nothing is saved there. The API has no search or order, so the page could not put firing rules first |
| Draw the rows in view while the user scrolls | Not built. Rows differ in height, and a position in the list would have no address |
| **Load the list whole, and draw 100 rows** | 25,200 real rules are 17.2 MB of JSON, 3.7 MB compressed, which a node served in 1.1 s. The first rows showed after 2.4, 2.5 and 2.7 s. One search took 187 to 211 ms |

Those figures are from Chromium on four cores, which also ran the three stores, the two query nodes and the rules.

## Choice

The last. Alerts have their own view, which reads the small reply of `/api/v1/alerts`, so they stay 3 s fresh however many rules there are. One group or rule is fetched with the API's filters.
The cost is that the whole list refreshes only every 100 s at 25,000 rules. Some hundreds of thousands of rules would need a search on the server.

Every control is a link, and the URL is the only state. So elements have no listeners, and a refresh can patch the document in place, which keeps the keyboard's focus and selected text.

The ledger of costs has separate tables for dashboards and panels. Adding them to the key of the table of clients would have multiplied its entries by the users, and it is bounded at 256.

## What failed, and wrong guesses

- We first searched at every key, and expected that to be quick enough. At 0.2 s a key it was not, so the search now waits for a pause in typing.
- The longer lists of costs first reserved 5 MiB for each query node, for the case that JSON escapes every byte. We dropped that, since small nodes might then refuse the request. A long reply is now reserved when it arrives.
- `overflow-wrap: anywhere` was the cause of the broken words: it lets a table squeeze any column to one letter.
- One of ESLint's dependencies ships a Go file. So npm works on a copy outside the tree, where `go vet ./...` does not look.
