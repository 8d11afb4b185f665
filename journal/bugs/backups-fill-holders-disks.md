# Scheduled backups filled every holder's disk

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Each of three holders had its folder for backups on the disk of its store. One wrote backups until its disk was full, and its failure passed the turn to the next. In the end the Body refused every value, and nothing freed any room, since only a good backup thins the others.

**Cause.** A backup wrote until the system refused, and knew nothing of the room that a store needs.

**Fix.** Before each MiB, a backup to a folder checks that 128 MiB would stay free there, since even a network drive may be some holder's disk.
That alone would not do for a large Body, whose limit falls with the free space until its histories are capped. So the store's own disk also keeps as much free as the host's largest Body stores.

Comparing device numbers was rejected on paper: subvolumes of Btrfs and datasets of ZFS share space under different ones. The larger margin applies whenever both the store's disk and the folder's are short of it, which is always so if they are one disk.

**Cost.** The last 128 MiB of a drive take no backups. Once none fits, the trouble `backup` stays until the owner deletes some; no backup that a rule keeps is deleted to make room.

**Test.** `TestBackupsStopShortOfTheRoomThatBodiesNeed`, which failed before.
