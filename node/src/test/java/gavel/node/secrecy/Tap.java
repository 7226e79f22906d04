package gavel.node.secrecy;

import gavel.core.Host;
import gavel.core.Peer;
import gavel.core.message.Message;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** Sits between one running validator and its host. It records what is sent, and can send more or change the clock. */
final class Tap {
    private final Queue<Message> sent = new ConcurrentLinkedQueue<>();
    private final Queue<Message> injected = new ConcurrentLinkedQueue<>();
    private final List<Peer> everyone;
    private volatile long aheadNs;

    Tap(int validators) {
        everyone = IntStream.rangeClosed(1, validators)
                .mapToObj(validator -> new Peer(validator, 0))
                .toList();
    }

    Host wrap(Host real) {
        return (Host) Proxy.newProxyInstance(
                Host.class.getClassLoader(), new Class<?>[] {Host.class}, (_, method, args) -> {
                    if (method.getName().equals("wallNs")) {
                        return real.wallNs() + aheadNs;
                    }
                    if (method.getName().equals("send")) {
                        sent.add((Message) args[1]);
                        for (Message message = injected.poll(); message != null; message = injected.poll()) {
                            real.send(everyone, message);
                        }
                    }
                    return method.invoke(real, args);
                });
    }

    <T> List<T> sent(Class<T> kind) {
        return sent.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** It leaves with the next heartbeat at the latest, because only the core thread may send. */
    void broadcast(Message message) {
        injected.add(message);
    }

    void setClockAhead(Duration ahead) {
        aheadNs = ahead.toNanos();
    }
}
