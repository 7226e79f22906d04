package gavel.core.host;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import java.time.Duration;

/**
 * Every wait and period of the core. They are tuned for validators 20 ms apart, which then tick about every 17 ms.
 *
 * <p>{@code TimerTest} states how they must relate, so run it after changing one. It also copies those that
 * users can observe to docs/limits.md, with their comments.
 */
public enum Timer {

    // Ticks

    /** The least time between two ticks. */
    TICK_SPACING(ofMillis(8)),
    /** A slow machine spaces its ticks up to this far apart, so that they take about a third of it. */
    LONGEST_TICK_SPACING(ofMillis(48)),
    /** A tick's wait for a quorum's ticks, which may have nothing to say. */
    TICK_PATIENCE(ofMillis(30)),
    /** Its further wait for the slowest peers. */
    TICK_GATHERING(ofMillis(2)),
    /** Until so long before the close, an owner proposes only in every third tick. */
    WAVES_END(ofSeconds(10)),
    /** The longest wait for the clock to reach an aim. By then the batch's record will have come. */
    AIM_WAIT(ofMillis(30)),
    /**
     * How far past the vote clock's floor an aim is acked. A recovering process takes that much on a peer's bare word,
     * so every validator must have the same.
     */
    AIM_PAST_FLOOR(ofMillis(100)),
    /**
     * An owner asks for votes again after three of its usual rounds. A round counts as at least this, and at most
     * eight times this.
     */
    VOTES_ROUND(ofMillis(25)),
    /** Between the rounds of an auction's slow work beside the ticks. */
    AUCTION_ROUND(ofMillis(100)),

    // Rolls

    /** Traders' questions share one roll call in this time. */
    ROLL_PERIOD(ofMillis(150)),
    /** So do the pushes to those that watch. */
    ROLL_PUSH_PERIOD(ofMillis(250)),
    /** From the call for a push until its caller's tips have passed those that the signers noted. */
    ROLL_LEAD(ofMillis(50)),
    /** Between a signer's looks at whether it holds all that a call needs. */
    ROLL_LOOK(ofMillis(10)),
    /** When a caller asks again, unless a quorum has answered sooner. */
    ROLL_ROUND(ofMillis(500)),
    /** When a roll call is given up. No push is signed by a clock that is further behind the caller's. */
    ROLL_LIFE(ofSeconds(3)),

    // Admission

    /** A lane takes no entry that came so long after the front of the shard's queues, and passes on those that came twice as long before it. */
    QUEUE_LEAD(ofMillis(200)),
    /** How long an entry that was passed on has to show in a lane. */
    BATCH_WAIT(ofSeconds(2)),
    /** Between checks for all the senders whose entries were mostly checked in vain. */
    SUSPECT_CHECK(ofMillis(2)),
    /** When a refusal that is about the validator tells the client to try again. */
    RETRY_HINT(ofMillis(100)),
    /**
     * Refusals that need a quorum's word share one question in this time, since a question costs as many packets as a
     * tick.
     */
    REFUSAL_PERIOD(ofMillis(200)),
    /** How long such a refusal may keep back the receipts in its request, before it becomes {@code busy}. */
    REFUSAL_BESIDE_RECEIPTS(ofMillis(100)),

    /** Between two slices of the work that sweeps and commits leave in the book. It is several times as long as a slice. */
    BETWEEN_WALKS(ofMillis(1)),

    /** Heartbeats take about so long, so peers' clocks seem that far behind. */
    CLOCK_SEEMS_BEHIND(ofMillis(50)),

    // Receipts

    /**
     * The usual wait for a receipt, until this lane has shown one. A lane's owner that has been silent for so long is
     * not waited for.
     */
    FIRST_GUESS(ofMillis(80)),
    /** Between looks at the clients that wait. */
    RECEIPT_LOOK(ofMillis(10)),
    /** A look that comes this late shows that the process itself has stood still. */
    PAUSE(ofMillis(100)),
    /**
     * When a waiting client is told again, unless the first notice has told of a longer wait. A client 20 ms away hears it before it
     * would send copies.
     */
    FURTHER_NOTICE(ofMillis(100)),
    /** It is told again whenever its wait has doubled, up to the first notice after this. No word buys more than a second. */
    LAST_NOTICE(ofMillis(400)),
    /** Once a receipt has taken this long, share work near the close stops and fewer signatures are checked at once. */
    STRAIN(ofMillis(200)),
    /** A process leaves its clients to its peers for so long after they last said that it holds them up. */
    RELIEF(ofMillis(400)),
    /** A lane whose trouble is its own leaves new entries in its queue once it has waited so long for a certificate. */
    STALL(ofMillis(600)),

