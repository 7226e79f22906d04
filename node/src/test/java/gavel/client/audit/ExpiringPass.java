package gavel.client.audit;

import gavel.client.Client;
import gavel.client.Credential;
import gavel.client.clock.Times;
import gavel.client.net.Call;
import gavel.node.LocalRoster;
import gavel.protocol.api.Pass;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Stands for an export so slow that its pass is too old by the time it comes to the rows. */
final class ExpiringPass implements Credential, Progress {
    private volatile long signedNs = Times.nowNs();

    @Override
    public <T> CompletableFuture<T> show(Client client, Call call, Function<Call, CompletableFuture<T>> inquiry) {
        return new Given(Pass.sign(client.cluster(), LocalRoster.EXCHANGE, signedNs)).show(client, call, inquiry);
    }

    @Override
    public void begin(String task, long steps) {
        if (task.contains("rows")) {
            signedNs = Times.nowNs() - Pass.EXPORT_LIFE.plusMinutes(1).toNanos();
        }
    }

    @Override
    public void step(long steps) {}
}
