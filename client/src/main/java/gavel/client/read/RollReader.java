package gavel.client.read;

import gavel.client.Client;
import gavel.client.Reader;
import gavel.client.clock.ClockReading.Sample;
import gavel.client.clock.Moment;
import gavel.client.net.Call;
import gavel.client.net.Identity;
import gavel.client.net.Links;
import gavel.client.net.Reply;
import gavel.client.policy.Timer;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Stage;
import gavel.protocol.roll.Cursor;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.RollQuestion;
import gavel.protocol.roll.Schedule;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Gets an {@link Extract} from one validator, which gives the time, the auctions and an account's view under a quorum's signatures. It
 * asks more only if that one is slow or false. What it cannot get soon is left to the reads that ask a quorum themselves, which also
 * explain a refusal or an outage. Thread-safe.
 */
public final class RollReader {
    /** A handshake and two rounds of a roll call, with room to spare. After each such wait it has asked twice as many. */
    private static final Duration PATIENCE = Duration.ofMillis(250);

    private static final Duration LONGEST = Duration.ofSeconds(3);

    /** After a failure it asks nobody for so long, or every read in an outage would wait twice. */
    private static final Duration REST = Duration.ofSeconds(5);

    private static final SecureRandom RANDOM = new SecureRandom();

    /** An account, one of its keys, and how far its entries are known. */
    public record Holder(String account, SigningKey key, List<Cursor> known, int mostEntries) {}

    /** An extract that has verified. */
    public record Answer(RollQuestion question, Extract extract) {}

    private final Client client;
    private final Cluster cluster;
    private volatile long restUntilNs = System.nanoTime();

    private volatile List<AuctionInfo> open = List.of();

    public RollReader(Client client) {
        this.client = client;
        this.cluster = client.cluster();
    }

    /** The schedule as of some moment after this call. The clock has a quorum's reading by then. The future does not fail. */
    public CompletableFuture<Optional<Schedule>> schedule() {
        return new Asking(0, Optional.empty())
                .start()
                .thenApply(answer -> answer.map(it -> it.extract().schedule()));
    }

    /** The open auctions of the latest extract that had any. */
    public List<AuctionInfo> lastSeen() {
        return open;
    }

    /** An extract from after this call, with all that the key may read. */
    public CompletableFuture<Optional<Answer>> read(Holder holder) {
        return new Asking(cluster.shardOf(holder.account()), Optional.of(holder)).start();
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
        private List<Integer> order = List.of();
        private int asked;
        private int failed;
        private boolean noticed;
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
            links.loop().execute(() -> {
                // If a quorum works, one of so many is in it.
                order = links.preference().subList(0, cluster.size() - cluster.quorum() + 1);
                widen();
            });
            return result;
        }

        private void widen() {
            timer.cancel();
            if (result.isDone()) {
                return;
            }
            if (failed == order.size() || links.isClosed() || System.nanoTime() - beganNs >= LONGEST.toNanos()) {
                restUntilNs = System.nanoTime() + REST.toNanos();
                result.complete(Optional.empty());
                return;
            }
            for (int wanted = Math.clamp(2L * asked, 1, order.size()); asked < wanted; asked++) {
                ask(order.get(asked));
            }
            timer = links.loop().after(PATIENCE.toNanos(), this::widenUnlessArriving);
        }

        /** If the cluster or the line is slow, more questions would only slow it further. A liar gains a second by saying so. */
        private void widenUnlessArriving() {
            if (noticed || links.isReceivingFromAny(order.subList(0, asked))) {
                boolean isLarge = holder.filter(it -> it.mostEntries() > Limits.OWN_ENTRIES)
                        .isPresent();
                timer = links.loop().after(isLarge ? LONGEST.toNanos() : 3 * PATIENCE.toNanos(), this::widen);
            } else {
                widen();
            }
        }

        private void ask(int validator) {
            Moment began = Moment.now();
            RollQuestion question = question(validator, holder);
            var _ = links.to(validator)
                    .call(Call.post(Urls.withEdition(Urls.ROLL), Wire.encode(question)), () -> noticed = true)
                    .thenComposeAsync(reply -> {
                        long answeredNs = System.nanoTime();
                        return verify(shard, question, reply).thenAccept(extract -> {
                            takeTime(extract, began, answeredNs);
                            holder.filter(_ -> extract.own().isPresent())
                                    .ifPresent(it -> identify(shard, validator, it));
                            result.complete(Optional.of(new Answer(question, extract)));
                        });
                    })
                    .whenCompleteAsync(
                            (_, _) -> {
                                if (++failed == asked || result.isDone()) {
                                    widen();
                                }
                            },
                            links.loop());
        }
    }
}
