# BS3: a large rule file that is edited waits for clients' reads (mended in part)

**Showed.** While reads keep the pool full, a change is not loaded within P55's second. At 128 MiB a file of 1,500 alerts took 2 to 3 s, and one of 3,000 took 6 to 9 s ([BP1](essay-templates-and-rule-files.md#loading-files)).
In a test, a file that other work kept out for over a minute then stayed refused until the reads eased, although that work had ended. Its old rules go on meanwhile, and the log and `/api/v1/rules` say why.

**Cause.** Since [BU4](essay-templates-and-rule-files.md#loading-files), a file whose parsing or rules take over 1/16 of the pool gets the rest from the pool. Reads that have begun keep what they hold, and the file learns what it needs a step at a time.
Reads give way to each content of a file for a minute only.

**Tried.** Parsing beside the pool took a node far past its memory limit (BU4). Giving way without end held reads back for good ([BS2](essay-templates-and-rule-files.md#loading-files)).

**Fix.** A file that finds no room claims half of the pool at once, and ends the claim when it has loaded. So it loads at the first try after the running reads have ended. Reads give way only while they alone keep it out, and only those seconds count towards the minute.

**Open.** That is still a second late, or as long as those reads run. To end them would fail queries for the sake of an edit. To keep the room free would take half of the pool from all reads for good.

**Cost.** While a file waits, large reads keep to about a quarter of the pool.

**Tests.** `rulefile.TestALargeFileIsLoadedAsSoonAsTheReadsThatHadBegunHaveEnded`. `TestKnownALargeRuleFileIsLoadedAtOnceBesideReads` is expected to fail.
