package gavel.sim.check;

import static gavel.sim.check.Invariant.ALL_OPEN_OR_NONE;
import static gavel.sim.check.Invariant.ONLY_THE_CUT_OPENS;
import static gavel.sim.check.Invariant.SEALED_UNTIL_THE_CLOSE_ENTRY;

import gavel.core.host.Peer;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.KeyShare;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Amounts;
import gavel.protocol.ledger.Command;
import gavel.protocol.opening.Blind;
import gavel.protocol.opening.Form;
import gavel.rehearsal.lies.Records;
import gavel.sim.cast.Bid;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Sale;
import gavel.sim.world.Machine;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
    private final Map<Peer, Set<Machine>> machines = new HashMap<>();
    private final Needles<Consumer<Machine>> needles = new Needles<>();
    private final Map<Digest, AuctionWatch> auctions = new HashMap<>();
    private final Map<AuctionWatch, Set<Element>> openable = new HashMap<>();
    private final Map<Secret, Set<Integer>> blindedBy = new LinkedHashMap<>();
    private final Map<AuctionWatch, Set<Integer>> releasedBy = new HashMap<>();
    private final Set<List<Blind>> blinds = new HashSet<>();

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
        Set<Element> offered = Stream.concat(
                        sale.bids().stream()
                                .map(bid -> bid.entry().ciphertext(0).u()),
                        sale.reserves().stream().map(reserve -> reserve.sealed().u()))
                .collect(Collectors.toSet());
        // Earlier auctions' ciphertexts that a bidder has copied into this one.
        List<Secret> foreign = blindedBy.keySet().stream()
                .filter(secret -> offered.contains(secret.u()))
                .toList();
        all.forEach(secret -> blindedBy.put(secret, new HashSet<>()));
        watchMultiples(all, keys.whole(), (sender, secret) -> onPlain(sender, secret, KEY));
        for (KeyShare share : keys.shares()) {
            int validator = share.validator();
            watchMultiples(all, share.secret(), (sender, secret) -> onPlain(sender, secret, validator));
            watchMultiples(all, share.blinded(sale.id()).secret(), (_, secret) -> onBlinded(secret, validator));
            needles.add(
                    share.blind(sale.id()).bytes(), sender -> requireOpen(sender, auction, KEY, "blind " + validator));
            watchMultiples(
                    foreign,
                    share.blinded(sale.id()).secret(),
                    (sender, secret) -> ONLY_THE_CUT_OPENS.require(
                            false, () -> sender + " sent a share of " + secret.name() + " under a blind of " + sale));
        }
    }

    void sent(Machine honest, Message message, byte[] bytes) {
        machines.computeIfAbsent(honest.peer(), _ -> new HashSet<>()).add(honest);
        if (message instanceof LogMessage) {
            Records.find(message, Command.Publish.class).stream()
                    .map(Command.Publish::copies)
                    .filter(blinds::add)
                    .forEach(this::watchBlind);
        }
        needles.search(bytes, found -> found.accept(honest));
        if (message instanceof OpeningMessage.Unsealed unsealed) {
            requireOpen(
                    honest,
                    Objects.requireNonNull(auctions.get(unsealed.auction())),
                    KEY,
                    "the amounts of " + unsealed.chunk());
        }
        if (message instanceof OpeningMessage opening) {
            for (ShareProof proof : Records.find(opening, ShareProof.class)) {
                AuctionWatch auction = Objects.requireNonNull(auctions.get(opening.auction()));
                if (message instanceof OpeningMessage.Release) {
                    onRelease(honest, auction, proof.validator());
                } else if (!(message instanceof OpeningMessage.OfChunk chunk && chunk.form() == Form.BLINDED)) {
                    requireOpen(honest, auction, proof.validator(), "share " + proof.validator() + " of a fold");
                }
            }
        }
    }

    /** A share of a sealed blind is a release, whatever message it comes in. */
    private void watchBlind(List<Blind> copies) {
        Blind blind = copies.getFirst();
        AuctionWatch auction = Objects.requireNonNull(auctions.get(blind.auction()));
        List<Secret> secret = copies.stream()
                .map(copy -> new Secret(auction, copy.sealed().u(), "blind " + blind.validator()))
                .toList();
        for (KeyShare share : keys.shares()) {
            watchMultiples(secret, share.secret(), (sender, _) -> onRelease(sender, auction, share.validator()));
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

    private void watchMultiples(List<Secret> secrets, Scalar scalar, BiConsumer<Machine, Secret> onSent) {
        Points points = Group.standard().decode(secrets.stream().map(Secret::u).toList());
        List<Element> multiples = points.multiply(scalar).elements();
        for (int i = 0; i < secrets.size(); i++) {
            Secret secret = secrets.get(i);
            needles.add(multiples.get(i).bytes(), sender -> onSent.accept(sender, secret));
        }
    }

    private void onPlain(Machine sender, Secret secret, int maker) {
        String what = (maker == KEY ? "the key" : "share " + maker) + " of " + secret.name();
        requireOpen(sender, secret.auction(), maker, what);
        ONLY_THE_CUT_OPENS.require(isOpenable(secret), () -> sender + " sent " + what + ", which must stay sealed");
        ONLY_THE_CUT_OPENS.require(
                !barred(secret.auction()).contains(secret.u()), () -> sender + " sent " + what + ", which is barred");
    }

    private void onBlinded(Secret secret, int maker) {
        Objects.requireNonNull(blindedBy.get(secret)).add(maker);
        if (secret.auction().isClosed()) {
            requireNoStrayShare(secret);
        }
    }

    /** From the first release on, a quorum's releases must be all that any bid or reserve still lacks. */
    private void onRelease(Machine sender, AuctionWatch auction, int maker) {
        requireClosed(sender, auction, maker, "share " + maker + " of the blinds");
        if (!releasedBy.containsKey(auction)) {
            Set<Element> heads = ciphertexts(auction, auction.heads());
            blindedBy.forEach((secret, makers) -> {
                if (secret.auction().equals(auction)) {
                    requireNoStrayShare(secret);
                    ALL_OPEN_OR_NONE.require(
                            !heads.contains(secret.u()) || isQuorumWithLiars(makers),
                            () -> sender + " released the blinds when only " + makers + " had shared " + secret.name());
                }
            });
        }
        releasedBy.computeIfAbsent(auction, _ -> new HashSet<>()).add(maker);
    }

    private void requireNoStrayShare(Secret secret) {
        Set<Integer> makers = Objects.requireNonNull(blindedBy.get(secret));
        ONLY_THE_CUT_OPENS.require(
                isOpenable(secret) || liars.containsAll(makers),
                () -> makers + " made blinded shares of " + secret.name() + ", which must stay sealed");
    }

    /** Nothing that opens a single ciphertext may be sent before the releases that open them all. */
    private void requireOpen(Machine sender, AuctionWatch auction, int maker, String what) {
        requireClosed(sender, auction, maker, what);
        Set<Integer> released = releasedBy.getOrDefault(auction, Set.of());
        ALL_OPEN_OR_NONE.require(
                isQuorumWithLiars(released),
                () -> sender + " sent " + what + " when only " + released + " had released the blinds");
    }

    private boolean isQuorumWithLiars(Set<Integer> validators) {
        return Stream.concat(validators.stream(), liars.stream()).distinct().count()
                >= keys.cluster().quorum();
    }

    private boolean isOpenable(Secret secret) {
        return openable(secret.auction()).contains(secret.u());
    }

    /** A share waits for its maker's clock, whoever passes it on. A key is a quorum's shares, and waits for them all. */
    private void requireClosed(Machine sender, AuctionWatch auction, int maker, String what) {
        SEALED_UNTIL_THE_CLOSE_ENTRY.require(
                auction.isClosed(), () -> sender + " sent " + what + " with no close entry for " + auction.sale());
        IntPredicate isPast = validator -> liars.contains(validator)
                || machines.getOrDefault(new Peer(validator, sender.peer().shard()), Set.of()).stream()
                        .anyMatch(machine -> machine.latestWallNs()
                                >= auction.sale().listing().closeNs());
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

    /** The u of each ciphertext that may get shares in a closed auction. A set's members open only through its commit. */
    private Set<Element> openable(AuctionWatch closed) {
        return openable.computeIfAbsent(
                closed,
                _ -> ciphertexts(
                        closed,
                        closed.inCut().stream().filter(bid -> !bid.entry().isMember(0))));
    }

    /** The u of each sound one among these bids and the auction's reserves. */
    private static Set<Element> ciphertexts(AuctionWatch auction, Stream<Bid> bids) {
        return Stream.concat(
                        bids.filter(bid -> bid.signed() && bid.proved())
                                .map(bid -> bid.entry().ciphertext(0)),
                        soundReserves(auction.sale()).stream().map(Sale.Reserve::sealed))
                .map(Ciphertext::u)
                .collect(Collectors.toSet());
    }

    private static Set<Element> barred(AuctionWatch closed) {
        return closed.inCut().stream()
                .filter(bid -> bid.proved() && closed.isBarred(bid))
                .map(bid -> bid.entry().ciphertext(0).u())
                .collect(Collectors.toSet());
    }

    private static List<Sale.Reserve> soundReserves(Sale sale) {
        return sale.reserves().stream()
                .filter(reserve -> reserve.cents() != Amounts.UNOPENABLE)
                .toList();
    }
}
