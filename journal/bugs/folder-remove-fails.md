# A missing folder kept the others from changing

**Found by** two independent testers (models).

**How it showed.** While an offered device was unplugged, `folder remove` and `folder add` failed for every other path. And a folder whose name is not UTF-8 was stored under another name.

**Cause.** Each change checked that all paths exist. JSON replaces bytes that are not UTF-8.

**Fix.** Only a new path must exist, and a name that is not UTF-8 is refused.

**Cost.** None.

**Test.** `TestAMissingFolderKeepsNoOtherFromChanging` and `TestAFolderWhoseNameCannotBeStoredIsRefused`, which failed before.
