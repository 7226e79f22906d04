package gavel.sim;

import static gavel.sim.world.Agenda.MS;
import static gavel.sim.world.Agenda.SECOND;

import gavel.core.host.Threshold;
import gavel.core.message.BiddingMessage;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.core.message.RecoveryMessage;
import gavel.protocol.Edition;
import gavel.protocol.bid.Link;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Stamp;
import gavel.protocol.log.Phase;
import gavel.rehearsal.lies.Lie;
import gavel.rehearsal.lies.Scheme;
import gavel.sim.cast.Capacity;
import gavel.sim.cast.Sale;
import gavel.sim.cast.Size;
import gavel.sim.cast.Trader;
import gavel.sim.check.AuctionWatch;
import gavel.sim.check.Violation;
import gavel.sim.world.Agenda;
import gavel.sim.world.Machine;
import gavel.sim.world.Scale;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A simulated day whose faults follow a script, so that it reaches a window that random days seldom hit. Its seed decides only
 * the bids, and how long each message and job takes.
 */
enum Scene {
    /** Two auctions with every kind of entry, and no fault. */
    ROUGH_MARKET,
    /** The same with sets of megawatts. */
    ROUGH_BOOKS,
    /** The same under the rules of 5.0.0, with marks that end bids and with conditional changes. */
    ROUGH_MARKS,
    /** A liar puts entries in the forms of 5.0.0 in its lanes. */
    RETIRED_FORMS,
    /** One such auction, with a liar that takes flawed entries. An outsider then opens it again. */
    REOPENED,
    /** The exchange bars accounts before a close, after it, and after a cut. */
    BARS,
    /** The cut is long overdue when the exchange makes up bars, and gives them to a liar. */
    BACKDATED,
    /** A liar's lanes have a rival, a gap, a split vote and a backdated record. */
    FORKED_LANES,
    /** A batch's voters all lose power as the last one votes, and are then offered its rival. */
    POWER_CUT,
    /** Voters lose their disks while a liar keeps their batches' certificates back. */
    FORGOTTEN_VOTES,
    /** A vote is still on its way when its voter has lost its disk and recovered. */
    STALE_VOTE,
    /** An old machine restarts beside its spare, at the same address, and both choose their boot numbers before either registers. */
    TWO_STARTS,
    /** The batch that records a receipt's stamp never gets a certificate. */
    UNCERTIFIED_RECORD,
    /** Only a lane's owner has its batches' certificates, and the others close without it. */
    LONE_CERTIFICATES,
    /** A receipt rests on claims alone, and those who made them lose their disks before they report. */
    FORGOTTEN_CLAIMS,
    /** A disk is replaced between two bids, and its clock set back. */
    CLOCK_SET_BACK,
    /** Every honest validator recovers with a liar's help. */
    FALSE_MEMORIES,
    /** The only validator whose cut is heard has missed a bid. */
    IGNORANT_CUT,
    /** Only the leader learns that its block is committed, and then it stops. */
    LONE_COMMIT,
    /** No shares get through until well after the cut. */
    SLOW_SHARES,
    /** A bar has other members combine a chunk again, after all have made it ready for the blinds. */
    RECOMBINED,
    /** A liar forges a link to a trader's bid. */
    FORGED_LINK,
    /** All restart after the seal with their clocks set back, and bids come. */
    SEAL_SET_BACK,
    /** One clock is far behind at the close. */
    SLOW_CLOCK,
    /** Liars sign wrong amounts together. */
    FALSE_WITNESSES,
    /** A liar vouches for forged bids, and the others then restart with only their stored word. */
    FALSE_VOUCHERS,
    /** The leader logs a wrong blind. */
    BAD_BLIND;

    /** It tolerates a liar and a lost disk at once. Three honest votes and the liar's make a certificate. */
    private static final Size FIVE = new Size(5, 4, 1);

    private static final int LIAR = 5;

    /** The invariant that this day breaks, if any. */
    Optional<Violation> play(long seed) {
        try {
            Stage stage = setUp(seed);
            act(stage);
            stage.requireResults();
            return Optional.empty();
        } catch (Violation violation) {
            return Optional.of(violation);
        }
    }

