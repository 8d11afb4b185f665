# A history's cap rose when a nearly full holder restarted

**Found by** an independent tester (a model), who restarted hosts while one holder's disk was nearly full.

**Cause.** The leader knows the room only of the members that are in touch. While the short holder is away, nothing [caps the histories](../history.md#when-a-holder-is-short-of-room),
so each forgets its ceiling and grows. When that holder returns, each takes its larger size as the new ceiling. An allowance from `allow disk` is in the log, and so holds while its host is away.

**Fix.** The leader puts a mark on the member in the log when its disk caps the histories. Any later leader keeps them capped until it hears that this member has room, or the member keeps no copy.
The mark is written once when the cap begins and once when it ends.

| Option | Why not |
|---|---|
| The leader remembers the room | The short holder may be the leader, and a power cut restarts them all. |
| Log the room itself | It changes all the time, and a dead Pi's disk would go on refusing inputs. The mark sets no limit. |
| Each history keeps its ceiling while any holder is away | A sleeping laptop would prolong the cap, and the leader could not say why values are dropped. |
| Forget after a day | The same bug would come back after each long absence. |

A holder that never returns, and that no standby replaces, caps the histories until the owner removes it. The trouble says so.

**Test.** It restarted every host while the short one was away. Without the mark, its history grew from 5.0 to 7.1 MB.
Its first draft filled the disk only once, and in one run of five never saw a cap, probably because a checkpoint made room.

**Earlier builds of format 4 cannot read the mark.** It was added without a new version, since that format has had no release. An independent tester (a model) ran it beside `c718c168`, with three holders and a capped history.

| Holders | What happens |
|---|---|
| A new one leads two earlier ones | Both reject the record as malformed. The Body has no majority, refuses values, and advises `recover`. |
| The new one then goes back | It rejects the record too, and the Body stays down. |
| Two of the three then run the new build | The Body serves again with its history, and needs no `recover`. |

So whoever runs an earlier build of format 4 with a nearly full disk should upgrade all hosts together.

**Since then** the cap [has been removed](history-drops-for-room.md), and these tests replaced.
