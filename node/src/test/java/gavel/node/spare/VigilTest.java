package gavel.node.spare;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.core.recovery.Leave;
import gavel.core.recovery.Takeover;
import gavel.crypto.dkg.Ceremony;
import gavel.crypto.sign.SigningKey;
import gavel.node.watch.Capacity;
import gavel.node.watch.Health;
import gavel.node.watch.Vacancies;
import gavel.node.watch.Warmth;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The spares of 21 validators, each watching the one shard, in simulated time. */
class VigilTest implements Vigil.Eyes {
    private static final Cluster CLUSTER = cluster();
    private static final List<Integer> ALL =
            IntStream.rangeClosed(1, 21).boxed().toList();
    private static final List<Integer> EIGHT = List.of(2, 3, 5, 8, 11, 13, 17, 20);
    private static final Duration STEP = Duration.ofMillis(100);

    private final Set<Integer> down = new HashSet<>();
    private final Set<Integer> recovering = new HashSet<>();
    private final Set<Integer> outOfReach = new HashSet<>();
    private final Set<Integer> liars = new HashSet<>();
    private final List<Integer> fenced = new ArrayList<>();
    private final List<Integer> taken = new ArrayList<>();
    private final Map<Integer, Vigil> spares = new TreeMap<>();
    private IntFunction<CompletableFuture<?>> fence = _ -> CompletableFuture.completedFuture(null);
    private final Vacancies vacancies = new Vacancies(validator -> !down.contains(validator));
    private boolean sparesAreHeard = true;
    private boolean nearAClose = true;
    private long nowNs;

    VigilTest() {
        ALL.forEach(validator -> spares.put(validator, new Vigil(CLUSTER, validator, this, (_, _) -> {
            fenced.add(validator);
            return fence.apply(validator);
        })));
    }

    @Test
    void sevenLostMachinesStartNothing() {
        lose(EIGHT.subList(0, 7), 60);

        assertThat(fenced).isEmpty();
    }

    @Test
    void ofEightTheFirstInTheRosterIsReplaced() {
        lose(EIGHT, 10);

        assertThat(fenced).containsExactly(2);
        assertThat(taken).containsExactly(2);
    }

    @Test
    void ofNineTwoAreReplacedAtOnceAndNoThirdWhileTheyRecover() {
        lose(List.of(2, 3, 5, 8, 11, 13, 17, 20, 21), 1);
        assertThat(taken).containsExactly(2, 3);

        pass(120);
        assertThat(fenced).containsExactly(2, 3);
    }

    @Test
    void twoSparesThatAreSlowToStartKeepTheRestOutForHalfAMinute() {
        sparesAreHeard = false;
        lose(List.of(2, 3, 5, 8, 11, 13, 17, 20, 21), 30);
        assertThat(taken).containsExactly(2, 3);

        pass(20);
        assertThat(taken).hasSize(4);
    }

    @Test
    void aVacancyGoesOnlyToOneThatIsSilentAndIsNotRenewed() {
        down.add(2);

        assertThat(vacancies.grant(1, 0)).isFalse();
        assertThat(vacancies.grant(2, 0)).isTrue();
        assertThat(vacancies.grant(2, Vacancies.HELD_FOR.toNanos() - 1)).isTrue();
        assertThat(vacancies.grant(2, Vacancies.HELD_FOR.toNanos())).isFalse();
    }

    @Test
    void tenAreLeftToTheirAdministrators() {
        lose(ALL.subList(0, 10), 60);

        assertThat(fenced).isEmpty();
    }

    @Test
    void aFenceThatFailsOrHangsPassesTheTurnOn() {
        fence = validator -> switch (validator) {
            case 2 -> CompletableFuture.failedFuture(new IOException("no"));
            case 3 -> new CompletableFuture<>();
            default -> CompletableFuture.completedFuture(null);
        };

        lose(EIGHT, 5);

        assertThat(fenced).containsExactly(2, 3, 5);
        assertThat(taken).containsExactly(5);
    }

    @Test
    void slowFencesThatAllEndTogetherBringInNoMoreThanTwo() {
        CompletableFuture<Void> slow = new CompletableFuture<>();
        fence = _ -> slow;
        lose(EIGHT, 16);
        assertThat(fenced).isEqualTo(EIGHT);

        slow.complete(null);
        pass(120);

        assertThat(taken).hasSizeBetween(1, 2);
    }

