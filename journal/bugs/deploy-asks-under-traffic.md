# On a busy Body a deploy can ask every time (open)

**Found by** an independent tester (a model), on the fixes to deploys.

**How it shows.** At 100 readings a second through a `delay` on one of two paths that meet, adding an unconnected input was refused 5 of 5 times. `--yes` itself was refused in 4 of 45 deploys under traffic.
After a confirmed deploy, a kept output can also wait for a Go kind's host that could not run it. All three came with [the rule that lets the old program finish](deploy-joins-backlog.md).

**Cause.** Any insertion counts as moving a component, and some timer is always a little overdue. `--yes` confirms only the components that the preview listed. `toPlace` adds the kind to the output's needs.

**Fix.** Fixes were written, but have not been through the simulator, so they are not in. Paths that never empty would still ask; holding sends briefly while a deploy waits might cure that.

**Test.** None in the project yet.
