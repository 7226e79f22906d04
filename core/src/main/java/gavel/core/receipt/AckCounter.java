package gavel.core.receipt;

import gavel.core.host.Host;
import gavel.protocol.quorum.Ballot;
import gavel.protocol.quorum.Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Verifies the acks of ballots that have a quorum. Those for other lanes go to a worker together: clients send copies
 * when ticks are slow, and their cost must not slow the ticks further.
 */
final class AckCounter {
    private record Full(Ballot ballot, boolean isOwn, Consumer<Certificate> then) {}

    private final Host host;
    private final Map<Ballot, Full> waiting = new LinkedHashMap<>();
    private final Set<Ballot> withWorker = new HashSet<>();

    AckCounter(Host host) {
        this.host = host;
    }

    /** Gives {@code then} the ballot's certificate soon, unless forgeries leave it short. */
    void add(Ballot ballot, boolean isOwn, Consumer<Certificate> then) {
        if (!withWorker.contains(ballot)) {
            if (waiting.isEmpty()) {
                host.after(Duration.ZERO, this::count);
            }
            waiting.put(ballot, new Full(ballot, isOwn, then));
        }
    }

    boolean isCounting(Ballot ballot) {
        return waiting.containsKey(ballot) || withWorker.contains(ballot);
    }

    private void count() {
        List<Full> own = new ArrayList<>();
        List<Full> others = new ArrayList<>();
        waiting.values().forEach(full -> (full.isOwn() ? own : others).add(full));
        waiting.clear();
        if (!others.isEmpty()) {
            others.forEach(full -> withWorker.add(full.ballot()));
            List<Ballot> copies =
                    others.stream().map(full -> full.ballot().copy()).toList();
            host.work(Host.Priority.URGENT, () -> counted(copies), _ -> finish(others, copies));
        }
        countHere(own);
    }

    /** A ballot with a forgery in it is counted again, with the acks that have come since. */
    private void finish(List<Full> counted, List<Ballot> copies) {
        List<Full> again = new ArrayList<>();
        for (int i = 0; i < counted.size(); i++) {
            Full full = counted.get(i);
            withWorker.remove(full.ballot());
            copies.get(i).certificate().ifPresentOrElse(full.then(), () -> again.add(full));
        }
        countHere(again);
    }

    private static void countHere(List<Full> ballots) {
        Ballot.count(ballots.stream().map(Full::ballot).toList());
        ballots.forEach(full -> full.ballot().certificate().ifPresent(full.then()));
    }

    private static List<Ballot> counted(List<Ballot> ballots) {
        Ballot.count(ballots);
        return ballots;
    }
}
