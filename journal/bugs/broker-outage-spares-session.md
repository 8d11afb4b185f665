# A power cut does not count towards a connected session's expiry

**Found by** an independent tester (a model), on the Body's broker.

**How it shows.** A lock asked for a session expiry of 10 s. Its host died, UNLOCK was published, and the other hosts lost power for 80 s. The lock then found its session, and got the command.

**Cause.** The expiry counts from when the broker notices that the connection is lost, and it was not up to notice.

**Still open.** No fix has been built. Counting from when the host was last heard would end sessions too soon, and so lose messages, because an idle broker does not store that time. It would have to be stored every few seconds.
A message's own expiry, and that of an `mqtt_out`, do count the outage.

**Test.** `TestAPowerCutCountsTowardsASessionsExpiry` is marked to fail.