    private Stage setUp(long seed) {
        Plot plot = switch (this) {
            case BACKDATED, SEAL_SET_BACK, FORGED_LINK, FORKED_LANES, POWER_CUT, FORGOTTEN_VOTES, STALE_VOTE ->
                plot(Map.of(LIAR, List.of()));
            case FALSE_MEMORIES -> plot(Map.of(LIAR, List.of(Lie.FALSE_CLAIMS)));
            case FALSE_WITNESSES -> plot(Map.of(1, List.of()), Scheme.FALSE_AMOUNTS);
            case FALSE_VOUCHERS -> plot(Map.of(1, List.of()), Scheme.FALSE_WORD);
            case REOPENED, RETIRED_FORMS -> plot(Map.of(4, List.of()));
            case BAD_BLIND -> plot(Map.of(2, List.of(Lie.BAD_BLIND)));
            default -> plot(Map.of());
        };
        Size size = switch (this) {
            case REOPENED, RETIRED_FORMS, FORGOTTEN_CLAIMS, FALSE_WITNESSES, FALSE_VOUCHERS, BAD_BLIND ->
                new Size(4, 3, 1);
            case CLOCK_SET_BACK, TWO_STARTS, LONE_CERTIFICATES -> FIVE;
            default -> plot.lies().isEmpty() ? new Size(3, 2, 1) : FIVE;
        };
        Scale scale = new Scale(
                Map.of(Threshold.CERTIFICATES_IN_A_MESSAGE, 1, Threshold.WORTH_VOUCHING, 1, Threshold.FAR_BEHIND, 1));
        Capacity capacity = new Capacity(seed, this == ROUGH_BOOKS || this == ROUGH_MARKS || this == REOPENED);
        return new Stage(seed, size, plot, scale, capacity, this == ROUGH_MARKS ? Edition.V5 : Edition.NEWEST);
    }

    private void act(Stage stage) {
        switch (this) {
            case ROUGH_MARKET, ROUGH_BOOKS, ROUGH_MARKS, RETIRED_FORMS ->
                IntStream.of(200, 200).forEach(stage::listRough);
            case REOPENED -> {
                stage.listRough(140);
                stage.reopenAll();
            }
            case FALSE_WITNESSES -> stage.listRough(140);
            case FALSE_VOUCHERS -> {
                IntStream.of(200, 200).forEach(stage::listRough);
                stage.run(2_900);
                IntStream.of(2, 3, 4).forEach(stage::restart);
            }
            case BAD_BLIND -> IntStream.of(20, 20, 20, 20).forEach(stage::listRough);
            case BARS -> bar(stage);
            case BACKDATED ->
                stage.without((_, _, message) -> message instanceof CloseMessage, () -> {
                    Sale sale = stage.listRough(40).sale();
                    stage.exchange.backdate(sale.closesAtNs() + 11 * SECOND, sale, stage.market.robbed());
                    stage.run(20_000);
                });
            case FORKED_LANES -> forkLanes(stage);
            case POWER_CUT -> cutPower(stage);
            case FORGOTTEN_VOTES -> forgetVotes(stage);
            case STALE_VOTE -> outliveADisk(stage);
            case TWO_STARTS -> {
                stage.listPlain(5_000);
                Machine old = stage.machine(1);
                stage.without(
                        (_, _, message) -> message instanceof RecoveryMessage.Ask ask
                                && ask.boot().isPresent(),
                        () -> {
                            stage.takeOver(old, true);
                            old.crash();
                            old.start();
                            stage.run(1_000);
                        });
                stage.run(2_000);
                stage.bid(2);
            }
            case FORGOTTEN_CLAIMS -> forgetClaims(stage);
            case CLOCK_SET_BACK -> setClockBack(stage);
            case FALSE_MEMORIES -> recoverEach(stage);
            case IGNORANT_CUT -> cutInIgnorance(stage);
            case LONE_CERTIFICATES -> certifyAlone(stage);
            case LONE_COMMIT -> commitAlone(stage);
            case RECOMBINED -> recombine(stage);
            case SLOW_SHARES ->
                stage.without(
                        (_, _, message) ->
                                message instanceof OpeningMessage.Ask || message instanceof OpeningMessage.Invite,
                        () -> {
                            stage.listPlain(1_000);
                            stage.run(3_000);
                        });
            case UNCERTIFIED_RECORD ->
                stage.without((_, _, message) -> votesFor(2, message), () -> {
                    stage.listPlain(1_500);
                    stage.bid(1);
                    stage.run(1_000);
                });
            case FORGED_LINK -> {
                stage.listPlain(2_000);
                stage.bid(1);
                stage.show(stage.forgeLink(LIAR, Link.position(new LaneId(1, 1), 0)), 1, 2, 3, 4);
            }
            case SEAL_SET_BACK ->
                stage.without((_, _, message) -> message instanceof CloseMessage, () -> {
                    stage.listPlain(1_000);
                    stage.run(1_000);
                    IntStream.rangeClosed(1, LIAR)
                            .forEach(validator -> stage.machine(validator).setClock(-3 * SECOND));
                    IntStream.rangeClosed(1, LIAR).forEach(stage::restart);
                    stage.run(1_000);
                    stage.show(stage.forge(LIAR, 1), 1, 2, 3, 4);
                    stage.bid(1);
                });
            case SLOW_CLOCK -> {
                stage.listPlain(1_000);
                stage.machine(3).setClock(-5 * SECOND);
            }
        }
    }

