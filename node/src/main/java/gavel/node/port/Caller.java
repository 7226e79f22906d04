package gavel.node.port;

import gavel.client.net.Tls;
import gavel.crypto.sign.VerifyingKey;
import gavel.wire.Digest;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.vertx.ext.web.RoutingContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One client's connection to the API, and what it has shown of itself. Safe for any thread. */
public final class Caller {
    private static final AtomicLong IDS = new AtomicLong();
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Duration PAUSE_PER_REFUSAL = Duration.ofMillis(100);

    private final long id = IDS.incrementAndGet();
    private final Channel channel;
    private final Object address;
    private final ConnectionTable<Caller> table;
    private final ConnectionTable<Caller> httpTable;
    private volatile Optional<VerifyingKey> provedKey = Optional.empty();
    private volatile EventLoop loop;
    /** What waits for the end of a move. */
    private @Nullable List<Runnable> postponed;

    private @Nullable Digest challenge;
    private volatile Object party;
    private volatile boolean provedAccount;
    private volatile boolean hadReceipt;
    private volatile boolean dropped;

    Caller(Channel channel, EventLoop loop, ConnectionTable<Caller> table, ConnectionTable<Caller> httpTable) {
        this.channel = channel;
        this.address = network(((InetSocketAddress) channel.remoteAddress()).getAddress());
        this.party = address;
        this.table = table;
        this.httpTable = httpTable;
        this.loop = loop;
    }

    /** Who sent a request to an {@link HttpsServer}, unless they have gone. Call it on the request's event loop. */
    public static Optional<Caller> of(RoutingContext http) {
        return ServerLoop.of(http).flatMap(loop -> loop.caller(http.request().connection()));
    }

    /** Whether strangers that hold so much of something must give way first. They have the same part of it as of the places. */
    public static boolean strangersGiveWay(long heldByStrangers, long most) {
        return heldByStrangers > most / ConnectionTable.PARTS_FOR_STRANGERS;
    }

    /** No other connection to this process has had it. */
    public long id() {
        return id;
    }

    /** It is not from the moment when the server has decided to close it. */
    public boolean isOpen() {
        return !dropped && channel.isOpen();
    }

    /** What a proof of an account must sign, so that it is good on this connection alone. */
    public synchronized Digest challenge() {
        if (challenge == null) {
            byte[] bytes = new byte[Digest.SIZE];
            RANDOM.nextBytes(bytes);
            challenge = Digest.fromBytes(bytes);
        }
        return challenge;
    }

    public void proved(VerifyingKey key) {
        provedKey = Optional.of(key);
        party = key;
        provedAccount = true;
        takePlace(key);
    }

    /** Whether this is the key that it last proved. For any thread. */
    public boolean hasProved(VerifyingKey key) {
        return provedKey.filter(key::equals).isPresent();
    }

    boolean hasProvedAnAccount() {
        return provedAccount;
    }

    /** Whether it has neither proved an account nor had a receipt. */
    public boolean isUnknown() {
        return !hadReceipt && !provedAccount;
    }

    /** Whether it is unknown, or past its account's share of the known places. */
    public boolean isStranger() {
        return isUnknown() || !table.isKnown(this);
    }

    public void gotReceipt(VerifyingKey bidder) {
        hadReceipt = true;
        takePlace(provedAccount ? party : bidder);
    }

    public boolean hasHadReceipt() {
        return hadReceipt;
    }

    private synchronized void takePlace(Object account) {
        for (ConnectionTable<Caller> places : List.of(table, httpTable)) {
            if (!provedAccount) {
                places.gotReceipt(this, account);
            } else if (hadReceipt) {
                places.bids(this, account);
            } else {
                places.proved(this, account);
            }
        }
    }

    /** A flood asks again as soon as it is refused, so a stranger is not listened to for a moment after each refusal. */
    public void refusedAsBusy() {
        if (isUnknown()) {
            execute(() -> ReadingPause.add(this, PAUSE_PER_REFUSAL));
        }
    }

    /** The key that it has proved, or else its address. A receipt names no party, since a bid can be copied. */
    public Object party() {
        return party;
    }

    Object address() {
        return address;
    }

    /** Whether the address is its own, or in the same network of IPv6. For any thread. */
    boolean isAt(InetAddress other) {
        return address.equals(network(other));
    }

    Channel channel() {
        return channel;
    }

    /** Runs {@code task} on whichever event loop has the connection by then. After the server's end it does nothing. */
    void execute(Runnable task) {
        try {
            loop.execute(() -> {
                if (!loop.inEventLoop()) {
                    execute(task);
                } else if (postponed != null) {
                    postponed.add(task);
                } else {
                    task.run();
                }
            });
        } catch (RejectedExecutionException _) {
            // The server has closed.
        }
    }

    /** Leaves the strangers' thread. Call it there, with no write under way. {@code then} runs on the other, unless it has closed. */
    void moveTo(EventLoop other, Runnable then) {
        StrangerGate.remove(this);
        List<Runnable> waiting = new ArrayList<>();
        postponed = waiting;
        var _ = channel.deregister().addListener(_ -> {
            postponed = null;
            if (channel.isOpen()) {
                var _ = other.register(channel).addListener(_ -> {
                    // Here too, since the strangers' thread yields to all others, and may be slow to get any further.
                    loop = other;
                    if (channel.isOpen()) {
                        then.run();
                    }
                });
                loop = other;
            }
            waiting.forEach(this::execute);
        });
    }

    void drop() {
        dropped = true;
        execute(() -> {
            SendBufferMeter.discardOnClose(channel);
            Tls.drop(channel);
        });
    }

    /** One IPv6 subscriber has at least a whole /64. */
    private static Object network(InetAddress address) {
        byte[] bytes = address.getAddress();
        return bytes.length > Long.BYTES ? ByteBuffer.wrap(bytes).getLong() : address;
    }
}
