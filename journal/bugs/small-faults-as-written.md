# Seven small ways in which a value did not come back as it was written

**Found by** an independent tester (a model), on the clients and connectors.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A payload's time of `1772435700.123` became `.122999907`. | The fraction was taken from a float. | It is taken from the float's shortest decimal. | `TestRead` |
| `year` of the zero time was 1677. | Only JSON knew [that time](go-zero-time.md). | The calendar's functions and `unix` do too. | `TestTheZeroTimeIsInTheYearOne` |
| `show f /home/temp` failed on a page of HTML. | The key went into the path unescaped, and the server redirected. | One function escapes every name in a path. | `TestShowTakesAnyKey` |
| `program > f` and `deploy f` changed a text that had a right-to-left mark. | Files got a terminal's escapes. | A file gets the source as it is. A pipe may end at a terminal, so it gets the escapes and a warning. | `TestAProgramGoesToAFileAsItWasWritten` |
| A webhook refused JSON with a byte order mark. | The decoder takes none. | Every request may begin with one. | `TestAWebhookTakesAFileWithAByteOrderMark` |
| `parsetime` ignored the offset in `UTC+03:00`. | Go lets that name outrank it. | The name is read as a literal. | `TestTranscript` |
| An answer in big-endian UTF-16 was read as little-endian. | The declared charset outranked the byte order mark. | The mark decides, as in a browser. | `TestAByteOrderMarkOutranksTheDeclaredCharset` |

Each test failed before. **Cost.** None measured.
