package gavel.node.store;

import gavel.wire.Digest;
import gavel.wire.Tag;
import gavel.wire.Wire;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;

/** What a {@link RunningStore} and a {@link StoreSocket} say to each other. Each request gets one reply. */
public sealed interface StoreMessage {
    /** Asks for the first row from this key on, and before {@code to}. */
    @Tag(1)
    record Next(byte[] from, byte[] to) implements StoreMessage {}

    @Tag(2)
    record Write(List<Database.Change> changes, boolean sync) implements StoreMessage {}

    @Tag(3)
    record AwaitUnused(Digest auction) implements StoreMessage {}

    @Tag(4)
    record Compact() implements StoreMessage {}

    @Tag(5)
    record Row(byte[] key, byte[] value) implements StoreMessage {}

    /** It is also the answer if there is no such row. */
    @Tag(6)
    record Done() implements StoreMessage {}

    @Tag(7)
    record Refused(String why) implements StoreMessage {}

    static UnixDomainSocketAddress address(Path store) {
        return UnixDomainSocketAddress.of(store.resolve("socket"));
    }

    static StoreMessage read(SocketChannel channel) throws IOException {
        DataInputStream in = new DataInputStream(Channels.newInputStream(channel));
        return Wire.decode(StoreMessage.class, in.readNBytes(in.readInt()));
    }

    default void write(SocketChannel channel) throws IOException {
        Channels.newOutputStream(channel).write(Wire.encode(Wire.encode(StoreMessage.class, this)));
    }
}
