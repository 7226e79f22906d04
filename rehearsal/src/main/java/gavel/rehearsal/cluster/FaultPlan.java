package gavel.rehearsal.cluster;

import gavel.rehearsal.load.DayClock;
import gavel.rehearsal.workload.Day;
import gavel.rehearsal.workload.Fault;
import gavel.rehearsal.workload.Workload;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A day's faults. The log's leader is looked up once, shortly before it matters, and keeps its meaning after that. */
public final class FaultPlan {
    private static final long LOOK_AHEAD_MS = 500;

    private final Day day;
    private final List<Fault> faults;
    private final CompletableFuture<Integer> leader = new CompletableFuture<>();

    /** The leader is looked up no later than {@code latestLookMs}. */
    public FaultPlan(Workload workload, DayClock clock, long latestLookMs, Callable<Integer> lookUpLeader) {
        day = workload.day();
        faults = workload.faults().stream()
                .filter(fault -> fault.atMs() <= day.endsMs())
                .toList();
        faults.stream()
                .filter(fault -> !fault.afterLeader().isEmpty())
                .findFirst()
                .ifPresent(first -> Thread.startVirtualThread(() -> {
                    try {
                        clock.sleepUntilMs(Math.min(latestLookMs, first.atMs() - LOOK_AHEAD_MS));
                        leader.complete(lookUpLeader.call());
                    } catch (Exception e) {
                        leader.completeExceptionally(e);
                    }
                }));
    }

    /** Every fault with its validators named by number. This waits until the leader is known, if any needs it. */
    public List<Fault> resolved() {
        return IntStream.range(0, size()).mapToObj(this::resolved).toList();
    }

    Fault resolved(int index) {
        Fault fault = faults.get(index);
        return fault.afterLeader().isEmpty() ? fault : fault.resolve(leader.join(), day.validators(), faults);
    }

    int size() {
        return faults.size();
    }

    boolean has(Fault.Action action) {
        return faults.stream().anyMatch(fault -> fault.action() == action);
    }
}
