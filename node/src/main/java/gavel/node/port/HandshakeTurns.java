package gavel.node.port;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Runs the turns of handshakes, with {@link Rests} between them in which the loop does its other work. For that loop alone. */
final class HandshakeTurns implements Executor {
    private final EventLoop loop;
    private final Rests rests;
    private long workedNs;

    HandshakeTurns(EventLoop loop, LongSupplier receiptsTakeNs) {
        this.loop = loop;
        // Half as many rests as reads take, since a command's handshake costs several times what its reads do.
        this.rests = new Rests(() -> receiptsTakeNs.getAsLong() / 2, System::nanoTime, () -> workedNs);
    }

    @Override
    public void execute(Runnable turn) {
        long restNs = rests.dueNs();
        if (restNs == 0) {
            run(turn);
        } else {
            var _ = loop.schedule(() -> run(turn), restNs, TimeUnit.NANOSECONDS);
        }
    }

    private void run(Runnable turn) {
        long beforeNs = Rests.threadTimeNs();
        turn.run();
        workedNs += Rests.threadTimeNs() - beforeNs;
    }
}
