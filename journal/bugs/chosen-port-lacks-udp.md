# A host could choose a port that was taken for UDP

**Found by** one failure of `TestOldAndAlteredDatagramsKeepNoSessionAlive`, in which no datagram passed for 30 seconds. That run kept no log, so this cause was found by reading.

**How it showed.** A host with port 0, or whose usual port was taken, sometimes ran without datagrams. It said so in its log, and took longer to notice a lost peer.

**Cause.** The kernel picked a free TCP port, and the host then bound the UDP port of the same number. Each dialled session has a UDP socket from the same range. With 160 such sockets on a machine, as there were beside the tests, about one draw in 180 meets one.

**Fix.** `transport.Listen` binds both together, and draws again if the number is taken for UDP. A port that was given or remembered is still kept without UDP, since peers know the host by it.

**Test.** `TestAChosenPortIsFreeForDatagramsToo`, which fails with a single draw.
