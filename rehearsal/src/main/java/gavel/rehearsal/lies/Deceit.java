package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.host.Threshold;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;

/** One lie at work, on the core's thread. By default it leaves everything as it is. */
interface Deceit {
    /** Passes on whatever is to be sent in place of the honest core's message. */
    default void send(List<Peer> to, Message message, BiConsumer<List<Peer>, Message> onward) {
        onward.accept(to, message);
    }

    /** Sees a message before the core does. */
    default void hear(Peer from, Message message) {}

    /** Sees the result of one of the core's jobs before the core does. */
    default void worked(Object result) {}

    /** The value that the core goes by. */
    default int threshold(Threshold threshold, int usual) {
        return usual;
    }

    /** What the core is told the time is. */
    default long wallNs(long trueNs) {
        return trueNs;
    }

    /** For the core inside, the close never comes. */
    record Lateness() implements Deceit {
        @Override
        public long wallNs(long trueNs) {
            return trueNs - Duration.ofDays(1).toNanos();
        }
    }

    record Stalling() implements Deceit {
        @Override
        public void send(List<Peer> to, Message message, BiConsumer<List<Peer>, Message> onward) {
            if (!(message instanceof LogMessage.Propose)) {
                onward.accept(to, message);
            }
        }
    }
}
