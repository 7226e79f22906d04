package gavel.client.bidding;

import gavel.client.Fate;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Linker;
import gavel.protocol.bid.Prepared;
import gavel.protocol.lane.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives each bid a link as it is sent, and notes each receipt for the bids that follow. Thread-safe. */
public final class LinkedSends {
    private record Waiting(List<Prepared> entries, Sender sender, List<CompletableFuture<Fate>> fates) {}

    /** Any receipt in its fates must be verified. */
    @FunctionalInterface
    public interface Sender {
        List<CompletableFuture<Fate>> send(Entries entries);
    }

    private final Linker linker = new Linker(_ -> true);

    private List<Waiting> waiting = new ArrayList<>(1);

    public Entries sign(List<Prepared> entries) {
        entries.forEach(linker::link);
        return Prepared.signed(entries);
    }

    /** They wait for {@link #signAndSend}. */
    public List<CompletableFuture<Fate>> send(List<Prepared> entries, Sender sender) {
        entries.forEach(linker::link);
        List<CompletableFuture<Fate>> fates =
                entries.stream().map(_ -> new CompletableFuture<Fate>()).toList();
        add(new Waiting(List.copyOf(entries), sender, fates));
        return fates;
    }

    public synchronized boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    /** Signs at once all that wait, which costs far less than one by one. */
    public void signAndSend() {
        List<Waiting> all = takeAll();
        Entries signed = Prepared.signed(
                all.stream().flatMap(call -> call.entries().stream()).toList());
        int from = 0;
        for (Waiting call : all) {
            List<CompletableFuture<Fate>> sent =
                    call.sender().send(signed.slice(from, from + call.entries().size()));
            for (int i = 0; i < sent.size(); i++) {
                follow(call.entries().get(i), sent.get(i), call.fates().get(i));
            }
            from += sent.size();
        }
    }

    private void follow(Prepared entry, CompletableFuture<Fate> sent, CompletableFuture<Fate> given) {
        var _ = sent.thenAccept(fate -> {
            if (fate instanceof Fate.Acknowledged(Receipt receipt)) {
                linker.acknowledged(entry, receipt);
            }
            given.complete(fate);
        });
        // A caller ends the tries by completing a fate. What it completes it with is not verified, so is not passed on.
        var _ = given.whenComplete((_, _) -> sent.complete(new Fate.Unknown()));
    }

    private synchronized void add(Waiting call) {
        waiting.add(call);
    }

    private synchronized List<Waiting> takeAll() {
        List<Waiting> all = waiting;
        waiting = new ArrayList<>(1);
        return all;
    }
}
