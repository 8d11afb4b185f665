# A webhook's empty field was saved as its name

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A form whose only field was `people=` got 200, and `["people"]` was saved. An empty message or file in a multipart form was saved as its field's name too.

**Cause.** So that `?on` could be read as true, any lone field without a value stood for its name. The parser gives `?on` and `?on=` alike, and forms went the same way.

**Fix.** Only a query without a `=` stands for its word. An empty field is read like any empty payload: as empty text, as null, or as no reading, which is refused.

**Cost.** A device that writes `?on=` for `?on` is now refused, and must use `?value=on`.

**Test.** Four cases of `TestCalls`, which failed before. Its case of `?state=` is still refused, but no longer because "state" is no `bool`.