    /** Any other goes on for so long. */
    LONGEST_FLIGHT(ofSeconds(3)),

    /** A client's longest wait during bidding, before it is answered {@code Pending}. Waiting for a turn in an overload does not count. */
    RECEIPT_WAIT(ofSeconds(5)),
    /** The same after the close, when its answer needs the cut. */
    CUT_WAIT(ofSeconds(8)),
    /** Between looks at the questions that wait for the cut, or for the book. */
    LOOKUP_LOOK(ofMillis(20)),
    /** Judgements that need every entry with a receipt share one question to the peers in this time. */
    BOOK_PERIOD(ofMillis(100)),
    /** When that question is repeated. */
    BOOK_ASK_AGAIN(ofMillis(300)),
    /** When they are given up. It is long enough to find the last batches of an owner that has died. */
    BOOK_WAIT(ofSeconds(3)),

    // Signatures and repair

    /** The least time between two messages that vouch for signatures. */
    VOUCH_PERIOD(ofMillis(80)),
    /** While such messages are this frequent, it is worth waiting for the next. */
    VOUCH_RUSH(ofMillis(350)),
    /** The wait for a lane's checkers, before the next in line checks the signatures itself. Each further one waits half as long more. */
    VOUCH_WAIT(ofMillis(500)),
    /** How long it goes on doing so after it has waited in vain. */
    VOUCH_DISTRUST(ofSeconds(3)),
    /** Between the questions of a process that is far behind with its checks. */
    VOUCH_ASK_AGAIN(ofMillis(500)),
    /** From so long before the close, a process with full cores leaves these checks for afterwards while its receipts are slow. */
    CHECKS_YIELD(ofSeconds(2)),
    /** Between comparisons of the lanes' tips with the peers. */
    COMPARE_TIPS(ofMillis(300)),
    /** Between searches for lanes that have stopped with no record. */
    SWEEP(ofSeconds(1)),
    /** The wait for a batch, before another peer is asked. */
    BATCH_FETCH(ofMillis(250)),
    /** How long peers have to show that a batch is not owed, so that liars cannot plant spare ones on their word. */
    DOUBT(ofSeconds(2)),

    // Peers

    /** Between heartbeats. At rest it is four times as long. */
    HEARTBEAT(ofMillis(250)),
    /** The silence after which a peer is passed over. Far from any close it is four times as long. */
    SILENCE(ofMillis(800)),
    /** A process rests while no close is this near and no peer is recovering. */
    REST_UNTIL_CLOSE(ofMinutes(10)),
    /** The silence after which a peer's link no longer counts as merely full. A full link delays heartbeats too. */
    CONGESTED_SILENCE(ofSeconds(3)),
    /** No peer is believed to be further behind with its share work. */
    LONGEST_BACKLOG(ofMinutes(60)),
    /** A peer may be so far ahead of its rate of signatures, and one message more. */
    ALLOWANCE_AHEAD(ofSeconds(2)),
    /** How long none of a peer's signatures is checked after a forged one. */
    AFTER_A_FORGERY(ofSeconds(1)),

    // The close

    /** So long before the close, a round sets an alarm for its very moment. */
    CLOSE_ALARM(ofMillis(250)),
    /** Between repeats of a report, at first, until there is an attested cut. */
    REPORT_AGAIN(ofMillis(400)),
    /**
     * Between answers after the seal. Without it, a stream of questions could use up this process's allowance at every
     * peer.
     */
    BETWEEN_SETTLES(ofMillis(4)),
    /**
     * A seal this long before the close shows a wrong clock. Sound ones, and the heartbeats that tell of them, are
     * closer together.
     */
    SEALED_EARLY(ofSeconds(2)),
    /** How long a settled auction stays in memory, for slower peers and to finish its own revealed set. */
    LINGER(ofSeconds(10)),

