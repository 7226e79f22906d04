# Figures of the parts before 4.0.0

These were measured on releases 1.0.0 to 3.0.0, and were not repeated for 4.0.0. [Another entry](figures-before-4.md) has those releases' whole days, and
[Performance](../docs/performance.md) has the present figures.

## Readers at the close

`gavel rehearse readers` with 40,000 readers on the 14 load machines, each with its own TLS connection and 38 lots, in one whole day on
separate machines. All were served. The last reader of a machine had verified its lots 0.7 to 1.6 s after the result was signed, and 24% of
all readers within 1 s.

The target is 1 s, which this misses. Each machine's 2,858 readers used 2.6 to 5.1 s of its four processors, so those set the time, and the
validators were under half busy. In use that work is spread over the readers' machines. A validator sends 38 MB, which takes 0.3 s at 1 Gbit/s.

## The opening's arithmetic

Times are µs of a thread for each bid in a chunk of 1,024, with 14 of 21, on an AMD EPYC with AVX-512. The means are from a trace of a whole day
on separate machines, whose cores are shared with other work. The fastest is the best of 63 JMH iterations of 50 ms.

| step | who, and when | mean on that day | fastest |
| --- | --- | --- | --- |
| seal | the bidder | | 9.9 |
| check the ciphertext's proof, and make a blinded share | 14 members, during bidding | 23 | 7.6 and 5.5 |
| fold and confirm the proposal, and prepare the check of the keys | the same | 6.3 | 2.0 and 0.8 |
| decode and combine 14 shares | the opener, during bidding | 26 | 14.2 |
| verify its 14 proofs, and the testimony | every validator, during bidding | 1.1 | 0.2 for the proofs |
| prepare the key | the opener, when idle | 7 | 3.7 |
| compute the key | the opener, after the unlock | 5.5 | 2.6, or 5.5 unprepared |
| check the key | 6 witnesses, after the unlock | 2.2 | 0.9 |
| verify one validator's share | a reader | | 1.7 |

Over all 21 validators, that day's opening took 490 µs a bid before the unlock and 22 after it.

```sh
mvn -q -pl crypto -am test -DskipTests -Dmeasure="org.openjdk.jmh.Main OpeningBenchmark -f 0 -wi 2 -w 200ms -i 21 -r 50ms"
```

## Curve arithmetic

Gavel has its own ristretto255 and Ed25519 code, which puts a point in each vector lane. A process starts on plain
64-bit integers ("longs") and moves to vectors a few seconds later, once the JVM has compiled them. It stays on longs
without fused multiply-add or 256-bit vectors, which includes Apple's and most other ARM processors. libsodium is only
the tests' oracle.

Times are µs on one core of an AMD EPYC (family 26) with Temurin 25. The machine was busy, with a load average of 35 to
110 on 32 cores, so each figure is the fastest 50 ms JMH iteration of three runs (two for longs and libsodium). Typical
calls were up to half again as slow. The older family 25, which has only AVX2, took about 1.2 to 1.8 times the AVX2 column with 15
benchmarks running at once. Intel and ARM were not measured. The tables are from before [the present limbs](wide-limbs.md). Side by side,
those take 14% to 20% less with AVX-512, and 2% to 7% more with AVX2 or longs.

| for each point, in a batch of 1,024 | AVX-512 | AVX2 | longs | libsodium |
| --- | --- | --- | --- | --- |
| decode, multiply by a secret, encode (a share) | 7.3 | 15.3 | 59 | 56 |
| multiply the generator, encode | 2.5 | 6.4 | 19 | 18 |
| decode | 0.56 | 1.2 | 4.6 | 4.0 |
| one term of a sum, 128-bit weight | 0.72 | 1.1 | 3.6 | 67 |
| one term of a sum, full scalar | 1.3 | 2.0 | 7.0 | 62 |
| combine 14 shares, full scalars | 19 | 43 | 187 | 880 |

libsodium has no sums, so its last three rows are separate multiplications and additions, each decoding and encoding.

| for a whole batch of signatures | AVX-512 | AVX2 | longs | libsodium |
| --- | --- | --- | --- | --- |
| sign 1 | 18 | 19 | 19 | 19 |
| sign 21 | 89 | 166 | 390 | 391 |
| sign 1,000 | 3,000 | 5,500 | 18,500 | 18,900 |
| check 1 | 76 | 81 | 91 | 54 |
| check 14 votes | 92 | 149 | 440 | 698 |
| check 100 votes | 313 | 485 | 1,630 | 5,130 |
| check 294 votes | 644 | 992 | 3,200 | 15,100 |
| check 8 bids | 141 | 171 | 599 | 397 |
| check 50 bids | 360 | 543 | 1,580 | 2,370 |
| check 1,000 bids | 3,800 | 6,100 | 20,500 | 53,200 |
| with 1 of them forged | 9,800 | 14,600 | 45,800 | 51,600 |
| with 10 forged | 15,600 | 23,200 | 88,200 | 50,800 |
| with all forged | 14,100 | 26,500 | 91,500 | 53,700 |

```sh
mvn -q -pl crypto -am test -DskipTests -Dmeasure="org.openjdk.jmh.Main"
mvn -q -pl crypto -am test -DskipTests -Dmeasure="-XX:UseAVX=2 org.openjdk.jmh.Main -p backend=KERNEL"
```

### Timing leaks

