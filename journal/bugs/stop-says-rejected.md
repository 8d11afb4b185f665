# A clean stop ended HTTP streams with `rejected`

**Found by** an independent tester (a model), on the clients.

**How it showed.** At SIGTERM, 209 of 480 watchers got `{"code":"rejected","reason":"context canceled"}`, and the example clients exited. After SIGKILL they all moved on.

**Cause.** `Server.Close` cancelled the requests' context without a cause, and `asFailure` blamed the request for any unknown error.

**Fix.** The cause is `unavailable`, and the handlers get 250 ms to say so before their connections close.

**Cost.** A stop takes up to 250 ms longer while a request is open.

**Test.** `TestAWebhookThatMayHaveBeenSavedIsNotAnsweredAsOneToSendAgain` also checks how a stream ends.
