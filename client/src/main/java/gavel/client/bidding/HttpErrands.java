package gavel.client.bidding;

import gavel.client.Client;
import gavel.client.Fate;
import gavel.client.Reader;
import gavel.client.net.Call;
import gavel.client.net.Link;
import gavel.client.net.Links;
import gavel.client.net.Reply;
import gavel.client.policy.Errands;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Outlook;
import gavel.protocol.api.Reason;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Receipt;
import gavel.wire.Digest;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Does what the bid policy asks, over the real connections and on the process's workers, and answers on the client's loop. */
public final class HttpErrands implements Errands {
    /** More than a path and a certificate of its own take, in the largest cluster. */
    private static final int MOST_BYTES_PER_ANSWER = 8 << 10;

    /** A longer reply is rare, and a liar's could hold the loop up. */
    private static final int MOST_BYTES_ON_LOOP = 256 << 10;

    private final Client client;
    private final Links links;
    private final Digest auction;
    private final long closeNs;
    private final int shard;
    private final String url;

    public HttpErrands(Client client, Digest auction, long closeNs, int shard) {
        this.client = client;
        this.links = client.links(shard);
        this.auction = auction;
        this.closeNs = closeNs;
        this.shard = shard;
        this.url = Urls.entries(auction) + "?abridged=1&proveLate=1";
    }

    @Override
    public Digest auction() {
        return auction;
    }

    @Override
    public int shard() {
        return shard;
    }

    @Override
    public long closeNs() {
        return closeNs;
    }

    @Override
    public void submit(int validator, byte[] entries, long withinNs, int keep, Listener listener) {
        Link link = links.to(validator);
        String address = withinNs == 0 ? url : url + "&withinMs=" + Math.ceilDiv(withinNs, 1_000_000);
        link.submit(
                Call.post(keep == 0 ? address : address + "&keep=" + keep, entries)
                        .answeredIn(mostBytes(entries.length / Entries.SIZE))
                        // One that may be refused has somewhere else to go. A copy that must be taken goes on the
                        // stream.
                        .losable(withinNs > 0),
                outlook -> notice(outlook, listener),
                reply -> read(reply, listener),
                failure -> {
                    if (failure instanceof Link.Lost) {
                        listener.onLost();
                    } else {
                        listener.onFailure(link.isOpen());
                    }
                });
    }

    @Override
    public void standBy(int validator, int owner, byte[] entries, Listener listener) {
        links.to(validator)
                .submitLazily(
                        Call.post(url + "&standbyFor=" + owner, entries)
                                .answeredIn(mostBytes(entries.length / Entries.SIZE))
                                .losable(true),
                        outlook -> notice(outlook, listener),
                        reply -> {
                            if (reply.body().length == 0) {
                                listener.onFailure(false);
                            } else {
                                read(reply, listener);
                            }
                        },
                        _ -> listener.onFailure(true));
    }

    @Override
    public void verify(List<CertifiedHeader> certificates, Consumer<Boolean> then) {
        CompletableFuture<Boolean> valid = CompletableFuture.completedFuture(true);
        for (CertifiedHeader certificate : certificates) {
            valid = valid.thenCombine(client.certificates().verify(certificate), Boolean::logicalAnd);
        }
        if (valid.isDone()) {
            then.accept(valid.join());
        } else {
            var _ = valid.thenAcceptAsync(then, links.loop());
        }
    }

    @Override
    public void examine(Entries entries, Consumer<List<Optional<Reason>>> then) {
        var _ = client.flaws().of(auction, shard, entries).thenAcceptAsync(then, links.loop());
    }

    /** Of an honest reply about so many entries. */
    public static int mostBytes(int entries) {
        return (1 + Math.min(entries, Limits.ENTRIES)) * MOST_BYTES_PER_ANSWER;
    }

    public byte[] slots(Entries entries) {
        return Wire.concat(IntStream.range(0, entries.count())
                .mapToObj(i -> entries.slot(auction, shard, i))
                .toArray());
    }

    /** Each is Acknowledged, or else Unknown. It blocks, and throws at a receipt that does not verify. */
    public List<Fate> receipts(Entries entries, Answers answers) {
        Reader.verified(answers, answers.answers().size() == entries.count());
        List<Fate> fates = new ArrayList<>();
        for (Answers.Answer answer : answers.answers()) {
            if (answer instanceof Answers.Acknowledged acknowledged) {
                Receipt receipt = answers.receipt(acknowledged);
                boolean sound = receipt.names(auction, shard, entries.leaf(fates.size()))
                        && client.certificates().verify(receipt.next()).join();
                fates.add(new Fate.Acknowledged(Reader.verified(receipt, sound)));
            } else {
                fates.add(new Fate.Unknown());
            }
        }
        return fates;
    }

    private static void notice(byte[] outlook, Listener listener) {
        try {
            listener.onOutlook(Wire.decode(Outlook.class, outlook));
        } catch (MalformedException _) {
            // It is still a sign of life.
        }
        listener.onNotice();
    }

    private void read(Reply reply, Listener listener) {
        if (reply.body().length <= MOST_BYTES_ON_LOOP) {
            decode(reply, listener).run();
        } else {
            var _ = CompletableFuture.supplyAsync(() -> decode(reply, listener))
                    .thenAcceptAsync(Runnable::run, links.loop());
        }
    }

    /** Returns what the loop must then do. */
    private static Runnable decode(Reply reply, Listener listener) {
        try {
            Answers answers = reply.as(Answers.class).completed();
            return () -> listener.onAnswers(answers);
        } catch (MalformedException e) {
            return () -> listener.onFailure(false);
        }
    }
}
