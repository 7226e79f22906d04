package gavel.oracle.model;

import gavel.oracle.history.Step.Machine;
import gavel.oracle.model.Instruction.Whereabouts;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** One way in which things may be: every instruction that was sealed and not refused, and where it is. */
record World(Map<Instruction, Whereabouts> instructions) {
    static final World EMPTY = new World(Map.of());

    Stream<Instruction> such(BiPredicate<Instruction, Whereabouts> which) {
        return instructions.keySet().stream().filter(it -> which.test(it, instructions.get(it)));
    }

    /** What a read shows. */
    View firm(Terms terms) {
        return new View(terms, such((_, at) -> at.arrived()).toList());
    }

    /** "The checks take your folder's unconfirmed instructions as given." */
    View hoped(Terms terms, Machine machine) {
        return new View(
                terms,
                such((_, at) -> at.arrived() || at.folders().contains(machine)).toList());
    }

    /** Those of a folder that have not arrived. */
    Stream<Instruction> pending(Machine machine) {
        return such((_, at) -> !at.arrived() && at.folders().contains(machine));
    }

    boolean hasArrived(Instruction instruction) {
        return instructions.containsKey(instruction)
                && instructions.get(instruction).arrived();
    }

    World storing(List<Instruction> sealed, Set<Machine> folders) {
        Map<Instruction, Whereabouts> next = new HashMap<>(instructions);
        sealed.forEach(it -> next.put(it, new Whereabouts(false, folders, 0)));
        return new World(next);
    }

    World without(Predicate<Instruction> which) {
        Map<Instruction, Whereabouts> next = new HashMap<>(instructions);
        next.keySet().removeIf(which);
        return new World(next);
    }

    /** "Refused ones" are "never given". */
    World refusing(Predicate<Instruction> refused) {
        return without(refused)
                .storing(
                        such((it, _) -> refused.test(it))
                                .map(Instruction::stopped)
                                .toList(),
                        Set.of());
    }

    World change(Collection<Instruction> which, UnaryOperator<Whereabouts> change) {
        Map<Instruction, Whereabouts> next = new HashMap<>(instructions);
        which.forEach(it -> next.computeIfPresent(it, (_, at) -> change.apply(at)));
        return new World(next);
    }

    /** The other machine's folder becomes a copy of the main one's. */
    World restored() {
        return change(instructions.keySet(), at -> {
            Set<Machine> folders = at.folders().contains(Machine.MAIN) ? EnumSet.allOf(Machine.class) : Set.of();
            return new Whereabouts(at.arrived(), folders, at.senders());
        });
    }

    /** Any of the instructions that are being sent, or with {@code held} any at all, may reach a listing that takes them. */
    Stream<World> arrivals(Terms terms, boolean held) {
        Stream<World> worlds = Stream.of(this);
        for (Instruction next : such((it, at) -> !at.arrived() && (held || at.senders() > 0) && terms.takes(it))
                .toList()) {
            worlds = worlds.flatMap(world -> Stream.of(world, world.change(List.of(next), Whereabouts::arrive)));
        }
        return worlds;
    }
}
