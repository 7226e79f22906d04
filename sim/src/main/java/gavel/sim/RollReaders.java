package gavel.sim;

import static gavel.sim.check.Invariant.ANSWERS_VERIFY;
import static gavel.sim.check.Invariant.EXTRACTS_ARE_CURRENT;

import gavel.core.roll.Rolls;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Limits;
import gavel.protocol.bid.Entries;
import gavel.protocol.roll.Cursor;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.RollQuestion;
import gavel.protocol.roll.Schedule;
import gavel.sim.cast.Trader;
import gavel.sim.check.RollWatch;
import gavel.sim.check.Witness;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Machine;
import gavel.wire.Digest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Traders that ask single validators for extracts, liars too, and believe whatever verifies. */
final class RollReaders {
    /** What one key's holder has been shown. */
    private static final class Folder {
        /** The leaves of the entries up to the cursors. */
        Set<Digest> shown = Set.of();

        List<Cursor> cursors = List.of();
        Optional<Extract> last = Optional.empty();
    }

    private final Cluster cluster;
    private final Fleet fleet;
    private final Witness witness;
    private final Agenda agenda;
    private final Dice dice;
    private final Map<VerifyingKey, Folder> folders = new HashMap<>();
    private List<Trader> traders = List.of();
    private long highest;
    private int answered;

    RollReaders(Cluster cluster, Fleet fleet, Witness witness, Agenda agenda, Dice dice) {
        this.cluster = cluster;
        this.fleet = fleet;
        this.witness = witness;
        this.agenda = agenda;
        this.dice = dice;
    }

    /** How many questions have had an extract that verifies. */
    int answered() {
        return answered;
    }

    /** Has all these ask one validator at a few moments, most of them while the last bids arrive. */
    void plan(List<Trader> all, long closeNs, int moments) {
        traders = all;
        for (int left = moments; left > 0; left--) {
            long atNs = closeNs + (dice.chance(0.7) ? -dice.spanNs(10, 3000) : dice.spanNs(1, 3000));
            agenda.at(Math.max(agenda.nowNs(), atNs), this::askOne);
        }
    }

    /** Asks just as the first process has applied a block, which most have yet to commit. */
    void onBlock(long height) {
        if (height > highest) {
            highest = height;
            if (!traders.isEmpty() && dice.chance(0.3)) {
                agenda.after(0, this::askOne);
            }
        }
    }

    private void askOne() {
        int shard = dice.pick(traders).shard();
        Machine machine = dice.pick(fleet.inShard(shard));
        Rolls.Kind kind = dice.pick(List.of(Rolls.Kind.values()));
        traders.stream()
                .filter(trader -> trader.shard() == shard)
                .forEach(trader -> ask(machine, kind, trader, dice.chance(0.8) ? trader.key() : trader.nextKey()));
    }

    void ask(Machine machine, Rolls.Kind kind, Trader trader, SigningKey key) {
        Folder folder = folders.computeIfAbsent(key.verifyingKey(), _ -> new Folder());
        List<Cursor> known = folder.cursors;
        Set<Digest> before = folder.shown;
        Digest nonce = new Digest(dice.nextLong(), dice.nextLong(), 0, 0);
        RollQuestion question =
                RollQuestion.sign(cluster, machine.peer().validator(), nonce, key, known, Limits.OWN_ENTRIES);
        List<Machine> honest = fleet.all().stream().filter(witness::isHonest).toList();
        RollWatch watch = new RollWatch(trader, key.verifyingKey(), honest, witness::auctions, agenda.nowNs());

        Predicate<Extract> believed = extract -> extract.verify(cluster, trader.shard(), question);
        EXTRACTS_ARE_CURRENT.require(
                folder.last.filter(believed).isEmpty(), () -> "an old extract answers a new question");
        machine.call(validator -> validator
                .rolls()
                .ask(
                        kind,
                        question.asker(0),
                        proof -> proof.ifPresent(it -> {
                            Extract extract = it.extract(question, 0, _ -> {});
                            if (believed.test(extract)) {
                                watch.require(extract, take(folder, extract, question, before));
                                EXTRACTS_ARE_CURRENT.require(
                                        doctored(extract).noneMatch(believed), () -> "a doctored extract verifies");
                            } else {
                                ANSWERS_VERIFY.require(
                                        !witness.isHonest(machine), () -> machine + " gave a false extract");
                            }
                        })));
    }

    /** Returns what this extract shows, with what its question knew. Later ones must not make up for it. */
    private Set<Digest> take(Folder folder, Extract extract, RollQuestion question, Set<Digest> before) {
        answered++;
        folder.last = Optional.of(extract);
        Set<Digest> shown = new HashSet<>(before);
        extract.news().forEach(news -> IntStream.range(0, news.count()).forEach(i -> shown.add(news.leaf(i))));

        boolean forgets = dice.nextBoolean();
        folder.cursors = forgets ? List.of() : question.after(extract).known();
        folder.shown = forgets ? Set.of() : shown;
        return shown;
    }

    private static Stream<Extract> doctored(Extract extract) {
        return Stream.concat(withOtherEntries(extract), withoutWithdrawals(extract));
    }

    private static Stream<Extract> withoutWithdrawals(Extract extract) {
        Schedule schedule = extract.schedule();
        List<AuctionInfo> earlier = schedule.auctions().stream()
                .map(it -> new AuctionInfo(it.id(), it.name(), it.closeNs(), it.lots(), it.stage(), it.reason())
                        .under(it.rules()))
                .toList();
        return Stream.of(new Schedule(schedule.first(), schedule.placement(), earlier, schedule.successor()))
                .filter(other -> !other.equals(schedule))
                .map(other -> new Extract(
                        extract.serial(), other, extract.own(), extract.news(), extract.path(), extract.certificate()));
    }

    /** The last is left out, or another stands in its place. */
    private static Stream<Extract> withOtherEntries(Extract extract) {
        if (extract.news().isEmpty() || extract.news().getFirst().count() < 2) {
            return Stream.empty();
        }
        Entries news = extract.news().getFirst();
        Entries fewer = news.slice(0, news.count() - 1);
        return Stream.of(fewer, Entries.concat(List.of(fewer, news.only(0))))
                .filter(other -> !other.equals(news))
                .map(other -> new Extract(
                        extract.serial(),
                        extract.schedule(),
                        extract.own(),
                        Stream.concat(Stream.of(other), extract.news().stream().skip(1))
                                .toList(),
                        extract.path(),
                        extract.certificate()));
    }
}
