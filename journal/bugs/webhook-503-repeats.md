# A webhook answered 503 for a value that was saved

**Found by** two independent testers (models), on the clients and with a record of requests.

**How it showed.** A follower was cut off for 35 s. The calls under way got 503 after 30 s, the devices sent them again as the manual says, and 1 to 18 values were saved twice.

**Cause.** `sendOne` gave the outcome `unknown` the status of `refused`. Only the JSON said `unsure`, and a device reads only the status.

**Fix.** A webhook whose value may have entered answers 504. The outcome of the value alone decides that, whatever else went wrong.

**Cost.** One more status. A device that repeats after any 5xx can still save a value twice, since a webhook has no key by which to know a repeat.

**Test.** `TestAWebhookThatMayHaveBeenSavedIsNotAnsweredAsOneToSendAgain`, which failed before.
