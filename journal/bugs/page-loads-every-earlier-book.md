# After many books, the desk's page fails to withdraw

Found by an independent model tester of the clients. It is not fixed.

**How it shows.** A program sets books of 25,000 rows through the desk, and then one of two rows. A person then opens the page to withdraw a bid. Each size ran once, on four busy cores.

| books | each reply | outcome |
| --- | --- | --- |
| 1 | 6 MiB | withdrawn after 3 s |
| 24 | 166 MiB | after 24 s, "Nothing was sent or stored. Its caller no longer waited for it" |
| 32 | 222 MiB | withdrawn after 35 s |
| 80 | 557 MiB | no bid to change within 90 s |

**Cause.** The page keeps asking for the stored bids with all their earlier amounts. Those replies hold up the desk's event loop for seconds.

**Test.** `web/test/long-history.test.ts`, which is expected to fail.