    /** Between a process's inquiries about late entries. */
    EXCLUSION_ROUND(ofMillis(50)),
    /** How long late entries wait for the peers' signatures. Their clients then ask others themselves. */
    EXCLUSION_WAIT(ofMillis(400)),

    // Opening and tally

    /** How long after the result traders wait here for the signed winners, before they read the whole result instead. */
    AWARDS_WAIT(ofSeconds(3)),
    /** Between the rounds in which an opening looks for work that is due. */
    OPENING_ROUND(ofMillis(20)),
    /** Between the jobs that look for heads during bidding. Each ends with a copy of a bit for every entry. */
    BETWEEN_FILINGS(ofMillis(100)),
    /** The same in the last seconds, when every head that is found late is work for after the close. */
    BETWEEN_LAST_FILINGS(ofMillis(25)),
    /** A chunk that is whole so near the close does not wait for links. */
    LAST_BIDS(ofSeconds(1)),
    /** How often a quiet process looks for the chunks that have waited long enough for links. */
    LINK_WAIT(ofSeconds(1)),
    /** So near the close the rush leaves few idle cores, and the morning's chunks should have their shares. */
    FULL_CORES(ofSeconds(12)),
    /** So near the close a slow receipt is a lost bid, and share work gets only the time that receipts leave. */
    LAST_SECONDS(ofSeconds(5)),
    /**
     * The least that a lane's last bids are left for more to join them. A busy lane fills a chunk sooner, and a whole chunk
     * costs less than its pieces.
     */
    LANE_END(ofMillis(200)),
    /** A chunk that is found so long after its last bid most likely has a combination elsewhere. */
    COMBINED_AFTER(ofSeconds(2)),
    /** The wait for a combination, before another peer is asked. */
    COMBINATION_FETCH(ofMillis(250)),
    /** One validator's turn at combining a chunk, before the next starts too. */
    TURN(ofMillis(250)),
    /** The turn before the cut, when nobody is waiting. */
    EARLY_TURN(ofSeconds(2)),
    /** The turn on a starved machine. */
    LONGEST_TURN(ofSeconds(5)),
    /** How long the turns may stand still while every quorum has a backlog, which liars can feign. */
    LONGEST_TURN_PAUSE(ofSeconds(12)),
    /** A turn at computing keys. It is short, since that takes no round trip. */
    KEYS_TURN(ofMillis(100)),
    /** The longest that a {@link Backoff} or an opener waits before it sends again. */
    LONGEST_RETRY(ofSeconds(2)),
    /** A queue of share work this short keeps the workers fed, and is no backlog. */
    SHORT_QUEUE(ofMillis(150)),
    /** So much more backlog than the others' is worth moving work that has been given out. */
    OVERLOAD(ofMillis(200)),
    /** How long an opener passes over a validator that was slow. */
    SLOW_FOR(ofSeconds(4)),
    /** The wait for a chunk's witnesses. By then anyone who lacks the amounts has computed them. */
    WITNESS_WAIT(ofSeconds(10)),
    /**
     * From so long after the close, a process that is short of memory helps to open. A full shard is unlocked by then,
     * and as long is left for the result.
     */
    OPENING_OVERDUE(ofSeconds(15)),
    /** A validator that has held up receipts so lately is likely to hold up the shares too. */
    LAG_AT_A_CLOSE(ofSeconds(10)),
    /** Between repeats of a tally's messages. */
    TALLY_RETRY(ofMillis(200)),
    /** The wait for a tally, a result or a page of rows, before another peer is asked. */
    RESULT_FETCH(ofSeconds(1)),

    // The control log

