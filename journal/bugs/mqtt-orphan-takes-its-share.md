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
The first fix had a stopped run look six times in eight seconds. That failed if its host died, or either broker was away for so long.
A footprint now has the login that made it, with the names of its secrets. So the new run ends the old session itself, on any host, and sends no password to a broker that it was not meant for.
It tries a broker that is away each second for ten minutes, as does the last run of a removed input. It then lists a possible loss and forgets the login, since a retired broker's address may go to another.
That change at first dropped the stopped run's further looks. A tester (a model) then left a session behind by giving an input a wrong address and removing it 3 s later, so they are back.

**Still open.** If a removed input's host dies before it has ended the session, that stays until some input with a shared filter starts. No component is left that could do it, so it needs a duty of the leader's, which has not been built.
`TestARemovedInputLeavesItsGroupThoughItsOldRunCouldNot` is marked to fail. A session that was abandoned before version 5 has no footprint, and stays until it expires.
A session also stays if its input is removed while the broker is away, keeps an address that never answers, or is edited again before the old broker is back.
It stays as well if the host dies just after it has looked for the session at the new broker. That look makes an empty session there, which the next run takes for the old one.
`TestAMovedInputLeavesItsGroupThoughItsOldRunCouldNot` failed once, probably by killing its host at that moment. It now always kills it earlier, and `TestAMovedInputLeavesItsGroupThoughItsHostDiedAtTheNewBrokersDoor`, which is marked to fail, plays the other case.
What the old broker gives a session before it is ended goes with it.

**Cost.** Two more records for each run of such an input. The ledger keeps the latest 256 footprints. A login of over 6 KiB, as with a bundle of authorities, is not kept, so only an input at the old broker ends that session.

**Tests.** `TestAnInputThatIsPutBackSharesNothingWithItsOldSession`, `TestARemovedInputLeavesItsGroup`, `TestAnInputThatMovesToAnotherBrokerLeavesItsGroup` and `TestAMovedInputLeavesItsGroupThoughItsOldRunCouldNot`, which failed before.
