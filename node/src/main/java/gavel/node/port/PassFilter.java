package gavel.node.port;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Has Linux drop each datagram that does not begin with a pass, which only accounts are told. A stranger's flood then takes no room in
 * the socket's one buffer, and no time of the loop that reads it. See journal/datagrams.md.
 */
final class PassFilter {
    private static final int SOL_SOCKET = 1;
    private static final int SO_ATTACH_FILTER = 26;

    /** The size of struct sock_fprog, and of struct sock_filter. */
    private static final int PROGRAM_BYTES = 16;

    private static final int STEP_BYTES = 8;
    private static final int STEPS = 4;

    // Classic BPF. It sees a datagram from its UDP head on, and drops one that is too short for a load.
    private static final short LOAD_WORD = 0x20;
    private static final short JUMP_IF_EQUAL = 0x15;
    private static final short KEEP_BYTES = 0x06;
    private static final int UDP_HEAD_BYTES = 8;

    private static final RawUnixChannelOption FILTER =
            new RawUnixChannelOption("SO_ATTACH_FILTER", SOL_SOCKET, SO_ATTACH_FILTER, PROGRAM_BYTES);

    private PassFilter() {}

    /** Throws {@link ChannelException} if the system takes no such filter. */
    static void attach(Channel socket, int pass) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment steps = arena.allocate((long) STEPS * STEP_BYTES, Long.BYTES);
            ByteBuffer code = steps.asByteBuffer().order(ByteOrder.nativeOrder());
            step(code, LOAD_WORD, 0, UDP_HEAD_BYTES);
            step(code, JUMP_IF_EQUAL, 1, pass);
            step(code, KEEP_BYTES, 0, Integer.MAX_VALUE);
            step(code, KEEP_BYTES, 0, 0);
            ByteBuffer program = ByteBuffer.allocate(PROGRAM_BYTES)
                    .order(ByteOrder.nativeOrder())
                    .putShort(0, (short) STEPS)
                    .putLong(Long.BYTES, steps.address());
            if (!socket.config().setOption(FILTER, program)) {
                throw new ChannelException("that takes Linux");
            }
        }
    }

    private static void step(ByteBuffer code, short operation, int skipIfUnequal, int operand) {
        code.putShort(operation).put((byte) 0).put((byte) skipIfUnequal).putInt(operand);
    }
}
