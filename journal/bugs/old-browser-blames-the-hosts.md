# An old browser blamed the hosts

**Found by** an independent tester (a model), with Chromium playing an iPad that ends at iOS 16.

**How it showed.** The page had no tiles, and said that the house was not answering.

**Cause.** Each request threw for want of `AbortSignal.any`, and any exception counted as a silent host.

**Fix.** The page looks for the two newest functions that it uses before it signs in, so no link is spent, and says which browsers it needs. Those versions are the first with both functions; only Chromium is tested. Writing the two ourselves would have let in browsers that lack parts of the style sheets too, and that we cannot test.

**Test.** `TestAnOldBrowserIsToldSo`.
