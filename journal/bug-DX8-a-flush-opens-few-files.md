# DX8: a flush holds no file open for a day that has few samples

**Showed.** In a test: a flush with samples of more days than the process may open files failed, as each later try would have.

**Cause.** Each day's block was opened with its first sample.

**Fix.** A file is opened when its buffer of 128 KiB is first full. So the open files are bounded by the heads' memory, and not by the days.

**Test.** `TestAFlushMayHaveMoreDaysThanTheProcessMayOpenFiles`.
