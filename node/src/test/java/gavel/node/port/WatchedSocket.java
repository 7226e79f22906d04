package gavel.node.port;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.concurrent.locks.LockSupport;

/** A client's socket that lets a server's thread stand still for as long as the next move is the client's. */
final class WatchedSocket extends Socket {
    private static final long POLL_NS = 1_000_000;

    private volatile boolean waiting;

    /** Returns once the client waits for bytes that have not been sent, or has closed the socket. */
    void awaitItsWait() {
        // In this order, because the client stops waiting before it takes the bytes.
        while (!isClosed() && !(isEmpty() && waiting)) {
            LockSupport.parkNanos(POLL_NS);
        }
    }

    @Override
    public InputStream getInputStream() throws IOException {
        return new FilterInputStream(super.getInputStream()) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                while (isEmpty()) {
                    waiting = true;
                    LockSupport.parkNanos(POLL_NS);
                }
                waiting = false;
                return super.read(bytes, offset, length);
            }
        };
    }

    private boolean isEmpty() {
        try {
            return super.getInputStream().available() == 0;
        } catch (IOException notOpen) {
            return false;
        }
    }
}
