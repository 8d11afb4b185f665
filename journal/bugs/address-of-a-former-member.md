# The Body fought a former member's machine for the address

**Found by** an independent tester (a model), on the one address.

**How it showed.** A member was removed, and its machine was given the Body's address. The Body kept it, and `health` passed.

**Cause.** A claim from a member's hardware counts as that of a former owner, whose kernel has yet to let go. Each keeper remembered that hardware for as long as the setting lasted.

**Fix.** It is forgotten when the member leaves the view.

**Test.** `TestTheAddressIsLeftToAFormerMembersMachine`.