    private static void bar(Stage stage) {
        AuctionWatch first = stage.listRough(100);
        var _ = stage.listRough(20);
        long closeNs = first.sale().closesAtNs();
        stage.market.traders().stream().limit(2).forEach(trader -> stage.exchange.bar(closeNs - 200 * MS, trader));
        stage.exchange.bar(closeNs + MS, stage.market.traders().getLast());
        stage.exchange.barAfterACut(first, stage.market.traders().get(2));
        stage.without(
                (_, _, message) -> message instanceof CloseMessage.Sealed sealed
                        && !sealed.auction().equals(first.sale().id()),
                () -> stage.run(4_000));
    }

    private static void forkLanes(Stage stage) {
        stage.listPlain(3_000);
        Batch early = stage.forge(LIAR, 1);
        stage.show(early, 1, 2, 3, 4);
        stage.show(stage.forge(LIAR, 2), 1, 2, 3);
        stage.show(stage.forge(LIAR, 3), 1, 2);
        stage.show(stage.forge(LIAR, 3), 3, 4);
        stage.show(stage.forgeAbove(stage.forge(LIAR, 4)), 1, 2, 3, 4);
        stage.run(300);
        stage.show(stage.forgeAbove(early, new Stamp(1, Agenda.EPOCH_NS)), 1, 2, 3, 4);
        Batch rival = stage.forge(LIAR, 2);
        stage.show(rival, 1, 2, 3, 4);
        stage.run(300);
        stage.show(stage.forgeAbove(rival), 1, 2, 3, 4);
    }

    /** A write that was not synced may survive all the same, so it tries several times. */
    private static void cutPower(Stage stage) {
        stage.listPlain(20_000);
        Set<Machine> voters = new HashSet<>();
        stage.network.tap((from, _, message, _) -> {
            if (votesFor(1, message)) {
                voters.add(from);
            }
        });
        for (int lane = 1; lane <= 10; lane++) {
            voters.clear();
            stage.show(stage.forge(LIAR, lane), 1, 2, 3);
            stage.runUntil(500, () -> voters.size() == 3);
            IntStream.of(1, 2, 3).forEach(stage::restart);
            stage.run(1_000);
            stage.show(stage.forge(LIAR, lane), 1, 2, 3, 4);
            stage.run(300);
        }
    }

    /** The honest lanes make each memory take several messages, of which the liar's lane is in the last. */
    private static void forgetVotes(Stage stage) {
        stage.listPlain(8_000);
        IntStream.of(1, 2, 3).forEach(stage::bid);
        Batch lower = stage.forge(LIAR, 1);
        stage.without(
                (_, to, message) -> (to.peer().validator() > 3 && message instanceof LaneMessage)
                        || (message instanceof LaneMessage.Batches fetched
                                && fetched.batches().stream()
                                        .anyMatch(batch -> batch.header().lane().owner() == LIAR)),
                () -> {
                    stage.show(lower, 1, 2, 3);
                    stage.show(stage.forgeAbove(lower), 1, 2, 3);
                    stage.run(300);
                    IntStream.of(1, 2).forEach(stage::wipe);
                    stage.without((from, _, _) -> from.equals(stage.machine(3)), () -> stage.run(1_000));
                    stage.run(2_000);
                });
    }

    private static void outliveADisk(Stage stage) {
        stage.listPlain(6_000);
        Batch batch = stage.forge(LIAR, 1);
        stage.without((from, _, message) -> !from.equals(stage.machine(LIAR)) && message instanceof LaneMessage, () -> {
            stage.show(batch, 1);
            stage.run(200);
            stage.wipe(1);
            stage.run(1_500);
            stage.show(batch, 2, 3);
            stage.run(200);
            stage.wipe(2);
            stage.without((from, _, _) -> from.equals(stage.machine(3)), () -> stage.run(1_500));
            stage.show(stage.forge(LIAR, 1), 1, 2, 4);
            stage.run(200);
        });
    }

    private static void forgetClaims(Stage stage) {
        stage.listPlain(1_500);
        stage.without(
                (_, to, message) ->
                        votesFor(2, message) || (to.equals(stage.machine(4)) && message instanceof LaneMessage),
                () -> {
                    stage.bid(1);
                    stage.machine(2).crash();
                    stage.machine(3).crash();
                    stage.run(1_000);
                    stage.without(
                            (_, _, message) -> message instanceof CloseMessage,
                            () -> IntStream.of(2, 3).forEach(validator -> {
                                stage.wipe(validator);
                                stage.run(2_000);
                            }));
                });
    }

