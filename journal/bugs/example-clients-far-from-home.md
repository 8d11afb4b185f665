# The example clients failed far from home

**Found by** an independent tester (a model), on clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Away from home, both said that no member answered, while `bodyline send` got through the relay. | They looked `LABEL@HOST` up as a name. | They dial the relay, and ask for the label as the server's name. | `TestTheExampleClientsGoThroughARelay` |
| The JavaScript client gave 5 MB up after 20 s at every try. | It made one write, and its timer saw no progress until that had ended. | It writes 64 KiB at a time. | `TestTheJavaScriptClientFinishesAnUploadThatOutlastsItsPatience` |
