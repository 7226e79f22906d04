package gavel.node.peer;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** A TCP proxy on the loopback whose connections can be made to swallow everything and stay open. */
final class HangingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    private final Queue<AtomicBoolean> hung = new ConcurrentLinkedQueue<>();
    private volatile boolean parted;
    private volatile Duration delay = Duration.ZERO;

    HangingProxy(int target) throws IOException {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    relay(listener.accept(), target);
                }
            } catch (IOException closed) {
                // The test is over.
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    int connections() {
        return hung.size();
    }

    /** Every connection that is open now, or made before {@link #heal}, hangs for good. */
    void part() {
        parted = true;
        hung.forEach(flag -> flag.set(true));
    }

    /** Holds whatever it reads, in either direction, for this long. */
    void delay(Duration each) {
        delay = each;
    }

    void heal() {
        parted = false;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void relay(Socket near, int target) throws IOException {
        Socket far = new Socket(InetAddress.getLoopbackAddress(), target);
        sockets.add(near);
        sockets.add(far);
        AtomicBoolean flag = new AtomicBoolean(parted);
        hung.add(flag);
        Thread.startVirtualThread(() -> copy(near, far, flag));
        Thread.startVirtualThread(() -> copy(far, near, flag));
    }

    private void copy(Socket from, Socket to, AtomicBoolean hung) {
        byte[] bytes = new byte[1 << 16];
        try {
            for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
                Thread.sleep(delay);
                if (!hung.get()) {
                    to.getOutputStream().write(bytes, 0, count);
                }
            }
        } catch (IOException | InterruptedException closed) {
            // The other end is not told, as behind a proxy that has lost its state.
        }
    }
}
