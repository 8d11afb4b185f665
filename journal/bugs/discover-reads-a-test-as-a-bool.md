# `discover` took a template that tests a part for one that picks it

**Found by** an independent tester (a model), on the operator's tools and the page.

**How it showed.** Under `{% if value_json.a %}true{% else %}false{% endif %}`, `null` and `""` gave no reading, where the template gives false. An alarm that cleared in that way stayed on.

**Cause.** The block read the part as a plain bool. So `2` or `"fault"`, for which the template gives true, failed too.

**Fix.** The block gives false for a part that is false, zero, empty, null or missing, and true for any other.
Inside a test that the part is there, a missing part gives no reading. Nor does null, which a block cannot tell from that, and a comment says so.

**Cost.** Blocks that were printed earlier stay as they are.

**Still open.** Texts that spell false, zero or no reading, such as `"false"` and `"unknown"`, give false, though the template takes any text for true.
No fix has been tried. `TestATemplateThatTestsAPartTakesAnyTextForTrue` is marked to fail.

**Test.** Four new cases of `TestEachFilterIsFollowedOrNamed` failed before.

**What the fix broke.** A second tester (a model) found that `0.00`, `-0.0` and `0e0` gave true, since the block knew only two spellings of zero. It now knows all, and a fifth case failed before that.
An empty message, as when a retained one is cleared, also gives false now, where it gave no reading. That is open, with no attempt and no test.
