package gavel.node.store;

import gavel.node.store.Database.Change;
import gavel.node.store.StoreMessage.Row;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** The store of a running process, through its {@link StoreSocket}. For one thread. */
final class RunningStore implements StoreAccess {
    private final Path folder;
    private final SocketChannel channel;

    private RunningStore(Path folder, SocketChannel channel) {
        this.folder = folder;
        this.channel = channel;
    }

    /** Empty if no process listens in this store's folder. */
    static Optional<StoreAccess> connect(Path folder) {
        try {
            return Optional.of(new RunningStore(folder, SocketChannel.open(StoreMessage.address(folder))));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
        return next(key, Database.after(key)).map(Row::value);
    }

    @Override
    public Optional<byte[]> firstKey(byte[] from) {
        return next(from, Database.end(new byte[0])).map(Row::key);
    }

    @Override
    public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
        byte[] end = Database.end(prefix);
        for (Optional<Row> row = next(prefix, end);
                row.isPresent();
                row = next(Database.after(row.get().key()), end)) {
            visitor.accept(row.get().key(), row.get().value());
        }
    }

    @Override
    public void write(List<? extends Change> changes, boolean sync) {
        ask(new StoreMessage.Write(List.copyOf(changes), sync));
    }

    @Override
    public void awaitUnused(Digest auction) {
        ask(new StoreMessage.AwaitUnused(auction));
    }

    @Override
    public void compact() {
        ask(new StoreMessage.Compact());
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Optional<Row> next(byte[] from, byte[] to) {
        return ask(new StoreMessage.Next(from, to)) instanceof Row row ? Optional.of(row) : Optional.empty();
    }

    private StoreMessage ask(StoreMessage request) {
        StoreMessage reply;
        try {
            request.write(channel);
            reply = StoreMessage.read(channel);
        } catch (IOException e) {
            throw failure("it has stopped. Give the command again", e);
        }
        if (reply instanceof StoreMessage.Refused(String why)) {
            throw failure(why, new IOException(why));
        }
        return reply;
    }

    private StoreException failure(String why, IOException cause) {
        return new StoreException(
                "the process that runs on " + folder + " cannot go on with this: " + why, false, cause);
    }
}
