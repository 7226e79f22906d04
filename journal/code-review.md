# A review of the code

A language model that had written none of the code reviewed it. It read the store, the files, the transport, the API's
limits, admission and the tests named below. It searched the rest only for repeats and unused code, and did not review the
cryptography or the log's agreement. The machine was heavily shared throughout.

## The first run of every test together

Each module had passed alone. Together they did not.

| what failed | cause | change |
| --- | --- | --- |
| `FuzzTest`: out of memory, 1,891 MB against a limit of 1,536, on a 5-byte input | It looked like a parser's fault. But libFuzzer reads `ru_maxrss`, which a process inherits from the JVM that starts it, and that JVM had just run whole clusters. A small program reported 2,031 MB when started by a 2 GB JVM, and 12 MB with a shell between them | A shell starts Jazzer. Its limit and heap are the same |
| Two of `MarketTest`'s, on two cores | They read `held`, and receipts from validators that do not own the lane, straight after a bid. Both views lag | They wait for the same values. One also showed a real fault, on all cores too: a second bid passed the client's check of funds. 01c3fa6 counts the trader's own receipts |
| The new `ReleasesTest`, once | `held` never reached the open auction's deposits after a whole cluster had stopped just after a receipt | None here. The same files pass since `StalledTips` (123618f) |

The lint build had 31 warnings, none of them a bug. A warning now fails it.

## Are the changed tests as strict?

| change | verdict |
| --- | --- |
| The simulator holds a share to its maker's clock, not its sender's | Weaker in letter, and right: a sender cannot make another's share, and its own shares and the close entry are checked as before. Nothing showed that the new rule could fail, so we planted a release that ignores the clock. Seed 11 catches it |
| `Eavesdropper`, rewritten for blinded shares | Stricter. Plain shares, keys and amounts keep their checks, and now also wait for a quorum's releases. Blinded shares may go early, by design, and only for what the cut opens. A proof of a blinded fold is exempt by its message's word, not by its bytes |
| `SecrecyTest`, moved to real processes | Stricter. It keeps every attack, and adds a forged close with a fourteenth signature, the API's shares, logs, metrics and three positive controls |
| `AdmissionTest` expects `BUSY` from a stalled lane whose peers are heard | Right, but it left `NO_QUORUM` with no unit test. There are now two |

`PlantedBugTest` already searched 1,800 days when its likely seeds miss. After the change to one beat, one bug needed that search.

## Against what the code relies on

| assumption | found |
| --- | --- |
| A synced write of an *empty* RocksDB batch makes earlier unsynced writes durable. `DiskStore` depends on it | True. `strace` shows `fdatasync` of the log, of the previous log after a switch, and `fsync` of the folder |
| Files are whole or absent after a crash | By reading: each is synced, renamed, and its folder synced, as are new folders. An archive is read back before anything is deleted |
| TLS pins identify one validator | By reading: the handshake takes any member's key, and both the client and the peers then check which. Only TLS 1.3 is enabled |
| "Small bodies need no budget" | **False.** HTTP/2 limits streams per connection, here to 10,000, and a half-sent request had no deadline. By arithmetic, ten connections with no key could hold 400 MB of bodies |

For the last we weighed three fixes. Fewer streams would queue the requests of a shared connection, and still multiply by the
connections. A shared budget that refuses newcomers would let one slow sender keep out every bid, and a refused stream stays
open anyway. So `Unfinished` (795d3ec, now `Quota`) counts them for the whole server, and past the bound closes the connection that has the most.

## Repeats and dead code

A search for methods, types and constants that nothing names found none to delete in the source. The core's two test hosts each had
a clock and a disk, and now share them. The largest other repeats are the unrolled field arithmetic, command declarations and
the `equals` of byte values, which we left.

## Mended later

In c16745a: a connection counted against the API's limit only once its TLS handshake was done, replies that a client did not
read had no shared budget, and two commands that made the same key file at the same instant could both succeed.

## The changes for 1.1.0

Another model read most of what had changed since 89c0d49, for its quality and not its safety, and of the curve kernel only a
part. Reading found no bug. Using the product as the manual says found three:

| found | change |
| --- | --- |
| A release unpacked over the last leaves both sets of jars, which Java takes in no fixed order | The launcher refuses such a folder |
| In two runs of three, `gavel prepare` printed SLF4J's warning about threads that log during its start | A flag turns it off. Six runs then printed none |
| During an upgrade, `doctor` blamed a firewall for a peer of the old release | It names only the protocol |

The upgrade was tried on seven validators that 1.0.0 had run, with 3,000 bids in each of three auctions: one settled, one that
closed while all were down, and one still open. The first's result, a lot's rows and its shares came back byte for byte, and
the other two settled. All three passed the audits of both releases.

The warm-up leaves nothing behind: after it, a process's heap held one validator and one store, and no client.

## Left open

- Tests on real clusters place their bids in a window of 5 to 25 s. They passed on a crowded machine, and the Java ones in `node`
  and `cli` on two cores, but a long enough stall would fail them.
