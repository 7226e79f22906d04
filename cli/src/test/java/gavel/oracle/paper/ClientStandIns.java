package gavel.oracle.paper;

import gavel.client.clock.Slew;
import gavel.client.net.DatagramPort;
import gavel.client.net.Dialer;
import gavel.client.net.Loop;
import gavel.client.net.Tls;
import gavel.client.policy.Timer;
import gavel.client.policy.Transport;
import gavel.client.trader.Trader;
import gavel.oracle.time.Replaces;
import gavel.oracle.time.Simulation;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The client's sockets and event loops, as a {@link Simulation} has them. All above them is the real client. */
public final class ClientStandIns {
    /** Of the program whose thread this is. */
    static final InheritableThreadLocal<Uplink> UPLINK = new InheritableThreadLocal<>();

    private ClientStandIns() {}

    @Replaces(Dialer.class)
    public static CompletableFuture<Channel> dial(Dialer dialer, int validator, int shard, Loop loop) {
        return CompletableFuture.supplyAsync(() -> UPLINK.get().connect(validator), loop);
    }

    @Replaces(Dialer.class)
    public static Optional<DatagramPort> portBeside(Dialer dialer, Channel connection) {
        return Optional.empty();
    }

    @Replaces(Dialer.class)
    public static void close(Dialer dialer) {}

    @Replaces(Dialer.class)
    public static @Nullable EventLoopGroup loops(int threads) {
        return null;
    }

    @Replaces(EventLoopGroup.class)
    public static @Nullable EventLoop next(EventLoopGroup loops) {
        return null;
    }

    @Replaces(Tls.class)
    public static @Nullable SslContext context(SslContextBuilder builder, String... protocols) {
        return null;
    }

    @Replaces(EventLoop.class)
    public static void execute(EventLoop loop, Runnable task) {
        Simulation.current().execute(task);
    }

    @Replaces(Loop.class)
    public static Timer after(Loop loop, long delayNs, Runnable task) {
        return Simulation.current().after(delayNs, task)::run;
    }

    @Replaces(Transport.class)
    public static RandomGenerator random(Transport links) {
        return Simulation.current().random;
    }

    @Replaces(Slew.class)
    public static long gainedNs() {
        return Simulation.current().slewNs();
    }

    @Replaces(Trader.class)
    public static void warmUp(Trader trader) {}

    /** Only a process's first call draws random numbers, so a history would not repeat. */
    @Replaces(Trader.class)
    public static void preload(Trader trader) {}
}
