# A put that lacked funds failed with "No value present"

An independent model tester of the core found it in a record of real clients.

One program served 32 accounts with one `Client`, on a calm cluster. Of 5,617 puts that the funds did not cover, 698 ended in a bare `NoSuchElementException`, and not in the `NothingSent` that names the funds. Nothing was sent.

`Command.stopped` reads again before it blames the funds, and dates that plan by `ClusterClock.readings`. Those are the last eight to end, of all accounts, so reads that began earlier can push out the put's own. `Timing` then finds none that began after the request.
`Command.send` checks for this, and starts again with "the validators' time is not known", which costs it a read and 250 ms.

That second plan is never sent, so it now needs no date, as a preview needs none. It cost nothing. `SharedClientTest` is the test.
