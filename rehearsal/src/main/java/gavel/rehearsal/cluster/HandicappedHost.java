package gavel.rehearsal.cluster;

import gavel.core.Host;
import gavel.core.Peer;
import gavel.core.Store;
import gavel.core.message.Message;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A real host behind a wrong clock and a partition. */
record HandicappedHost(Host real, Supplier<Handicap> handicap) implements Host {
    @Override
    public long wallNs() {
        return real.wallNs() + handicap.get().skewMs() * 1_000_000;
    }

    @Override
    public long monotonicNs() {
        return real.monotonicNs();
    }

    @Override
    public void after(Duration delay, Runnable action) {
        real.after(delay, action);
    }

    @Override
    public void send(List<Peer> to, Message message) {
        Set<Integer> cutOff = handicap.get().cutOffFrom();
        real.send(
                cutOff.isEmpty()
                        ? to
                        : to.stream()
                                .filter(peer -> !cutOff.contains(peer.validator()))
                                .toList(),
                message);
    }

    @Override
    public Store store() {
        return real.store();
    }

    @Override
    public <T> void work(Priority priority, Supplier<T> job, Consumer<T> then) {
        real.work(priority, job, then);
    }

    @Override
    public void holdBackground(Duration time) {
        real.holdBackground(time);
    }

    @Override
    public int workers() {
        return real.workers();
    }

    @Override
    public RandomGenerator random() {
        return real.random();
    }
}
