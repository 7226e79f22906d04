package gavel.node.peer;

import gavel.core.message.Message;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Lets one heavy frame at a time into the heap, from its decoding until the receiver is done with it. A frame waits here only
 * once it is whole, so a slow sender holds nobody up. Each inbox has one at most, so the senders take turns.
 */
final class HeavyFrames {
    /** A frame is heavy past this, encoded or decoded. No frame of a standard day is. */
    static final int LIGHT_BYTES = 2 << 20;

    private final Executor decodingThread;

    /** The first is in the heap. Only the decoding thread uses it. */
    private final Queue<Consumer<Runnable>> frames = new ArrayDeque<>();

    HeavyFrames(Executor decodingThread) {
        this.decodingThread = decodingThread;
    }

    /** No honest message takes more heap. The largest listing and result are under it, as is a full answer of certificates. */
    static int mostDecodedBytes(int quorum) {
        return Math.max(Message.MAX_BYTES + (4 << 20), quorum * (5 << 19));
    }

    /** The decoding is given what to run, on any thread, once its message is done with. */
    void add(Consumer<Runnable> decoding) {
        decodingThread.execute(() -> {
            frames.add(decoding);
            if (frames.size() == 1) {
                decodeFirst();
            }
        });
    }

    private void decodeFirst() {
        frames.element()
                .accept(() -> decodingThread.execute(() -> {
                    frames.remove();
                    if (!frames.isEmpty()) {
                        decodeFirst();
                    }
                }));
    }
}
