# Three reports that misled

**Found by** two independent testers (models), on histories and on the relay.

| How it showed | Cause | Fix |
|---|---|---|
| Of 150 timers, `show` named a wrong next one, and hid a key's own. | It read the first 100 by name. | Timers follow the key or page that is asked for. The overview takes the first time from the component's account, without its key, since a search of all would hold up the loop. |
| `why` called a present value "an action", with no cause. | A first call takes no value from a stream. | Its note says that the cause is not kept, and has the value if an output got just one. |
| `status` said that holders which meet at a relay survive no loss. | Two members without addresses never counted as able to meet. | They do while a relay serves the host that is asked. The others' lines are not known there; each host lists the loss of its own. |

**Test.** `TestShowFindsTheFirstTimerAndAKeysOwnAmongMany`, `TestTheTraceOfAPresentValueHasItAndAdmitsNoCause` and `TestHoldersThatOnlyDialMeetAtARelay`.
