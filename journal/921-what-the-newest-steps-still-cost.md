# What the newest steps still cost

## Problem, and how we knew

Refreshes and rules are over half of an ordinary day's reads, and the aim was a third of what 0.3.0 takes for one step of one series. [871](871-pack-64-samples-into-the-head.md) had brought that to 0.7.
A bare loop over the slots takes 40 to 50 ns. `BenchmarkRecentSteps` took 270, once it had long heads and a pin as a real store does:

| Part | Percent | Why |
| --- | --- | --- |
| The head's slots and columns | 32 | Widths follow no pattern, so branches are mispredicted. Times that are not punctual were searched one by one |
| Which series are alive | 22 | A miss of the cache for each page of spans |
| The pin | 16 | Each series was looked up four times |
| Finding slots | 7 | |

## Options

All of these were built together, so only the shares in profiles tell them apart.

| Change | Its part, ns a series: before, after |
| --- | --- |
| One dense bitmap of the series that are alive | 47, 6 |
| A pin is checked in two passes over a batch, and then only for the series that were written | 44, 22 |
| Times that are not punctual are searched from where they would be if they were | not measured apart |
| A block's entry is verified once for a batch, and not four times | not measured apart |

Old and new ran at the same time on a busy machine, three times. The figures are ns of CPU for a series.

| | Old | New | Ratio |
| --- | --- | --- | --- |
| `rate` of a metric, now | 288, 249, 265 | 219, 209, 177 | 0.75 |
| The same, in the head and a block | 464, 446, 358 | 391, 374, 363 | 0.89 |
| The same, in a block | 448, 434, 332 | 378, 374, 349 | 0.91 |
| Two steps | 339, 331, 247 | 281, 261, 238 | 0.85 |
| One region of twelve | 488, 445, 407 | 386, 384, 388 | 0.86 |
| A tenth of each target's series | 666, 601, 410 | 565, 588, 388 | 0.92 |
| A join | 455, 440, 381 | 378, 344, 333 | 0.83 |
| A selector | 262, 237, 222 | 207, 196, 160 | 0.78 |
| The last hour, at 241 steps | 1,714, 1,598, 1,269 | 1,785, 1,597, 1,235 | 1.01 |

## Choice

We keep them. With 871 that is 0.5 to 0.65 of 0.3.0 (the product of two ratios), so **the third is missed,** and the last hour has not won back what 871 cost it.
The profile is now flat: adding up columns is 17%, and no other function has a tenth. Of the last hour, decoding the head is 6%, so vector code could win back only most of that.

A call's fixed cost is unchanged. In a profile of 417 rules a second on 24 stores, vouching, decoding the fragment, opening views, compiling and pricing were each 1 to 2.5% of the stores' CPU, and no allocation had over 0.5%.

## What failed

**Reading punctual slots in the order of their widths** (`5bf3e8bf`) was to spare mispredictions. Switched off in one build, `rate` took 191, 183, 196 and 196 ns, and with it 216, 194, 195 and 235. So it is gone, though the table above was measured with it.

**Not looking at spans** in selections of 32 to 1,024 series saved a tenth of such a read, by the profile. But series that had ended would then count against a small budget, and a test of classes saw that. It was not committed.

## What would reopen it

A fleet's panels read the same rates at the same step for a dozen groupings. A store could keep the newest step's values, and prove them current by the undo list, as a shared pass does. That is untried.