    private static void setClockBack(Stage stage) {
        stage.listPlain(5_000);
        stage.bid(1);
        stage.without(
                (_, _, message) -> message instanceof LaneMessage && !(message instanceof LaneMessage.Tick), () -> {
                    stage.machine(3).setClock(-8 * SECOND);
                    stage.wipe(3);
                    stage.run(1_500);
                    stage.bid(1);
                });
    }

    /** One honest peer is not heard, so that the liar's memory must count. */
    private static void recoverEach(Stage stage) {
        stage.listPlain(9_000);
        IntStream.range(0, 12).forEach(lane -> stage.show(stage.forge(LIAR, lane), 1, 2, 3, 4));
        for (int validator = 1; validator < LIAR; validator++) {
            Machine unheard = stage.machine(validator % (LIAR - 1) + 1);
            stage.bid(validator);
            stage.wipe(validator);
            stage.without(
                    (from, _, message) -> from.equals(unheard) && message instanceof RecoveryMessage,
                    () -> stage.run(1_500));
        }
    }

    private static void cutInIgnorance(Stage stage) {
        stage.listPlain(1_500);
        Machine ignorant = stage.machine(3);
        stage.without(
                (from, to, message) -> switch (message) {
                    case LaneMessage _, CloseMessage.Sealed _ -> to.equals(ignorant);
                    case CloseMessage.ProposeCut _ -> !from.equals(ignorant);
                    default -> false;
                },
                () -> {
                    stage.bid(1);
                    stage.run(3_000);
                });
    }

    private static void certifyAlone(Stage stage) {
        stage.listPlain(3_000);
        stage.without(
                (from, to, message) -> to.peer().validator() != 1
                        && message instanceof BiddingMessage
                        && !(from.peer().validator() == 1
                                && (message instanceof LaneMessage.Tick || message instanceof LaneMessage.AskVotes)),
                () -> {
                    // A batch that followed a certificate would record it, and get no vote without it.
                    stage.without(
                            (_, to, message) -> to.peer().validator() == 1 && message instanceof LaneMessage,
                            () -> IntStream.of(1, 1).forEach(stage::bid));
                    stage.run(1_000);
                    stage.without(
                            (from, to, _) ->
                                    from.peer().validator() == 1 || to.peer().validator() == 1,
                            () -> stage.run(5_000));
                });
    }

    private static void commitAlone(Stage stage) {
        stage.run(500);
        Machine leader =
                stage.machine(stage.machine(1).validator().orElseThrow().log().leader());
        stage.without(
                (from, to, message) -> switch (message) {
                    case LogMessage.Voted voted -> voted.phase() == Phase.COMMIT && !to.equals(leader);
                    case LogMessage.Propose _ -> false;
                    default -> message instanceof LogMessage && from.equals(leader);
                },
                () -> {
                    stage.exchange.enrol(List.of(stage.market.newcomer()));
                    stage.runUntil(2_000, stage.exchange::isDone);
                });
        // The others restart, so that they forget the order, and keep only their locks.
        IntStream.of(1, 2, 3).forEach(stage::restart);
        leader.crash();
        stage.exchange.enrol(List.of(stage.market.newcomer()));
        stage.runUntil(10_000, stage.exchange::isDone);
    }

    /** The barred trader's second bid links to its first, so the bar leaves the chunk's heads as they were. */
    private static void recombine(Stage stage) {
        List<Trader> bidders = new ArrayList<>(
                Stream.generate(stage.market::newcomer).limit(16).toList());
        stage.exchange.enrol(bidders);
        stage.runUntil(2_000, stage.exchange::isDone);
        bidders.add(bidders.getFirst());
        stage.listPlain(20_000, bidders);
        stage.without((from, _, _) -> from.equals(stage.machine(3)), () -> {
            bidders.subList(0, 16).forEach(_ -> stage.bid(1));
            stage.run(1_000);
            stage.bid(2);
        });

        stage.without((from, _, _) -> from.equals(stage.machine(1)), () -> {
            // With the next block they notice who has gone, and make its chunks ready.
            stage.run(1_500);
            stage.exchange.enrol(List.of(stage.market.newcomer()));
            stage.run(1_500);
            stage.exchange.bar(stage.agenda.nowNs(), bidders.getFirst());
            stage.run(6_000);
        });
    }

    private static boolean votesFor(int number, Message message) {
        return message instanceof LaneMessage.Tick tick
                && tick.votes().stream()
                        .flatMap(votes -> votes.batches().ids().stream())
                        .anyMatch(batch -> batch.number() >= number);
    }

    private static Plot plot(Map<Integer, List<Lie>> lies, Scheme... schemes) {
        return new Plot(new TreeMap<>(lies), new TreeSet<>(), List.of(schemes));
    }
}
