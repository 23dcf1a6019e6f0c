# Templates and rule files are programs

A rule file comes from an operator, so we had trusted it. But a template is a program, YAML has aliases, and a group that kills its node moves to the next one and kills that too. Bounding both took several rounds each.

## Templates

An annotation that listed 70,000 pods killed each query node in turn, because the library's labels panic at 16 MiB and nothing recovered (R1). We now expand templates ourselves. One that needs it is rewritten to pass all that it makes through a *meter*, which stops it at 1 MiB, at its deadline, or 200 calls deep.
Its alert is still sent. An evaluation runs under a recover, and changes no state until it has succeeded. The error of a rewritten template has other column numbers than Prometheus's.

We guessed wrong twice about which templates need the meter.

1. **Only those with a loop or a variable.** But 200 bytes that pipe a backslash through `js` 35 times pass any limit, as do nested `print`s, `printf` with many widths, and `args` of `args` (BV5). Templates of over 12 commands are now metered too, and functions that take any number of values check their length first. `args` takes no result of over 8 MiB.
2. **Only the string at the end of a pipeline.** But a time's `.Format` doubles its layout, many values can each be just under 1 MiB, and recursion and regular expressions take memory of their own (BU1). The meter now sees each command's value, and reserves the largest times the depth of calls. A template that holds over 1 MiB is cut short when the pool is full.

Time needed bounds as well. `printf "%5000d" 1 | reReplaceAll " *x| " ""` took a fifth of a second, which grows with the square of the length, and Go cannot interrupt it (BV6). Each match now goes through a reader that can end, and resumes one byte early so that it sees the text before it. That uses the slowest of Go's matchers.

A template can also run queries. With 1,000 alerts that each queried 1,000 series, every result stayed reserved until the group's evaluation ended, so nothing was sent for 153 s and panels got 429 (R2). A result is now released with its template, except for the last, since alerts often ask the same.
Each query also waited 50 ms for others to share its messages, which delayed 1,500 alerts by 82 s (R9). They no longer wait, and a rule's annotations have one interval, within 10 to 30 s. And only expressions were searched for what a rule reads, so an annotation quoted 0 where the rule before had just recorded 100 (R20). Such a rule now runs by itself, in its turn.

## Loading files

A query node of 128 MiB went far past its limit in loading a file (BU4):

| File | Memory |
| --- | --- |
| 3,000 aliases of a rule whose annotation has 100 KB | 470 MiB |
| 70,000 nested `if`s; the same as `!!binary` | 204 MiB; 190 MiB |
| 25,000 alerts, on an idle node | 128 MiB |
| An alert with a long name and 5,000 bad templates | 888 MiB |

YAML's tree is now bounded by the file's punctuation before it is built, and measured with each alias as large as its anchor. Groups parse one rule at a time, and the rules of all files may take 7/16 of the pool. A file that does not fit keeps its old rules.
A node of 128 MiB so has room for about 4,000 ordinary alerts, where it used to load 25,000 recording rules while its pool and cache were empty. 25,000 alerts load and reload at 1 GiB. The benchmark's 25,000 rules load at 768 MiB, and not at 512.

Taking that memory from the pool made files compete with clients, and four more bugs followed.

1. 48 clients kept a changed file of 1,500 alerts out for over 20 s, and when it was renamed the node had no rules at all (BP1). Reads now leave what the file lacks, while it waits and for 5 s after, and a vanished file keeps its groups meanwhile. That file then loaded in 2 to 3 s, and one of 3,000 alerts in 6 to 9 s.
2. Keeping *every* vanished file made deleted ones run on, and renamed ones run twice (BS1). One is now kept only while a file of the same content waits.
3. Reads were always left an eighth, so a file near the largest never loaded, and held reads to that eighth for ever (BS2). They now get half of what is left, and give way 60 times, a second apart. Nearly all reads of over 1/512 of the pool may fail meanwhile, for about 65 s at most.
4. A try that changed nothing was forgotten, so a file without room was parsed again each second, at seconds of a core for 25,000 rules (BP2).

[BS3](bug-BS3-a-large-rule-file-waits-for-reads.md) is what remains.

## Noticing changes

Files were compared by size and time, and are now hashed each second (R21). `filepath.Glob` ignores I/O errors, so a second without file descriptors made all files count as deleted (BQ3); a file now stays until the system says that it does not exist.
And a late group has both its next step and a change ready, between which Go chooses at random. In `hostile-rules`, seed 15812, a group whose evaluations took 11 s made four more after its file was removed (RM1). A change now goes first.

Names need not be UTF-8. An alert named `!!binary /w==` crashed the node in a regular expression (VV3). A group or file with such a name ran well until the stores lost their quorum, and then crashed it as a label of the metric of failures (GM3). Such bytes are now replaced.
