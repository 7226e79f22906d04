package gavel.rehearsal.sim.check;

import static gavel.rehearsal.sim.check.Invariant.ONLY_THE_CUT_OPENS;
import static gavel.rehearsal.sim.check.Invariant.SEALED_UNTIL_THE_CLOSE_ENTRY;

import gavel.core.Peer;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Amounts;
import gavel.rehearsal.lies.Records;
import gavel.rehearsal.sim.cast.Bid;
import gavel.rehearsal.sim.cast.Keys;
import gavel.rehearsal.sim.cast.Sale;
import gavel.rehearsal.sim.world.Machine;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads every byte that honest validators send, looking for amounts and for anything that helps to open one. It holds
 * every key, so it knows each share of each ciphertext beforehand, and need not trust what a message says it is.
 */
final class Eavesdropper {
    /** One ciphertext, and the auction that it was really sealed for. */
    private record Secret(AuctionWatch auction, Element u, String name) {}

    /** In place of a validator: x is the sharing polynomial at zero. */
    private static final int KEY = 0;

    private final Keys keys;
    private final Set<Integer> liars;
    private final Map<Peer, Machine> machines = new HashMap<>();
    private final Needles<Consumer<Machine>> needles = new Needles<>();
    private final Map<Digest, AuctionWatch> auctions = new HashMap<>();
    private final Map<AuctionWatch, Set<Element>> openable = new HashMap<>();

    Eavesdropper(Keys keys, Set<Integer> liars) {
        this.liars = liars;
        this.keys = keys;
    }

    void watch(AuctionWatch auction) {
        Sale sale = auction.sale();
        auctions.put(sale.id(), auction);
        Map<Element, Secret> secrets = new LinkedHashMap<>();
        for (Bid bid : sale.bids()) {
            if (bid.proved()) {
                Element u = bid.entry().ciphertext(0).u();
                secrets.put(u, new Secret(auction, u, bid + " of " + sale));
                watchAmount(auction, bid.cents());
            }
        }
        for (Sale.Reserve reserve : soundReserves(sale)) {
            Element u = reserve.sealed().u();
            secrets.put(u, new Secret(auction, u, "a reserve of " + sale));
            watchAmount(auction, reserve.cents());
        }
        List<Secret> all = List.copyOf(secrets.values());
        watchMultiples(all, keys.whole(), KEY);
        keys.shares().forEach(share -> watchMultiples(all, share.secret(), share.validator()));
    }

    void sent(Machine honest, Message message, byte[] bytes) {
        machines.putIfAbsent(honest.peer(), honest);
        needles.search(bytes, found -> found.accept(honest));
        if (message instanceof OpeningMessage opening) {
            for (ShareProof proof : Records.find(opening, ShareProof.class)) {
                AuctionWatch auction = Objects.requireNonNull(auctions.get(opening.auction()));
                requireClosed(honest, auction, proof.validator(), "share " + proof.validator() + " of a fold");
            }
        }
    }

    private void watchAmount(AuctionWatch auction, long cents) {
        if (cents != Amounts.UNOPENABLE) {
            needles.add(
                    Wire.encode(cents),
                    sender -> SEALED_UNTIL_THE_CLOSE_ENTRY.require(
                            auction.isClosed(), () -> sender + " sent an amount of " + auction.sale()));
        }
    }

    private void watchMultiples(List<Secret> secrets, Scalar scalar, int validator) {
        String what = validator == KEY ? "the key" : "share " + validator;
        Points points = Group.standard().decode(secrets.stream().map(Secret::u).toList());
        List<Element> multiples = points.multiply(scalar).elements();
        for (int i = 0; i < secrets.size(); i++) {
            Secret secret = secrets.get(i);
            needles.add(multiples.get(i).bytes(), sender -> {
                requireClosed(sender, secret.auction(), validator, what + " of " + secret.name());
                ONLY_THE_CUT_OPENS.require(
                        openable(secret.auction()).contains(secret.u()),
                        () -> sender + " sent " + what + " of " + secret.name() + ", which must stay sealed");
            });
        }
    }

    /** A share waits for its maker's clock, whoever passes it on. A key is a quorum's shares, and waits for them all. */
    private void requireClosed(Machine sender, AuctionWatch auction, int maker, String what) {
        SEALED_UNTIL_THE_CLOSE_ENTRY.require(
                auction.isClosed(), () -> sender + " sent " + what + " with no close entry for " + auction.sale());
        IntPredicate isPast = validator -> {
            Machine machine = machines.get(new Peer(validator, sender.peer().shard()));
            return liars.contains(validator)
                    || (machine != null
                            && machine.latestWallNs()
                                    >= auction.sale().listing().closeNs());
        };
        Cluster cluster = keys.cluster();
        SEALED_UNTIL_THE_CLOSE_ENTRY.require(
                maker == KEY
                        ? IntStream.rangeClosed(1, cluster.size())
                                        .filter(isPast)
                                        .count()
                                >= cluster.quorum()
                        : isPast.test(maker),
                () -> sender + " sent " + what + " before its maker's clock passed the close of " + auction.sale());
    }

    /** The u of each ciphertext that a closed auction opens. */
    private Set<Element> openable(AuctionWatch closed) {
        return openable.computeIfAbsent(closed, _ -> {
            Set<Element> all = closed.inCut().stream()
                    .filter(bid -> bid.signed() && bid.proved())
                    .map(bid -> bid.entry().ciphertext(0).u())
                    .collect(Collectors.toSet());
            soundReserves(closed.sale())
                    .forEach(reserve -> all.add(reserve.sealed().u()));
            return all;
        });
    }

    private static List<Sale.Reserve> soundReserves(Sale sale) {
        return sale.reserves().stream()
                .filter(reserve -> reserve.cents() != Amounts.UNOPENABLE)
                .toList();
    }
}
