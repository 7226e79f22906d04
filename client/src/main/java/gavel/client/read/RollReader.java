package gavel.client.read;

import gavel.client.Client;
import gavel.client.Reader;
import gavel.client.ask.Inquiry;
import gavel.client.clock.ClockReading.Sample;
import gavel.client.clock.Moment;
import gavel.client.net.Call;
import gavel.client.net.Identity;
import gavel.client.net.Link;
import gavel.client.net.Links;
import gavel.client.net.Reply;
import gavel.client.policy.ReadPace.Why;
import gavel.client.policy.Timer;
import gavel.client.policy.Trail;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Stage;
import gavel.protocol.roll.Cursor;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.Hush;
import gavel.protocol.roll.RollQuestion;
import gavel.protocol.roll.Schedule;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gets an {@link Extract} from one validator, which gives the time, the auctions and an account's view under a quorum's signatures. It
 * asks more only if that one is silent or false, and fewer the slower they are. What it cannot get is left to the reads that ask a quorum themselves, which also
 * explain a refusal or an outage. Thread-safe.
 */
public final class RollReader {
    /** When it gives up, once some validator has said that it cannot make a roll. */
    private static final Duration LONGEST_IN_AN_OUTAGE = Duration.ofSeconds(3);

    private static final Duration LONGEST = Duration.ofSeconds(9);

    /** While the whole cluster is short of time before a close, a crowd that turned to quorums would keep it so. */
    private static final Duration LONGEST_IN_A_RUSH = Duration.ofSeconds(25);

    /** After that it asks nobody for twice as long as it has tried, and at least this, or every read in an outage would wait twice. */
    private static final Duration REST = Duration.ofSeconds(5);

    private static final SecureRandom RANDOM = new SecureRandom();

    /** An account, one of its keys, and how far its entries are known. */
    public record Holder(String account, SigningKey key, List<Cursor> known, int mostEntries) {}

    /** An extract that has verified. */
    public record Answer(RollQuestion question, Moment asked, Extract extract) {}

    private final Client client;
    private final Cluster cluster;
    private volatile long restUntilNs = System.nanoTime();

    private volatile List<AuctionInfo> open = List.of();
    private volatile List<AuctionInfo> unsettled = List.of();

    public RollReader(Client client) {
        this.client = client;
        this.cluster = client.cluster();
    }

    /** The schedule as of some moment after this call. The clock has a quorum's reading by then. The future does not fail. */
    public CompletableFuture<Optional<Schedule>> schedule() {
        return new Asking(0, Optional.empty())
                .start()
                .thenCompose(answer -> placementIn(answer.map(Answer::extract))
                        .thenApply(_ -> answer.map(it -> it.extract().schedule())));
    }

    /** The open auctions of the latest extract that had any. */
    public List<AuctionInfo> lastSeen() {
        return open;
    }

    /** Takes what a folder has heard of the auctions, so that a first question knows whether a close is near. */
    public void expect(List<AuctionInfo> known) {
        List<AuctionInfo> unended = known.stream().filter(it -> !it.hasEnded()).toList();
        unsettled = unsettled.isEmpty() ? unended : unsettled;
    }

    /** An extract from after this call, with all that the key may read. */
    public CompletableFuture<Optional<Answer>> read(Holder holder) {
        int shard = client.cluster().shardOf(holder.account());
        return new Asking(shard, Optional.of(holder))
                .start()
                .thenCompose(answer -> placementIn(answer.map(Answer::extract)).thenCompose(placed -> {
                    if (placed.shardOf(holder.account()) == shard) {
                        return CompletableFuture.completedFuture(answer);
                    }
                    restUntilNs = System.nanoTime();
                    return read(holder);
                }));
    }

    /** The latest that is known once it has fetched this extract's. It does not fail. */
    CompletableFuture<Cluster> placementIn(Optional<Extract> extract) {
        return client.placements()
                .named(extract.flatMap(it -> it.schedule().placement()))
                .handle((_, _) -> client.cluster());
    }

    RollQuestion question(int validator, Optional<Holder> holder) {
        byte[] bytes = new byte[Digest.SIZE];
        RANDOM.nextBytes(bytes);
        Digest nonce = Digest.fromBytes(bytes);
        return holder.map(it -> RollQuestion.sign(cluster, validator, nonce, it.key(), it.known(), it.mostEntries()))
                .orElseGet(() -> RollQuestion.anonymous(nonce));
    }

