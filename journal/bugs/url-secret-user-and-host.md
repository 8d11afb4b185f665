# A key in a secret URL's user or host name was not hidden

**Found by** an independent tester (a model), on the connectors.

**How it showed.** By reading: `https://KEY@host/` sent no login, and neither that key nor one in the host's name was kept out of errors.

**Cause.** Only a password, the path and the query were looked at.

**Fix.** A user without a password is sent, and is a secret. So is a part of the host's name that looks random; the rest stays, since remedies name it.

**Cost.** None.

**Test.** `TestAKeyInPlaceOfAUserIsSentAndHidden` and `TestAKeyInAHostNameIsHidden`, which failed before.