    @Test
    void aQuorumThatReturnsDuringTheFenceKeepsTheOldDisk() {
        CompletableFuture<Void> slow = new CompletableFuture<>();
        fence = _ -> slow;
        lose(EIGHT, 1);

        down.remove(20);
        slow.complete(null);
        pass(10);

        assertThat(fenced).containsExactly(2);
        assertThat(taken).isEmpty();
    }

    @Test
    void sixLiarsAndASpareThatCannotReachItsOwnMachineFenceNothing() {
        pass(1);
        liars.addAll(ALL.subList(15, 21));
        outOfReach.add(1);
        pass(60);
        outOfReach.addAll(ALL.subList(0, 15));
        pass(60);

        assertThat(fenced).isEmpty();
    }

    @Test
    void aMachineThatWasNeverSeenAtWorkMayBeLateToStart() {
        down.addAll(EIGHT);
        pass(60);

        assertThat(fenced).isEmpty();
    }

    @Test
    void farFromACloseAShardGetsHalfAMinute() {
        nearAClose = false;
        lose(EIGHT, 29);
        assertThat(fenced).isEmpty();

        pass(2);
        assertThat(taken).containsExactly(2);
    }

    private void lose(List<Integer> machines, int seconds) {
        pass(1);
        down.addAll(machines);
        pass(seconds);
    }

    /** A spare that takes over is heard a step later, and never ends its recovery. */
    private void pass(int seconds) {
        for (long steps = Duration.ofSeconds(seconds).dividedBy(STEP); steps > 0; steps--) {
            nowNs += STEP.toNanos();
            List<Integer> taking = spares.entrySet().stream()
                    .filter(spare -> spare.getValue().look(nowNs, nearAClose).isPresent())
                    .map(Map.Entry::getKey)
                    .toList();
            taking.forEach(spares::remove);
            taking.stream().filter(_ -> sparesAreHeard).forEach(down::remove);
            taken.addAll(taking);
            recovering.addAll(taking);
        }
    }

    @Override
    public Optional<Health> health(Peer peer) {
        int self = peer.validator();
        if (down.contains(self) || outOfReach.contains(self)) {
            return Optional.empty();
        }
        List<Health.Neighbour> peers = ALL.stream()
                .filter(other -> other != self)
                .map(other -> {
                    boolean alive = !down.contains(other) && !liars.contains(self);
                    return new Health.Neighbour(other, alive, alive && !recovering.contains(other), Optional.empty());
                })
                .toList();
        boolean active = !recovering.contains(self);
        return Optional.of(new Health(
                "6",
                1,
                CLUSTER.id(),
                self,
                0,
                active,
                Optional.of(false),
                Optional.empty(),
                false,
                Optional.empty(),
                false,
                false,
                List.of(),
                Optional.of(true),
                Warmth.WARM,
                new Capacity(1, 1),
                (int) peers.stream().filter(Health.Neighbour::voting).count() + (active ? 1 : 0),
                14,
                0,
                0,
                peers));
    }

    @Override
    public int shards() {
        return CLUSTER.shards();
    }

    @Override
    public Leave leave(Peer peer) {
        return new Leave(Takeover.GONE, Address.LISTED, 0);
    }

    @Override
    public Roster.Endpoint endpoint(Peer peer) {
        return CLUSTER.roster().member(peer.validator()).endpoints().getFirst();
    }

    @Override
    public boolean claim(Peer own) {
        return Shortage.isGranted(List.of(vacancies.grant(own.validator(), nowNs)));
    }

    private static Cluster cluster() {
        Random random = new Random(1);
        List<SigningKey> keys = IntStream.range(0, 21)
                .mapToObj(_ -> SigningKey.generate(random))
                .toList();
        List<Roster.Member> members = IntStream.range(0, 21)
                .mapToObj(i -> new Roster.Member(
                        "v" + i,
                        keys.get(i).verifyingKey(),
                        new Digest(i, 0, 0, 0),
                        List.of(new Roster.Endpoint("localhost", 1, 2))))
                .toList();
        Roster roster = new Roster("test", 1, 14, 1, SigningKey.generate(random).verifyingKey(), members);
        return new Cluster(
                roster,
                Ceremony.runInMemory(roster.id(), 14, keys, random).getFirst().key());
    }
}
