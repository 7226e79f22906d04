package gavel.sim.check;

import static gavel.sim.check.Invariant.AUCTIONS_KEEP_THEIR_PLACEMENT;
import static gavel.sim.check.Invariant.BARS_COME_BEFORE_CUTS;
import static gavel.sim.check.Invariant.MONEY_MATCHES_THE_MODEL;
import static gavel.sim.check.Invariant.ONE_LOG;
import static gavel.sim.check.Invariant.PROGRESS;

import gavel.core.Validator;
import gavel.core.message.LogMessage;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Placement;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.NoKey;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.log.BlockHeader;
import gavel.protocol.log.Body;
import gavel.protocol.log.Commit;
import gavel.protocol.log.Phase;
import gavel.protocol.quorum.Voice;
import gavel.protocol.quorum.Vote;
import gavel.rehearsal.lies.Records;
import gavel.sim.world.Agenda;
import gavel.sim.world.Machine;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The one control log, pieced together from every commit that anyone sends or holds, and replayed into the model. */
final class LogWatch {
    private final Cluster cluster;
    private Cluster placed;
    private Optional<Placement> consented = Optional.empty();
    private final Set<Integer> liars;
    private final Agenda agenda;
    private final Function<Digest, AuctionWatch> auctions;
    private final RulesWatch rules;
    private final KeyBook keys;
    private final Books books = new Books();
    private final Map<Long, BlockHeader> committed = new HashMap<>();
    private final Map<Digest, Map<Integer, Vote>> commitVotes = new HashMap<>();

    /** By block and honest validator, the earliest time on its first votes. */
    private final Map<BlockHeader, Map<Integer, Long>> preparedNs = new HashMap<>();

    /** By order and honest validator, the earliest time at which it says that it had it. */
    private final Map<Digest, Map<Integer, Long>> sightedNs = new HashMap<>();

    private final Map<Long, BlockHeader> committable = new HashMap<>();
    private final Map<Digest, Body> bodies = new HashMap<>();
    private final Map<Digest, Outcome> outcomes = new HashMap<>();
    private final List<Map<String, Books.Position>> moneyByHeight = new ArrayList<>(List.of(Map.of()));
    private final Map<Machine, Long> inspectedHeights = new HashMap<>();

    LogWatch(
            Cluster cluster,
            Set<Integer> liars,
            Agenda agenda,
            RulesWatch rules,
            Function<Digest, AuctionWatch> auctions) {
        this.cluster = cluster;
        this.placed = cluster;
        this.keys = new KeyBook(cluster.roster().exchange(), rules::now);
        this.liars = liars;
        this.agenda = agenda;
        this.rules = rules;
        this.auctions = auctions;
    }

    long height() {
        return moneyByHeight.size() - 1L;
    }

    Cluster placed() {
        return placed;
    }

    void expect(Placement next) {
        consented = Optional.of(next);
    }

    KeyBook keys() {
        return keys;
    }

    Optional<Outcome> outcome(Order order) {
        return Optional.ofNullable(outcomes.get(order.subject()));
    }

    void sent(Machine from, LogMessage message) {
        if (message instanceof LogMessage.Voted voted
                && !liars.contains(from.peer().validator())) {
            switch (voted.phase()) {
                case PREPARE ->
                    preparedNs
                            .computeIfAbsent(voted.header(), _ -> new HashMap<>())
                            .merge(voted.vote().validator(), voted.vote().timeNs(), Math::min);
                case COMMIT -> count(voted);
            }
        }
        if (message instanceof LogMessage.Sighted sighted
                && !liars.contains(from.peer().validator())) {
            sighted.orders()
                    .forEach(seen -> seen.by().stream()
                            .filter(it -> !liars.contains(it.validator()))
                            .forEach(it -> sightedNs
                                    .computeIfAbsent(seen.order(), _ -> new HashMap<>())
                                    .merge(it.validator(), it.atNs(), Math::min)));
        }
        Records.find(message, Body.class).forEach(body -> bodies.putIfAbsent(body.digest(), body));
        Records.find(message, Commit.class).forEach(this::learn);
        replay();
    }

