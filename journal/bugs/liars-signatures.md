# One liar's signatures could take the whole of a peer's core thread

**Found by** the model that fixed [liars-swell-reports.md](liars-swell-reports.md), by reading.

**How it showed.** A peer could have 25,000 signatures checked each second, in each of 8 auctions. Timed on one thread of a busy machine, a good one took 7 µs and a forged one 68.
Forged questions for votes carried no penalty, so one liar's came to 1.4 s of work in each second. One forged bundle or tick held the thread for a quarter of a second.

**Cause.** The allowance priced a signature as a good one, and was kept for each auction. A batch of checks with a forgery in it is gone through one by one, however large it is.

**Fix.** `SignatureAllowance` is kept for the process, with a rate for each of three kinds of message. Bundles and ticks are checked 256 signatures at a time, and a sender's first
forgery ends that. It is then not listened to for a second. A question counts as at least 16, since it has a lane's votes signed again.

**Cost.** A process that lacks certificates gets about 130 a second from each peer, after a first 260, where it was 1,600. By those timings a liar can still take about a fifteenth of the thread.

The rate for certificates was [later doubled](liars-stop-the-cut.md).

**On real processes.** A copy of the rehearsal got a liar that sends each peer about 95,000 forged signatures a second, in ticks, bundles and questions. Four cold validators shared four cores for a day of 15,000 bids.
No bid was missed, the median wait was 94 ms and the result came after 1.3 s. With a liar that only omits, those were 95 ms and 1.4 s. Each is one run. A longer day beside other work also missed none, with a median of 2.2 s.

**Test.** `SignatureAllowanceTest`. Each of its three cases fails with its part of the fix taken out.
