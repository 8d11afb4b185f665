# The page said what was not so

**Found by** independent testers (models), in Chromium with touch emulated.

| How it showed | Cause | Fix |
|---|---|---|
| A lamp's `http` effect was stuck at 429, and "Why?" said only that the lamp was on. | It looked only upstream. | It also lists what is held up behind the tile. It leaves out each component that something hidden from that person reaches, since a count of waiting values would tell of that. |
| In the operator's view, "Why?" said "was deployed" behind a component without a host. | The page kept only the traces of the answer. | It shows each component's reason too, as `bodyline why` does. |
| With one host's certificate accepted and that host dead, the page said that the house was not answering, and its foot called the host "Ready". | Any failure counted as the house's, and the foot was drawn again only after an answer. | The page names the host, says that it reaches no other, and clears the foot. It says so if the device has no network. |
| A page that was first opened in an outage said "Nothing yet", and its charts were blank. | A missing answer looked like a missing value. | Readings, switches, sliders, pictures and charts say "Not known". The test found that such a chart also said that the sign-in had ended, since a link that is opened without a majority may fetch no chart. |
| A tile with `set` and no `from` had no state and no "Why?". | The default for `from` applied only without `set`. | From language 7, it shows the component of its name, if that has the type that it sends. Programs may have relied on a name that fits nothing, so such a tile still only sends. |
| An action in doubt showed only its raw request. | The page ignored `cause`. | It shows the cause first. |
| Half the taps on an hourly sensor's chart gave only a time. | The cursor could pick the empty row at which a line breaks. | The nearer reading stands in. |
| A picture display's tile said "The last picture is not kept". | The screen acknowledged the only copy. | From language 7, the tile adds a keeper for what the output reads. [Several sources came later](picture-of-several-sources-is-not-kept.md). |
| A screen ignored `digits`, gave times in UTC, and kept an old label after a deploy. | The host made all the words, and sent labels only when displays moved. | The host rounds, the browser words a time, and the next beat after a deploy has the labels. |
| `why` said nothing of values that waited for a screen, while a host offered `display`. | It counted unacknowledged values only for effects. | It counts a display's too. |
| A gate whose `by` had no value "stopped it", with no reason. | There were words only for true and false. | The trace says that nothing had yet come to open or shut it. |
| An axis labelled 101,340 as 101.3K. | Labels had four digits. | They have up to eight, and the axis widens to fit. |

**Tests.** Those of `e2e/page/says_test.go`. The chart's test feeds the page a day of made-up points, and the dead host's test makes requests to other hosts fail as an unaccepted certificate does.

## What was left as it is

An hourly sensor is still drawn as dots on a day's chart. A history does not know how often its source should report, so joining them would be a guess, and [it once drew a dead sensor as a slope](page-misleads-a-new-user.md). Each dot is a true reading.

A browser cannot tell a host that is off from one whose certificate it has not accepted. So when none answers, the page says only that the house may be carrying on.
