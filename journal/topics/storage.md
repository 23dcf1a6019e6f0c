# Chunks, blocks and tables

## In force

- [010](../010-series-major-runs-of-bit-planes.md) Store each series as seekable runs, with differences in bit planes
- [118](../118-keep-a-table-of-cells-beside-the-chunks.md) Keep the samples around every fifth minute in a table beside the chunks
- [221](../221-keep-tables-of-cells-in-files-that-span-days.md) Keep tables of cells in files of their own, which span four days
- [871](../871-pack-64-samples-into-the-head.md) Pack 64 samples into the head, in the memory of 18
- [012](../012-short-raw-head-and-mapped-index.md) Keep the head short and raw, and the index in files
- [068](../068-keep-a-metric-together.md) Keep a metric's series together, and read ahead exactly
- [069](../069-let-blocks-say-who-is-alive.md) Let the blocks say which series are alive, and send look-ups sorted
- [064](../064-keep-histograms-as-heights-above-lines.md) Keep native histograms in runs without resets, as heights above short lines
- [062](../062-give-an-odd-value-its-own-run.md) Give an odd value a run of its own, and leave untidy times as they are
- [238](../238-flush-full-slots-into-the-short-block.md) Flush full slots, into the day's short block, at a quarter of a core
- [872](../872-encode-faster-and-keep-merging-in-twos.md) Encode faster, and keep merging in twos
- [089](../089-merge-short-blocks-sooner.md) Merge short blocks sooner; where the bytes of `standin` go
- [334](../334-stock-the-next-head.md) Allocate a large head's memory before its cut
- [335](../335-flush-a-burst-in-pieces.md) Flush a burst of series in pieces
- [229](../229-keep-columns-and-windows-in-memory.md) Keep the labels that queries test as packed columns, and class only live series

## Replaced, wholly or in the main

- [070](../070-halve-the-slot.md) Halve the head's slot
