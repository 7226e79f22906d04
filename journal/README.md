# Journal

Each entry gives a decision, the options that lost, and the figures of the time. Today's figures are in
[performance](../docs/performance.md). A design that was built and dropped names its commit, or says that it has none. Where an
entry names only the commit that made a change, its parent has the design that lost.

Each file in [bugs](bugs) is one bug of 2.0.0 or later: who found it, how it showed, its cause, the fix or why there is none, and its test.
[Leads](leads.md) lists what is only suspected. An entry may also hold the finer rules of its design, to which the manual links.

| entry | decision |
| --- | --- |
| **Sealing and opening** | |
| [The threshold scheme](threshold-scheme.md) | TDH2, checked and proved in batches, with a ceremony that aborts on any fault |
| [The opening](opening.md) | blinded shares during bidding, so that one release opens everything |
| [Other ways to open](opening-alternatives.md) | blinded shares stay, against withheld shares, a one-use key and a key for each lot |
| [Less work for each bid](less-work-for-each-bid.md) | 14 members and 7 witnesses do a chunk's work, and the rest take their signed word |
| [A faster, simpler opening](faster-opening.md) | idle cores work ahead, and one rule decides who takes over a chunk |
| [Share work in spare time](spare-time.md) | what a bid costs, why niceness does not protect receipts, and balancing the end |
| [From the close to the result](time-to-results.md) | the critical path, and cheaper links and witnesses |
| [The close](the-close.md) | later shares, one proof for a late bid, an account's own awards, and why a second is out of reach |
| [Key links](key-links.md) | a bid carries an earlier one's key, so that few need shares |
| [Leaks in the opening](leaks-in-the-opening.md) | which of them no design can close, and what closing the others would take |
| [Proving a blind](proved-blinds.md) | the log takes a blind only with a cut-and-choose proof |
| [The curve kernel](curve-kernel.md) | our own arithmetic on the Vector API, in place of libsodium |
| [Five limbs](wide-limbs.md) | on 512-bit vectors each column of a product is summed twice, in doubles and in longs |
| [Cheaper arithmetic](cheaper-arithmetic.md) | savings inside the kernel that change no format |
| **Bids, the close and the result** | |
| [Dated entries](dated-entries.md) | new listings refuse plain, undated and conditional entries, and a mark is only a label |
| [Late orders](late-orders.md) | an order that voids bids gets no vote from 10 s after their close |
| [Sightings](sightings.md) | holders prove an urgent order's age, so it outlasts a long outage |
| [Slots and lanes](slots-and-lanes.md) | a slot is the bid's hash, and each validator has its own chain of batches |
| [Lanes, or the leader's log](lanes-or-log.md) | lanes stay: a leader is quicker, but its death shuts everyone out |
| [Ticks](ticks.md) | one message and one sync carry a batch, votes and acks, and the network sets the pace |
| [Shorter ticks at the peak](shorter-ticks.md) | traces of every tick, later aims, and what was taken off the critical path |
| [The oldest first](oldest-first.md) | past capacity entries wait in order, and the lanes keep abreast |
| [A slow survivor](slow-survivor.md) | who goes first on full cores, and how a validator that every quorum waits for leaves its clients to its peers |
| [Backing off](backing-off.md) | how validators time their repeats |
| [The last seconds](last-seconds.md) | what fills a validator then, checks that tripled under load, and a lone secret in the vector's lanes |
| [One budget](one-budget.md) | all that a waiting client sends is paid for in one place |
| [One timer](one-timer.md) | the rival design, which missed more bids |
| [The pace of reads](pace-of-reads.md) | one rule for further requests, and no new watch around a close |
| [The test of a crowd](crowd.md) | hundreds of clients under drawn faults, judged by counts |
| [Slow rounds](slow-rounds.md) | a slow disk or voter lengthens a round without shrinking it, and a bid that was held up keeps its place |
| [One budget for reads](read-budget.md) | handshakes, reads and pushes share what bids leave, and readers take no bidder's connection |
| [Cold commands in the rush](cold-commands.md) | a command reads once however slow the cluster is, and a laggard sheds its new clients |
| [What admission cannot mend](limits-of-admission.md) | why some limits of room and order stay |
| [Room](room.md) | a shard has one limit, shared out between validators and accounts |
| [Revisions](revisions.md) | a bid's changes are numbered, so that the latest stands |
| [Lines](lines.md) | a bid is a line, and one function says what stands |
| [Marks](marks.md) | the tally knows a bid by its mark, on whatever line |
| [The book of lines](book-of-lines.md) | how validators count deposits and room, and what becomes of an auction left open |
| [The entry's layout](entry-layout.md) | one layout serves a quantity, sets and links |
| [Clearing](clearing.md) | divisible lots in two passes, credit limits and sets |
| [Confidential results](confidential-results.md) | salted rows, one nameless curve, and who may read what |
| [The exchange's keys](exchange-keys.md) | rights go by the log's height, and nothing that a stolen key signs can put off its revocation |
| [Regulators and hosts](regulators-and-hosts.md) | tables from an export, one wrapper for encrypted keys, and a confined unit |
| [The daily calendar](daily-calendar.md) | each round does what the cluster and the folders lack, so nothing has to be remembered |
| [The standard documents](standard-documents.md) | a lot's name follows from its areas and time, so documents need nothing of the ledger |
| [Capacity changes](capacity-changes.md) | amendments go by when they were signed, and a curtailment brings its own proof of the charges |
| [Withdrawn lots](withdrawn-lots.md) | the exchange takes lots out, with the deadline of a bar |
| [Bars](bars.md) | a suspension or a revocation reaches open auctions |
| [Names and repeats](names-and-repeats.md) | a command's words name one listing |
| [The control log](control-log.md) | our own agreement, with locks, because it must run on 14 of 21 |
| [The finer rules](finer-rules.md) | what the manual leaves out of the protocol and the store, with the reasons |
| [The finer limits](finer-limits.md) | the bounds on hostile peers and clients, and the opening's waits, which the manual leaves out |
| [The finer rules of room](finer-room.md) | the exact shares of a shard, which the manual leaves out |
| [The exchange's orders](exchange-orders.md) | reads reflect confirmed orders, and validators hold a cancellation without a quorum |
| [The tally](tally.md) | pages are hashed before the amounts, and rows are stored after the result |
| [Refilling](refill.md) | a new disk opens each settled auction again |
| [One fetcher](one-fetcher.md) | one loop asks peers, and takes any verified reply however late |
| [Scaling out](scale-out.md) | what broke first with many shards, and why cuts are offered and not pushed |
| [A tree of shards](shard-tree.md) | what grew with the number of shards, and the tree that ended it |
| [The last receipts](last-receipts.md) | they come with the reports, from any validator |
| [Turns of orders](turns-of-orders.md) | orders have places and turns by key, and urgent ones rank by date |
| [One path for orders](one-path-for-orders.md) | a draft is sent as its command would be, proves its height, and is signed once |
| [Which offer is the newest](unstated-offers.md) | nothing is inferred from a file of lots that says too little |
| **The process** | |
| [Charging memory](charging-memory.md) | no request or reply is held uncounted |
| [Layers, timers and metrics in the core](core-layers.md) | packages that depend one way, one table of timers, and a meter that changes no replay |
| [The store](store.md) | RocksDB with blob files, behind one writer |
| [The write-ahead log](write-ahead-log.md) | a ring file of our own replaces RocksDB's log |
| [Flat storage](flat-storage.md) | a rush's batches are written once, and leave the heap |
| [Slabs](slabs.md) | the collector never copies a day's rows and entries |
| [One table of entries](one-table.md) | a slot, a key and a line are each looked up once |
| [Placements](placements.md) | shards and pins change by an order between auctions, and each auction names its own by a hash |
| [Spares](spares.md) | a process moves by its validator's signature, and peers register one start for each boot |
| [When a spare steps in](fencing.md) | fences, turns and vacancies, and how six spares once got in |
| [Restarts](restarts.md) | a start files its bids again, and keeps no checkpoint |
| [Archiving on a running validator](live-archiving.md) | the process lends its store to the command |
| [A lean tick](lean-tick.md) | where a tick's processor time goes, and what each change gained |
| [Where the time goes](where-the-time-goes.md) | the day on separate machines, phase by phase, beside its limit |
| [Fewer wakings and packets](thrift.md) | small messages ride on ticks; sweeps, one thread and slower waves lost |
| [Protocol versions](protocol-versions.md) | a hello offers a range, so that validators can upgrade one at a time |
| [Editions of the rules](editions.md) | how a running cluster changes its rules at one block, with no operator's step |
| [Around the tick](around-the-tick.md) | the sync, thread crossings, signatures, encoding and HTTP, each against its roofline |
| [The transport](transport.md) | Netty, with two links to each peer and an inbox for each validator |
| [Frames](frames.md) | the Java client's requests leave HTTP, and what a bid and a connection cost |
| [Strangers](strangers.md) | who gives way when a validator is full, and how reads yield to bids |
| [Ordinary hosts](ordinary-hosts.md) | addresses, native libraries, certificates, the metrics' port and early seals |
| [Workers](workers.md) | a pool for each priority |
| [JVM flags](jvm.md) | G1, and less inlining |
| [Warming up](warm-up.md) | practice auctions after each start |
| [Late practice](late-practice.md) | a process that starts in the rush practises the close on idle cores |
| [The layout](layout.md) | modules and packages, each with one job |
| **Clients** | |
| [One order](one-order.md) | a counter orders a folder's instructions, dates keep their starts, and a change stays with its bid |
| [Tied changes](tied-changes.md) | a change names its bid, and the tally finds that in a late book |
| [Traders' open cases](traders-open-cases.md) | the attempts and arguments for those that stay open |
| [Funds on totals](funds-on-totals.md) | funds are judged on totals, with and without each book in doubt |
| [Placing again](placing-again.md) | what `bid again` may copy from a cancelled listing |
| [No instruction without the time](no-instruction-without-the-time.md) | a command waits for the validators' time, and seals once |
| [Lines from the request](lines-from-the-request.md) | the request alone decides a bid's line |
| [The waiting desk](waiting-desk.md) | the desk waits in memory, in order, tied to what the page showed |
| [Dead connections](dead-connections.md) | a silent connection is replaced only if a new one to the same validator opens first |
| [The client's policy](client-policy.md) | a notice tells a dead validator from a slow cluster, and copies go in waves |
| [Outages](outages.md) | clients pace their bids after an outage |
| [Following a handover](following-handovers.md) | a client keeps the block that ended the old log, and asks for it only once refused |
| [Placing each bid once](trader-store.md) | a bid is known by its lot, amount and reference |
| [What a trader meant](what-a-trader-meant.md) | further bids, late retries, funds across auctions and old copies of a folder |
| [An account's own entries](own-entries.md) | an account asks a quorum for the entries that its folder lacks |
| [Roll calls](roll-calls.md) | one validator answers a trader, under signatures that it gathers for all its askers |
| [Direct instructions](direct-instructions.md) | one request and one reply, a date with no question, and what a cold command and a long history cost |
| [Quick interfaces for traders](trader-speed.md) | threads share writes and questions, and one call changes many bids |
| [The trader on lines](trader-on-lines.md) | the folder is keys, an outbox and a cache |
| [Reading lines](reading-lines.md) | one read gives an account its entries and the time |
| [Dating](dating.md) | an instruction without a read gets its date from a later one |
| [Stored instructions](stored-instructions.md) | every bid has its own mark, and an instruction follows only that |
| [The order of instructions](order-of-instructions.md) | every date lies inside its command, and overlapping commands cannot always be ordered |
| [A clean slate](clean-slate.md) | a postponement that changes a key or drops a lot voids its bids |
| [Sweeps and conditional changes](sweeps.md) | an entry says what it means to override, so its sender need not have read it |
| [Whole books](whole-books.md) | a book restates every row, and only its own call commits it |
| [One check at the end](end-check.md) | the one rule by which an instruction is done |
| [Python over the desk](python-over-the-desk.md) | a small package, with the sealing left to the Java process |
| [A trader's histories](histories.md) | transcripts that are played from three kinds of folder, and a name for each slip |
| [Unread columns](unread-columns.md) | a column that is not read must be marked, and no title is guessed at |
| [The desk on lines](desk-on-lines.md) | one way for every instruction, beside a script too |
| [A firm of several people](firm.md) | a book for one border as a set with no sweep; users, their tokens and the log |
| [A reader's own board](own-board.md) | the reader serves it, and asks a quorum |
| [Readers](readers.md) | one request and one certificate for all of a reader's lots |
| [The board and the desk](browser.md) | the bidding page runs on the trader's machine, and the bundles are committed |
| [What the desk knows](desk-truth.md) | how it notices a cancellation or a lost quorum, and when it believes a refusal |
| [The audit](audit.md) | it walks each lane beside the signed rows, to name a bid and not a batch |
| **Measuring** | |
| [The baseline](baseline.md) | 67b531d, the first commit that ran a whole day |
| [The figures before ticks](figures-before-ticks.md) | what releases 1.0.0 to 1.2.0 measured |
| [A thousand machines](thousand-machines.md) | the question, the layout, what would have spoilt the run, and how 500 machines missed the targets |
| [The load generator](load-generator.md) | it seals ahead, runs on ZGC, and reports its own lateness |
| [Checking in slices](checking-in-slices.md) | each load host checks its own accounts |
| [One machine](one-machine.md) | what limits 21 validators on 32 cores |
| [The simulator](simulator.md) | real cryptography, judged from outside, and tested with planted bugs |
| [The tests' methods](test-methods.md) | what a simulated day and a rehearsal do and check, exactly |
| [Checking lines](checking-lines.md) | how rehearsals and the simulator check lines, reads and bars |
| [What lines cost](cost-of-lines.md) | the standard day against 3.0.0, and reads in the rush |
| [What the fixes of 5.0.0 cost](cost-of-fixes.md) | the standard day, and a fifth of it, against 4.0.0 |
| [The last checks of 5.0.0](last-checks-of-5.md) | a recorded run against every promise, and the scripts of the bugs of 4.0.0 |
| [Full heaps and many days](full-heaps.md) | one account's flood, a full shard in eight auctions, and 420 days |
| [Two shards](two-shards.md) | the scripts for a thousand machines, tried on fifty |
| [The tail of the rush](the-tail.md) | four causes of slow bursts, and the guesses that lost |
| [Standbys and outlooks](standbys.md) | a stall for two ticks, fewer packets in a slow second, and starved survivors |
| [Datagrams](datagrams.md) | a census of a bid's packets, bids by UDP, late notices, and the load hosts that missed |
| [The rush on full cores](full-cores.md) | why 21 validators on one machine missed bids, and what is left |
| [Figures of 6.0.0](figures-of-6.md) | its real, bare and heavier days, beside 5.0.0 |
| [Figures of 4.0.0](figures-of-4.md) | its days, restarts and tally |
| [Figures before 4.0.0](figures-before-4.md) | the days of 1.2.0, 2.0.0 and 3.0.0 |
| [Figures of the parts before 4.0.0](figures-of-parts.md) | readers, the arithmetic, the audit, the board and single commands |
| [The standard day with links](standard-day-with-links.md) | less processor time than 3.0.0, and a worse rush on one machine |
| [Changed tests](changed-tests.md) | which tests lines removed or changed, and what was restored |
| [The test suite's time](test-suite-time.md) | how the tests are spread over the cores |
| [Contradictions](contradictions.md) | where the manuals of 4.0.0 disagreed, and how each was settled |
| [Old bugs' scripts](old-bug-scripts.md) | which still pass, which were adapted, and a real upgrade from 5.0.0 |
| [Traders' lives](traders-lives.md) | the first model test of a trader's life |
| **Checks, each by a model that wrote none of the code** | |
| [An oracle with no exceptions](oracle-with-no-exceptions.md) | the model of the new manual, what it says of 5.0.0, and what each round of the search found |
| [A trader's trial of 6.0.0](trader-trial-of-6.md) | what a model tester found through every interface, and two finds that stay as rules |
| [A trial of going live](trial-of-going-live.md) | keys, capacity changes, documents and the calendar, from the manual |
| [A week from the manual](trial-of-a-week.md) | the exchange, a firm and a regulator, and then placements, a spare and replaced machines |
| [A second reading of 6.0.0](second-reading-of-6.md) | the changed tests, and three arguments |
| [A reading of the speed work](reading-the-speed-work.md) | rolls, the close, direct instructions and the exchange's keys, with three finds |
| [A trial of direct instructions](trial-of-direct-instructions.md) | puts, reads and awards through every interface, and the record of real clients with puts |
| [The promises](promise-check.md) | the first check of the promises under faults |
| [The secrecy argument](secrecy-review.md) | the argument, read against the code |
| [The protocol of ticks](tick-review.md) | the safety of votes, acks and stamps |
| [The false answers of 1.2.0](false-answers-review.md) | whether their fixes hold |
| [Sets and nonces](sets-review.md) | the rules of sets, and the randomness of sealing |
| [The code](code-review.md) | the code, and changes to its tests |
| [The four users' jobs](users-trial.md) | each user's tasks, tried from the manual |
| [The promises of 4.0.0](promise-check-4.md) | an outside check under faults, which found two wrong answers |
| [The last outside check](final-check.md) | a small leak in confidential proofs, and a hole in allowances |
| [The figures of 4.0.0](final-figures.md) | three days of each release were planned, and did not run |
| [Market days from the manual](market-trial.md) | an outside check of prices, awards, charges and confidential results |
| [Trying to make a trader pay](making-a-trader-pay.md) | an outside hour with the traders' tools, which found 13 faults |
| [The trader's oracle](oracle.md) | generated histories on the real client in simulated time, and which known bugs they found |
| [A record of real clients](record-check-of-6.md) | the checker that stays in the project, and its first runs on a busy machine |
| **Designs that ticks and the client's policy replaced** | |
| [One-core shards](one-core-shards.md) | the roofline of a fortieth of the tenfold day, and what shortened its close |
| [Slow machines](slow-machines.md) | a shard that is behind slows its beat, and asks only spares that are quicker |
| [The rush](the-rush.md) | all lanes keep one beat, and a slow lane keeps its clients |
| [Rounds](rounds.md) | the beat quickens only near the close, and the cut gives the last batch its receipts |
| [The peak](the-peak.md) | clients ping less, and share work stops while rounds are slow |
| [The real day](real-day.md) | every account runs a `Trader`, and what that costs a load host |
| [The real day with seven silent](silent-validators.md) | why bids were missed and awards came late, and what was the rehearsal's own doing |
| [Overload](overload.md) | a noisy account waits behind itself, and a full validator refuses before it checks |
| [Hedging](hedging.md) | a ping tells a silent validator from a slow one |
