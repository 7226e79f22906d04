package gavel.rehearsal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PacketLossTest {
    private double chance = 1;
    private final EmbeddedChannel channel = new EmbeddedChannel(new PacketLoss(() -> chance, true));

    @Test
    void aLonePacketThatIsLostComesAfterTheTimeout() {
        channel.freezeTime();
        channel.writeInbound(packet(1));
        channel.writeOutbound(packet(2));
        pass(199);
        assertThat(channel.inboundMessages()).isEmpty();
        assertThat(channel.outboundMessages()).isEmpty();

        pass(1);
        assertThat(channel.inboundMessages()).containsExactly(packet(1));
        assertThat(channel.outboundMessages()).containsExactly(packet(2));
    }

    @Test
    void threeLaterPacketsEndTheWaitAndKeepTheirOrder() {
        channel.freezeTime();
        channel.writeInbound(packet(1));
        chance = 0;
        channel.writeInbound(packet(2), packet(3));
        assertThat(channel.inboundMessages()).isEmpty();

        channel.writeInbound(packet(4));
        assertThat(channel.inboundMessages()).containsExactly(packet(1), packet(2), packet(3), packet(4));
    }

    private void pass(long ms) {
        channel.advanceTimeBy(ms, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();
        channel.runPendingTasks();
    }

    private static ByteBuf packet(int number) {
        return Unpooled.copyInt(number);
    }
}
