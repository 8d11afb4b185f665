# The broker refused a client's latest connection as an earlier one

**Found by** an independent tester (a model), with a record of requests. **It is open**.

**How it showed.** Under faults every 300 ms, a client hung up at one host and connected to another half a second later. It got the code for "server unavailable". The tester saw this at `ddc003c0`, and one run of its checker showed it at `ea16b19a`. A client that waits for its CONNACK only has to connect again. The messages of one that does not would be dropped, with a report.

**Cause.** This is from reading. [Connections count in the order in which they reached their hosts](broker-hasty-publish.md), and a connection's age leaves out the time from its host to the broker. One that stalled on that way so looks later than it was. The tester also suspects that a waiting CONNECT can supersede itself when its host's store returns.

**What is left.** No fix has been tried, and no test forces the trigger. An age that is taken from the Body's time at the host would include the stall.
