# BP2: a rule file that had no room was parsed again each second

**Showed.** By reading BU4's fix, and then in a test: after a larger file had shrunk by a few bytes. For 25,000 rules each try takes seconds of a core, and holds up the node's greetings.

**Cause.** A file is tried again if it has more room than at its last try. That try was forgotten if it changed nothing, not even the rounded sizes in the refusal.

**Fix.** Every try is remembered.

**Test.** `rules.TestAFileWithoutRoomIsNotParsedAgainAndAgain`.
