package gavel.node.port;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Stops reading a connection for a while. Whatever its client sends meanwhile waits in the kernel, where it costs nothing.
 * It is a handler because TLS and HTTP would otherwise ask for more by themselves.
 */
final class ReadingPause extends ChannelOutboundHandlerAdapter {
    private static final long LONGEST_NS = Duration.ofSeconds(10).toNanos();

    private final long beganNs = System.nanoTime();
    private long lastsNs;

    private ReadingPause() {}

    /** Begins a pause, or lengthens the one that is under way. Call it on the connection's loop. */
    static void add(Caller caller, Duration time) {
        Channel channel = caller.channel();
        ReadingPause pause = channel.pipeline().get(ReadingPause.class);
        if (pause == null) {
            pause = new ReadingPause();
            channel.pipeline().addFirst(pause);
            channel.config().setAutoRead(false);
            pause.endWhenDue(caller, time.toNanos());
        }
        pause.lastsNs = Math.min(pause.lastsNs + time.toNanos(), LONGEST_NS);
    }

    @Override
    public void read(ChannelHandlerContext context) {}

    private void endWhenDue(Caller caller, long delayNs) {
        Channel channel = caller.channel();
        Runnable end = () -> {
            long leftNs = lastsNs - (System.nanoTime() - beganNs);
            if (channel.isOpen() && leftNs > 0) {
                endWhenDue(caller, leftNs);
            } else if (channel.isOpen()) {
                channel.pipeline().remove(this);
                channel.config().setAutoRead(true);
                channel.read();
            }
        };
        var _ = channel.eventLoop().schedule(() -> caller.execute(end), delayNs, TimeUnit.NANOSECONDS);
    }
}