    /** Fails unless the reply is an extract for the question. It works off the loop. */
    CompletableFuture<Extract> verify(int shard, RollQuestion question, Reply reply) {
        Extract extract = reply.as(Extract.class);
        Optional<Digest> statement = extract.statement(question);
        return client.certificates()
                .verify(shard, Reader.verified(statement, statement.isPresent()).orElseThrow(), extract.certificate())
                .thenApplyAsync(sound -> Reader.verified(extract, sound));
    }

    /** Each honest signer has read its clock since the question was made. */
    void takeTime(Extract extract, Moment asked, long answeredNs) {
        List<AuctionInfo> seen = extract.schedule().auctions().stream()
                .filter(it -> it.stage() == Stage.OPEN)
                .toList();
        open = seen.isEmpty() ? open : seen;
        unsettled = extract.schedule().auctions().stream()
                .filter(it -> !it.hasEnded())
                .toList();
        var _ = client.clock()
                .take(
                        extract.certificate().votes().stream()
                                .map(vote ->
                                        new Sample(vote.validator(), vote.timeNs(), asked.stopwatchNs(), answeredNs))
                                .toList(),
                        asked);
    }

    /** The question has proved the account on its own connection. */
    void identify(int shard, int validator, Holder holder) {
        Links links = client.links(shard);
        links.loop().execute(() -> links.identify(new Identity(cluster, holder.account(), holder.key()), validator));
    }

    /** It belongs to the loop. */
    private final class Asking {
        private final int shard;
        private final Optional<Holder> holder;
        private final Links links;
        private final CompletableFuture<Optional<Answer>> result = new CompletableFuture<>();
        private final long beganNs = System.nanoTime();
        private final Trail trail = Trail.begin();

        /** If a quorum works, one of so many is in it. */
        private final int most = cluster.size() - cluster.quorum() + 1;

        private final Set<Integer> chosen = new HashSet<>();
        private final List<Integer> asked = new ArrayList<>();

        /** Those whose dialling has ended, either way, and that have not been asked. */
        private final Queue<Link> ready = new ArrayDeque<>();

        /** Those whose calls have come to nothing. They are asked again once all have had a turn, since one may never answer. */
        private final Queue<Integer> again = new ArrayDeque<>(0);

        private int dialling;

        /** How many more it is to ask. It asks only the first that open, so a further dial adds nothing to the roll calls. */
        private int wanted;

        private final Map<Why, Integer> tries = new EnumMap<>(Why.class);

        /** Those that are in no position to make a roll, or lie. A busy one is not among them. */
        private final Set<Integer> failed = new HashSet<>(0);

        private boolean isSlow;
        private Timer timer = Timer.NONE;

        Asking(int shard, Optional<Holder> holder) {
            this.shard = shard;
            this.holder = holder;
            this.links = client.links(shard);
        }

        CompletableFuture<Optional<Answer>> start() {
            if (beganNs - restUntilNs < 0) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            links.loop().execute(this::widen);
            return result;
        }

        private void widen() {
            if (!isOver()) {
                if (dialling + ready.size() > wanted || dial()) {
                    wanted++;
                }
                askTheReady();
            }
        }

        private boolean isOver() {
            long triedNs = System.nanoTime() - beganNs;
            if (!result.isDone()
                    && (failed.size() == most
                            || links.isClosed()
                            || triedNs >= longest().toNanos())) {
                trail.end("a roll in vain", 0);
                restUntilNs = System.nanoTime() + Math.max(REST.toNanos(), 2 * triedNs);
                result.complete(Optional.empty());
            }
            if (result.isDone()) {
                timer.cancel();
                trail.end("a roll", Inquiry.PATIENCE.toMillis());
            }
            return result.isDone();
        }

        /** It chooses only now, so as to take a connection that another read has opened meanwhile. Says whether any was left. */
        private boolean dial() {
            Optional<Integer> next = chosen.size() < most
                    ? links.preference().stream()
                            .filter(it -> !chosen.contains(it))
                            .findFirst()
                    : Optional.ofNullable(again.poll());
            next.ifPresent(validator -> {
                Link link = links.to(validator);
                chosen.add(validator);
                dialling++;
                trail.note("dial", validator);
                var _ = link.tried().thenRun(() -> {
                    dialling--;
                    ready.add(link);
                    if (wanted > 0 && !result.isDone()) {
                        askTheReady();
                    }
                });
            });
            return next.isPresent();
        }

