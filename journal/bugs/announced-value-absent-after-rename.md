# An announced value was absent after its program was renamed

**How it showed.** After a deploy that changed the program's `name`, the new entity had no value until the variable next changed. The old entity stayed, and setting it did nothing.

**Cause.** The topics contain the name, but the announcement kept its connection, so the deploy owed it no present value. By the same cause, a change of `broker` did not edit it at all.

**Fix.** It [remembers its last value and its topics](../variables.md#announcing-a-variable), and the broker is part of its fingerprint.

## The old entity stayed

It stayed if a deploy removed `announce` or its block, renamed the block, or moved it to another broker. The parts that could withdraw it go in that same deploy, and a program is built from its text alone, so it cannot keep them.

| Option | Verdict |
|---|---|
| The Body remembers retained topics, and a broker's login, past their program | Built and undone; see below. |
| Refuse such a deploy outright | Not built. A broker that is gone for good could then never be left. |
| **`announce = false` keeps the parts, which withdraw; any other such deploy asks** | Chosen, for language 6. An outside broker has `withdrawn = true`. |

**Fix.** The withdrawal goes through the block's own `mqtt_out`, behind its earlier messages. A renamed block does the same with its old topics, except those that the new program announces.
The host that has built both programs lists what may stay behind in `Edit.Leftovers`, so nothing more is stored with a program, and one of language 5 is covered too. The leader asks about three things:

- A live entity loses its parts or its broker.
- A withdrawal has yet to be taken by its broker, and the deploy would drop it, send it elsewhere, or let a new block of the old name race it. The deploy first waits its usual 3 s.
- A topic passes from one block to another, whose messages have no order between them.

The first trial's withdrawn part stored nothing. The deploy that announces it again owes it no present value, since its connection is kept, so it must go on storing each one.

**Cost.** `announce = false` adds two components, and a change of state for each value. Brokers are compared by their URLs, so another name for the same one asks needlessly.
An `mqtt_out` of the user's own has no order with the withdrawal, so it must take over a topic in a later deploy.

**What failed.** In `27909373`, a checked program listed each announcement's topics, and those that the next program lacked were deleted: by the Body's own broker, or by the host that had watched an outside one.
That withdrew removed and renamed entities at both. An independent tester (a model) found that it also deleted live data, which is worse than a stale entity, so it was undone.

| Case | What happened |
|---|---|
| One deploy replaces `announce` by an `mqtt_out` to the same topic. | The withdrawal came late, and deleted the new value. |
| An edit puts a second `announcement` block first in an `mqtt_out`'s `from`. | Only the first link's topics were counted, so the other was withdrawn. |
| The program is renamed behind a backlog. | The backlog retained the old topic again. |
| A second deploy follows at once, or the broker gives a login one connection. | Some entities stayed. |

The first and third have one cause: the withdrawal went beside the program's own messages, and not in line with them. The fix puts it in their order.

**Test.** `TestAnAnnouncedValueFollowsItsProgramToANewNameAndBroker`, which failed at the rename before.
`TestAnEntityGoesWithItsAnnounce`, `TestADeployAsksBeforeItLeavesAnEntityBehind`, `TestAnEntityIsWithdrawnFromAnOutsideBrokerThatWasAway` and `TestARenamedBlockTakesItsEntityAlong` failed before the second fix.

## The remedy itself asked

**Found by** an independent tester (a model). Withdrawing a variable at an outside broker needed `--discard NAME.set`, since the input that `announce` adds keeps notes on its session.

**Fix.** From version 6 a deploy marks the state of `NAME.set` and `NAME.state` as spent when it removes them. It still asks about values that wait there. Keeping the input while the entity is withdrawn would only have put the question off, and left the variable open to the broker.

**Test.** `TestWithdrawingAVariableFromAnOutsideBrokerAsksNothing` failed before.
