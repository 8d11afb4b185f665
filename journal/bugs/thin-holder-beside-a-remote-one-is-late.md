# A holder that is still fetching keeps the Body waiting, if a remote holder has just joined (open)

**Found by** the simulator's [mixture](../mixture.md), in one of about 2,500 seeds, where a recovery took 7.8 s.

**How it shows.** A holder has taken a [thin copy](../segments.md), and a remote holder joins before it has fetched the rest. The leader is lost. If the fetching holder has the longest log, nobody leads until its fetch ends. Nothing is lost.

**Cause.** Such a holder usually [leads just to pass its log on](fetches-fill-disk.md#no-leader-without-room). It may not once there is a remote holder, since a blind one could ask it for a base, which needs the whole state. No thin copy is made from then on, so this needs a join during a fetch.

**A cure** would let it pass its log on to the holders at home alone. That was not built.

**Test.** `TestAHolderWithTheLongestLogPassesItOnBesideARemoteHolder` is marked to fail.
