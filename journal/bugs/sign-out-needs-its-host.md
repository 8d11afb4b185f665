# Signing out and revoking needed the right host

**Found by** an independent tester (a model), in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the page's own host was lost, signing out left the sign-in valid. | The request went to the page's origin, and not to the host in use. | It goes to every host that the page knows. | `TestSigningOutWorksAfterThePagesOwnHostIsLost` |
| `token revoke page:guest` said that there was no such token, and the unused link then signed in. | A link exists only in the memory of the host that made it. | The revocation is saved under that name. The host already reads the chain before it honours a link, and now heeds this too. | `TestRevokingANameVoidsItsUnusedLinkAtAnyHost` |

No host can tell whether another has a link, so the command cannot refuse a mistyped name of the page. It says instead that nobody was signed in. Saving each link would tell, but a link must work without a majority.

A sign-in that has passed its check as the revocation is saved can still go through. The two then overlap by one commit, and `token list` shows it.
