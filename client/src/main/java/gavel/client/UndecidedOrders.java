package gavel.client;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The last order that one key has signed on each topic without a quorum, until it signs on that topic with one. An auction's amendments
 * count as one topic. Trouble with the folder must not stop an urgent order, and only costs a second signature. Thread-safe.
 */
final class UndecidedOrders {
    private static final Domain PLACE = new Domain("undecided-order");

    private final Cluster cluster;
    private final VerifyingKey key;
    private final Optional<Path> folder;
    private final Map<Digest, Order> known = new HashMap<>();

    UndecidedOrders(Cluster cluster, VerifyingKey key, Optional<Path> folder) {
        this.cluster = cluster;
        this.key = key;
        this.folder = folder;
    }

    /** The last order on its topic if that has the same instruction, and otherwise this one, which takes its place. */
    synchronized Order firstAttempt(Order fresh) {
        Digest place = placeOf(fresh.instruction());
        return read(place)
                .or(() -> Optional.ofNullable(known.get(place)))
                .filter(last -> last.instruction().equals(fresh.instruction()))
                .orElseGet(() -> {
                    replace(fresh);
                    return fresh;
                });
    }

    synchronized void replace(Order order) {
        Digest place = placeOf(order.instruction());
        known.put(place, order);
        file(place).ifPresent(file -> {
            try {
                DurableFiles.write(file, Wire.encode(order));
            } catch (UncheckedIOException | IllegalArgumentException _) {
                // A later process signs it anew.
            }
        });
    }

    synchronized void forget(Instruction instruction) {
        Digest place = placeOf(instruction);
        known.remove(place);
        file(place).ifPresent(file -> {
            try {
                Files.deleteIfExists(file);
            } catch (IOException _) {
                // No validator holds it once it is decided or overtaken.
            }
        });
    }

    private Optional<Order> read(Digest place) {
        return file(place).flatMap(file -> {
            try {
                return Optional.of(Wire.decode(Order.class, Files.readAllBytes(file)))
                        .filter(order -> order.verify(cluster));
            } catch (IOException | IllegalArgumentException _) {
                return Optional.empty();
            }
        });
    }

    private Optional<Path> file(Digest place) {
        return folder.map(it -> it.resolve(place + ".signed"));
    }

    private Digest placeOf(Instruction instruction) {
        return PLACE.hash(
                cluster.id(),
                key,
                instruction instanceof Instruction.Amend amend ? amend.auction() : instruction.topic());
    }
}
