package gavel.node.net;

import gavel.core.host.Threshold;
import gavel.protocol.bid.Entries;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.unix.IntegerUnixChannelOption;

/**
 * Lets a full batch arrive in one round trip. Linux begins with a window of 64 KB, and widens it only after traffic has
 * filled it, so a burst on a quiet connection would take five. A listener passes its window on to its connections.
 */
public final class ReceiveWindow extends ChannelInitializer<Channel> {
    private static final int BYTES = Threshold.FULL_BATCH.standard() * Entries.SIZE * 5 / 4;
    private static final IntegerUnixChannelOption LOW_WATER_MARK = new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);

    /**
     * The kernel makes room for the mark, and keeps that room when the mark is lowered again. SO_RCVBUF would
     * stop the window from growing further, and many hosts cap it at 208 KB.
     */
    @Override
    protected void initChannel(Channel socket) {
        socket.config().setOption(LOW_WATER_MARK, BYTES);
        socket.config().setOption(LOW_WATER_MARK, 1);
    }
}
