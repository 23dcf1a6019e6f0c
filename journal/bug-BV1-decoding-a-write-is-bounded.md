# BV1: a write that kept nothing held a core for minutes, also after its sender had left

**Showed.** A remote write 2.0 of 8 to 15 MB, whose series referred in turn to two long symbols: as a replica label, as names with no value, or as help texts. A query node decoded it for as long as anybody watched.
So did millions of bad histograms, for some seconds.

**Cause.** Only what a request keeps was charged, and these texts are read and then dropped. No step of a write looked at its context.

**Fix.** A request counts each label, description and histogram as often as it reads it, and gets 413 beyond 256 MiB (`request.spell`). Its account ends 250 ms after its sender has left, and decoding with it.
So an ordinary write is still stored if its sender leaves. The libraries that parse OTLP cannot be stopped, but take time in proportion to the message.

**Test.** `ingest.TestTextsCountAsOftenAsTheyAreReferredTo`, `TestOnlyALongRequestIsGivenUpWithItsSender`, and the abandoned writes of `TestRequestsHoldWhatTheyReserveAndStopWithTheirClients`.

**Cost.** A request of some hundred thousand series with long help texts now gets 413.
