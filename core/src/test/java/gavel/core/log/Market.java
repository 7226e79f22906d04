package gavel.core.log;

import gavel.core.TestCluster;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.bid.Sealer;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Rank;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Draft;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.market.Product;
import gavel.protocol.opening.Blind;
import gavel.protocol.opening.ProvedBlind;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.Charges;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.RowsStored;
import gavel.protocol.tally.Settlement;
import gavel.wire.Digest;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Makes valid commands for a test cluster: the exchange's orders, and what its validators would certify. */
final class Market {
    final TestCluster keys;
    final Cluster cluster;
    private final Map<String, Long> closes = new HashMap<>();
    private final Map<String, List<Listing.Lot>> lots = new HashMap<>();
    private long issuedNs;

    Market(TestCluster keys) {
        this.keys = keys;
        this.cluster = keys.cluster();
    }

    static VerifyingKey key(int number) {
        return new VerifyingKey(number, 1, 2, 3);
    }

    static Instruction enrol(String account, int key) {
        return new Instruction.Enrol(List.of(new Instruction.Enrolment(account, key(key), Optional.empty())));
    }

    static Instruction credit(String reference, String account, long cents) {
        return new Instruction.Credit(reference, List.of(new Instruction.Transfer(account, new Money(cents))));
    }

    static Instruction payOut(String reference, String account, long cents) {
        return new Instruction.PayOut(reference, List.of(new Instruction.Transfer(account, new Money(cents))));
    }

    /** The same validators in the next epoch, with another shard count. */
    Market next(int shards) {
        Roster old = cluster.roster();
        List<Roster.Member> members = old.members().stream()
                .map(one -> new Roster.Member(
                        one.name(),
                        one.identity(),
                        one.tlsPin(),
                        Collections.nCopies(shards, one.endpoints().getFirst())))
                .toList();
        return with(new Roster(
                old.name(),
                old.epoch() + 1,
                old.threshold(),
                shards,
                old.exchange(),
                Optional.of(cluster.id()),
                members));
    }

    /** The same keys under another roster. */
    Market with(Roster roster) {
        return new Market(
                new TestCluster(new Cluster(roster, cluster.key()), keys.identities(), keys.shares(), keys.exchange()));
    }

    /** Nothing overtakes it, as if it were signed just before its block. */
    Order order(Instruction instruction) {
        return order(Long.MAX_VALUE, instruction);
    }

    Order order(long height, Instruction instruction) {
        return sign(new Order.After(height, instruction));
    }

    /** An urgent one as the exchange's client signs it, dated some seconds after the last. */
    Order urgent(long leastHeight, Instruction instruction, SigningKey key) {
        issuedNs += 3_000_000_000L;
        return Order.sign(cluster, key, issuedNs, new Order.AtLeast(leastHeight, instruction));
    }

    Draft draft(long height, Instruction instruction) {
        return new Draft(cluster.id(), ++issuedNs, new Order.After(height, instruction), List.of());
    }

    Order signed(long height, Instruction instruction, SigningKey... signers) {
        Draft draft = draft(height, instruction);
        for (SigningKey signer : signers) {
            draft = draft.signedBy(signer);
        }
        return draft.order();
    }

    /** As releases up to 2.0.0 signed it. */
    Order datedOrder(Instruction instruction) {
        return sign(instruction);
    }

    private Order sign(Order.Content content) {
        return Order.sign(cluster, keys.exchange(), ++issuedNs, content);
    }

    Instruction.ListAuction list(String name) {
        Sealer sealer = new Sealer(cluster, id(name));
        return new Instruction.ListAuction(
                listing(name),
                sealer.reserves(Collections.nCopies(listing(name).lots().size(), Money.ZERO), new Random(1)));
    }

    /** Otherwise all close together, and so in the order listed. */
    Instruction.ListAuction list(String name, long closeNs) {
        closes.put(name, closeNs);
        return list(name);
    }

    /** Its first two lots offer 100 MW each, and the third is sold whole. */
    Instruction.ListAuction listMegawatts(String name, long closeNs) {
        Product product = Product.megawatts(100, 60);
        lots.put(
                name,
                List.of(
                        Listing.Lot.named("a").with(product),
                        Listing.Lot.named("b").with(product),
                        Listing.Lot.named("lot")));
        return list(name, closeNs);
    }

    Digest id(String name) {
        return listing(name).id(cluster);
    }

    Command close(String name, int shard) {
        Cut empty = new Cut(List.of());
        Certificate attested = Certificate.of(votes(shard, CutProof.statement(id(name), empty)));
        return new Command.CloseShard(new CutProof(id(name), shard, empty, attested));
    }

    Command hold(String name, int shard) {
        return new Command.HoldShard(id(name), shard, certify(shard, Command.HoldShard.statement(id(name))));
    }

    Command blind(String name, int validator, long seed) {
        Random random = new Random(seed);
        return new Command.PublishProvedBlind(ProvedBlind.make(
                cluster, id(name), validator, Scalar.random(random), keys.identity(validator), random));
    }

    Command unprovedBlind(String name, int validator) {
        return new Command.PublishBlind(
                Blind.make(cluster, id(name), validator, Scalar.ONE, keys.identity(validator), new Random(1)));
    }

    Command settle(String name, String winner, long cents) {
        Offer offer = new Offer(Digest.ZERO, winner, new Money(cents), new Rank(1, 0, new LaneId(1, 1), 0, 0));
        Result result = new Result(
                id(name),
                Collections.nCopies(cluster.shards(), Digest.ZERO),
                List.of(new LotResult("lot", Optional.of(Money.ZERO), 1, Optional.of(offer))));
        List<Certificate> stored = IntStream.range(0, cluster.shards())
                .mapToObj(shard -> certify(shard, RowsStored.statement(id(name), Digest.ZERO, Optional.empty())))
                .toList();
        return new Command.Settle(new Settlement(
                new CertifiedResult(result, certify(0, result.summary().statement())), stored));
    }

    /** In a cluster of one shard, it charges the first account for megawatts. */
    Command.Settle settleMegawatts(String name, long cents) {
        Result result = new Result(id(name), List.of(Digest.ZERO), List.of());
        Optional<Charges> charges = Optional.of(Charges.of(new TreeMap<>(Map.of(0, new Money(cents)))));
        Certificate stored = certify(0, RowsStored.statement(id(name), Digest.ZERO, charges));
        return new Command.Settle(new Settlement(
                new CertifiedResult(result, new Certificate(List.of())), charges.map(List::of), List.of(stored)));
    }

    private Listing listing(String name) {
        return new Listing(
                name, closes.getOrDefault(name, 1L), lots.getOrDefault(name, List.of(Listing.Lot.named("lot"))));
    }

    /** The orders that give the final state of this cluster's ledger to the next. */
    List<Instruction.Inherit> inheritance(Ledger handedOver) {
        List<byte[]> pages = handedOver.snapshot().pages();
        Checkpoint last = Checkpoint.of(handedOver.snapshot(), Digest.ZERO, pages);
        return Instruction.Inherit.from(
                cluster, new CertifiedCheckpoint(last, keys.certify(last.statement(), 1)), pages);
    }

    Certificate certify(int shard, Digest statement) {
        return Certificate.of(votes(shard, statement));
    }

    private List<Vote> votes(int shard, Digest statement) {
        return IntStream.rangeClosed(1, cluster.quorum())
                .mapToObj(v -> Vote.cast(cluster, shard, statement, v, 1, Boots.none(cluster.size()), keys.identity(v)))
                .toList();
    }
}
