package gavel.sim.check;

import gavel.core.Validator;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.message.BiddingMessage;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Memory;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.core.message.RecoveryMessage;
import gavel.core.message.TallyMessage;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Placement;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Sale;
import gavel.sim.world.Agenda;
import gavel.sim.world.Machine;
import gavel.sim.world.Network;
import gavel.wire.Digest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Sees everything that happens in a day, and throws a {@link Violation} in the event that breaks an invariant. */
public final class Witness implements Network.Tap {
    private final Set<Integer> liars;
    private final Agenda agenda;
    private final Map<Digest, AuctionWatch> auctions = new LinkedHashMap<>();
    private final RulesWatch rules;
    private final LogWatch log;
    private final Eavesdropper eavesdropper;
    private final BootWatch boots = new BootWatch();
    private final OpenerWatch openers = new OpenerWatch();

    /** @param liars the validators that are dishonest at any time in the day */
    public Witness(Keys keys, Set<Integer> liars, Agenda agenda) {
        this.liars = liars;
        this.agenda = agenda;
        this.rules = new RulesWatch(keys.cluster().roster().rules());
        this.log = new LogWatch(keys.cluster(), liars, agenda, rules, this::auction);
        this.eavesdropper = new Eavesdropper(keys, liars);
    }

    public AuctionWatch watch(Sale sale) {
        AuctionWatch auction = new AuctionWatch(log.placed(), sale, liars, agenda);
        auctions.put(sale.id(), auction);
        eavesdropper.watch(auction);
        return auction;
    }

    public List<AuctionWatch> auctions() {
        return List.copyOf(auctions.values());
    }

    public boolean isHonest(Machine machine) {
        return !liars.contains(machine.peer().validator());
    }

    /** What the log has decided about the order. */
    public Optional<Outcome> outcome(Order order) {
        return log.outcome(order);
    }

    /** Those of the log's next block. */
    public Edition rules() {
        return rules.now();
    }

    /** As the log has them. */
    public KeyBook exchangeKeys() {
        return log.keys();
    }

    /** The one placement that the administrators consent to. */
    public void expect(Placement next) {
        log.expect(next);
    }

    public boolean isPlaced() {
        return log.placed().placementId().isPresent();
    }

    /** The cluster under the log's placement. */
    public Cluster placed() {
        return log.placed();
    }

    public long logHeight() {
        return log.height();
    }

    @Override
    public void sent(Machine from, List<Peer> to, Message message, byte[] bytes) {
        if (message instanceof LogMessage ofLog) {
            log.sent(from, ofLog);
        }
        if (isHonest(from)) {
            // The sender may have committed a cut, or the close entry, in this very event.
            from.validator().ifPresent(validator -> log.inspect(from, validator));
            from.validator().ifPresent(validator -> requireSmall(from, validator.self(), message));
            eavesdropper.sent(from, message, bytes);
            if (message instanceof TallyMessage.Signed signed && auctions.containsKey(signed.auction())) {
                auction(signed.auction()).signed(from, signed);
            }
            if (message instanceof OpeningMessage.Propose propose) {
                openers.sent(from, propose);
            }
        }
        if (message instanceof BiddingMessage ofLane && auctions.containsKey(ofLane.auction())) {
            auction(ofLane.auction()).sent(from, ofLane, isHonest(from));
        }
    }

    public void heard(Machine to, Message message) {
        if (message instanceof BiddingMessage ofLane && auctions.containsKey(ofLane.auction())) {
            auction(ofLane.auction()).heard(to, ofLane);
        }
    }

    /** One of this shard's machines says that it has refilled its disk, and so that another may be lost. */
    public void refilled(List<Machine> shard, Set<Machine> unrefilled) {
        List<Machine> sound = shard.stream()
                .filter(it -> isHonest(it) && !unrefilled.contains(it))
                .toList();
        auctions.values().stream()
                .filter(auction -> auction.has(shard.getFirst().peer()))
                .forEach(
                        auction -> auction.requireStored(shard.getFirst().peer().shard(), sound));
    }

    /** Traders read their entries from the machines of one shard. */
    public void readEntries(AuctionWatch auction, List<Machine> shard) {
        if (!auction.has(shard.getFirst().peer())) {
            return;
        }
        auction.requireReadable(
                shard.getFirst().peer().shard(),
                shard.stream().filter(this::isHonest).toList());
    }

    /** Its administrator has told the machine to take its process over. */
    public void allowed(Machine machine) {
        boots.allowed(machine);
    }

    /** After each event on a machine. */
    public void inspect(Machine machine, Validator validator) {
        if (isHonest(machine)) {
            boots.inspect(machine, validator.self(), agenda.nowNs());
            log.inspect(machine, validator);
        }
    }

    /** A process has a result, or rows, to serve. */
    public void published(Machine machine, Validator validator, Digest auction) {
        if (isHonest(machine)) {
            log.inspect(machine, validator);
            auction(auction).read(machine, validator.results());
        }
    }

    /** Reads all that an honest process serves of a settled auction. */
    public void audit(Machine machine, Validator validator, AuctionWatch auction) {
        auction.read(machine, validator.results());
        auction.readFates(machine, validator.results());
    }

    /** Opens a settled auction again, from the shares and evidence of an honest process that has stored its opening. */
    public void reopen(Machine machine, AuctionWatch auction) {
        auction.readEvidence(machine, machine.validator().orElseThrow());
    }

    /** A day is too short to fill a message, so this goes by the day's threshold. */
    private static void requireSmall(Machine from, Self self, Message message) {
        List<CertificateBundle.Quorum> certificates = switch (message) {
            case LaneMessage.Certified certified -> certified.bundle().quorums();
            case RecoveryMessage.Tell tell ->
                tell.memory()
                        .flatMap(Memory::auction)
                        .map(auction -> auction.lanes().certificates().quorums())
                        .filter(Witness::haveSeveralOwners)
                        .orElse(List.of());
            default -> List.of();
        };
        Invariant.MESSAGES_STAY_SMALL.require(
                certificates.size() <= self.host().threshold(Threshold.CERTIFICATES_IN_A_MESSAGE),
                () -> from + " sent " + certificates.size() + " certificates in one message");
    }

    private static boolean haveSeveralOwners(List<CertificateBundle.Quorum> certificates) {
        return certificates.stream()
                        .map(certificate -> certificate.batch().lane().owner())
                        .distinct()
                        .count()
                > 1;
    }

    private AuctionWatch auction(Digest id) {
        return Objects.requireNonNull(auctions.get(id), "an auction that the exchange never made");
    }
}
