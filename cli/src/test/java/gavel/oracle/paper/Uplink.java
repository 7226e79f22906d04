package gavel.oracle.paper;

import gavel.client.net.Frames;
import gavel.client.net.Reply;
import gavel.oracle.history.Fault;
import gavel.oracle.time.Simulation;
import gavel.protocol.bid.Entries;
import gavel.protocol.roll.RollQuestion;
import gavel.wire.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One machine's way to the validators, and the {@link Fault} that it has. */
final class Uplink {
    private static final Duration QUICK = Duration.ofMillis(5);
    private static final Reply FAILURE = new Reply(500, new byte[0], false);

    private final PaperCluster cluster;
    private final Simulation.Program validators;
    private final Traffic traffic;
    private final List<Runnable> stalled = new ArrayList<>();
    private final Map<Entries, Runnable> held = new LinkedHashMap<>();
    private Fault fault = Fault.NONE;

    /** Run when an entry that can count is sent under {@link Fault#DAMAGED_KEY}. */
    Runnable damage = () -> {};

    /** Done when the account's entries have been read under the present fault. */
    CompletableFuture<Boolean> firstRead = new CompletableFuture<>();

    Uplink(PaperCluster cluster, Simulation.Program validators, Traffic traffic) {
        this.cluster = cluster;
        this.validators = validators;
        this.traffic = traffic;
    }

    void suffer(Fault next) {
        fault = next;
        firstRead = new CompletableFuture<>();
        stalled.forEach(validators::execute);
        stalled.clear();
    }

    void deliverHeld() {
        held.values().forEach(validators::execute);
        held.clear();
    }

    Channel connect(int validator) {
        Simulation.Program caller = Simulation.current();
        return new EmbeddedChannel() {
            @Override
            protected void handleOutboundMessage(Object message) {
                ByteBuf frame = (ByteBuf) message;
                Frames.RequestHead head = head(frame);
                Asked asked = new Asked(validator, head.path(), head.authorization(), ByteBufUtil.getBytes(frame));
                frame.release();
                traffic.note(caller, asked);
                // Not on arrival, where it may be a slow copy from the command before.
                if (fault == Fault.LATE_READ && asked.entries().count() > 0) {
                    fault = Fault.NONE;
                }
                Consumer<Reply> receive = reply -> {
                    ClientStandIns.UPLINK.set(Uplink.this);
                    if (isOpen()) {
                        byte[] start =
                                new Frames.ReplyHead(head.id(), reply.body().length, reply.status(), false).bytes();
                        writeInbound(Unpooled.wrappedBuffer(start, reply.body()));
                    }
                };
                var _ = validators.after(
                        delayNs(Fault.SLOW_QUESTIONS),
                        () -> carry(
                                asked,
                                reply -> caller.after(delayNs(Fault.SLOW_ANSWERS), () -> receive.accept(reply))));
            }
        };
    }

    private void carry(Asked asked, Consumer<Reply> back) {
        Entries entries = asked.entries();
        boolean counts = IntStream.range(0, entries.count()).anyMatch(i -> !entries.isMember(i));
        if (fault == Fault.DAMAGED_KEY && counts) {
            damage.run();
        } else if (fault == Fault.LOST_RECEIPT && counts) {
            var _ = cluster.answer(asked);
            fault = Fault.OUTAGE;
        }
        boolean rolls = asked.route().equals("roll");
        boolean reads = asked.route().equals("account-entries")
                || (rolls && Wire.decode(RollQuestion.class, asked.body()).mostEntries() > 0);
        if (fault == Fault.STALLED
                || fault == Fault.ASLEEP
                || (fault == Fault.STALLED_ENTRIES && entries.count() > 0)) {
            stalled.add(() -> carry(asked, back));
        } else if (fault == Fault.OUTAGE
                || fault == Fault.BRIEF_OUTAGE
                || (reads && !fault.showsBids())
                || ((rolls || asked.route().equals("status")) && !fault.tellsTheTime())) {
            back.accept(FAILURE);
        } else if (entries.count() > 0
                && (fault == Fault.HELD || (fault == Fault.HELD_COMMIT && entries.isCommit(0)))) {
            held.putIfAbsent(entries, () -> cluster.answer(asked));
            back.accept(FAILURE);
        } else {
            back.accept(cluster.answer(asked));
            if (reads) {
                firstRead.complete(true);
            }
        }
    }

    private long delayNs(Fault slowing) {
        return (fault == slowing ? fault.delay() : QUICK).toNanos();
    }

    private static Frames.RequestHead head(ByteBuf frame) {
        try {
            return Frames.RequestHead.read(frame).orElseThrow();
        } catch (ProtocolException e) {
            throw new UncheckedIOException(e);
        }
    }
}
