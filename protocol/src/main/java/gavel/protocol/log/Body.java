package gavel.protocol.log;

import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Order;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.util.List;
import java.util.Optional;

/** A block's commands: one order, or any others. */
public record Body(List<Command> commands) {
    public static final int MAX_COMMANDS = 256;

    /** More than the largest listing or result, and well within a message. */
    public static final int MAX_BYTES = 24 << 20;

    private static final Domain ID = new Domain("block-body");

    public Body {
        commands = List.copyOf(commands);
        if (commands.isEmpty() || commands.size() > MAX_COMMANDS) {
            throw new IllegalArgumentException("a block has 1 to " + MAX_COMMANDS + " commands");
        }
        if (commands.size() > 1
                && commands.stream().anyMatch(command -> order(command).isPresent())) {
            throw new IllegalArgumentException("an order has a block to itself");
        }
    }

    /** The digest of the body that has this encoding. */
    public static Digest digest(byte[] encoded) {
        return ID.hashRaw(encoded, 0, encoded.length);
    }

    public Digest digest() {
        return digest(Wire.encode(this));
    }

    public Optional<Order> order() {
        return order(commands.getFirst());
    }

    private static Optional<Order> order(Command command) {
        return switch (command) {
            case Order order -> Optional.of(order);
            case Command.OrderV1(Order order) -> Optional.of(order);
            default -> Optional.empty();
        };
    }
}
