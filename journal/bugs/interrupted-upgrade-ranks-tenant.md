# An interrupted upgrade from format 1 made a tenant a host's first Body

**Found by** an independent tester (a model), who killed the first start.

**How it showed.** After the next start, a tenant's command read the owner's secret. By reading, the tester also found that the file of an interrupted salvage was not hidden from commands.

**Cause.** The upgrade made the Bodies' folders one by one, and then took their ages for the order of joining.

**Fix.** A folder that the upgrade makes gets its rank in the same write, and of several Bodies none is first. Ages count only while no Body has a rank. Partial backups are hidden like whole ones.

**Cost.** None.

**Test.** `TestAnInterruptedUpgradeFromFormat1TrustsNoBody` and `TestPathsStayInsideTheOfferedFolders`, which failed before.
