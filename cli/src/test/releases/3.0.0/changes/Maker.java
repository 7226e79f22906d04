import gavel.client.*;
import gavel.client.audit.*;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.*;
import gavel.protocol.api.Pass;
import gavel.protocol.bid.*;
import gavel.protocol.file.*;
import gavel.protocol.ledger.Instruction;
import gavel.wire.Digest;

/**
 * Wrote the export beside it, with the jars of 3.0.0 and a cluster of four from `gavel cluster up`. Each lot shows one of
 * that release's rules for changes. Its arguments are the cluster file, the exchange's key and the export's folder.
 */
final SecureRandom random = new SecureRandom();
final List<String> lots = List.of("counted", "dated", "kept", "comeback", "unfunded");
Exchange exchange;
Bidding bidding;
Sealer sealer;

void main(String[] args) {
    Cluster cluster = ClusterFile.read(Path.of(args[0]));
    SigningKey key = KeyFile.read(Path.of(args[1]));
    try (Network network = new Network(cluster)) {
        Client client = network.client(4);
        exchange = client.exchange(key);
        Sealer.Bidder anna = enrol("anna", 10_000);
        Sealer.Bidder bert = enrol("bert", 10_000);
        List<Sealer.Bidder> tight = Stream.of("cora", "dirk", "emil").map(name -> enrol(name, 100)).toList();
        long nowNs = Times.nowNs();
        Listing listing = new Listing("changes", nowNs + 20_000_000_000L, lots.stream().map(Listing.Lot::named).toList());
        exchange.list(listing, Collections.nCopies(lots.size(), Money.ZERO)).join();
        bidding = client.bidding(listing.id(cluster), listing.closeNs(), 0);
        sealer = bidding.sealer();

        // Counted changes: anna lowers, withdraws and comes back. bert's undated withdrawal applies.
        Change counted = Change.first(send(bid(anna, 0, 90, 100, null)));
        send(bid(anna, 0, 80, 100, counted));
        send(sealer.withdrawal(anna, 0, counted.next()));
        send(bid(anna, 0, 70, 100, counted.next().next()));
        send(sealer.withdrawal(bert, 0, new Change(send(bid(bert, 0, 95, 100, null)), 0)));

        // A dated change overrides a counted one.
        Change dated = Change.first(send(bid(anna, 1, 90, 100, null)));
        send(bid(anna, 1, 80, 100, dated));
        send(bid(anna, 1, 60, 100, dated.at(Times.nowNs())));

        // anna's affirmed bid keeps its rank in the tie.
        Digest kept = send(bid(anna, 2, 50, 100, null));
        send(bid(bert, 2, 50, 100, null));
        send(sealer.affirmation(anna, 2, kept, new Money(100), Change.first(kept).at(Times.nowNs())));

        // One that was out ranks from its comeback, so bert wins.
        Digest back = send(bid(anna, 3, 50, 100, null));
        send(sealer.withdrawal(anna, 3, Change.first(back)));
        send(bid(bert, 3, 50, 100, null));
        send(sealer.affirmation(anna, 3, back, new Money(100), Change.first(back).at(Times.nowNs())));

        // Each fits the funds alone, and two validators take them at once.
        for (Sealer.Bidder one : tight) {
            Digest first = send(bid(one, 4, 30 + tight.indexOf(one), 50, null));
            Entries further = bid(one, 4, 10, 50, null);
            Entries raised = bid(one, 4, 20, 100, Change.first(first).at(Times.nowNs()));
            Futures.all(List.of(bidding.post(1, further), bidding.post(2, raised))).join();
        }
        client.reader().end(listing.id(cluster)).join();
        Pass pass = Pass.sign(cluster, key, Times.nowNs());
        Exporter.export(client, listing.id(cluster), pass, new Export(Path.of(args[2])), Progress.NONE);
    }
}

Sealer.Bidder enrol(String name, long cents) {
    SigningKey key = SigningKey.generate(random);
    exchange.order(new Instruction.Enrol(List.of(new Instruction.Enrolment(name, key.verifyingKey(), Optional.empty())))).join();
    exchange.order(new Instruction.Credit(name, List.of(new Instruction.Transfer(name, new Money(cents))))).join();
    return new Sealer.Bidder(key, 0);
}

Entries bid(Sealer.Bidder bidder, int lot, long cents, long deposit, Change change) {
    return sealer.bids(List.of(new Sealer.Draft(bidder, lot, new Money(cents), new Money(deposit), Optional.ofNullable(change))), random);
}

Digest send(Entries entry) {
    if (!(bidding.send(entry).getFirst().join() instanceof Fate.Acknowledged)) {
        throw new IllegalStateException("an entry got no receipt");
    }
    return entry.slot(sealer.auction(), 0, 0);
}
