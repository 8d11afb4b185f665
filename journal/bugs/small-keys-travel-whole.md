# One call's many small keys travelled whole

**Found by** the developers (models), who listed it in [the entry on blobs](../blobs.md).

**How it showed.** Closing a full window made a step of several megabytes, which holds up plans on a thin link.

**Cause.** Only values become blobs, since every replica needs the keys to apply the step. A window deletes a key for each of its values, and each repeats the window's own key.

**Fix.** As a large step is packed, each key is written as what it does not share with the start and the end of the one before. That is an optional field of the record.
Deleting a range was ruled out: a window's keys are not next to each other on disk.

**What is left.** A Go kind that stores megabytes of unlike data under small keys in one call still sends those in the log. So do a large outline, and large values that format 1 saved.

**What failed.** Three ways to let a plan pass such a step were tried against the ledger, with 50,000 keys in a record of 3.2 MiB:

| Way | Result |
|---|---|
| Several steps, with the keys first and the take last | A plan between them keeps some of the call's writes while its value is still waiting, so the call runs again on its own state. |
| Pieces, as format 1 logged large records | The ledger rejects a present step in them as malformed. |
| Pieces of a step in format 1's form | It is accepted, but the component's clock is lost, and the host's version does not advance, which its next large step builds on. |

The last two would work if stored records were judged otherwise, as would a blob of keys that every replica fetches before it applies the step. Each needs a new stored format.

**Tests.** `TestClosingAFullWindowMakesASmallRecord`, whose record was over 2 MiB before and must now be within 320 KiB, and `TestFoldedKeysComeBackAsTheyWere`. `TestManyUnlikeKeysTravelAsABlob` is marked as expected to fail.
