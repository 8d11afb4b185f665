# An `mqtt_in` that was put back lost half of a shared subscription

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** The only member of a `$share` group was removed by one deploy, and put back by the next. Of 100 later messages 50 arrived, and nothing was reported.

**Cause.** Nothing ended the removed input's session, and its name went with the bookmark. Mosquitto gave it every second message for seven days.

**The first fix,** which is in `3b4e5495`. In version 5, an input notes its session in the ledger before it joins a group. Such a *footprint* is abandoned once no bookmark names it. An input with a shared filter ends all abandoned sessions before it subscribes, and again after its run, which frees the group's other members when it is removed.

| Option | Why not, on paper |
|---|---|
| Name the session after the input, and start it clean | An input may come back under another name, and a new one could end the session of one that was renamed. |
| Only end the session at the removal | The broker or the host may be away just then, and nobody would know the name afterwards. |

**A move to another broker.** An independent tester (a model), on access and connectors, edited one of a group's two inputs to use another broker, and the other got 50 of 100 messages. The old run looked for abandoned sessions once, before the new run had replaced the bookmark.
The first fix had a stopped run look six times in eight seconds. That failed if its host died, or either broker was away for so long.
A footprint now has the login that made it, with the names of its secrets. So the new run ends the old session itself, on any host, and sends no password to a broker that it was not meant for.
It tries a broker that is away each second for ten minutes, as does the last run of a removed input. It then lists a possible loss and forgets the login, since a retired broker's address may go to another.
That change at first dropped the stopped run's further looks. A tester (a model) then left a session behind by giving an input a wrong address and removing it 3 s later, so they are back.

**What that left.** The session stayed if a removed input's host died before it had ended it, if the broker was away, if the input kept an address that never answered, or if it was edited again before the old broker was back.
It stayed too if the host died just after it had looked for the session at the new broker. That look made an empty session there, which the next run took for the old one. And what a broker gave a session before it was ended went with it.

**Fix.** A shared subscription is refused at an outside broker. People use one so that a second client takes over from the first, and a Body does that by itself. An abandoned ordinary session takes nothing from anyone.
The Body's own broker keeps them, since there the session ends in the deploy's own record.

| Option | Why not, on paper |
|---|---|
| Have the leader end abandoned sessions | It would need the input's network, secrets and allowances, and a broker that is away would still hand out turns meanwhile. |

**Cost.** A Body can no longer split a topic's messages with other clients of an outside broker. A session that was abandoned before the upgrade stays until it expires. The judge still reads the footprints of version 5, and nothing writes one.

**Tests.** `TestOnlyAnOutsideBrokerRefusesSharedAndPartlyOverlappingTopics`, which failed before, and `TestAnInputLeavesItsGroupOnceItsPrefixIsDropped`.
