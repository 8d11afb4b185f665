# Eight ways in which the page misled a new user

**Found by** an independent tester (a model), in Chromium at a phone's size and a desktop's.

| How it showed | Cause | Fix |
|---|---|---|
| A used link for a child, opened in a parent's browser, left the parent's rights in place without a word. | A failed link was ignored, so that opening one twice did no harm. | The browser remembers the link that signed it in. After any other has failed, the page shows nothing until someone keeps or ends the earlier sign-in, also through a reload. |
| Two readings, hours apart, were drawn as a solid slope. | Empty steps have no row, and the line spanned gaps. | The answer gives its step. The line breaks at empty ones, and a value without a neighbour is a dot. |
| "Why?" missed a value that waited at a component without a host. | It showed only traces, and a value has none until it is taken. | It begins with what `bodyline why` says of each component on the way at which something waits. |
| A good link was called used when it was pasted into another host's page. | Only the host that made a link knows it, and the page dropped that host's address. | The link is tried here, and then opened at its own host. |
| A search hid the banner of an outage, and "Continue on". | It hid all but the results. | The banner stays. |
| A failed tap said "Alarm was not set", which after a disarm reads as "not armed". "Disarmed" was cut to "Disar…". | The message lacked the value, and every switch had one width. | It quotes the choice. A switch has room for its longer word. |
| A duration's field saved `-5s`, and a lamp went off at once. | Only numbers have bounds. | The host refuses a negative one from a field. `choices` and `bodyline send` still allow it. |
| An open "Why?" stayed readable after its token was revoked. | The sheet lies outside the part that is hidden. | It closes with the sign-in. |

**Not chosen.**

- To sign out at a failed link would let any web page sign the family out, by opening this one with a made-up link. A mere warning would have left the greater rights in use.
- To trade a pasted link at its own host, and keep the token here, needs the browser to have accepted that host's certificate already. It also fails for the visitor's pass of an outage, which only its own host knows.
- To join readings that are only a few steps apart would be a guess at how often a sensor reports. So one that reports every 15 minutes shows as dots in the hour's chart, and as dashes in the day's.

**Tests.** Each row has one in `e2e/page/faults_test.go`, and the row about taps has two. All failed before.
