# Pictures stopped a screen

**Found by** an independent tester (a model), with Chromium playing a slow tablet.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A picture of 12 MB never showed, and nor did anything after it. | Decoding its Base64 held the page's thread for longer than the lease, so the tab gave up and began again. | It is decoded in slices, between which the tab calls its host. | `TestASlowTabletShowsALargePicture` |
| Beside eight picture tiles on 2 Mbit/s, a tap took 10 s and the screen lost its displays. | A browser opens six connections to a host that speaks HTTP/1.1, and the pictures took all that were free. | Tiles fetch their pictures one at a time. | `TestPicturesLeaveAConnectionForATap` |

Sending a screen's pictures as raw bytes would have spared the decoding, but a page and the host that serves it can be of different releases.

A screen's values share one response, so a ring still comes after a large picture that was sent to the same screen before it.
