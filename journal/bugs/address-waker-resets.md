# A former owner of the address woke, and reset the devices at its successor

**Found by** an independent tester (a model), in a record of what clients sent and got.

**How it showed.** The owner was paused for 1.3 s, and the devices moved. In about one waking of five, their new connections were reset. Two lamps with clean sessions so missed 8 and 7 commands at QoS 1,
and nothing was reported, because to the new owner their own links had broken.

**Cause.** The waker's lease was still good, and it spoke before it had read of its successor. A trace showed its announcement 4.8 ms after the waking: one had fallen due meanwhile, as they do for a minute after a taking.
It also answered the ARP questions that had waited in its socket. Either turns a device to a kernel that has the address and not the connection.

**Fix.** Each announcement needs a majority's word that was asked for just then, and asked again if it took over 125 ms. A question that has waited 100 ms, by the kernel's stamp, is not answered.
Watching for a gap in the member's own rounds was not built, since it would miss a host that was unplugged and plugged in again.

**Cost.** About 30 small records for each move. For as long as its lease lasts, a paused host's kernel still answers new questions itself, and the new owner corrects that 5 ms later, or after one commit if that is longer.

**Test.** `TestAnOwnerThatWasPausedAnnouncesNothingOnAnOldWord` and `TestAFormerOwnerWakesInSilence`, which both failed before. The second also failed with only the first half of the fix.