    /** Between the rounds in which the log looks for work that is due. */
    LOG_ROUND(ofMillis(100)),
    /** Between repeats of a small message, and a command's wait before it goes to every validator. */
    LOG_RESEND(ofMillis(300)),
    /**
     * What a live leader gets to commit a waiting command, with 250 ms more for each megabyte. It doubles after n
     * views with no commit.
     */
    LEADER_WAIT(ofMillis(1500)),
    /**
     * What a new leader gives its live peers to tell it their locks. When hurried, it is a quarter of a leader's wait.
     */
    LOCKS_WAIT(ofMillis(200)),
    /**
     * The log is hurried from so long before a close, which is just enough to replace a silent leader. Its probes cost
     * as many packets as ticks.
     */
    HURRY_BEFORE_CLOSE(ofMillis(300)),
    /** It stays hurried for so long after the close, and while a cut or a hold waits. */
    HURRY_AFTER_CLOSE(ofMillis(500)),
    /** Between its rounds when hurried. */
    HURRIED_ROUND(ofMillis(10)),
    /**
     * When hurried, a leader gets four round trips and this, for signatures and the collector, if that is less than
     * usual. It doubles after 2q-n views with no commit.
     */
    HURRIED_MARGIN(ofMillis(80)),
    /**
     * When hurried, peers are probed every three round trips, but at most this often, and at least with each resend.
     */
    PROBE_PERIOD(ofMillis(50)),
    /**
     * A leader that takes this much more than two round trips to answer is passed over. It is more than a pause of the
     * collector.
     */
    PROBE_LATE(ofMillis(100)),
    /** Reads that need the latest ledger share one question to the first shard in this time. */
    READ_PERIOD(ofMillis(40)),
    /**
     * With no quorum in reach, a read gets the ledger as it is here after this wait. By then a client has asked
     * others, who may reach one.
     */
    READ_WITHOUT_QUORUM(ofSeconds(1)),
    /** The longest wait for the latest ledger, of a read or a refusal. */
    READ_WAIT(ofSeconds(5)),
    /** The wait for a large command, before another peer is asked. */
    COMMAND_FETCH(ofMillis(200)),
    /** The same for old blocks, a listing or a page of a snapshot. */
    HISTORY_FETCH(ofSeconds(1)),
    /** How long a process that is behind may get offers of snapshots, and no block, before it jumps to one. */
    STRANDED(ofSeconds(3)),
    /**
     * Nothing tells whether a process of another shard is alive, so a dead one is asked for ever, but only this often.
     */
    ACROSS_SHARDS(ofSeconds(1)),
    /** How far ahead an order may be dated, unless the root signs it. The ledger forgets orders by their dates, and then takes no earlier one. */
    ORDER_AHEAD(ofSeconds(60)),

    /** How long after a close an order that voids bids there may first be seen. Its date is only the exchange's word. */
    ORDER_AFTER_CLOSE(ofSeconds(10)),
    /**
     * How long a peer that sent false work is ignored. Such work then takes a thousandth of a worker, and a repaired
     * peer is soon heard.
     */
    FALSE_WORK(ofSeconds(5)),

    // Recovery and refilling

    /** A spare fetches no settled auction from so long before a close until its settlement, for twice as long at most. */
    SPARE_PUTS_THE_PAST_OFF(Duration.ofMinutes(2)),

    /** Between the questions of a process that has just started. */
    RECOVERY_ASK_AGAIN(ofMillis(250)),
    /** How long the refill of a settled auction may make no progress, before the next one gets a turn. */
    REFILL_WAIT(ofSeconds(10)),
    /** The same while a peer that is heard may have it, since a slow link looks like a liar that gives nothing. */
    HOPEFUL_REFILL_WAIT(ofMinutes(5)),
    /**
     * How long a refilled auction's memory still counts as taken, since the timers of its stopped parts hold on to it.
     */
    REFILL_LINGER(ofMillis(600)),
    /** Between questions about a cancelled auction's batches, while the refill waits for them. */
    CANCELLED_ASK_AGAIN(ofSeconds(1)),
    /** The same once it no longer does. */
    CANCELLED_ASK_LATER(ofSeconds(10)),
    /** How long the other peers have, once q-1 have answered and it is not enough. */
    CANCELLED_WAIT(ofSeconds(30)),
    /** When batches that nobody gave are asked for again. */
    CANCELLED_FETCH_AGAIN(ofMinutes(10));

    private final Duration duration;
    private final long ns;

    Timer(Duration duration) {
        this.duration = duration;
        this.ns = duration.toNanos();
    }

    public Duration duration() {
        return duration;
    }

    public long ns() {
        return ns;
    }

    public int ms() {
        return Math.toIntExact(duration.toMillis());
    }

    /** This wait as a count of steps, for one that a pause of the process must not use up. */
    public int inStepsOf(Timer step) {
        return Math.toIntExact(ns / step.ns);
    }
}
