package gavel.node.peer;

import gavel.client.net.Tls;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one link dials. A handshake that began in a partition may hang for good, while one on a crowded machine
 * only needs time. So the first attempt is given long, and others are started beside it, each for a second.
 * They follow each other more slowly as the outage lasts, so that waiting for the next adds little to it.
 */
final class Redialler {
    private static final Duration FIRST_RETRY = Duration.ofMillis(50);
    private static final Duration LAST_RETRY = Duration.ofMillis(500);
    private static final int CHECKS_FOR_AN_ATTEMPT = 4;
    private static final int PARTS_OF_AN_OUTAGE = 8;

    private final Link link;
    private final Sockets sockets;
    private final List<Attempt> attempts = new ArrayList<>();
    /** Since the dialling began. */
    private int checks;

    private boolean backingOff;
    private Duration retry = FIRST_RETRY;

    Redialler(Link link, Sockets sockets) {
        this.link = link;
        this.sockets = sockets;
    }

    void dial() {
        if (attempts.isEmpty() && !backingOff) {
            checks = 0;
            attempt();
        }
    }

    void check(boolean unconnected) {
        if (attempts.isEmpty() || !unconnected) {
            return;
        }
        checks++;
        if (checks - attempts.getLast().beganAt >= Math.min(checks / PARTS_OF_AN_OUTAGE, CHECKS_FOR_AN_ATTEMPT)) {
            while (attempts.size() > 1 && checks - attempts.get(1).beganAt >= CHECKS_FOR_AN_ATTEMPT) {
                attempts.get(1).abandon();
            }
            attempt();
        }
    }

    private void attempt() {
        attempts.add(new Attempt());
        sockets.dial(attempts.getLast());
    }

    private void backOff() {
        backingOff = true;
        link.thread().after(retry, () -> {
            backingOff = false;
            link.flush();
        });
        retry = retry.multipliedBy(2).compareTo(LAST_RETRY) < 0 ? retry.multipliedBy(2) : LAST_RETRY;
    }

    /** One dialling, from the lookup of the name to the peer's hello. */
    final class Attempt {
        private final int beganAt = checks;
        private @Nullable Channel channel;

        Link link() {
            return link;
        }

        /** Takes the socket that was opened for it, unless it has been abandoned. */
        boolean adopt(Channel socket) {
            channel = socket;
            return attempts.contains(this);
        }

        void succeeded() {
            attempts.remove(this);
            List.copyOf(attempts).forEach(Attempt::abandon);
            retry = FIRST_RETRY;
        }

        void failed(String why) {
            if (attempts.remove(this)) {
                link.dialFailed(why);
                if (attempts.isEmpty()) {
                    backOff();
                }
            }
        }

        private void abandon() {
            attempts.remove(this);
            if (channel != null) {
                Tls.drop(channel);
            }
        }
    }
}
