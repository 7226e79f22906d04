package gavel.core.intake;

import gavel.core.host.Busy;
import gavel.core.host.Host;
import gavel.core.host.Mark;
import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.room.Source;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Scrutiny;
import gavel.wire.Digest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Clients' entries on their way to a batch. They wait for the check of their signatures and proofs, and then for a tick.
 * Past capacity they wait for the check as long as it takes, {@link OldestFirst} and {@link Abreast} of the other lanes. One
 * that was refused would lose its place, and come back to cost as much again.
 */
final class EntryQueue {
    record Verdict(Arrival arrival, Optional<Reason> flaw) {}

    private final Host host;
    private final Scrutiny scrutiny;
    private final Suspects suspects;
    private final Runnable onChecked;
    private final Abreast abreast;
    private final OldestFirst unchecked = new OldestFirst();
    private final RoundRobin<Source, Arrival> checked = new RoundRobin<>(Source::account);

    /** Those that came while the opening was swamped. They need no shares, so they pass the bids. */
    private final RoundRobin<Source, Arrival> withdrawals = new RoundRobin<>(Source::account);

    /** Where the queue's head was when each of the checked entries left it, the oldest first. */
    private final Queue<Long> checkedHeadsNs = new ArrayDeque<>();

    private boolean swamped;
    private int jobs;

    /** @param onChecked runs after each job */
    EntryQueue(Self self, Digest auction, Suspects suspects, Abreast abreast, Runnable onChecked) {
        this.host = self.host();
        this.scrutiny = new Scrutiny(self.cluster().key(), auction, self.shard());
        this.suspects = suspects;
        this.abreast = abreast;
        this.onChecked = onChecked;
    }

    /** @param placeNs its arrival, or an earlier time if it was held up on its way */
    void add(Arrival arrival, long placeNs) {
        add(arrival, it -> unchecked.add(it, placeNs));
    }

    /** For one that has already waited for its turn, here or in another validator's queue. */
    void addAside(Arrival arrival) {
        add(arrival, unchecked::addAside);
    }

    private void add(Arrival arrival, Consumer<Arrival> inItsPlace) {
        if (!unchecked.hasRoomFor(arrival.source(), toCheck(), host.threshold(Threshold.WAITING))) {
            host.mark(Mark.FILLED_A_QUEUE);
            refuse(arrival, Busy.CHECK_QUEUE);
        } else if (swamped && arrival.entry().isWithdrawal(0)) {
            withdrawals.add(arrival.source(), arrival);
        } else {
            inItsPlace.accept(arrival);
        }
    }

    /** While the opening is, only new withdrawals are checked. */
    void setSwamped(boolean swamped) {
        this.swamped = swamped;
    }

    boolean isSwamped() {
        return swamped;
    }

    /** A job has a fixed cost of many entries, so a second one starts only when it is full. */
    void checkBetweenTicks() {
        while (toCheck() >= (jobs == 0 ? fewestInAJob() : host.threshold(Threshold.CHECK_JOB))
                && jobs < Math.max(1, host.workers() - 1)
                && isShortOf(1)) {
            long headNs = uncheckedHeadNs();
            List<Arrival> arrivals = take(host.threshold(Threshold.CHECK_JOB));
            if (arrivals.isEmpty()) {
                return;
            }
            jobs++;
            host.work(Host.Priority.URGENT, () -> judge(arrivals), verdicts -> {
                jobs--;
                sort(verdicts, headNs);
                onChecked.run();
            });
        }
    }

    /**
     * Checks what is too little for a job, even while a burst has filled the next batch. It does so at once, because this
     * thread has nothing else to do while the tick syncs, and a worker would often end too late for it.
     */
    void checkForTick() {
        long headNs = uncheckedHeadNs();
        List<Arrival> arrivals = toCheck() > 0 && isShortOf(2) ? take(fewestInAJob()) : List.of();
        if (!arrivals.isEmpty()) {
            sort(judge(arrivals), headNs);
        }
    }

