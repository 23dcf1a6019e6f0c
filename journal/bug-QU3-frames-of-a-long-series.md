# QU3: a long series is read in several frames

**Showed.** By reading: streamed remote read made one frame of a series however long, and Prometheus's client refuses a frame of over 50 MB. The frame was held twice, and not reserved.
**Cause.** No bound on a frame.
**Fix.** A series that would pass 50 MB is cut between chunks, as the protocol allows. A frame is held once, and reserved. Prometheus's server cuts at 1 MiB, but its client returns each frame as a series of its own, so we cut no sooner than we must.
**Test.** `api.TestALongSeriesComesInFramesThatAClientTakes`, with Prometheus's reader and a lower limit, and `TestAFrameIsReserved`.
