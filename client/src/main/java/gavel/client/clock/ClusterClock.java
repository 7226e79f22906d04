package gavel.client.clock;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.ask.Inquiry;
import gavel.client.clock.ClockReading.Sample;
import gavel.client.net.Call;
import gavel.protocol.Cluster;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.protocol.roll.Hush;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The validators' time, which this machine's own clock need not be near. Every read of an account's entries brings a new
 * reading, so a trader seldom has to ask for one. Thread-safe.
 *
 * <p>A change is dated by a quorum's answers to questions that were asked after it was given. An estimate takes 2q - n,
 * whose liars can hide that this machine's clock is wrong, and cannot make a right one seem so.
 */
public final class ClusterClock {
    private static final Duration FRESH = Duration.ofMinutes(1);

    /** Validators that are slow for everyone must not hold up a bid twice. */
    private static final long SECOND_READING_MS = 250;

    /** What 2q - n validators get to correct this machine's clock, once one has found it near enough. */
    private static final long CORRECTION_MS = 1_000;

    /** Enough that a request still finds its own readings, or later ones. */
    private static final int KEPT = 8;

    private final Client client;
    private final Cluster cluster;
    private final CarriedTime carried = new CarriedTime();
    private volatile Optional<ClockReading> latest = Optional.empty();
    private volatile List<ClockReading> recent = List.of();

    public ClusterClock(Client client) {
        this.client = client;
        this.cluster = client.cluster();
    }

    /** Asks a quorum for a time between this call and its answer, and fails without one. */
    public CompletableFuture<Long> readNs() {
        return Futures.then(ask(cluster.quorum()), reading -> {
            if (reading.size() < cluster.quorum()) {
                throw new ClusterException(
                        false,
                        "%d validators must give their time, and %d did".formatted(cluster.quorum(), reading.size()));
            }
            return checkedNs();
        });
    }

    /** Every reading of a quorum feeds it, and so may a receipt. */
    public CarriedTime carried() {
        return carried;
    }

    /** The last few readings of a quorum. */
    public List<TimeBounds> readings() {
        return recent.stream().map(ClockReading::bounds).toList();
    }

    /**
     * A time that has passed by a quorum's last reading, which must exist. If that was slow and had none before it, this asks once
     * more. But around a close the cause is most likely the crowd, which second questions would slow further.
     */
    public CompletableFuture<Long> checkedNs() {
        CompletableFuture<Boolean> checked = ofQuorum().orElseThrow().isLoose()
                        && client.rolls().lastSeen().stream()
                                .noneMatch(it -> Hush.PROGRAMS.covers(it.closeNs(), guessNs()))
                ? ask(cluster.quorum())
                        .handle((_, _) -> true)
                        .completeOnTimeout(false, SECOND_READING_MS, TimeUnit.MILLISECONDS)
                : CompletableFuture.completedFuture(true);
        return checked.thenApply(_ -> leastNs());
    }

    /** The same without asking. */
    public long leastNs() {
        return ofQuorum().orElseThrow().leastNs(Moment.now());
    }

    /** A quorum's last reading, if there is one, plus the time since. After a sleep that time may have passed long ago. */
    public OptionalLong passedNs() {
        return ofQuorum().stream().mapToLong(it -> it.passedNs(Moment.now())).findAny();
    }

    /** The time to show to a person. It asks unless it has a reading of the last minute, and fails if too few answer. */
    public CompletableFuture<Long> estimateNs() {
        return Futures.map(fresh(), reading -> reading.estimateNs(Moment.now()));
    }

    /** Says which validators' clocks were far from the others' at the last reading, if any were. They can hold up receipts. */
    public Optional<String> strays() {
        return latest.flatMap(reading -> reading.strays(Moment.now()));
    }

    /**
     * The time of this call, for an order that races a close. This machine's clock alone never gives it, so it waits until 2q - n
     * validators give their time, or one bears that clock out.
     */
    public CompletableFuture<Long> dateNs() {
        Moment began = Moment.now();
        CompletableFuture<Long> date = Futures.map(
                clocks(began).ofAll().patiently().agreed(_ -> true),
                samples -> take(samples, began).estimateNs(began));
        CompletableFuture<Sample> witness = clocks(began, sample -> sample.bearsOut(began))
                .ofAll()
                .patiently()
                .proven();
        var _ = witness.thenRun(() -> {
            var _ = date.completeOnTimeout(began.wallNs(), CORRECTION_MS, TimeUnit.MILLISECONDS);
        });
        var _ = date.whenComplete((_, _) -> witness.cancel(false));
        return date;
    }

    /** The estimate without asking, which is this machine's time until there is a reading. */
    public long guessNs() {
        Moment now = Moment.now();
        return latest.map(reading -> reading.estimateNs(now)).orElse(now.wallNs());
    }

    /** A new estimate from as many as a quorum, for when the guess has been found wrong. */
    public CompletableFuture<Long> estimateAgainNs() {
        return Futures.map(ask(cluster.quorum()), reading -> reading.estimateNs(Moment.now()));
    }

    /** Keeps the clocks of at least 2q - n validators. */
    public synchronized ClockReading take(List<Sample> samples, Moment began) {
        ClockReading reading = new ClockReading(samples, cluster.overlap(), began, ofQuorum());
        latest = Optional.of(reading);
        if (samples.size() >= cluster.quorum()) {
            carried.hear(reading.leastNs(Moment.now()), began);
            recent = Stream.concat(Stream.of(reading), recent.stream())
                    .limit(KEPT)
                    .toList();
        }
        return reading;
    }

    private Optional<ClockReading> ofQuorum() {
        return recent.stream().findFirst();
    }

    private CompletableFuture<ClockReading> fresh() {
        Moment now = Moment.now();
        return latest.filter(
                        reading -> reading.isRunning(now) && reading.age(now).compareTo(FRESH) < 0)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> ask(cluster.overlap()));
    }

    /** Makes do with 2q - n, if no more answer. */
    private CompletableFuture<ClockReading> ask(int validators) {
        return Futures.then(
                client.rolls().schedule(),
                roll -> roll.isPresent()
                        ? CompletableFuture.completedFuture(ofQuorum().orElseThrow())
                        : askEach(validators));
    }

    private CompletableFuture<ClockReading> askEach(int validators) {
        Moment began = Moment.now();
        return Futures.map(
                clocks(began).ofAtLeast(validators).makingDo().agreed(_ -> true), samples -> take(samples, began));
    }

    private Inquiry<Sample> clocks(Moment began) {
        return clocks(began, _ -> true);
    }

    private Inquiry<Sample> clocks(Moment began, Predicate<Sample> wanted) {
        return new Inquiry<>(client, 0, Call.get(Urls.STATUS), (validator, reply) -> {
            Sample sample =
                    new Sample(validator, reply.as(Status.class).clockNs(), began.stopwatchNs(), System.nanoTime());
            return Reader.verified(sample, wanted.test(sample));
        });
    }
}
