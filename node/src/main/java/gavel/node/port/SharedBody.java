package gavel.node.port;

import io.vertx.core.buffer.Buffer;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * A body that is kept for everybody, and so is charged to nobody. Once it is no longer kept, the connection that has left it
 * unread for longest pays for it. Safe for any thread.
 */
public final class SharedBody {
    private static final class Reader {
        final Caller caller;
        final Quota quota;

        Reader(Caller caller, Quota quota) {
            this.caller = caller;
            this.quota = quota;
        }
    }

    private final byte[] bytes;
    private final SequencedSet<Reader> readers = new LinkedHashSet<>();
    private boolean isKept = true;

    public SharedBody(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Call it once, when only unread replies keep it from now on. */
    public synchronized void letGo() {
        isKept = false;
        chargeOldest(1);
    }

    byte[] bytes() {
        return bytes;
    }

    Buffer buffer() {
        return Unread.wrap(bytes);
    }

    /** Returns what to run once, when the connection has sent it or closed. */
    synchronized Runnable lendTo(Caller caller, Quota quota) {
        Reader reader = new Reader(caller, quota);
        readers.add(reader);
        chargeOldest(readers.size() == 1 ? 1 : 0);
        return () -> takeBack(reader);
    }

    private synchronized void takeBack(Reader reader) {
        int times = readers.getFirst().equals(reader) ? 1 : 0;
        chargeOldest(-times);
        readers.remove(reader);
        chargeOldest(times);
    }

    private void chargeOldest(long times) {
        if (!isKept && !readers.isEmpty()) {
            readers.getFirst().quota.change(readers.getFirst().caller, times * bytes.length);
        }
    }
}
