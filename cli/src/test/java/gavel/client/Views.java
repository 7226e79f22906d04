package gavel.client;

import gavel.client.clock.Times;
import gavel.client.net.Call;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Urls;
import java.util.List;
import java.util.stream.IntStream;

/** Each validator's own word, where {@link Reader} gives only what some of them agree on. */
public final class Views {
    private Views() {}

    public static List<Money> held(Client client, String account, SigningKey key) {
        Call call = Call.get(Urls.account(account))
                .authorized(Pass.sign(client.cluster(), key, Times.nowNs()).header());
        return IntStream.rangeClosed(1, client.cluster().size())
                .mapToObj(validator ->
                        Futures.await(client.call(validator, client.cluster().shardOf(account), call)))
                .map(reply -> reply.as(AccountInfo.class).balance().held())
                .toList();
    }
}
