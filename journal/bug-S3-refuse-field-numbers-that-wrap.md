# S3: refuse field numbers that wrap round

**Showed.** One OTLP body overflowed a query node's stack, and one of 30 KiB took 3.8 GiB.

**Cause.** The estimate read field 2^32+1 as unknown, and the library as field 1.

**Fix.** Numbers over 2^29-1 are not protobuf.

**Test.** `TestOTLPIsMeasuredAsTheLibraryReadsIt`.
