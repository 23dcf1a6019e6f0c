# AZ3: a read waited for a hung store, once the two sound ones had refused it

**Showed.** By reading, and then in a test. One store's reads hung, and the other two were a millisecond behind what a read demanded. The read got no answer until its timeout.
The fault `hung-reads` once had two such timeouts on a starved machine. Its logs are gone, so that is not proven to be the same.

**Cause.** A job asks each store once, and goes out again only when it has failed. It had not, since the hung store answered pings and was still at work.

**Fix.** While a job waits for a store that says that it is stuck ([Q3](bug-Q3-hedge-a-store-whose-reads-hang.md)), it asks those that have refused again, each time that its age has doubled.

**Test.** `scatter.TestStoresThatHaveRefusedAreAskedAgainBesideOneThatIsStuck`.