    /** Holds an honest process's ledger against the model, if it has moved. */
    void inspect(Machine machine, Validator validator) {
        Ledger ledger = validator.log().ledger();
        long height = ledger.height();
        if (Objects.equals(inspectedHeights.put(machine, height), height)) {
            return;
        }
        validator.log().state().commit().ifPresent(this::learn);
        replay();
        ONE_LOG.require(height <= height(), () -> machine + " applied block " + height + ", which is not committed");
        rules.inspect(machine, ledger);
        Stream.concat(
                        ledger.ended().stream().map(Ended::id),
                        ledger.unsettled().stream().map(Auction::id))
                .forEach(id -> AUCTIONS_KEEP_THEIR_PLACEMENT.require(
                        AuctionInfo.of(ledger, id)
                                .placement()
                                .equals(auctions.apply(id).placement()),
                        () -> machine + " has " + name(id) + " under another placement"));
        Map<String, Books.Position> actual = Books.positions(ledger);
        Map<String, Books.Position> expected = moneyByHeight.get((int) height);
        MONEY_MATCHES_THE_MODEL.require(
                actual.equals(expected),
                () -> machine + " has " + actual + " at height " + height + ", not " + expected);
    }

    /** A block that could be committed counts, though nobody may ever collect its votes. */
    private void count(LogMessage.Voted voted) {
        BlockHeader header = voted.header();
        Map<Integer, Vote> votes =
                commitVotes.computeIfAbsent(Phase.COMMIT.statement(voted.view(), header), _ -> new TreeMap<>());
        votes.put(voted.vote().validator(), voted.vote());
        if (!header.equals(committable.get(header.height()))
                && Voice.choose(votes.values(), cluster.quorum() - liars.size()).isPresent()) {
            ONE_LOG.require(
                    committable.put(header.height(), header) == null,
                    () -> "a second block at height " + header.height() + " has commit votes from " + votes.keySet()
                            + " in view " + voted.view());
        }
    }

    private void learn(Commit commit) {
        BlockHeader known = committed.get(commit.height());
        if (!commit.header().equals(known) && commit.verify(cluster)) {
            ONE_LOG.require(known == null, () -> "both " + known + " and " + commit.header() + " are committed");
            committed.put(commit.height(), commit.header());
        }
    }

    private void replay() {
        for (BlockHeader next = committed.get(height() + 1); next != null; next = committed.get(height() + 1)) {
            Body body = bodies.get(next.commands());
            if (body == null) {
                return;
            }
            BlockHeader parent = committed.get(height());
            ONE_LOG.require(
                    parent == null || parent.digest().equals(next.parent()),
                    () -> "block " + (height() + 1) + " does not follow the one before it");
            for (Command command : body.commands()) {
                apply(next, command);
            }
            closeNext();
            moneyByHeight.add(books.positions());
        }
    }

    private void apply(BlockHeader header, Command command) {
        agenda.tell(() -> "block " + header.height() + ": " + describe(header, command));
        switch (command) {
            case Order order -> {
                Outcome outcome = header.decision().orElseThrow().outcome();
                ONE_LOG.require(outcomes.put(order.subject(), outcome) == null, () -> "an order was decided twice");
                Invariant.ORDERS_ARE_AUTHORISED.require(
                        order.verify(cluster) && keys.allows(order.keys(cluster), order.instruction(), order.height()),
                        () -> order.instruction() + " was logged under " + order.keys(cluster));
                requireVotesInTime(header, order, outcome);
                apply(order, outcome);
            }
            case Command.Close close ->
                unsettled(close.auction()).ifPresent(auction -> {
                    books.cut(close.auction());
                    auction.cut(close.shard(), close.cut(cluster));
                });
            case Command.Settle(var settlement) ->
                unsettled(settlement.auction()).ifPresent(auction -> {
                    auction.settle(settlement).forEach(books::charge);
                    books.end(settlement.auction());
                });
            case Command.OrderV1 _ -> PROGRESS.require(false, () -> "an order was logged in its retired form");
            case Command.PublishBlind _ -> PROGRESS.require(false, () -> "a blind with no proof was logged");
            case Command.AdoptRules adopt -> rules.adopt(header.height(), adopt.edition());
            case Command.PublishProvedBlind _, Command.HoldShard _ -> {}
        }
    }

    private void requireVotesInTime(BlockHeader header, Order order, Outcome outcome) {
        List<Digest> voided = switch (outcome) {
            case Outcome.Barred _, Outcome.Crossed _ -> books.unsettled();
            case Outcome.Applied _
            when order.instruction() instanceof Instruction.OnOpenLots lots -> List.of(lots.auction());
            default -> List.of();
        };
        books.firstCloseInReach(voided, order.issuedNs()).ifPresent(closeNs -> {
            long inTime = preparedNs.getOrDefault(header, Map.of()).values().stream()
                    .filter(timeNs -> timeNs <= closeNs + 10 * Agenda.SECOND)
                    .count();
            long sighted = sightedNs.getOrDefault(order.subject(), Map.of()).values().stream()
                    .filter(timeNs -> timeNs <= closeNs + 10 * Agenda.SECOND)
                    .count();
            Invariant.BARS_ARE_NOT_BACKDATED.require(
                    inTime >= cluster.quorum() - liars.size()
                            || sighted >= Math.max(1, cluster.overlap() - liars.size()),
                    () -> "%s voids bids with %d honest votes and %d sightings in time"
                            .formatted(order.instruction(), inTime, sighted));
        });
    }

