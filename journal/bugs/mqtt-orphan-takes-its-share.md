# An `mqtt_in` that was put back lost half of a shared subscription

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** The only member of a `$share` group was removed by one deploy, and put back by the next. Of 100 later messages 50 arrived, and nothing was reported.

**Cause.** Nothing ended the removed input's session, and its name went with the bookmark. Mosquitto gave it every second message for seven days.

**Fix.** From version 5, an input notes its session in the ledger before it joins a group. Such a *footprint* is abandoned once no bookmark names it. An input with a shared filter ends all abandoned sessions before it subscribes, and again after its run, which frees the group's other members when it is removed.

| Option | Why not, on paper |
|---|---|
| Name the session after the input, and start it clean | An input may come back under another name, and a new one could end the session of one that was renamed. |
| Only end the session at the removal | The broker or the host may be away just then, and nobody would know the name afterwards. |

**A move to another broker.** An independent tester (a model), on access and connectors, edited one of a group's two inputs to use another broker, and the other got 50 of 100 messages. The old run looked for abandoned sessions once, before the new run had replaced the bookmark.
A run that is stopped now looks up to six times in eight seconds. The new run cannot do this job, since it must not send the new broker's password to the old one.

**What is left.** A session that was abandoned before version 5 stays until it expires. If the broker or the input's host is away at the removal, the session stays until some input with a shared filter starts or stops. So does the session of a moved input that takes over eight seconds to reach its new broker. What the old broker gives a session before it is ended goes with it.

**Cost.** Two more records for each run of such an input, and up to five more if it is stopped. The ledger keeps the latest 256 footprints.

**Tests.** `TestAnInputThatIsPutBackSharesNothingWithItsOldSession` and `TestARemovedInputLeavesItsGroup`, which failed before. So did `TestAnInputThatMovesToAnotherBrokerLeavesItsGroup`.