`TimingLeaks` times each operation on secrets (scalar arithmetic, a share, sealing, a signature's nonce) with a fixed
scalar and with random ones, on vectors and on longs, and compares them with Welch's t-test. It fails at |t| = 10. With
77,000 samples or more for each case, the largest |t| was 2.2. Its control, a variable-time operation, gave 42 and more.
That is evidence for this processor and JDK, not a guarantee, so run it on yours. It takes about 4 minutes:

```sh
mvn -q -pl crypto -am test -DskipTests -Dmeasure=gavel.crypto.benchmark.TimingLeaks
```

## The audit

With release 1.2.0, a standard day (1.6 million entries with their spare copies, in 12,386 batches) on a local cluster of 4 validators. The
32-core machine had a load average of 65 to 95 from other work. The export is 695 MB. A cluster of 21 has more
votes and share proofs to check, and was not measured. Nor was a day on ticks, which has about 160,000 batches.

| command | runs | time | processor time | peak memory |
| --- | --- | --- | --- | --- |
| `gavel audit export` | 1 | 20 s | 105 s | 4.6 GB |
| `gavel audit` | 3 | 10, 11 and 16 s | 116 to 130 s | 5 to 10 GB |
| `gavel audit` with `GAVEL_JAVA_OPTS="-Xmx3g -XX:ActiveProcessorCount=4"` | 1 | 23 s | 89 s | 2.9 GB |

## The board

`npm run measure` in `web/`: Chromium with a cold cache, from the start of navigation until the page has verified and drawn
what it shows. The auction has 2,000 lots and the cluster 4 validators, so a result has 3 signatures and not 14. Seven loads
each, on the 32-core machine at a load average of about 60 from other work.

| page | median (range) | with a 4x slower processor, 20 Mbit/s and 40 ms |
| --- | --- | --- |
| all results | 502 ms (459 to 610) | 1,937 ms (1,750 to 2,144) |
| a lot with 600 bids | 403 ms (304 to 442) | 1,491 ms (1,357 to 1,652) |

## The process

These were measured with release 1.2.0 or before. The warm-up is now about 10 s longer.

| what | figure | how |
| --- | --- | --- |
| an idle validator of 21 | 1.25% of a core | the mean of 20 processes' thread times over 15 s, just after their warm-ups, with no auction listed. One run at a load average of about 120 |
| the [warm-up](../docs/administrator.md#the-warm-up) | 35 to 45 s of CPU with the start. It lasts 19 to 25 s on 4 cores, and 26 to 85 s on one. It is not part of CPU per bid | process times before the first bid on one core of a busy machine, and the validators' logs |
| CPU per bid, cold and warm | 1,155 and 701 µs | `gavel workload --scale 0.15 --validators 7 --threshold 5 --seconds 30`, rehearsed with `-XX:ActiveProcessorCount=4` and `-Xmx2600m`, with and without `-Dgavel.cold=true`. One run each at d169c68, at a load average of 60 to 90 |
| an open connection's longest wait while 2,000 others shake hands | 18 to 72 ms | ten storms at one event loop, over the loopback, on a busy machine |
| a 1 ms urgent job, with 4 cores full of background work | 1.0 ms median, 2.8 to 3.7 ms at 99% | `WorkersBenchmark`, two runs on a quiet machine |
| a quorum again, after a 30 s partition heals | 0.9 s | three validators, a bridge between network namespaces taken down, one run |

```sh
./gavel --version && mvn -q -pl node -am test-compile
taskset -c 0-3 java @target/gavel/libexec/common.options -cp 'node/target/test-classes:target/gavel/lib/*' gavel.node.host.WorkersBenchmark
```

## Other commands

Release 1.2.0's whole commands from a cold JVM, after `gavel prepare`, timed by the shell against a local cluster of 5 validators. The
32-core machine had a load average of 19 to 26 from other work, except for the first row, when it was idle.

| command | runs | time |
| --- | --- | --- |
| `gavel bid place` | 10 | 0.78 to 0.91 s, median 0.84 s |
| `gavel exchange enrol`, 40,000 rows | 2 | 2.0 and 2.4 s |
| `gavel exchange credit`, 40,000 rows of xlsx | 2 | 1.8 and 1.9 s |
| `gavel exchange list`, 2,000 lots | 2 | 2.6 and 2.7 s |

Without `gavel prepare`, one bid took 1.7 to 2.2 s, at a load average of 60 to 120.

## Years of running

`gavel rehearse years`: thirty auctions of 2,000 bids in a row, on 4 validators of release 1.2.0. The machine had a load average of 30 to 60, which
the times follow, and the run was started on 6 of its processors. Live heap is what a full collection leaves in a process that never restarts. Times
are from the launch of the JVM.

| day | live heap | a restarted process votes after |
| --- | --- | --- |
| 10 | 22.6 MB | 3.7 s |
| 20 | 23.9 MB | 3.8 s |
| 30 | 22.9 MB | 3.6 s |

After day 30 each disk was emptied in turn. Each process voted after 2.7 to 4.4 s, from a snapshot, and had refilled all
thirty days after 39 to 41 s. Every day then passed its audit. Refilling a large auction was not measured.

Each worker thread keeps a scratch array as large as its largest sum so far, so with 32 processors the live heap is about 60 MB.

A ledger of 400,000 accounts and 20,000 lots, with 40,000 bids, ran on 3 validators in 4 shards. Each JVM was told that it
had one processor, and the machine's load average was over 100. Results came after 2.7 s, and no process passed 1.4 GB.
