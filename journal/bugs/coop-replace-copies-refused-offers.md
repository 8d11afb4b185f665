# `coop replace` copied offers that the old host had refused

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed.** `replace` allowed, on the new host, offers that a token had recorded against the old one's will.

**Cause.** It copied the Body's record.

**Fix.** Each host reports what it allows, and the last report limits what is passed on.

**Cost.** An offer that a shared host allowed after `coop` last reached it is not passed on; the job names it. Of a host that `coop` has never reached, only the Body's record is known, and is copied.

**Test.** `TestAnOfferThatTheOldHostRefusedIsNotPassedOn`.
