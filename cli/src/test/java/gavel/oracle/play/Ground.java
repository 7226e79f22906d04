package gavel.oracle.play;

import gavel.crypto.sign.SigningKey;
import gavel.oracle.history.Answer;
import gavel.oracle.history.Ask;
import gavel.oracle.history.Shown;
import gavel.oracle.history.Step;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The validators and the two machines on which one history is played. */
public interface Ground {
    /** How a command ended. See {@link Played#sent}. */
    record Ending(Answer answer, boolean sent) {}

    Cluster cluster();

    /** By the validators' clocks. */
    long nowNs();

    /** Does work that is no trader's command. */
    <T> T call(Supplier<T> work);

    /** Inside a {@link #call}, has the exchange give an order, after which the account has this key. */
    void order(Instruction instruction, SigningKey tradersKey);

    /** The latest listing. */
    AuctionInfo auction();

    /** Begins a command under its fault. What it returns ends a fault that overlaps the next step, and waits for the answer. */
    Supplier<Ending> start(Step.Command command, Supplier<Answer> work);

    /** Says what {@link gavel.oracle.history.Fault#DAMAGED_KEY} does. Only simulated machines have that fault. */
    default void onDamage(Step.Machine machine, Runnable damage) {}

    void endPrograms(Step.Machine machine, List<Door> doors);

    /** Does an event's part that is neither an order nor a change to a folder. */
    void undergo(Step.Event event);

    /** See {@link Played#standing}. */
    Optional<List<Shown>> standing();

    /** What validators have seen since the last call. */
    List<String> traffic();

    /** The rows that won or lost, with the lines of their entries. */
    static List<Shown> competing(Stream<RevealedRow> rows, Function<Digest, Entries> entryIn) {
        return rows.filter(row -> row.status() == Status.WON || row.status() == Status.LOST)
                .map(row -> new Shown(
                        row.lot(),
                        new Ask(
                                (int) (row.amount().orElseThrow().cents() / 100),
                                row.megawatts()
                                        .map(RevealedRow.Megawatts::quantity)
                                        .orElse(0)),
                        Shown.line(entryIn.apply(row.slot()).line(0, row.slot()).toString()),
                        Performance.unlessStandard((int) (row.deposit().cents() / 100)),
                        Shown.State.STANDS,
                        row.slot().toString()))
                .toList();
    }

    /** Opens one of the interfaces to a folder. */
    default Door door(Step.Via via, Path clusterFile, Path folder) {
        return switch (via) {
            case COMMAND, FILE -> new CommandDoor(clusterFile, folder);
            case JAVA -> new JavaDoor(clusterFile, folder);
            case SEALER -> new SealerDoor(clusterFile, folder);
            default -> throw new UnsupportedOperationException(via + " takes real validators");
        };
    }
}
