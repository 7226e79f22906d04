package gavel.core.log;

import gavel.protocol.Cluster;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Order;
import gavel.protocol.log.Body;
import gavel.wire.Wire;
import java.util.Optional;

/**
 * A command that fits a block, and whose every signature and proof has been checked. Nothing else is held, pooled or proposed.
 * Whether its keys may give an order is for the ledger to say.
 */
public final class Verified<C extends Command> {
    private final C command;
    private final int bytes;

    private Verified(C command) {
        this.command = command;
        this.bytes = size(command);
    }

    /** It can take long, and is safe on any thread. */
    public static <C extends Command> Optional<Verified<C>> check(Cluster cluster, C command) {
        return Optional.of(new Verified<>(command))
                .filter(it -> it.bytes < Body.MAX_BYTES - 8 && command.verify(cluster));
    }

    /** One that this process made from parts that it has checked. It makes no order, so that is checked like anyone's. */
    static Optional<Verified<Command>> own(Cluster cluster, Command command) {
        return command instanceof Order ? check(cluster, command) : Optional.of(new Verified<>(command));
    }

    static int size(Command command) {
        return Wire.encode(Command.class, command).length;
    }

    public C command() {
        return command;
    }

    int bytes() {
        return bytes;
    }
}
