package gavel.core.admission;

import gavel.core.host.Busy;
import gavel.core.host.Host;
import gavel.core.host.Mark;
import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import gavel.core.receipt.ClientRequest;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Scrutiny;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Clients' entries on their way to a batch. They wait for the check of their signatures and proofs, and then for a tick.
 * Both waits are fair between senders, and past capacity entries are refused by how long they have waited.
 */
final class EntryQueue {
    /**
     * One entry.
     *
     * @param hasWaited whether it has already waited in vain for a receipt from another lane
     */
    record Arrival(
            Entries entry,
            Digest leaf,
            Digest slot,
            Suspects.Source source,
            ClientRequest.Seat seat,
            long arrivedNs,
            boolean hasWaited) {}

    record Verdict(Arrival arrival, Optional<Reason> flaw) {}

    private final Host host;
    private final Scrutiny scrutiny;
    private final Suspects suspects;
    private final Runnable onChecked;
    private final RoundRobin<Suspects.Source, Arrival> unchecked = new RoundRobin<>();
    private final RoundRobin<Suspects.Source, Arrival> checked = new RoundRobin<>();
    private int jobs;
    private long tickedNs;

    /** @param onChecked runs after each job */
    EntryQueue(Self self, Digest auction, Suspects suspects, Runnable onChecked) {
        this.host = self.host();
        this.scrutiny = new Scrutiny(self.cluster().key(), auction, self.shard());
        this.suspects = suspects;
        this.onChecked = onChecked;
        this.tickedNs = host.monotonicNs();
    }

    void add(Arrival arrival) {
        int capacity = host.threshold(Threshold.WAITING);
        if (unchecked.size() >= 2 * capacity
                || (unchecked.size() >= capacity && !unchecked.isBelowItsPart(arrival.source(), capacity))) {
            host.mark(Mark.FILLED_A_QUEUE);
            refuse(arrival, Busy.CHECK_QUEUE);
        } else {
            unchecked.add(arrival.source(), arrival);
        }
    }

    /** A job has a fixed cost of many entries, so a second one starts only when it is full. */
    void checkBetweenTicks() {
        while (unchecked.size() >= (jobs == 0 ? fewestInAJob() : host.threshold(Threshold.CHECK_JOB))
                && jobs < Math.max(1, host.workers() - 1)
                && isShortOf(1)) {
            List<Arrival> arrivals = take(host.threshold(Threshold.CHECK_JOB));
            jobs++;
            host.work(Host.Priority.URGENT, () -> judge(arrivals), verdicts -> {
                jobs--;
                sort(verdicts);
                onChecked.run();
            });
        }
    }

    /**
     * Checks what is too little for a job, even while a burst has filled the next batch. It does so at once, because this
     * thread has nothing else to do while the tick syncs, and a worker would often end too late for it.
     */
    void checkForTick() {
        tickedNs = host.monotonicNs();
        if (!unchecked.isEmpty() && isShortOf(2)) {
            sort(judge(take(fewestInAJob())));
        }
    }

    int size() {
        return unchecked.size() + checked.size();
    }

    boolean isEmpty() {
        return unchecked.isEmpty() && checked.isEmpty();
    }

    /** A tick refuses what has waited too long. This does so when there is none, as while a sync does not end. */
    void expireWithoutTicks() {
        if (!isEmpty() && host.monotonicNs() - tickedNs > Timer.BATCH_WAIT.ns()) {
            Predicate<Arrival> isLate = arrival -> waitedNs(arrival) > Timer.BATCH_WAIT.ns();
            Stream.concat(checked.removeWhile(isLate).stream(), unchecked.removeWhile(isLate).stream())
                    .forEach(arrival -> refuse(arrival, Busy.BATCH_WAIT));
        }
    }

    /** The next entry whose signature and proof are good. */
    Optional<Arrival> poll() {
        while (!checked.isEmpty()) {
            Arrival next = checked.remove();
            if (waitedNs(next) <= Timer.BATCH_WAIT.ns()) {
                return Optional.of(next);
            }
            refuse(next, Busy.BATCH_WAIT);
        }
        return Optional.empty();
    }

    /** Takes out all that waits, except what a job has now. */
    void drain(Consumer<Arrival> each) {
        while (!checked.isEmpty()) {
            each.accept(checked.remove());
        }
        while (!unchecked.isEmpty()) {
            each.accept(unchecked.remove());
        }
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

    private long waitedNs(Arrival arrival) {
        return host.monotonicNs() - arrival.arrivedNs();
    }

    private int fewestInAJob() {
        return Math.ceilDiv(host.threshold(Threshold.CHECK_JOB), 8);
    }

    private List<Arrival> take(int most) {
        List<Arrival> arrivals = new ArrayList<>();
        while (arrivals.size() < most && !unchecked.isEmpty()) {
            Arrival next = unchecked.remove();
            if (waitedNs(next) > Timer.CHECK_WAIT.ns()) {
                refuse(next, Busy.CHECK_WAIT);
            } else if (suspects.includes(next.source()) && !suspects.takeCheck()) {
                refuse(next, Busy.SUSPECT);
            } else {
                arrivals.add(next);
            }
        }
        return arrivals;
    }

    private List<Verdict> judge(List<Arrival> arrivals) {
        List<Scrutiny.Finding> findings =
                scrutiny.of(Entries.concat(arrivals.stream().map(Arrival::entry).toList()));
        return IntStream.range(0, arrivals.size())
                .mapToObj(i -> new Verdict(arrivals.get(i), findings.get(i).flaw()))
                .toList();
    }

    /** The good entries count for their senders last, so that a few forgeries among them make nobody suspect even briefly. */
    private void sort(List<Verdict> verdicts) {
        Map<Digest, Suspects.Source> good = new LinkedHashMap<>();
        for (Verdict verdict : verdicts) {
            Arrival arrival = verdict.arrival();
            if (verdict.flaw().isPresent()) {
                suspects.forged(arrival.source());
                arrival.seat().refuse(verdict.flaw().get());
            } else {
                checked.add(arrival.source(), arrival);
                good.putIfAbsent(arrival.leaf(), arrival.source());
            }
        }
        good.values().forEach(suspects::useful);
    }
}
