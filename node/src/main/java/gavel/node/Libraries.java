package gavel.node;

import gavel.core.message.Message;
import gavel.node.store.RocksSetup;
import gavel.protocol.log.Block;
import gavel.wire.Wire;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A start is one thread's work, and much of it is loading code. The other cores are idle then, and results may be waiting. */
final class Libraries {
    private Libraries() {}

    /** Join it before using Netty, whose classes two threads must not initialise at once. Whatever fails here fails again where it is needed. */
    static CompletableFuture<Void> loadAhead() {
        return CompletableFuture.allOf(Stream.<Runnable>of(
                                () -> {
                                    var _ = Epoll.isAvailable();
                                    var _ = OpenSsl.isAvailable();
                                },
                                () -> {
                                    RocksSetup.loadLibrary();
                                    Wire.prepare(Block.class);
                                    Wire.prepare(Message.class);
                                })
                        .map(load -> CompletableFuture.runAsync(
                                load, Thread.ofPlatform().name("loader").daemon()::start))
                        .toArray(CompletableFuture<?>[]::new))
                .exceptionally(_ -> null);
    }
}