    /** How long the oldest entry that holds up others has waited. */
    long waitedNs() {
        return host.monotonicNs() - (checkedHeadsNs.isEmpty() ? uncheckedHeadNs() : checkedHeadsNs.element());
    }

    /**
     * Takes out a request's worth of those whose turn is no later than that. They are checked, since forgeries would make this
     * validator suspect at the one that it gives them to.
     */
    List<Arrival> removeBy(long untilNs) {
        List<Arrival> removed = new ArrayList<>();
        while (removed.size() < Limits.ENTRIES && !checked.isEmpty() && checkedHeadsNs.element() - untilNs < 0) {
            removed.add(poll().orElseThrow());
        }
        return removed;
    }

    int size() {
        return toCheck() + checked.size();
    }

    boolean hasAFullBatch() {
        return checked.size() >= host.threshold(Threshold.FULL_BATCH);
    }

    boolean isEmpty() {
        return size() == 0;
    }

    /** The next entry whose signature and proof are good. */
    Optional<Arrival> poll() {
        checkedHeadsNs.poll();
        return checked.isEmpty() ? Optional.empty() : Optional.of(checked.remove());
    }

    /** Takes out all that waits, except what a job has now. */
    void drain(Consumer<Arrival> each) {
        checkedHeadsNs.clear();
        checked.drain(each);
        withdrawals.drain(each);
        unchecked.drain(each);
    }

    /** Checking is the dear part, so it stays only a little ahead of the batches. */
    private boolean isShortOf(int batches) {
        boolean isShort = checked.size() < batches * host.threshold(Threshold.FULL_BATCH);
        if (!isShort) {
            host.mark(Mark.PAUSED_CHECKS);
        }
        return isShort;
    }

    private void refuse(Arrival arrival, Busy cause) {
        host.meter().busy(cause, 1);
        arrival.seat().refuse(Reason.BUSY);
    }

    private int toCheck() {
        return unchecked.size() + withdrawals.size();
    }

    private long uncheckedHeadNs() {
        return unchecked.headNs().orElseGet(host::monotonicNs);
    }

    private Optional<Arrival> nextToCheck(long untilNs) {
        if (!withdrawals.isEmpty()) {
            return Optional.of(withdrawals.remove());
        }
        return swamped ? Optional.empty() : unchecked.poll(untilNs);
    }

    private int fewestInAJob() {
        return Math.ceilDiv(host.threshold(Threshold.CHECK_JOB), 8);
    }

    private List<Arrival> take(int most) {
        List<Arrival> arrivals = new ArrayList<>();
        long untilNs = abreast.latestNs();
        while (arrivals.size() < most) {
            Arrival next = nextToCheck(untilNs).orElse(null);
            if (next == null) {
                break;
            }
            if (suspects.includes(next.source()) && !suspects.takeCheck()) {
                refuse(next, Busy.SUSPECT);
            } else {
                arrivals.add(next);
            }
        }
        return arrivals;
    }

    private List<Verdict> judge(List<Arrival> arrivals) {
        List<Scrutiny.Finding> findings = scrutiny.of(Arrival.entries(arrivals));
        return IntStream.range(0, arrivals.size())
                .mapToObj(i -> new Verdict(arrivals.get(i), findings.get(i).flaw()))
                .toList();
    }

    /** The good entries count for their senders last, so that a few forgeries among them make nobody suspect even briefly. */
    private void sort(List<Verdict> verdicts, long headNs) {
        Map<Digest, Source> good = new LinkedHashMap<>();
        for (Verdict verdict : verdicts) {
            Arrival arrival = verdict.arrival();
            if (verdict.flaw().isPresent()) {
                suspects.forged(arrival.source());
                arrival.seat().refuse(verdict.flaw().get());
            } else {
                checked.add(arrival.source(), arrival);
                checkedHeadsNs.add(headNs);
                good.putIfAbsent(arrival.leaf(), arrival.source());
            }
        }
        good.values().forEach(suspects::useful);
    }
}
