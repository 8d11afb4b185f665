# Two readers of one merge saw different orders

**Found by** an independent tester (a model). It came with `a627da06`, which let one source [pass another on a shared connection](../shared-connections.md). No release has it.

**How it showed.** A `merge` joined a button and photos. A lamp read it, and so did a panel, which also read the photos by a path that had no host. A photo said ON and then the button said OFF. The lamp ended OFF and the panel ON, unreported.

**Cause.** The panel took the button's value from behind the photo, which waited for its sibling. The design knew that, counted it as a cost, and had the record check stop comparing such readers. But the manual promises that all readers of a `merge` see one order.

**Fix.** A value may be skimmed only while every block that it has shared with the other has no state and just one reader (`shape.Bypass.Carries`). The record check compares all readers again.

**Cost.** The button now waits at the panel. [No design avoids that](../shared-connections.md#with-shared-state-or-a-second-reader-the-wait-is-needed).

**Tests.** `TestAllReadersOfAJoinSeeOneOrder` failed before, and so did the tester's script. The judge of order now refuses such a skim.
