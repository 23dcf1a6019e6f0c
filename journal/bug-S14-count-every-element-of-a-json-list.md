# S14: count every element of a JSON list

**Showed.** 42 KiB of OTLP in JSON took a node of 1 GiB to 1,330 MiB.

**Cause.** The library makes a struct for each element of a list. The estimate counted only `{`. Numbers do the same as `null`, and so do commas inside a string, since the library reads on after an error.

**Fix.** Any comma or bracket is charged as a struct, unless what follows must end such a list. JSON's depth is bounded, as protobuf's is.

**Test.** `TestOTLPIsMeasuredAsTheLibraryReadsIt`.

**Cost.** Bucket counts that are not quoted are charged 256 bytes each, so such a request gets 413 sooner.