        private void askTheReady() {
            for (; wanted > 0 && !ready.isEmpty(); wanted--) {
                ask(ready.remove());
            }
            awaitTurn();
        }

        private void awaitTurn() {
            Why why = why();
            timer.cancel();
            timer = links.reads().further(why, tries.getOrDefault(why, 0), () -> {
                tries.merge(why, 1, Integer::sum);
                onTurn();
            });
        }

        /** No bid depends on the answer during an opening, and all who ask for their awards do so at once. */
        private Why why() {
            if (isAroundAClose() && unsettled.stream().allMatch(it -> it.closeNs() < links.wallNs())) {
                return wanted == 0 && isBusyWithAClose() ? Why.OPENING : Why.NO_NOTICE;
            }
            return wanted > 0 ? Why.NO_HANDSHAKE : isSlow ? Why.SLOW : Why.NO_WORD;
        }

        private void onTurn() {
            boolean isArriving = links.isReceivingFromAny(asked);
            if (isOver()) {
                return;
            } else if (wanted > 0) {
                var _ = dial();
                awaitTurn();
            } else if (isArriving
                    && holder.filter(it -> it.mostEntries() > Limits.OWN_ENTRIES)
                            .isPresent()) {
                timer = links.loop().after(LONGEST.toNanos(), this::widen);
            } else if (isArriving && !isSlow) {
                onSlow();
            } else {
                widen();
            }
        }

        /** Only the first such sign counts, so a liar gains one longer gap. */
        private void onSlow() {
            if (!isSlow && !result.isDone()) {
                isSlow = true;
                awaitTurn();
            }
        }

        /** Whether validators have their quorum, and a close takes their time. A crowd that asked quorums would keep it so. */
        private boolean isBusyWithAClose() {
            return isSlow && failed.size() <= cluster.overlap() / 2 && isAroundAClose();
        }

        private boolean isAroundAClose() {
            return unsettled.stream().anyMatch(it -> Hush.PROGRAMS.covers(it.closeNs(), links.wallNs()));
        }

        private Duration longest() {
            if (isBusyWithAClose()) {
                return Hush.LONGEST_AFTER;
            } else if (links.routes().isSlow() || (failed.isEmpty() && isAroundAClose())) {
                return LONGEST_IN_A_RUSH;
            }
            return !failed.isEmpty() && !isSlow ? LONGEST_IN_AN_OUTAGE : LONGEST;
        }

        private void ask(Link link) {
            int validator = link.validator();
            asked.add(validator);
            trail.note("ask", validator);
            Moment began = Moment.now();
            RollQuestion question = question(validator, holder);
            CompletableFuture<Reply> answer =
                    link.call(Call.post(Urls.withEdition(Urls.ROLL), Wire.encode(question)), _ -> onSlow());
            var _ = answer.thenComposeAsync(reply -> {
                        long answeredNs = System.nanoTime();
                        return verify(shard, question, reply).thenAccept(extract -> {
                            takeTime(extract, began, answeredNs);
                            holder.filter(_ -> extract.own().isPresent())
                                    .ifPresent(it -> identify(shard, validator, it));
                            result.complete(Optional.of(new Answer(question, began, extract)));
                        });
                    })
                    .whenCompleteAsync((_, _) -> onEnded(link, answer), links.loop());
        }

        private void onEnded(Link link, CompletableFuture<Reply> answer) {
            boolean isBusy = !answer.isCompletedExceptionally()
                    && answer.resultNow().isBusy()
                    && !answer.resultNow().withoutQuorum();
            trail.note(isBusy ? "busy" : "ended", link.validator());
            again.add(link.validator());
            var _ = isBusy ? failed.remove(link.validator()) : failed.add(link.validator());
            if (isOver()) {
                return;
            } else if (isBusy) {
                onSlow();
            } else if (chosen.size() < most || dialling + ready.size() > wanted) {
                // Only a first question follows at once. A second waits for its turn, or refusals would set the pace.
                var _ = links.reads().further(Why.ENDED, 0, this::widen);
            }
        }
    }
}
