package gavel.client.ask;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Doubt;
import gavel.client.Futures;
import gavel.client.net.Call;
import gavel.client.net.Links;
import gavel.client.net.Reply;
import gavel.client.policy.ReadPace.Why;
import gavel.client.policy.Timer;
import gavel.client.policy.Trail;
import gavel.protocol.Move;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Urls;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.RollQuestion;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Puts one question to as few validators as will settle it. An answer that carries its own proof takes one validator.
 * Any other, a refusal included, takes the same word from 2q - n, which is more than may lie. Validators that hear no
 * quorum count only for what is {@link #lasting}, or {@link #despite} a doubt.
 */
public final class Inquiry<T> {
    /** How long a long poll stays with one validator, and so the longest that one which falls silent can delay a reader. */
    public static final Duration POLL = Duration.ofSeconds(4);

    public static final Duration PATIENCE = Duration.ofMillis(600);

    private static final Duration LONGEST = Duration.ofMillis(Limits.LONGEST_WAIT_MS + 5_000);

    /** Validators that disagree are usually a block of the log apart, and agree a moment later. */
    private static final int ROUNDS = 5;

    private static final int MISDIRECTED = 421;

    /**
     * A validator that says "not yet" is asked again in its turn, because a crowd that moved on at every poll would
     * spend the opening's processors on handshakes. It may be lying, so every so often one is dropped for another.
     */
    private static final int POLLS_PER_MOVE = 6;

    /** From then on each poll in vain adds another, so that an honest validator has one well within 30 s of the close. */
    private static final Duration RESULT_IS_LATE = Duration.ofSeconds(12);

    /** A crowd's polls take the opening's processors, so in a cluster that is too slow for proofs that begins as late as it can. */
    private static final Duration LATER_IF_SLOW = Duration.ofSeconds(6);

    /** A validator is kept while it shows that the auction had not ended so lately. The result is then not late until twice that. */
    private static final Duration PROOF_SERVES = Duration.ofSeconds(5);

    /** What a refusal claims. */
    private record Refusal(int status, String detail) {
        ClusterException explain() {
            return status == MISDIRECTED
                    ? new ClusterException.WrongShard(detail)
                    : new ClusterException(true, status == HttpURLConnection.HTTP_UNAUTHORIZED, detail);
        }

        ClusterException explainWithoutQuorum() {
            return new ClusterException(false, detail + ", as far as validators that hear no quorum know");
        }
    }

    private final Client client;
    private final int shard;
    private final Links links;
    private final int overlap;
    private final Call call;
    private final BiFunction<Integer, Reply, T> read;
    private final CompletableFuture<List<T>> result = new CompletableFuture<>();
    private final Trail trail = Trail.begin();
    private Function<T, ?> claim = _ -> true;
    private Optional<Predicate<T>> isProof = Optional.empty();
    private Predicate<List<T>> suffice = _ -> true;
    private Predicate<T> isLasting = _ -> false;
    private Optional<Doubt> doubt = Optional.empty();
    private int fewest;
    private boolean makingDo;
    private boolean polling;
    private boolean hasProof;
    private Optional<Digest> awaited = Optional.empty();
    private long startNs;
    private long lateFromNs = Long.MAX_VALUE;
    private int atOnce = 1;
    private Round round = new Round(0);
    private Timer timer = Timer.NONE;

    /** Present while the next requests wait for their turn. */
    private Optional<Timer> turn = Optional.empty();

    /** Whether that turn is to follow a pause. */
    private boolean wasBusy;

    private int pauses;
    private int failures;
    private int slowWaits;
    private int silences;
    private Optional<Integer> first = Optional.empty();
    private String trouble = "none answered in time";

    /** Each validator is asked at most once in a round, and counted only in that round. */
    private final class Round {
        final int number;
        final List<Integer> unasked = new ArrayList<>();
        final List<Integer> flying = new ArrayList<>();
        final Map<Object, List<T>> answers = new HashMap<>();

        /** Those of them whose validators hear a quorum. */
        final Map<Object, List<T>> current = new HashMap<>();

        final Map<Refusal, Integer> refusals = new HashMap<>();
        final Map<Refusal, Integer> refusalsWithoutQuorum = new HashMap<>();

        /** When it began, or last had an honest validator's reply arriving. */
        long freshNs = System.nanoTime();

        /** Those in flight whose replies are here and being checked. They are not overdue. */
        final Set<Integer> inHand = ConcurrentHashMap.newKeySet();

        /** Those in flight that owe a notice. */
        final Set<Integer> unnoticed = new HashSet<>();

        final Set<Integer> noticed = new HashSet<>();

        /** Those that are overdue for want of one. */
        final Set<Integer> silent = new HashSet<>();

        /** Those that have seen a poll through, and owe no notice. */
        final Set<Integer> waitedAt = new HashSet<>();

        /** Those that were known when it began. */
        List<Move> moves = List.of();

        int overdue;
        int heard;
        int withoutQuorum;
        int archived;
        int notYet;

        Round(int number) {
            this.number = number;
        }
    }

    /** @param read runs off the loop, and throws IllegalArgumentException at a reply that does not verify */
    public Inquiry(Client client, int shard, Call call, Function<Reply, T> read) {
        this(client, shard, call, (_, reply) -> read.apply(reply));
    }

    /** The same for a {@code read} that needs to know who answered. */
    public Inquiry(Client client, int shard, Call call, BiFunction<Integer, Reply, T> read) {
        this.client = client;
        this.shard = shard;
        this.links = client.links(shard);
        this.overlap = client.cluster().overlap();
        this.fewest = overlap;
        this.call = call;
        this.read = read;
    }

    /** The first answer that {@code read} passes. */
    public CompletableFuture<T> proven() {
        return provenOrAgreed(_ -> true);
    }

    /** The first answer that {@code isProof} passes, or else one that 2q - n validators give. */
    public CompletableFuture<T> provenOrAgreed(Predicate<T> isProof) {
        orProvenBy(isProof);
        return agreed();
    }

    /** Asks one validator first, and takes the first answer that {@code isProof} passes in place of an agreement. */
    public void orProvenBy(Predicate<T> isProof) {
        this.isProof = Optional.of(isProof);
    }

    /** Allows for long polls, and asks until there is an answer or a refusal, or the future is cancelled. */
    public Inquiry<T> patiently() {
        polling = true;
        return this;
    }

    /** The same for what comes with the result of an auction that closes then. A validator that sends no notice is not waited for. */
    public Inquiry<T> awaitingResult(Digest auction, long closeNs) {
        awaited = Optional.of(auction);
        lateFromNs = closeNs + RESULT_IS_LATE.toNanos();
        return patiently();
    }

    /** Asks this validator first, if that takes no handshake. */
    public Inquiry<T> beginningWith(int validator) {
        first = Optional.of(validator);
        return this;
    }

    /** Asks nobody for so long. */
    public Inquiry<T> after(Duration delay) {
        startNs = delay.toNanos();
        return this;
    }

    /** Asks further validators until the answers that agree also pass {@code suffice}, as any 2(2q - n) - 1 must. */
    public Inquiry<T> until(Predicate<List<T>> suffice) {
        this.suffice = suffice;
        return this;
    }

    /** Asks so many validators at once, and others until so many agree. */
    public Inquiry<T> ofAtLeast(int validators) {
        this.fewest = validators;
        return until(answers -> answers.size() >= validators);
    }

    /** Asks every validator at once, for an outage in which most may be silent. */
    public Inquiry<T> ofAll() {
        atOnce = client.cluster().size();
        return this;
    }

    /** Takes 2q - n answers that agree but do not suffice, once there is nobody left to ask. */
    public Inquiry<T> makingDo() {
        makingDo = true;
        return this;
    }

    /** Names the answers that no later order can make untrue. */
    public Inquiry<T> lasting(Predicate<T> isLasting) {
        this.isLasting = isLasting;
        return this;
    }

    /** With a doubt to raise, it takes the word of validators that hear no quorum once there is nobody else to ask. */
    public Inquiry<T> despite(Optional<Doubt> doubt) {
        this.doubt = doubt;
        return this;
    }

    /** Answers from at least 2q - n validators whose {@code claim}s are equal. */
    public CompletableFuture<List<T>> agreed(Function<T, ?> claim) {
        this.claim = claim;
        links.loop()
                .execute(startNs > 0 ? () -> timer = links.loop().after(startNs, this::nextRound) : this::nextRound);
        return result;
    }

    public CompletableFuture<T> agreed() {
        return Futures.map(agreed(Function.identity()), List::getFirst);
    }

    private void nextRound() {
        round = new Round(round.number + 1);
        round.moves = links.moves();
        round.unasked.addAll(links.preference());
        first.filter(links::isOpen).filter(round.unasked::remove).ifPresent(round.unasked::addFirst);
        advance(true);
    }

    private void advance(boolean hasTurn) {
        timer.cancel();
        if (hasTurn || result.isDone()) {
            turn.ifPresent(Timer::cancel);
            turn = Optional.empty();
        }
        if (result.isDone()) {
            trail.end(call.path(), PATIENCE.toMillis());
            return;
        }
        List<T> current = most(round.current);
        int agreeing = current.size();
        int refusing = round.refusals.values().stream().max(Integer::compare).orElse(0);
        int needed = agreeing < fewest ? fewest : 2 * overlap - 1;
        int wanted = isProof.isPresent() && round.heard <= 1 && agreeing == 0
                ? atOnce
                : Math.max(atOnce, needed - Math.max(agreeing, refusing));
        // Further copies would only share the line with these.
        int arriving = links.awaitHonestReplies(round.flying);
        if (arriving > 0) {
            round.freshNs = System.nanoTime();
            if (round.overdue > 0) {
                SlowLine.seen();
            }
        }
        while (round.flying.size() - round.overdue + arriving < wanted && !round.unasked.isEmpty()) {
            if (!hasTurn && !links.isClosed()) {
                awaitTurn();
                return;
            }
            ask(round, round.unasked.removeFirst());
        }
        boolean stale = System.nanoTime() - round.freshNs > LONGEST.toNanos();
        boolean hopeless = round.unasked.isEmpty()
                && (round.flying.size() == 0 || (stale && round.overdue == round.flying.size()));
        // Without a quorum too few may be up for any answers to suffice, and the caller is told so.
        boolean allHeard = round.unasked.isEmpty() && round.overdue == round.flying.size();
        boolean takesDoubt = allHeard && doubt.isPresent();
        Optional<Refusal> unsure = round.refusalsWithoutQuorum.entrySet().stream()
                .filter(said -> said.getValue() >= overlap)
                .map(Map.Entry::getKey)
                .findAny();
        if (allHeard && makingDo && agreeing >= overlap) {
            result.complete(List.copyOf(current));
        } else if (takesDoubt && round.withoutQuorum > 0 && most(round.answers).size() >= overlap) {
            doubt.orElseThrow().raise();
            result.complete(List.copyOf(most(round.answers)));
        } else if ((takesDoubt || hopeless) && unsure.isPresent()) {
            result.completeExceptionally(unsure.get().explainWithoutQuorum());
        } else if (hopeless && !links.isClosed() && round.number < ROUNDS && !round.moves.equals(links.moves())) {
            // Some were asked at addresses that they have left.
            nextRound();
        } else if (hopeless && (round.archived >= overlap || isTakenAway(client, shard, round.heard))) {
            result.completeExceptionally(new ClusterException.Archived());
        } else if (links.isClosed()
                || (hopeless
                        && !polling
                        && (round.heard - round.withoutQuorum < overlap || stale || round.number == ROUNDS))) {
            result.completeExceptionally(new ClusterException(false, failure()));
        } else if (hopeless) {
            timer = links.reads().further(Why.AGAIN, countPause(), this::nextRound);
        } else {
            timer = polling ? links.loop().after(POLL.toNanos(), this::awaitAnswers) : patience();
        }
    }

    private void awaitAnswers() {
        timer = patience();
    }

    private Timer patience() {
        return links.reads().further(Why.SLOW, polling ? 0 : slowWaits, () -> {
            slowWaits++;
            round.overdue = round.flying.size() - round.inHand.size();
            widenIfLate();
            advance(true);
        });
    }

    private void awaitTurn() {
        if (turn.isEmpty()) {
            turn = Optional.of(
                    links.reads().further(wasBusy ? Why.AGAIN : Why.ENDED, wasBusy ? countPause() : 0, () -> {
                        wasBusy = false;
                        advance(true);
                    }));
        }
    }

    /** An order that races a close must find the quorum as soon as it is back, so its pauses do not grow. */
    private int countPause() {
        return polling && awaited.isEmpty() ? 0 : pauses++;
    }

    /** Whether an order has removed a shard that does not answer. Its auctions were archived first, and its processes need not run. */
    public static boolean isTakenAway(Client client, int shard, int heard) {
        return shard >= client.cluster().shards() && heard < client.cluster().overlap();
    }

    private void widenIfLate() {
        if (links.wallNs() - (hasProof || !links.routes().isSlow() ? 0 : LATER_IF_SLOW.toNanos()) >= lateFromNs) {
            atOnce = Math.min(atOnce + 1, expendable() + 1);
        }
    }

    private int expendable() {
        return client.cluster().size() - client.cluster().quorum();
    }

    private void ask(Round asked, int validator) {
        asked.flying.add(validator);
        trail.note(links.routes().isSlow() ? "askWhileSlow" : "ask", validator);
        if (awaited.isPresent() && !asked.waitedAt.contains(validator)) {
            awaitNotice(asked, validator);
        }
        AtomicReference<byte[]> notice = new AtomicReference<>(new byte[0]);
        var _ = links.to(validator)
                .call(call, body -> {
                    notice.set(body);
                    trail.note("notice", validator);
                    asked.unnoticed.remove(validator);
                    asked.noticed.add(validator);
                    // It was only slow, and two polls would both be renewed.
                    asked.overdue -= asked.silent.remove(validator) && asked.overdue > 0 ? 1 : 0;
                })
                .whenComplete((_, _) -> asked.inHand.add(validator))
                .thenApplyAsync(reply -> weigh(asked, validator, reply, notice.get()))
                .exceptionally(error -> () -> {
                    trouble = "validator " + validator + ": "
                            + Futures.cause(error).getMessage();
                    // All traders wait for a result at once, and would dial a cluster that is down without a pause.
                    wasBusy |= awaited.isPresent() && ++failures > expendable();
                })
                .thenAcceptAsync(
                        count -> {
                            trail.note("ended", validator);
                            count.run();
                            asked.flying.remove(Integer.valueOf(validator));
                            asked.inHand.remove(validator);
                            asked.unnoticed.remove(validator);
                            asked.noticed.remove(validator);
                            asked.silent.remove(validator);
                            asked.overdue = Math.min(asked.overdue, asked.flying.size());
                            if (asked.equals(round)) {
                                advance(false);
                            }
                        },
                        links.loop());
    }

    /**
     * It goes on listening to a silent one, which may only be busy, and asks no more once any has given notice. A slow cluster is
     * no excuse, since silent validators are what makes it slow. But a crowd's handshakes would take the opening's processors.
     */
    private void awaitNotice(Round asked, int validator) {
        asked.unnoticed.add(validator);
        boolean wouldDial =
                links.isOpen(validator) && asked.unasked.stream().limit(1).noneMatch(links::isOpen);
        int earlier = wouldDial ? Math.max(silences, Why.NO_NOTICE.steadyTries) : silences;
        var _ = links.reads().further(Why.NO_NOTICE, earlier, () -> {
            if (asked.unnoticed.remove(validator)
                    && asked.equals(round)
                    && asked.overdue < expendable()
                    && asked.noticed.isEmpty()) {
                silences = earlier + 1;
                asked.silent.add(validator);
                asked.overdue = Math.min(asked.overdue + 1, asked.flying.size());
                advance(true);
            }
        });
    }

    /** The time at which the auction had not ended, if the notice proves any. */
    private OptionalLong unendedNs(byte[] notice) {
        if (awaited.isEmpty() || notice.length == 0) {
            return OptionalLong.empty();
        }
        Extract extract = Wire.decode(Extract.class, notice);
        boolean proves =
                extract.schedule().auctions().stream().anyMatch(it -> it.id().equals(awaited.get()) && !it.hasEnded())
                        && extract.statement(RollQuestion.SHARED)
                                .filter(statement -> client.certificates()
                                        .verify(shard, statement, extract.certificate())
                                        .join())
                                .isPresent();
        return proves ? OptionalLong.of(extract.certificate().stampNs(client.cluster())) : OptionalLong.empty();
    }

    private void onNotYet(Round asked, int validator, OptionalLong unendedNs) {
        asked.waitedAt.add(validator);
        if (unendedNs.isPresent() && links.wallNs() - unendedNs.getAsLong() < PROOF_SERVES.toNanos()) {
            lateFromNs = Math.max(lateFromNs, unendedNs.getAsLong() + 2 * PROOF_SERVES.toNanos());
            atOnce = 1;
            hasProof = true;
            asked.unasked.addFirst(validator);
            return;
        }
        widenIfLate();
        if (++asked.notYet % POLLS_PER_MOVE != 0) {
            asked.unasked.add(Math.min(links.standing() - 1, asked.unasked.size()), validator);
        }
    }

    /** Does the costly part here, and returns what the loop must then do. */
    private Runnable weigh(Round asked, int validator, Reply reply, byte[] notice) {
        if (polling && reply.isNotYet()) {
            OptionalLong unendedNs = unendedNs(notice);
            return () -> onNotYet(asked, validator, unendedNs);
        }
        if (reply.status() == Urls.ARCHIVED_STATUS) {
            // Each administrator archives on its own, so this is no refusal until all have been asked.
            return () -> {
                asked.archived++;
                trouble = reply.problem();
            };
        }
        if (reply.isBusy() && !reply.withoutQuorum()) {
            return () -> {
                trouble = "validator " + validator + ": " + reply.problem();
                wasBusy = true;
            };
        }
        if (reply.blamesRequest()) {
            Refusal refusal = new Refusal(reply.status(), reply.problem());
            return () -> {
                asked.heard++;
                trouble = refusal.detail();
                if (reply.withoutQuorum()) {
                    asked.withoutQuorum++;
                    asked.refusalsWithoutQuorum.merge(refusal, 1, Integer::sum);
                } else if (asked.refusals.merge(refusal, 1, Integer::sum) == overlap) {
                    result.completeExceptionally(refusal.explain());
                }
            };
        }
        T answer = read.apply(validator, reply);
        if (isProof.filter(proof -> proof.test(answer)).isPresent()) {
            return () -> result.complete(List.of(answer));
        }
        Object claimed = claim.apply(answer);
        boolean mayBeOutOfDate = reply.withoutQuorum() && !isLasting.test(answer);
        return () -> {
            asked.heard++;
            asked.answers.computeIfAbsent(claimed, _ -> new ArrayList<>()).add(answer);
            if (mayBeOutOfDate) {
                asked.withoutQuorum++;
            } else {
                List<T> alike = asked.current.computeIfAbsent(claimed, _ -> new ArrayList<>());
                alike.add(answer);
                if (alike.size() >= overlap && suffice.test(alike)) {
                    result.complete(List.copyOf(alike));
                }
            }
        };
    }

    private List<T> most(Map<Object, List<T>> answers) {
        return answers.values().stream()
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }

    private String failure() {
        if (round.withoutQuorum > 0 && round.heard - round.withoutQuorum < overlap) {
            return "%d validators must answer, and of the %d that did, %d hear no quorum"
                    .formatted(overlap, round.heard, round.withoutQuorum);
        }
        if (isProof.isPresent() && round.answers.isEmpty()) {
            return "no validator gave an answer that verifies (" + trouble + ")";
        }
        return round.heard < overlap
                ? "%d validators must answer, and %d did (%s)".formatted(overlap, round.heard, trouble)
                : "no %d validators gave the same answer".formatted(overlap);
    }
}
