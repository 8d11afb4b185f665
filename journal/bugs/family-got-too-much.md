# Three ways in which a family member got more than was meant

None of them was released. Each test failed before its fix.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| After a deploy that removed the last tile, the family could read and set every variable. | The role followed the page, and a program without tiles gets a page of everything. | The role gets only tiles that the program names. | `TestFewerTilesNeverGiveTheFamilyMore` |
| A second link for one name gave a pass that no list showed, and that signed in once the first was revoked. | Any failure to save a token was taken for a missing majority. | Only that gives a visit. A new link ends the host's older ones for its name. | `TestOneNameSignsInOneBrowser` |
| A host that woke from a pause took a tap on a tile that had been withdrawn. | It went by its own copy of the program. | It first asks the leader. | `TestAHostThatIsBehindHonoursNoWithdrawnTile` |

An unused link from another host [stayed good until a later fix](unused-link-undoes-revocation.md).
