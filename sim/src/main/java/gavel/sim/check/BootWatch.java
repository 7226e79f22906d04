package gavel.sim.check;

import static gavel.sim.check.Invariant.ONE_PROCESS_COUNTS;

import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.sim.world.Machine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Every start of an honest process that has come to vote. A certificate tells them apart by their boot numbers alone. */
final class BootWatch {
    private record Life(Machine machine, int number, long votesFromNs) {}

    private final Map<Peer, List<Life>> lives = new HashMap<>();
    private final Map<Machine, Self> voting = new HashMap<>();
    private final Set<Machine> allowed = new HashSet<>();

    void allowed(Machine machine) {
        allowed.add(machine);
    }

    void inspect(Machine machine, Self self, long nowNs) {
        if (!self.active() || voting.put(machine, self) == self) {
            return;
        }
        int number = self.boots().of(self.validator());
        List<Life> earlier = lives.computeIfAbsent(machine.peer(), _ -> new ArrayList<>());
        for (Life other : earlier) {
            boolean startedLater = machine.startedAtNs() > other.votesFromNs();
            ONE_PROCESS_COUNTS.require(
                    startedLater ? number > other.number() : number != other.number(),
                    () -> "%s votes as boot %d, and %s has as %d"
                            .formatted(machine, number, other.machine(), other.number()));
        }
        earlier.stream()
                .max(Comparator.comparingInt(Life::number))
                .filter(latest -> machine.startedAtNs() > latest.votesFromNs())
                .ifPresent(latest -> ONE_PROCESS_COUNTS.require(
                        latest.machine().address().equals(machine.address()) || allowed.contains(machine),
                        () -> machine + " votes again after " + latest.machine()
                                + " took over, and nobody told it to"));
        allowed.remove(machine);
        earlier.add(new Life(machine, number, nowNs));
    }
}
