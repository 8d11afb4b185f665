# A join that was refused had already enrolled the host

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A plain `join` on a survivor is refused, and advises `--replace`. That then failed with "already the member", whatever the code. If the names were equal it succeeded, but a display then offered `storage` and no longer `display`.

**Cause.** The joiner learnt the Body's ancestry only from its welcome, by which time the Body listed it with the default name and offers. A `--replace` with the code of an unrelated Body left a member there in the same way.

**Fix.** A host that has a Body already first asks the inviter for the ancestry alone. The question is a parameter in the query, so an inviter of `776ca872` passes over it, and behaves as before.

**Not chosen.** Sending the joiner's Bodies for the inviter to judge would show a shared host's tenants to each other. Leaving the Body again after the refusal would spend the invite.

**Cost.** One more request in such a join.

**Test.** `TestAJoinThatIsRefusedEnrolsNobody`, which failed before. The older tests gave the plain `join` the right name and offers, and so hid this.
