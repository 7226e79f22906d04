package gavel.node.store;

import gavel.node.store.StoreMessage.Refused;
import gavel.protocol.file.Presence;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Lends a running process's store to one command at a time, through a socket in the store's folder that only its owner can open.
 * The command reads and writes the archives itself, so the process needs no rights outside its own folders.
 */
public final class StoreSocket implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(100);

    /** Well over the time for which a settled auction stays in memory. */
    private static final Duration UNUSED_WITHIN = Duration.ofSeconds(30);

    /** A process stops when its disk is full, so a command must leave it room for a standard day. */
    static final long SPARE_BYTES = 1L << 30;

    private static final Refused NEAR_A_CLOSE =
            new Refused("an auction is near its close. Give the command again once that is settled");
    private static final Refused SHORT_OF_ROOM =
            new Refused("its disk could fill up. Make room or stop the process, and give the command again");
    private static final Refused IN_USE =
            new Refused("it may still need the auction. Give the command again later, or with the process stopped");

    private final Database database;
    private final BooleanSupplier closeIsNear;
    private final Function<Digest, CompletableFuture<Boolean>> isInUse;
    private final Consumer<Throwable> onFailure;
    private final UnixDomainSocketAddress address;
    private final ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    private final Thread thread;

    public StoreSocket(
            Database database,
            BooleanSupplier closeIsNear,
            Function<Digest, CompletableFuture<Boolean>> isInUse,
            Consumer<Throwable> onFailure)
            throws IOException {
        this.database = database;
        this.closeIsNear = closeIsNear;
        this.isInUse = isInUse;
        this.onFailure = onFailure;
        this.address = StoreMessage.address(database.folder());
        try {
            Files.deleteIfExists(address.getPath());
            server.bind(address);
            Files.setPosixFilePermissions(address.getPath(), PosixFilePermissions.fromString("rw-------"));
        } catch (IOException e) {
            server.close();
            throw e;
        }
        this.thread = Thread.ofPlatform().name("store-socket").daemon().start(this::serveUntilClosed);
    }

    @Override
    public void close() {
        try {
            server.close();
            thread.interrupt();
            Files.deleteIfExists(address.getPath());
        } catch (IOException _) {
            // The next start deletes it.
        }
    }

    private void serveUntilClosed() {
        while (server.isOpen()) {
            try (SocketChannel channel = server.accept()) {
                while (server.isOpen()) {
                    answer(StoreMessage.read(channel)).write(channel);
                }
            } catch (StoreException e) {
                onFailure.accept(e);
            } catch (IOException
                    | UncheckedIOException
                    | InterruptedException
                    | IllegalArgumentException
                    | IllegalStateException _) {
                // The command has ended, perhaps half way through a request, or this process is stopping.
            }
        }
    }

    private StoreMessage answer(StoreMessage request) throws IOException, InterruptedException {
        if (closeIsNear.getAsBoolean()) {
            return NEAR_A_CLOSE;
        }
        return switch (request) {
            case StoreMessage.Next(byte[] from, byte[] to) ->
                database.firstKey(from, to)
                        .<StoreMessage>flatMap(key -> database.get(key).map(value -> new StoreMessage.Row(key, value)))
                        .orElseGet(StoreMessage.Done::new);
            case StoreMessage.Write write -> write(write);
            case StoreMessage.AwaitUnused(Digest auction) -> awaitUnused(auction);
            case StoreMessage.Compact _ -> compact();
            case StoreMessage.Row _, StoreMessage.Done _, Refused _ -> new Refused("that is no request");
        };
    }

    private StoreMessage write(StoreMessage.Write write) throws IOException {
        if (write.changes().stream().noneMatch(Database.Delete.class::isInstance) && !hasRoomFor(0)) {
            return SHORT_OF_ROOM;
        }
        database.write(write.changes(), write.sync());
        return new StoreMessage.Done();
    }

    private StoreMessage awaitUnused(Digest auction) throws InterruptedException {
        for (long polls = UNUSED_WITHIN.dividedBy(POLL); polls > 0; polls--) {
            if (!isInUse.apply(auction)
                    .completeOnTimeout(true, POLL.toMillis(), TimeUnit.MILLISECONDS)
                    .join()) {
                return new StoreMessage.Done();
            }
            Thread.sleep(POLL);
        }
        return IN_USE;
    }

    private StoreMessage compact() throws IOException {
        try (Stream<Path> files = Files.list(database.folder())) {
            if (!hasRoomFor(files.mapToLong(Presence::size).sum())) {
                return new Refused(
                        "to free the room of what is archived it must rewrite the store, and " + SHORT_OF_ROOM.why());
            }
        }
        return database.compactUntil(closeIsNear) ? new StoreMessage.Done() : NEAR_A_CLOSE;
    }

    private boolean hasRoomFor(long bytes) throws IOException {
        return Files.getFileStore(database.folder()).getUsableSpace() >= bytes + SPARE_BYTES;
    }
}
