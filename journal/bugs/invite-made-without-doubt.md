# An invite could be made though its error said that it was not

**Found by** an independent tester (a model), by reading.

**How it showed.** The first member took the request and never answered. The client asked another, and gave that one's refusal, or its own failure to connect, without `unsure`. The invite might then be listed, though nobody had its code.

**Cause.** The client moved on from an unanswered invite by calling it sure. A host that was being removed also dropped the doubt as it reworded its refusal.

**Fix.** The client still moves on, and keeps the doubt for any error that follows. The host keeps it too.

**Test.** `TestAnInviteThatWentUnansweredFailsAsUnsure` failed before. The host's side has no test.