    private void apply(Order order, Outcome outcome) {
        switch (outcome) {
            case Outcome.Applied _
            when order.instruction() instanceof Instruction.Amend amend -> books.amend(amend, order, height() + 1);
            case Outcome.Applied _
            when order.instruction() instanceof Instruction.Curtail curtail ->
                books.refund(curtail, auctions.apply(curtail.auction()).megawattsCents());
            case Outcome.Applied _
            when order.instruction() instanceof Instruction.OnKeys change -> keys.apply(change, height() + 1);
            case Outcome.Applied _
            when order.instruction() instanceof Instruction.Place(Placement next) -> {
                AUCTIONS_KEEP_THEIR_PLACEMENT.require(
                        consented.equals(Optional.of(next)), () -> "a placement was logged without consent");
                AUCTIONS_KEEP_THEIR_PLACEMENT.require(
                        books.unsettled().isEmpty(), () -> "accounts moved during " + names(books.unsettled()));
                placed = placed.under(next);
            }
            case Outcome.Applied _ -> books.apply(order.instruction(), rules.now());
            case Outcome.Listed(Digest auction) -> {
                rules.list(auction);
                auctions.apply(auction).list(rules.now());
                books.list(auction, auctions.apply(auction).sale().listing().closeNs());
            }
            case Outcome.Cancelled(Digest auction, var _) -> {
                auctions.apply(auction).cancel();
                books.cancel(auction);
            }
            case Outcome.Barred barred -> {
                List<Digest> reached = books.bar(order.instruction(), order.issuedNs());
                List<Digest> missed = books.unsettled().stream()
                        .filter(auction -> !reached.contains(auction))
                        .toList();
                BARS_COME_BEFORE_CUTS.require(
                        barred.reached().equals(reached) && barred.missed().equals(missed),
                        () -> "%s reached %s, and should have reached %s"
                                .formatted(order.instruction(), names(barred.reached()), names(reached)));
            }
            case Outcome.Crossed _ ->
                books.bar(
                        new Instruction.Revoke(
                                ((Instruction.Revoke) order.instruction()).account(), NoKey.after(order.subject())),
                        order.issuedNs());
            case Outcome.Repeated _, Outcome.Refused _ -> {}
        }
    }

    /** One auction at a time has its close entry: the first listed of those with every shard's cut. */
    private void closeNext() {
        List<AuctionWatch> unsettled = books.unsettled().stream().map(auctions).toList();
        if (unsettled.stream().noneMatch(AuctionWatch::isClosed)) {
            unsettled.stream().filter(AuctionWatch::isCut).findFirst().ifPresent(auction -> {
                Edition edition = rules.of(auction.sale().id());
                agenda.tell(() -> "close entry of " + auction.sale() + " under " + edition);
                auction.close(books.close(auction.sale().id()));
            });
        }
    }

    private Optional<AuctionWatch> unsettled(Digest auction) {
        return Optional.of(auction).filter(books.unsettled()::contains).map(auctions);
    }

    private String describe(BlockHeader header, Command command) {
        return switch (command) {
            case Order order ->
                order.instruction().getClass().getSimpleName() + " -> "
                        + header.decision()
                                .map(decision -> decision.outcome().getClass().getSimpleName())
                                .orElse("nothing");
            case Command.OrderV1(Order order) -> describe(header, order);
            case Command.Close close ->
                "cut of " + name(close.auction()) + " in shard " + close.shard() + ": "
                        + close.cut(cluster).points().stream()
                                .map(point -> point.lane() + " to " + point.number())
                                .toList();
            case Command.Publish publish ->
                "blind of " + publish.copies().getFirst().validator() + " for "
                        + name(publish.copies().getFirst().auction());
            case Command.AdoptRules adopt -> "rules " + adopt.edition();
            case Command.HoldShard(Digest auction, int shard, var _) -> "shard " + shard + " holds " + name(auction);
            case Command.Settle(var settlement) -> "settlement of " + name(settlement.auction());
        };
    }

    private List<String> names(List<Digest> ids) {
        return ids.stream().map(this::name).toList();
    }

    private String name(Digest auction) {
        return auctions.apply(auction).sale().toString();
    }
}
